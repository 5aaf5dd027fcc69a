import { createSocket, type Socket } from "node:dgram";

import { getSlowedTimeMs, slowdownFactor } from "./slowdown.js";

export interface LinkConditions {
  oneWayDelayMs: number;
  lossRatio: number;
  /** A bottleneck with an unlimited queue, which all edges share. */
  downlinkKbitPerS?: number;
}

const ipAndUdpHeaderSize = 28;

/** An emulated radio between the browser and the edges, on loopback. */
export class Link {
  /** The wait at the bottleneck and the size of each downlink datagram. */
  readonly downlinkSamples: { queueDelayMs: number; size: number }[] = [];
  /** The most by which this process has delivered a datagram late. */
  latenessMaxMs = 0;
  readonly #sockets: Socket[] = [];
  #queueEndMs = 0;
  #isClosed = false;

  constructor(
    readonly ip: string,
    public conditions: LinkConditions,
  ) {}

  /** Relays what arrives at port, from one socket per sender. */
  addRoute(port: number, edgePort: number): void {
    const upstreams = new Map<string, Socket>();
    const listener = this.#openSocket(port);
    listener.on("message", (datagram, browser) => {
      const key = `${browser.address}:${browser.port}`;
      const upstream =
        upstreams.get(key) ??
        this.#openSocket(0).on("message", (reply) => {
          this.#delay(this.#enqueue(reply.length), () => listener.send(reply, browser.port, browser.address));
        });
      upstreams.set(key, upstream);
      this.#delay(0, () => upstream.send(datagram, edgePort, this.ip));
    });
  }

  close(): void {
    this.#isClosed = true;
    this.#sockets.forEach((socket) => socket.close());
  }

  #openSocket(port: number): Socket {
    const socket = createSocket({ type: "udp4", recvBufferSize: 4 << 20 }).bind(port, this.ip);
    this.#sockets.push(socket);
    return socket;
  }

  /** Returns the time until the datagram has passed the bottleneck. */
  #enqueue(payloadSize: number): number {
    if (this.conditions.downlinkKbitPerS === undefined) {
      return 0;
    }
    const nowMs = getSlowedTimeMs();
    const size = payloadSize + ipAndUdpHeaderSize;
    const queueDelayMs = Math.max(this.#queueEndMs - nowMs, 0);
    this.downlinkSamples.push({ queueDelayMs, size });
    this.#queueEndMs = nowMs + queueDelayMs + (8 * size) / this.conditions.downlinkKbitPerS;
    return this.#queueEndMs - nowMs;
  }

  #delay(extraDelayMs: number, send: () => void): void {
    if (Math.random() >= this.conditions.lossRatio) {
      const dueTimeMs = getSlowedTimeMs() + this.conditions.oneWayDelayMs + extraDelayMs;
      setTimeout(
        () => {
          this.latenessMaxMs = Math.max(this.latenessMaxMs, getSlowedTimeMs() - dueTimeMs);
          if (!this.#isClosed) {
            send();
          }
        },
        (this.conditions.oneWayDelayMs + extraDelayMs) * slowdownFactor,
      );
    }
  }
}

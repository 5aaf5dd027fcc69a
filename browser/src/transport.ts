import { type ChannelHandlers, DataChannel } from "./data_channel.js";

export type ChannelFactory = (ip: string, port: number, handlers: ChannelHandlers) => DataChannel;

/** It takes four round trips. */
const setupTimeoutMs = 3000;
/** A channel is suspect once this many datagrams have had no reply for this long. */
const unansweredCountMin = 8;
const replyTimeoutMs = 750;
/** An edge ends a channel after this silence, which a suspended page cannot prevent. */
const edgeIdleTimeoutMs = 15_000;
const idleTimeoutMs = 30_000;
/** A recovery's widest search has 64 sites. */
const linkCountMax = 96;
/** Lets the session's last datagrams leave. */
const closeDelayMs = 250;

/** Keeps a channel to one edge, and replaces it when it falls silent, as after the edge's restart or a new network. */
class EdgeLink implements ChannelHandlers {
  sendTimeMs = 0;
  #current: DataChannel | null = null;
  #next: DataChannel | null = null;
  /** The newest datagram that found no open channel. */
  #heldDatagram: Uint8Array<ArrayBuffer> | null = null;
  #unansweredCount = 0;
  #firstUnansweredTimeMs = 0;

  constructor(
    readonly openChannel: (handlers: ChannelHandlers) => DataChannel,
    readonly receiveDatagram: (datagram: Uint8Array) => void,
  ) {}

  send(datagram: Uint8Array<ArrayBuffer>): void {
    const nowMs = performance.now();
    const mayHaveEnded = nowMs - this.sendTimeMs >= edgeIdleTimeoutMs;
    this.sendTimeMs = nowMs;
    if (this.#unansweredCount++ === 0) {
      this.#firstUnansweredTimeMs = nowMs;
    }
    if (this.#current?.isOpen) {
      this.#current.send(datagram);
      const isSilent =
        this.#unansweredCount >= unansweredCountMin && nowMs - this.#firstUnansweredTimeMs >= replyTimeoutMs;
      if (!isSilent && !mayHaveEnded) {
        return;
      }
    }
    this.#heldDatagram = datagram.slice();
    if (this.#next === null || nowMs - this.#next.startTimeMs >= setupTimeoutMs) {
      this.#cancelSetup();
      try {
        this.#next = this.openChannel(this);
      } catch {
        // The browser counts closed connections until it collects them. The next datagram tries again.
      }
    }
  }

  handleOpen(channel: DataChannel): void {
    this.#current?.close();
    this.#current = channel;
    this.#next = null;
    this.#unansweredCount = 0;
    if (this.#heldDatagram !== null) {
      channel.send(this.#heldDatagram);
    }
  }

  handleDatagram(channel: DataChannel, datagram: Uint8Array): void {
    if (channel === this.#current) {
      this.#unansweredCount = 0;
      this.#cancelSetup();
    }
    this.receiveDatagram(datagram);
  }

  /** True once the link is of no more use. */
  hasExpired(nowMs: number): boolean {
    return nowMs - this.sendTimeMs >= (this.#current === null ? setupTimeoutMs : idleTimeoutMs);
  }

  close(): void {
    this.#current?.close();
    this.#cancelSetup();
  }

  #cancelSetup(): void {
    this.#next?.close();
    this.#next = null;
  }
}

/** Stands for a UDP socket: it opens a channel to whichever edge the core sends to. */
export class Transport {
  /** By address, with the least recently used first. */
  readonly #links = new Map<string, EdgeLink>();
  readonly #expiryTimer = setInterval(() => this.#closeLinks((link) => link.hasExpired(performance.now())), 1000);

  constructor(
    readonly openChannel: ChannelFactory,
    readonly receiveDatagram: (datagram: Uint8Array) => void,
  ) {}

  send(ip: string, port: number, datagram: Uint8Array<ArrayBuffer>): void {
    const address = `${ip} ${port}`;
    const link =
      this.#links.get(address) ??
      new EdgeLink((handlers) => this.openChannel(ip, port, handlers), this.receiveDatagram);
    this.#links.delete(address);
    this.#links.set(address, link);
    if (this.#links.size > linkCountMax) {
      this.#closeLinks(() => this.#links.size > linkCountMax);
    }
    link.send(datagram);
  }

  close(): void {
    clearInterval(this.#expiryTimer);
    setTimeout(() => this.#closeLinks(() => true), closeDelayMs);
  }

  #closeLinks(shouldClose: (link: EdgeLink) => boolean): void {
    for (const [address, link] of this.#links) {
      if (shouldClose(link)) {
        link.close();
        this.#links.delete(address);
      }
    }
  }
}

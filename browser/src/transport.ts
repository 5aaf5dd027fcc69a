import { type ChannelHandlers, DataChannel } from "./data_channel.js";

export type ChannelFactory = (ip: string, port: number, handlers: ChannelHandlers) => DataChannel;

/** For each step of a channel's set-up, of which the longest takes two round trips. */
const setupTimeoutMs = 3000;
/** The core's reply_timeout, which outlasts a 100 ms stall of an edge. */
const replyTimeoutMinMs = 130;
/**
 * For a channel's first reply, and after two overdue replies within overdueReplyWindowMs. It bounds the rate of set-ups
 * toward an edge that answers no datagram, and on a device whose stalls each set-up would lengthen.
 */
const longReplyTimeoutMinMs = 750;
const overdueReplyWindowMs = 10_000;
/** An edge ends a channel after this silence, which a suspended page cannot prevent. */
const edgeIdleTimeoutMs = 15_000;
/**
 * On a longer path, a reply's timeout and then a set-up would take too much of a recovery's 2 s. So a channel that has
 * been idle for as long as an edge's restart takes is replaced at once, unless it replies first.
 */
const shortRoundTripMaxMs = 100;
const restartDurationMinMs = 1000;
const idleTimeoutMs = 30_000;
/** A recovery's widest search has 64 sites. */
const linkCountMax = 96;
/** Lets the session's last datagrams leave. */
const closeDelayMs = 250;

/**
 * Keeps a channel to one edge. Once a reply is overdue, as after the edge's restart or a new source address, it sets up
 * a second channel beside it, and keeps whichever works first.
 */
class EdgeLink implements ChannelHandlers {
  sendTimeMs = 0;
  #current: DataChannel | null = null;
  #next: DataChannel | null = null;
  /** The newest datagram that found no open channel. */
  #heldDatagram: Uint8Array<ArrayBuffer> | null = null;
  /** When the current channel opened, or null once it has had a reply. */
  #openTimeMs: number | null = null;
  #replyTimeoutMs = 0;
  #idleDurationMaxMs = edgeIdleTimeoutMs;
  /** How long the page has been sending without a reply, or null if it has sent nothing since the last one. */
  #silenceMs: number | null = null;
  /** The last two times at which the current channel replied after its timeout, oldest first. */
  #overdueReplyTimesMs: [number, number] = [-Infinity, -Infinity];

  constructor(
    readonly openChannel: (handlers: ChannelHandlers) => DataChannel,
    readonly receiveDatagram: (datagram: Uint8Array) => void,
  ) {}

  send(datagram: Uint8Array<ArrayBuffer>): void {
    const nowMs = performance.now();
    const intervalMs = nowMs - this.sendTimeMs;
    this.sendTimeMs = nowMs;
    // No single interval expires the timeout: the page may have been idle, or too busy to receive a reply.
    this.#silenceMs = this.#silenceMs === null ? 0 : this.#silenceMs + Math.min(intervalMs, this.#replyTimeoutMs / 2);
    if (this.#current?.isOpen) {
      this.#current.send(datagram);
      const timeoutMinMs = nowMs - this.#overdueReplyTimesMs[0] < overdueReplyWindowMs ? longReplyTimeoutMinMs : 0;
      if (this.#silenceMs < Math.max(this.#replyTimeoutMs, timeoutMinMs) && intervalMs < this.#idleDurationMaxMs) {
        return;
      }
    }
    this.#heldDatagram = datagram.slice();
    if (this.#next === null || nowMs - this.#next.progressTimeMs >= setupTimeoutMs) {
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
    this.#openTimeMs = performance.now();
    this.#replyTimeoutMs = Math.max(this.#openTimeMs - channel.startTimeMs, longReplyTimeoutMinMs);
    this.#silenceMs = null;
    if (this.#heldDatagram !== null) {
      channel.send(this.#heldDatagram);
    }
  }

  handleDatagram(channel: DataChannel, datagram: Uint8Array): void {
    if (channel === this.#current) {
      if ((this.#silenceMs ?? 0) >= this.#replyTimeoutMs) {
        this.#overdueReplyTimesMs = [this.#overdueReplyTimesMs[1], performance.now()];
      }
      if (this.#openTimeMs !== null) {
        // A set-up takes four round trips. A loss or a pause lengthens either measurement.
        const roundTripMs = Math.min(
          performance.now() - this.#openTimeMs,
          (this.#openTimeMs - channel.startTimeMs) / 4,
        );
        this.#replyTimeoutMs = Math.max(1.5 * roundTripMs, replyTimeoutMinMs);
        this.#idleDurationMaxMs = roundTripMs > shortRoundTripMaxMs ? restartDurationMinMs : edgeIdleTimeoutMs;
        this.#openTimeMs = null;
      }
      this.#silenceMs = null;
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

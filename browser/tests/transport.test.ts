import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import type { DataChannel } from "../src/data_channel.js";
import { Transport } from "../src/transport.js";

/** A Transport in virtual time, and an edge that echoes each datagram. A channel opens in four round trips. */
class EchoLink {
  /** The edge has forgotten the channels that started earlier. */
  restartTimeMs = 0;
  nowMs = 0;
  /** Delays each reply and each step of a set-up. */
  stallMs = 0;
  setupCount = 0;
  #replyCount = 0;
  #events: { timeMs: number; run: () => void }[] = [];
  readonly #transport: Transport;

  constructor(context: TestContext, roundTripMs: number) {
    context.mock.method(performance, "now", () => this.nowMs);
    this.#transport = new Transport(
      (_ip, _port, handlers) => {
        let isClosed = false;
        const schedule = (delayMs: number, run: () => void) =>
          this.#events.push({ timeMs: this.nowMs + delayMs + this.stallMs, run: () => (isClosed ? undefined : run()) });
        const channel = {
          startTimeMs: this.nowMs,
          progressTimeMs: this.nowMs,
          isOpen: false,
          close: () => (isClosed = true),
          send: (datagram: Uint8Array) => {
            if (channel.startTimeMs >= this.restartTimeMs) {
              schedule(roundTripMs, () => handlers.handleDatagram(channel as unknown as DataChannel, datagram));
            }
          },
        };
        ++this.setupCount;
        // ICE and DTLS complete.
        for (const roundTripCount of [1, 3]) {
          schedule(roundTripCount * roundTripMs, () => (channel.progressTimeMs = this.nowMs));
        }
        schedule(4 * roundTripMs, () => {
          channel.isOpen = true;
          handlers.handleOpen(channel as unknown as DataChannel);
        });
        return channel as unknown as DataChannel;
      },
      () => this.#replyCount++,
    );
    context.after(() => this.#transport.close());
  }

  /** Sends a datagram every 10 ms. Returns the time until a reply, or Infinity after 20 s. */
  measureReplyTimeMs(): number {
    const startMs = this.nowMs;
    for (this.#replyCount = 0; this.#replyCount === 0 && this.nowMs < startMs + 20_000; this.nowMs += 10) {
      this.#transport.send("127.0.0.1", 7000, new Uint8Array(1));
      const dueEvents = this.#events.filter(({ timeMs }) => timeMs <= this.nowMs);
      this.#events = this.#events.filter(({ timeMs }) => timeMs > this.nowMs);
      dueEvents.forEach(({ run }) => run());
    }
    this.#events = [];
    return this.#replyCount > 0 ? this.nowMs - startMs : Infinity;
  }
}

test("opens_a_channel_at_a_round_trip_of_800_ms", (context) => {
  for (const roundTripMs of [500, 800, 1000]) {
    const link = new EchoLink(context, roundTripMs);
    assert(link.measureReplyTimeMs() < 6 * roundTripMs);
    assert.equal(link.setupCount, 1);
  }
});

test("replaces_a_stale_channel_within_a_few_round_trips", (context) => {
  for (const [roundTripMs, idleMs, delayMaxMs] of [
    [30, 0, 150],
    [30, 4000, 150],
    [160, 0, 260],
    [160, 4000, 10],
  ] as const) {
    const link = new EchoLink(context, roundTripMs);
    const firstReplyTimeMs = link.measureReplyTimeMs();
    assert(firstReplyTimeMs < 6 * roundTripMs);
    link.restartTimeMs = link.nowMs;
    link.nowMs += idleMs;
    assert(link.measureReplyTimeMs() < firstReplyTimeMs + delayMaxMs);
  }
});

test("starts_no_set_up_beside_a_channel_that_replies", (context) => {
  for (const [roundTripMs, idleMs] of [
    [10, 10_000],
    [60, 10_000],
    [120, 400],
    [400, 400],
  ] as const) {
    const link = new EchoLink(context, roundTripMs);
    for (let index = 0; index < 3; ++index) {
      link.measureReplyTimeMs();
      link.nowMs += idleMs;
    }
    assert.equal(link.setupCount, 1);
  }
});

test("starts_few_set_ups_while_stalls_delay_every_reply", (context) => {
  for (const [stallCount, idleMs, delayMaxMs] of [
    [1, 0, 150],
    [100, 0, 770],
    [100, 10_000, 150],
  ] as const) {
    const link = new EchoLink(context, 30);
    const firstReplyTimeMs = link.measureReplyTimeMs();
    link.stallMs = 200;
    for (let index = 0; index < stallCount; ++index) {
      link.measureReplyTimeMs();
    }
    assert(link.setupCount <= 3, `setup_count=${link.setupCount}`);
    link.stallMs = 0;
    link.restartTimeMs = link.nowMs;
    link.nowMs += idleMs;
    assert(link.measureReplyTimeMs() < firstReplyTimeMs + delayMaxMs);
  }
});

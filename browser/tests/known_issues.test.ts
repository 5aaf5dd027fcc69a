// Expected failures, for rows of docs/known-issues.md.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import type { DataChannel } from "../src/data_channel.js";
import type { Frame } from "../src/index.js";
import { Transport } from "../src/transport.js";
import { startFixture } from "./player.js";
import { openPage } from "./support.js";

/** Marks one assertion of correct behavior as an expected failure. The test fails once the assertion holds. */
function expectKnownFailure(assertion: () => void): void {
  assert.throws(assertion, assert.AssertionError, "the assertion holds: remove its row in docs/known-issues.md");
}

/** A Transport in virtual time, and an edge that echoes each datagram. A channel opens in four round trips. */
class EchoLink {
  /** The edge has forgotten the channels that started earlier. */
  restartTimeMs = 0;
  nowMs = 0;
  #replyCount = 0;
  #events: { timeMs: number; run: () => void }[] = [];
  readonly #transport: Transport;

  constructor(context: TestContext, roundTripMs: number) {
    context.mock.method(performance, "now", () => this.nowMs);
    this.#transport = new Transport(
      (_ip, _port, handlers) => {
        let isClosed = false;
        const schedule = (delayMs: number, run: () => void) =>
          this.#events.push({ timeMs: this.nowMs + delayMs, run: () => (isClosed ? undefined : run()) });
        const channel = {
          startTimeMs: this.nowMs,
          isOpen: false,
          close: () => (isClosed = true),
          send: (datagram: Uint8Array) => {
            if (channel.startTimeMs >= this.restartTimeMs) {
              schedule(roundTripMs, () => handlers.handleDatagram(channel as unknown as DataChannel, datagram));
            }
          },
        };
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

test("known_issue_opens_a_channel_at_a_round_trip_of_800_ms", (context) => {
  assert(new EchoLink(context, 500).measureReplyTimeMs() < Infinity);
  const replyTimeMs = new EchoLink(context, 800).measureReplyTimeMs();
  expectKnownFailure(() => assert(replyTimeMs < Infinity));
});

test("known_issue_replaces_a_stale_channel_within_a_few_round_trips", (context) => {
  const roundTripMs = 30;
  const link = new EchoLink(context, roundTripMs);
  const firstReplyTimeMs = link.measureReplyTimeMs();
  assert(firstReplyTimeMs < 6 * roundTripMs);
  link.restartTimeMs = link.nowMs;
  link.nowMs += 4000;
  const replyTimeMs = link.measureReplyTimeMs();
  assert(replyTimeMs < Infinity);
  expectKnownFailure(() => assert(replyTimeMs < firstReplyTimeMs + 8 * roundTripMs));
});

const fixtureOptions = { sites: [{ eastM: 0, northM: 0 }], link: { oneWayDelayMs: 1, lossRatio: 0 } };

test("known_issue_draws_an_eye_after_the_application_has_changed_the_program", async (context) => {
  const { browser, url } = await startFixture(context, fixtureOptions);
  const page = await openPage(browser, `${url}tests/index.html`);
  const [firstRed, secondRed] = await page.evaluate(async (path) => {
    const { FrameView } = (await import(path)) as typeof import("../src/index.js");
    const canvas = document.createElement("canvas");
    const gl = canvas.getContext("webgl2") as WebGL2RenderingContext;
    const view = new FrameView(canvas);
    const pixels = new Uint8Array(16).fill(255);
    const image = new VideoFrame(pixels, { format: "RGBA", codedWidth: 2, codedHeight: 2, timestamp: 0 });
    view.setFrame({ image, lumaGain: 1, lumaOffset: 0, eyeViews: null } as Frame);
    const drawRed = () => {
      gl.clear(gl.COLOR_BUFFER_BIT);
      view.drawEye(0);
      gl.readPixels(0, 0, 1, 1, gl.RGBA, gl.UNSIGNED_BYTE, pixels);
      return pixels[0];
    };
    const red = drawRed();
    gl.useProgram(null);
    return [red, drawRed()];
  }, "/dist/src/index.js");
  assert.equal(firstRed, 255);
  expectKnownFailure(() => assert.equal(secondRed, 255));
});

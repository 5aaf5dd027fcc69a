import assert from "node:assert/strict";
import type { TestContext } from "node:test";

import type { Browser, JSHandle, Page } from "puppeteer-core";

import { startServer } from "../demo/server.js";
import type { ClientEvent, ConnectOptions } from "../src/index.js";
import { Cluster, type ClusterOptions } from "./cluster.js";
import type { PagePlayer, PlayerRecord, Route } from "./page_player.js";
import type { Position } from "./position.js";
import { hasStrictLimits, launchBrowser, openPage, waitUntil } from "./support.js";

/** The default of `twinrender drain`. */
const drainTimeoutMs = 300_000;

export interface Fixture {
  cluster: Cluster;
  browser: Browser;
  url: string;
}

/** Everything stops with the test. */
export async function startFixture(
  test: TestContext,
  options: ClusterOptions,
  rootDirectory?: string,
): Promise<Fixture> {
  const browser = await launchBrowser(test);
  const cluster = new Cluster(test, options);
  await cluster.start();
  const { server, url } = await startServer(cluster.backend, 0, rootDirectory);
  test.after(() => server.close());
  return { cluster, browser, url };
}

export function createStationaryRoute(position: Position): Route {
  return { waypoints: [position], legDurationMs: 1000 };
}

/** Controls a PagePlayer in a window of its own. */
export class Player {
  static async join(fixture: Fixture, route: Route, options?: ConnectOptions): Promise<Player> {
    const page = await openPage(fixture.browser, `${fixture.url}tests/index.html`);
    const handle = await page.evaluateHandle(
      async ([path, options, route]) => {
        const module = (await import(path)) as typeof import("./page_player.js");
        return module.PagePlayer.connect(options, route);
      },
      ["/dist/tests/page_player.js", options ?? (await fixture.cluster.backend.issueSession()), route] as const,
    );
    const player = new Player(page, handle);
    await player.waitForFrames(1);
    return player;
  }

  constructor(
    readonly page: Page,
    readonly handle: JSHandle<PagePlayer>,
  ) {}

  /** Waits for frameCount more frames, and only counts those of siteIds if they are given. */
  async waitForFrames(frameCount: number, siteIds?: string[]): Promise<void> {
    const firstIndex = await this.handle.evaluate((player) => player.record.frames.length);
    await waitUntil(`${frameCount} frames have come from ${siteIds?.join() ?? "any site"}`, () =>
      this.handle.evaluate(
        ({ record }, firstIndex, frameCount, siteIds) =>
          record.frames.slice(firstIndex).filter((frame) => siteIds?.includes(frame.siteId) ?? true).length >=
          frameCount,
        firstIndex,
        frameCount,
        siteIds,
      ),
    );
  }

  /** It need not be the nearest site, since a player leaves an edge that the host has stalled. */
  async getServingIndex(): Promise<number> {
    return Number((await this.handle.evaluate(({ client }) => client.getStatus().servingSiteId)).slice(1));
  }

  countCompletedAttempts(type: ClientEvent["type"], startMs = 0): Promise<number> {
    return this.handle.evaluate(
      ({ record }, type, startMs) =>
        record.events.filter((event) => event.type === type && event.outcome === "completed" && event.timeMs > startMs)
          .length,
      type,
      startMs,
    );
  }

  getTimeMs(): Promise<number> {
    return this.page.evaluate(() => performance.now());
  }

  /** Ends the session once a frame has every input, and checks the ticks and the acknowledgements. */
  async finish(): Promise<PlayerRecord> {
    await waitUntil("a frame has every input", () =>
      this.handle.evaluate((player) => {
        player.isTapping = false;
        const { frames, sentInputCount } = player.record;
        return frames.at(-1)?.inputSequence === sentInputCount && !player.client.getStatus().pendingInputCount;
      }),
    );
    await this.waitForFrames(1);
    const record = await this.handle.evaluate((player) => {
      player.close();
      return player.record;
    });
    checkRecord(record);
    return record;
  }
}

/**
 * Drains the edge sourceIndex of two, until the player has handed over to the other. A stall of the host can move the
 * player by a recovery instead, so it is then drained back first. Returns the start of the last drain.
 */
export async function drainUntilHandover({ backend }: Cluster, player: Player, sourceIndex: number): Promise<number> {
  const [sourceId, destinationId] = [`s${sourceIndex}`, `s${1 - sourceIndex}`];
  let startMs = 0;
  await waitUntil(
    `the player has handed over from ${sourceId}`,
    async () => {
      startMs = await player.getTimeMs();
      await backend.runCommand("drain", sourceId);
      await player.waitForFrames(90, [destinationId]);
      if ((await player.countCompletedAttempts("handover_finished", startMs)) > 0) {
        return true;
      }
      assert(!hasStrictLimits, `the player has left ${sourceId} by a recovery`);
      await backend.runCommand("drain", sourceId, "--cancel");
      await backend.runCommand("drain", destinationId);
      await player.waitForFrames(90, [sourceId]);
      await backend.runCommand("drain", destinationId, "--cancel");
      return false;
    },
    drainTimeoutMs,
  );
  return startMs;
}

export function checkRecord({ frames, events, sentInputCount }: PlayerRecord): void {
  frames.reduce((previous, frame) => {
    assert(frame.tick > previous.tick, `tick=${frame.tick} follows tick=${previous.tick}`);
    return frame;
  });
  assert.deepEqual(
    events.filter((event) => event.type === "input_acknowledged").map((event) => event.inputSequence),
    Array.from({ length: sentInputCount }, (_, index) => index + 1),
  );
}

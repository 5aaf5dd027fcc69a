import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Cluster } from "./cluster.js";
import { getFreezeMs } from "./freezes.js";
import { createStationaryRoute, Player, startFixture } from "./player.js";
import { hasStrictLimits, waitUntil } from "./support.js";

const origin = { eastM: 0, northM: 0 };
const neighbor = { eastM: 150, northM: 0 };
const link = { oneWayDelayMs: 15, lossRatio: 0.01 };
/** Two refreshes. The link of an idle host is at most 10 ms late. */
const hostStallMinMs = 33;

function checkRecoveryTime(context: TestContext, recoveryMs: number): void {
  context.diagnostic(`recovery_ms=${recoveryMs.toFixed(0)}`);
  assert(recoveryMs < (hasStrictLimits ? 2000 : 10_000));
}

/**
 * Returns the time from startMs until the first of 30 frames that come within 1 s. A stalling host skips refreshes, so they
 * may also come within 60 of the page's callbacks if the link, which no client can delay, has run late meanwhile.
 */
async function measureResumption({ link }: Cluster, player: Player, startMs: number): Promise<number> {
  link.latenessMaxMs = 0;
  await player.waitForFrames(120);
  const frames = (await player.finish()).frames.filter((frame) => frame.callTimeMs > startMs);
  const hasHostStalled = !hasStrictLimits && link.latenessMaxMs >= hostStallMinMs;
  const firstFrame = frames.find((first, index) => {
    const { callTimeMs = Infinity, callIndex = Infinity } = frames[index + 29] ?? {};
    return callTimeMs - first.callTimeMs < 1000 || (hasHostStalled && callIndex - first.callIndex < 60);
  });
  return (firstFrame?.callTimeMs ?? Infinity) - startMs;
}

test("recovers_from_a_dead_edge_and_returns_after_its_restart", async (context) => {
  const fixture = await startFixture(context, { sites: [origin, neighbor], link });
  const player = await Player.join(fixture, createStationaryRoute(origin));
  await player.waitForFrames(120);
  const startMs = await player.getTimeMs();
  const sourceIndex = await player.getServingIndex();
  await fixture.cluster.killEdge(sourceIndex);
  await player.waitForFrames(60, [`s${1 - sourceIndex}`]);
  const endMs = await player.getTimeMs();
  // The page still has its channel to the dead process.
  await fixture.cluster.startEdge(sourceIndex);
  await fixture.cluster.killEdge(1 - sourceIndex);
  await player.waitForFrames(60, [`s${sourceIndex}`]);
  const record = await player.finish();
  checkRecoveryTime(context, getFreezeMs(record, startMs, endMs));
  checkRecoveryTime(context, getFreezeMs(record, endMs));
});

test("recovers_when_the_eight_nearest_sites_die_with_its_edge", async (context) => {
  const sites = Array.from({ length: 25 }, (_, index) => ({
    eastM: 200 * ((index % 5) - 2),
    northM: 200 * (Math.floor(index / 5) - 2),
  })).sort((first, second) => Math.hypot(first.eastM, first.northM) - Math.hypot(second.eastM, second.northM));
  const fixture = await startFixture(context, { sites, link });
  const player = await Player.join(fixture, createStationaryRoute(origin));
  await player.waitForFrames(120);
  const startMs = await player.getTimeMs();
  const indexes = [...new Set([await player.getServingIndex(), ...sites.keys()])];
  await Promise.all(indexes.slice(0, 9).map((index) => fixture.cluster.killEdge(index)));
  await player.waitForFrames(60, indexes.map((index) => `s${index}`).slice(9));
  checkRecoveryTime(context, getFreezeMs(await player.finish(), startMs));
});

test("resumes_after_a_radio_outage", async (context) => {
  const fixture = await startFixture(context, { sites: [origin, neighbor], link });
  const player = await Player.join(fixture, createStationaryRoute(origin));
  fixture.cluster.link.conditions = { ...link, lossRatio: 1 };
  await sleep(4000);
  const startMs = await player.getTimeMs();
  fixture.cluster.link.conditions = link;
  checkRecoveryTime(context, await measureResumption(fixture.cluster, player, startMs));
});

test("resumes_when_a_hidden_tab_returns", async (context) => {
  const fixture = await startFixture(context, { sites: [origin, neighbor], link });
  const { cluster } = fixture;
  // A phone also suspends a hidden page, which ends its instance, and then its network, which ends its channels.
  for (const [metric, lossRatio] of [
    ["edge_instances", link.lossRatio],
    ["edge_browser_connections", 1],
  ] as const) {
    const player = await Player.join(fixture, createStationaryRoute(origin));
    const tab = player.page;
    await player.waitForFrames(60);
    await (await tab.browserContext().newPage()).bringToFront();
    await sleep(3000);
    assert.equal(await tab.evaluate(() => document.visibilityState), "hidden");
    const session = await tab.createCDPSession();
    await session.send("Page.setWebLifecycleState", { state: "frozen" });
    cluster.link.conditions = { ...link, lossRatio };
    await waitUntil(`the edges have ${metric}=0`, async () => (await cluster.sumEdgeMetric(metric)) === 0);
    cluster.link.conditions = link;
    await session.send("Page.setWebLifecycleState", { state: "active" });
    const startMs = await player.getTimeMs();
    await tab.bringToFront();
    checkRecoveryTime(context, await measureResumption(fixture.cluster, player, startMs));
  }
});

test("recovers_and_delivers_inputs_while_its_tab_is_hidden", async (context) => {
  const fixture = await startFixture(context, { sites: [origin, neighbor], link });
  const player = await Player.join(fixture, createStationaryRoute(origin));
  await player.waitForFrames(60);
  await (await player.page.browserContext().newPage()).bringToFront();
  // Chromium starts to throttle a page's timers some time after it is hidden.
  await waitUntil("the page's timers are throttled", () =>
    player.page.evaluate(async () => {
      const startMs = performance.now();
      await new Promise((resolve) => setTimeout(resolve, 10));
      return document.hidden && performance.now() - startMs > 300;
    }),
  );
  const sourceIndex = await player.getServingIndex();
  await fixture.cluster.killEdge(sourceIndex);
  const startMs = await player.getTimeMs();
  await player.handle.evaluate(({ client }) => void client.sendInput(Uint8Array.of(2, 0, 0)));
  // Each call of the client would run it in place of its timer.
  await waitUntil(
    "the other edge has an instance",
    async () => (await fixture.cluster.readMetric("edge_instances", 1 - sourceIndex)) === 1,
  );
  await waitUntil("the input is acknowledged", () =>
    player.handle.evaluate(({ client }) => client.getStatus().pendingInputCount === 0),
  );
  checkRecoveryTime(context, (await player.getTimeMs()) - startMs);
});

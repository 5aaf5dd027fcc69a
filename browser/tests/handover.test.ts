import assert from "node:assert/strict";
import { availableParallelism } from "node:os";
import { test } from "node:test";

import { describeFreezes, getFreezeMs } from "./freezes.js";
import { createStationaryRoute, drainUntilHandover, Player, startFixture } from "./player.js";
import { slowdownFactor } from "./slowdown.js";
import { getPercentile, hasStrictLimits, waitUntil } from "./support.js";

const origin = { eastM: 0, northM: 0 };

test("hands_over_200_times_with_loss", async (context) => {
  const sites = Array.from({ length: 6 }, (_, index) => ({
    eastM: 120 * Math.sin((index * Math.PI) / 3),
    northM: 120 * Math.cos((index * Math.PI) / 3),
  }));
  const fixture = await startFixture(context, { sites, link: { oneWayDelayMs: 15, lossRatio: 0.01 } });
  // A player and its edges take about one core, and hand over every 3 s.
  const playerCount = Number(
    process.env.TWINRENDER_PLAYER_COUNT ?? Math.min(Math.ceil((availableParallelism() * slowdownFactor) / 2), 8),
  );
  const routes = Array.from({ length: playerCount }, (_, index) => ({
    waypoints: [...sites.slice(index % sites.length), ...sites.slice(0, index % sites.length)],
    legDurationMs: 3000,
  }));
  // The rides start once all pages have loaded.
  const players = await Promise.all(
    routes.map(({ waypoints }) => Player.join(fixture, createStationaryRoute(waypoints[0] ?? origin))),
  );
  for (const [index, player] of players.entries()) {
    await player.handle.evaluate((page) => page.startDrawing(640, 360));
    await player.handle.evaluate((page, route) => route && page.setRoute(route), routes[index]);
  }
  const rideStartMs = (performance.timeOrigin + performance.now()) / slowdownFactor;
  fixture.cluster.link.latenessMaxMs = 0;
  const countHandovers = async () =>
    (await Promise.all(players.map((player) => player.countCompletedAttempts("handover_finished")))).reduce(
      (sum, count) => sum + count,
    );
  await waitUntil(
    "200 handovers have completed",
    async () => (await countHandovers()) >= 200,
    1_700_000 / Math.min(playerCount, 3),
  );

  context.diagnostic(`link_lateness_max_ms=${fixture.cluster.link.latenessMaxMs.toFixed(0)}`);
  const records = await Promise.all(players.map((player) => player.finish()));
  assert.equal(
    await fixture.cluster.readMetric("logic_applied_inputs_total"),
    records.reduce((sum, record) => sum + record.sentInputCount, 0),
  );
  const handovers = records.flatMap((record) =>
    record.events
      .filter(({ type, outcome }) => type === "handover_finished" && ["completed", "cancelled"].includes(outcome))
      .map(({ timeMs, outcome }) => {
        // The window starts 0.5 s before the client first named the destination.
        const startMs =
          record.attemptStartTimesMs.findLast((startMs) => startMs < timeMs - (outcome === "completed" ? 900 : 0)) ?? 0;
        return { outcome, freezeMs: getFreezeMs(record, startMs - 500, timeMs) };
      }),
  );
  context.diagnostic(describeFreezes(records, rideStartMs));
  const poseAgesMs = records.flatMap(({ frames }) => frames.map((frame) => frame.callTimeMs - frame.poseTimeMs));
  context.diagnostic(`pose_age_p99_ms=${getPercentile(poseAgesMs, 99).toFixed(0)}`);
  const freezesMs = handovers.map(({ freezeMs }) => freezeMs);
  const completedCount = handovers.filter(({ outcome }) => outcome === "completed").length;
  const frozenCount = freezesMs.filter((freezeMs) => freezeMs > 0).length;
  context.diagnostic(
    `handover_count=${handovers.length} completed_count=${completedCount} frozen_count=${frozenCount} ` +
      `freeze_p99_ms=${getPercentile(freezesMs, 99).toFixed(1)}`,
  );
  if (hasStrictLimits) {
    assert.equal(getPercentile(freezesMs, 99), 0);
    assert(completedCount >= 0.99 * handovers.length);
  }
});

test("hands_over_on_a_page_whose_thread_is_never_idle", async (context) => {
  const sites = [origin, { eastM: 200, northM: 0 }];
  const fixture = await startFixture(context, { sites, link: { oneWayDelayMs: 15, lossRatio: 0 } });
  const player = await Player.join(fixture, createStationaryRoute(origin));
  await player.handle.evaluate((page, waypoints) => {
    const renderSlowly = () => {
      requestAnimationFrame(renderSlowly);
      for (const endMs = performance.now() + 25; performance.now() < endMs;);
    };
    renderSlowly();
    page.setRoute({ waypoints, legDurationMs: 4000 });
  }, sites);
  await waitUntil(
    "2 handovers have completed",
    async () => (await player.countCompletedAttempts("handover_finished")) >= 2,
  );
  await player.finish();
});

test("leaves_a_draining_edge_on_a_long_path", async (context) => {
  const sites = [origin, { eastM: 300, northM: 0 }];
  const fixture = await startFixture(context, { sites, link: { oneWayDelayMs: 30, lossRatio: 0 } });
  const player = await Player.join(fixture, createStationaryRoute(origin));
  await player.waitForFrames(120);
  await drainUntilHandover(fixture.cluster, player, await player.getServingIndex());
  await player.finish();
});

test("builds_no_standing_queue_at_2500_kbit_per_s", async (context) => {
  const link = { oneWayDelayMs: 15, lossRatio: 0, downlinkKbitPerS: 2500 };
  const fixture = await startFixture(context, { sites: [origin], link });
  const player = await Player.join(fixture, createStationaryRoute(origin));
  await player.waitForFrames(300);
  const samples = fixture.cluster.link.downlinkSamples;
  samples.length = 0;
  const startMs = await player.getTimeMs();
  await player.waitForFrames(900);
  const durationMs = (await player.getTimeMs()) - startMs;
  const kbitPerS = (8 * samples.reduce((sum, { size }) => sum + size, 0)) / durationMs;
  const delaysMs = samples.map(({ queueDelayMs }) => queueDelayMs);
  const [medianMs, p99Ms] = [getPercentile(delaysMs, 50), getPercentile(delaysMs, 99)];
  const freezeMs = getFreezeMs(await player.finish(), startMs, startMs + durationMs);
  context.diagnostic(
    `kbit_per_s=${kbitPerS.toFixed(0)} queue_p50_ms=${medianMs.toFixed(1)} queue_p99_ms=${p99Ms.toFixed(1)} ` +
      `freeze_max_ms=${freezeMs.toFixed(1)}`,
  );
  // Without rate control, the stream's 3 Mbit/s would add 0.3 s to the queue each second.
  assert(medianMs < (hasStrictLimits ? 1000 / 60 : 150));
  assert(!hasStrictLimits || kbitPerS > 1500);
});

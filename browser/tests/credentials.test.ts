import assert from "node:assert/strict";
import { test } from "node:test";

import type { ConnectOptions } from "../src/index.js";
import { getFreezeMs } from "./freezes.js";
import { createStationaryRoute, drainUntilHandover, Player, startFixture } from "./player.js";
import { hasStrictLimits, openPage } from "./support.js";

const link = { oneWayDelayMs: 15, lossRatio: 0 };
const origin = { eastM: 0, northM: 0 };

test("rotates_certificates_during_play", async (context) => {
  const destination = { eastM: 150, northM: 0 };
  const fixture = await startFixture(context, { sites: [origin], link });
  const { cluster } = fixture;
  const first = await cluster.backend.issueSession("--session", "7");
  const player = await Player.join(fixture, createStationaryRoute(origin), first);
  await player.waitForFrames(120, ["s0"]);
  const startMs = await player.getTimeMs();

  await cluster.backend.runCommand("keys", "rotate");
  const second = await cluster.backend.issueSession("--session", "7");
  assert.equal(new Set(Object.values(second.settings.certificate_fingerprints)).size, 2);
  await player.handle.evaluate(
    ({ client }, { credentials, settings }) => client.setCredentials(credentials, settings.certificate_fingerprints),
    second,
  );
  // The page has never connected to this site, and learns of it from its edge.
  await cluster.addSite(destination);
  const drainStartMs = await drainUntilHandover(cluster, player, 0);
  await cluster.backend.runCommand(
    "keys",
    "retire",
    ...Object.keys(first.settings.certificate_fingerprints),
    "--force",
  );
  await player.waitForFrames(120, ["s1"]);

  assert.equal(await player.countCompletedAttempts("handover_finished", drainStartMs), 1);
  const freezeMs = getFreezeMs(await player.finish(), startMs);
  context.diagnostic(`freeze_max_ms=${freezeMs.toFixed(1)}`);
  assert(!hasStrictLimits || freezeMs === 0);
});

test("refuses_bad_options_and_an_edge_with_another_certificate", async (context) => {
  const { cluster, browser, url } = await startFixture(context, { sites: [origin], link });
  const page = await openPage(browser, `${url}tests/index.html`);
  /** Returns the code of the first error, or else the first event. */
  const tryOptions = (options: ConnectOptions, payloadSize = 1) =>
    page.evaluate(
      async ([path, options, payloadSize]) => {
        const { Client, ClientError } = (await import(path)) as typeof import("../src/index.js");
        try {
          const client = await Client.connect(options);
          client.sendInput(new Uint8Array(payloadSize));
          client.setPosition(1.3, 103.8);
          await new Promise((resolve) => setTimeout(resolve, 3000));
          client.getFrame(performance.now());
          return client.pollEvent()?.type;
        } catch (error) {
          return error instanceof ClientError ? error.code : String(error);
        }
      },
      ["/dist/src/index.js", options, payloadSize] as const,
    );
  const { credentials, settings } = await cluster.backend.issueSession();
  const changeSettings = (change: Partial<typeof settings>) => ({ credentials, settings: { ...settings, ...change } });
  assert.equal(await tryOptions({ credentials: "12", settings }), "invalid_credentials");
  assert.equal(await tryOptions(changeSettings({ certificate_fingerprints: {} })), "invalid_credentials");
  assert.equal(await tryOptions(changeSettings({ sites: [] })), "invalid_site");
  assert.equal(await tryOptions(changeSettings({ codec: "vp9" })), "invalid_codec");
  assert.equal(await tryOptions({ credentials, settings }, 129), "payload_too_large");
  const certificate_fingerprints = Object.fromEntries(
    Object.keys(settings.certificate_fingerprints).map((keyId) => [keyId, "AB:".repeat(31) + "AB"]),
  );
  assert.equal(await tryOptions(changeSettings({ certificate_fingerprints })), "frames_stopped");
  assert.equal(await cluster.readMetric("edge_instances", 0), 0);
  assert((await cluster.readMetric("edge_browser_opened_connections_total", 0)) > 0);
});

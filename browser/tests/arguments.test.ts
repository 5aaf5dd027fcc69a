import assert from "node:assert/strict";
import { test } from "node:test";

import { startFixture } from "./player.js";
import { openPage } from "./support.js";

const fixtureOptions = { sites: [{ eastM: 0, northM: 0 }], link: { oneWayDelayMs: 0, lossRatio: 0 } };

test("takes_the_bytes_of_any_buffer_and_refuses_other_arguments", async (context) => {
  const { cluster, browser, url } = await startFixture(context, fixtureOptions);
  const page = await openPage(browser, `${url}tests/index.html`);
  const results = await page.evaluate(
    async ([path, options]) => {
      const { Client, ClientError } = (await import(path)) as typeof import("../src/index.js");
      const client = await Client.connect(options);
      const tryCalls = (calls: (() => unknown)[]) =>
        Promise.all(
          calls.map(async (call) => {
            try {
              await call();
              return "accepted";
            } catch (error) {
              return error instanceof ClientError ? error.code : String(error);
            }
          }),
        );
      // The limit of 128 bytes shows how many of them the client has taken.
      const sendBuffers = (size: number) =>
        tryCalls(
          [new ArrayBuffer(size), new DataView(new ArrayBuffer(200), 8, size), new Uint16Array(size / 2)].map(
            (payload) => () => client.sendInput(payload),
          ),
        );
      return {
        fitting: await sendBuffers(128),
        oversized: await sendBuffers(130),
        invalid: await tryCalls([
          ...["tap", [300], 5, {}, null].map((payload) => () => client.sendInput(payload as never)),
          () => Client.connect({ ...options, joinPayload: "name" as never }),
          ...[NaN, Infinity, "5", null].map((budgetMs) => () => client.setLatencyBudget(budgetMs as never)),
          ...[-1, 2.5].map((count) => () => client.setDecoderCountMax(count)),
          () => client.setPosition(null as never, null as never),
          () => client.setPose({ east: 33 }),
          () => client.setPose({ fieldOfView: 450 }),
          () => client.setPose({}, NaN),
          () => client.getFrame(NaN),
        ]),
      };
    },
    ["/dist/src/index.js", await cluster.backend.issueSession()] as const,
  );
  assert.deepEqual(results, {
    fitting: Array(3).fill("accepted"),
    oversized: Array(3).fill("payload_too_large"),
    invalid: Array(17).fill("invalid_argument"),
  });
});

test("renders_a_head_offset_of_30_m_and_refuses_one_of_40_m", async (context) => {
  const { cluster, browser, url } = await startFixture(context, fixtureOptions);
  const page = await openPage(browser, `${url}tests/index.html`);
  /** Returns the first offset that a new session renders. */
  const renderOffset = async (eastM: number) =>
    page.evaluate(
      async ([path, options, east]) => {
        const { Client } = (await import(path)) as typeof import("../src/index.js");
        const client = await Client.connect(options);
        client.setPosition(1.3, 103.8);
        for (;;) {
          client.setPose({ east });
          const frame = client.getFrame(await new Promise(requestAnimationFrame));
          frame?.image.close();
          if (frame?.pose.east) {
            client.close();
            return frame.pose.east;
          }
        }
      },
      ["/dist/src/index.js", await cluster.backend.issueSession(), eastM] as const,
    );
  assert.equal(Math.round(await renderOffset(30)), 30);
  await assert.rejects(renderOffset(40), /pose.east must be/);
});

test("names_a_port_that_browsers_block", async (context) => {
  const { cluster, browser, url } = await startFixture(context, fixtureOptions);
  const page = await openPage(browser, `${url}tests/index.html`);
  const warnings = await page.evaluate(
    async ([path, options]) => {
      const { Client } = (await import(path)) as typeof import("../src/index.js");
      const warnings: string[] = [];
      console.warn = (text: string) => warnings.push(text);
      const sites = options.settings.sites.flatMap((site) =>
        [7000, 6000, 500].map((port) => ({ ...site, id: `s${port}`, address: `127.0.0.1:${port}` })),
      );
      (await Client.connect({ ...options, settings: { ...options.settings, sites } })).close();
      return warnings;
    },
    ["/dist/src/index.js", await cluster.backend.issueSession()] as const,
  );
  assert.deepEqual(
    warnings.map((text) => /site_id=(\w+) has port=\d+, which browsers block/.exec(text)?.[1]),
    ["s6000", "s500"],
  );
});

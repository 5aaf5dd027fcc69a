import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import type { Page } from "puppeteer-core";

import { FreezeMeter } from "../demo/freeze_meter.js";
import { Backend, packageDirectory, startServer } from "../demo/server.js";
import type { Frame } from "../src/index.js";
import { Cluster, program } from "./cluster.js";
import { startFixture } from "./player.js";
import { createDirectory, launchBrowser, openPage, waitUntil } from "./support.js";

function readText(page: Page, id: string): Promise<string> {
  return page.$eval(`#${id}`, (element) => element.textContent);
}

/** Returns the mean red, green and blue of the element's top fifth, as the screen shows it. */
async function measureSkyColor(page: Page, selector: string): Promise<number[]> {
  const png = await (await page.$(selector))?.screenshot({ encoding: "base64" });
  return page.evaluate(
    async (url) => {
      const image = await createImageBitmap(await (await fetch(url)).blob());
      const context = new OffscreenCanvas(1, 1).getContext("2d");
      const options = { resizeWidth: 1, resizeHeight: 1, resizeQuality: "high" } as const;
      context?.drawImage(await createImageBitmap(image, 0, 0, image.width, image.height / 5, options), 0, 0);
      return [...(context?.getImageData(0, 0, 1, 1).data.subarray(0, 3) ?? [])];
    },
    `data:image/png;base64,${png ?? ""}`,
  );
}

async function waitForBlueSky(page: Page, selector: string, turnView?: () => Promise<unknown>): Promise<void> {
  await waitUntil("the sky is blue", async () => {
    await turnView?.();
    const [red = 0, , blue = 0] = await measureSkyColor(page, selector);
    return blue > red + 30 && blue > 120;
  });
}

test("plays_the_page_at_the_size_of_a_phone", async (context) => {
  const browser = await launchBrowser(context, { hasWebGl: false });
  context.after(() => execFileSync(program, ["cluster", "down", directory]));
  const directory = createDirectory(context);
  const scenarioPath = join(packageDirectory, "demo/scenario/scenario.toml");
  execFileSync(program, ["cluster", "up", directory, "--scenario", scenarioPath]);
  const { server, url } = await startServer(new Backend(program, join(directory, "cluster.toml")), 0);
  context.after(() => server.close());
  const page = await openPage(browser, url, { width: 390, height: 844, isMobile: true, hasTouch: true });
  await page.waitForSelector("#notice", { hidden: true });
  await waitForBlueSky(page, "#view");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);

  await page.evaluate(() => {
    OscillatorNode.prototype.stop = function () {
      document.title = this.context.state;
    };
  });
  await waitUntil("a tap has caught a creature", async () => {
    const touch = await page.touchscreen.touchStart(300, 150);
    await touch.move(100, 150);
    await touch.end();
    await page.tap("#view");
    return (await readText(page, "catches")) !== "0" && (await page.title()) === "running";
  });
  assert.match(await readText(page, "latency"), /^\d+ ms$/);

  await page.tap("#motion");
  await page.waitForSelector("#motion[aria-pressed=true]");
  const tiltDevice = (beta: number, alpha = 0) =>
    page.evaluate(
      (beta, alpha) => dispatchEvent(new DeviceOrientationEvent("deviceorientation", { alpha, beta, gamma: 0 })),
      beta,
      alpha,
    );
  await tiltDevice(45);
  await waitUntil("the view shows the ground", async () => {
    const [, green = 0, blue = 0] = await measureSkyColor(page, "#view");
    return green >= blue;
  });
  // The drags have left any heading, and the sky is white in some directions.
  let heading = 0;
  await waitForBlueSky(page, "#view", () => tiltDevice(90, (heading += 10) % 360));

  await page.tap("#ride");
  await waitUntil("library serves the player", async () => (await readText(page, "site")) === "● library");
});

test("tells_the_player_of_its_session_its_freezes_and_a_failed_login", async (context) => {
  const { cluster, browser, url } = await startFixture(context, {
    sites: [0, 150].map((eastM) => ({ eastM, northM: 0 })),
    link: { oneWayDelayMs: 1, lossRatio: 0 },
    videoSettings: 'codec = "inter"',
  });
  const issueSession = cluster.backend.issueSession.bind(cluster.backend);
  let firstIssueTimeMs = Infinity;
  const issueMock = context.mock.method(cluster.backend, "issueSession");
  issueMock.mock.mockImplementationOnce((...options: string[]) => {
    firstIssueTimeMs = Date.now();
    return issueSession(...options, "--lifetime", "3");
  });
  const page = await openPage(browser, url, { width: 320, height: 568 });
  await page.waitForSelector("#notice", { hidden: true });
  const [sessionId = "", accountId = ""] = await Promise.all(
    ["session", "account"].map(async (id) => (await readText(page, id)).replace(/\D/g, "")),
  );
  await waitUntil("the account's timeline has the session", async () =>
    (await cluster.backend.runCommand("timeline", "--account", accountId)).includes(` ${sessionId} `),
  );
  for (const viewport of [
    { width: 568, height: 320 },
    { width: 320, height: 568 },
  ]) {
    await page.setViewport(viewport);
    const clippedIds = await page.$$eval("h1, #site, dl div, button, footer", (elements) =>
      elements
        .filter((element) => {
          const box = element.getBoundingClientRect();
          return element.scrollWidth > element.clientWidth || box.right > innerWidth || box.bottom > innerHeight;
        })
        .map((element) => element.textContent),
    );
    assert.deepEqual(clippedIds, []);
  }

  await waitUntil("the first token has expired", () => Promise.resolve(Date.now() > firstIssueTimeMs + 5000));
  // A player leaves an edge that the host has stalled, so either may serve it.
  const sourceIndex = (await readText(page, "site")).includes("● s1") ? 1 : 0;
  await cluster.killEdge(sourceIndex);
  await waitUntil(
    "the other edge serves the player",
    async () => (await readText(page, "site")) === `● s${1 - sourceIndex}`,
  );
  await waitUntil("the page shows the freeze", async () => /^(\d{3,} ms|\d+ s)$/.test(await readText(page, "freeze")));

  context.mock.method(console, "error", () => undefined);
  issueMock.mock.mockImplementation(() => Promise.reject(new Error("Command failed: /secret/path")));
  await page.reload();
  await waitUntil("the page has failed", async () => (await readText(page, "ride")) === "Reconnect");
  assert.equal(await readText(page, "notice"), "Cannot play: the game's server has failed; its log has the cause");
});

test("measures_freezes_at_any_refresh_rate_and_omits_pauses", () => {
  for (const rateHz of [30, 60, 90, 144]) {
    const meter = new FreezeMeter();
    const play = (startS: number, endS: number, hasFrames: boolean) => {
      const getTick = (index: number) => Math.floor((60 * index) / rateHz);
      for (let index = startS * rateHz; index < endS * rateHz; ++index) {
        meter.recordRefresh((1000 * index) / rateHz, hasFrames && getTick(index) > getTick(index - 1));
      }
    };
    play(0, 1, true);
    play(20, 21, false);
    play(21, 22, true);
    const firstFreezeMaxMs = meter.freezeMaxMs;
    assert.equal(firstFreezeMaxMs, 0);
    play(22, 24, false);
    assert(Math.abs((meter.freezeMaxMs ?? 0) - 2000) < 20);
  }
});

test("plays_the_packed_package_outside_the_checkout", async (context) => {
  const browser = await launchBrowser(context);
  const cwd = createDirectory(context);
  const runNpm = (...words: string[]) => execFileSync("npm", [...words, "--silent"], { cwd, encoding: "utf8" }).trim();
  writeFileSync(join(cwd, "package.json"), '{ "type": "module" }');
  runNpm("install", "--offline", "--no-audit", runNpm("pack", packageDirectory));
  writeFileSync(
    join(cwd, "main.ts"),
    `import { Client, type ConnectOptions, FrameView } from "twinrender-client";
    const options: ConnectOptions = await (await fetch("/session", { method: "POST" })).json();
    const client = await Client.connect(options);
    const view = new FrameView(document.querySelector("canvas")!);
    client.setPosition(1.3, 103.8);
    const sequence: bigint = client.sendInput(Uint8Array.of(1));
    for (;;) {
      const timeMs = await new Promise(requestAnimationFrame);
      client.setPose({ fieldOfView: 90 });
      const frame = client.getFrame(timeMs + 1000 / 60);
      if (frame !== null) {
        view.setFrame(frame);
        view.draw();
        document.title = frame.inputSequence === sequence ? "applied" : "";
      }
    }`,
  );
  const compiler = join(packageDirectory, "node_modules/.bin/tsc");
  execFileSync(compiler, ["--strict", "--target", "ES2022", "--module", "NodeNext", "main.ts"], {
    cwd,
    stdio: "inherit",
  });
  writeFileSync(
    join(cwd, "index.html"),
    `<script type="importmap">{"imports": {"twinrender-client": "/node_modules/twinrender-client/dist/src/index.js"}}</script>
    <script type="module" src="main.js"></script><canvas></canvas>`,
  );
  // The worker decodes one codec, and the core the other.
  for (const codec of ["h264", "inter"]) {
    const link = { oneWayDelayMs: 5, lossRatio: 0 };
    const cluster = new Cluster(context, {
      sites: [{ eastM: 0, northM: 0 }],
      link,
      videoSettings: `codec = "${codec}"`,
    });
    await cluster.start();
    const { server, url } = await startServer(cluster.backend, 0, cwd);
    context.after(() => server.close());
    const page = await openPage(browser, `${url}index.html`);
    await waitUntil("a frame has the input", async () => (await page.title()) === "applied");
    await waitForBlueSky(page, "canvas");
    await page.close();
  }
});

test("blends_and_reprojects_with_webgl_and_without", async (context) => {
  const { server, url } = await startServer(new Backend(program, ""), 0);
  context.after(() => server.close());
  const page = await openPage(await launchBrowser(context), `${url}tests/index.html`);
  for (const contextType of ["webgl2", "2d"]) {
    const pixels = await page.evaluate(
      async (path, contextType) => {
        const { FrameView } = (await import(path)) as typeof import("../src/index.js");
        const canvas = Object.assign(document.createElement("canvas"), { width: 64, height: 64 });
        canvas.getContext(contextType);
        // The gray level is 2 * x + y.
        const data = new Uint8Array(64 * 64 * 4).map((_, index) =>
          index % 4 === 3 ? 255 : 2 * ((index >> 2) % 64) + (index >> 8),
        );
        const image = new VideoFrame(data, { format: "RGBA", codedWidth: 64, codedHeight: 64, timestamp: 0 });
        const view = new FrameView(canvas);
        view.setFrame({ image, lumaGain: 1.25, lumaOffset: 10 } as Frame);
        view.draw([1, 0, 0.25, 0, 0.5, 0.75, 0, 0, 2]);
        const copy = new OffscreenCanvas(64, 64).getContext("2d");
        copy?.drawImage(canvas, 0, 0);
        return [copy?.getImageData(8, 16, 1, 1).data[0], copy?.getImageData(48, 32, 1, 1).data[0]];
      },
      "/dist/src/index.js",
      contextType,
    );
    // The two display pixels show the frame's (12, 28) and (32, 32).
    for (const [index, level] of [52, 96].entries()) {
      assert(Math.abs((pixels[index] ?? 0) - (1.25 * level + 10)) <= 3, `${contextType} has pixels=${pixels.join()}`);
    }
  }
});

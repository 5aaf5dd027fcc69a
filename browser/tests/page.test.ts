import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import type { Page } from "puppeteer-core";

import { Backend, packageDirectory, startServer } from "../demo/server.js";
import { Cluster, program } from "./cluster.js";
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

async function waitForBlueSky(page: Page, selector: string): Promise<void> {
  await waitUntil("the sky is blue", async () => {
    const [red = 0, , blue = 0] = await measureSkyColor(page, selector);
    return blue > red + 30 && blue > 120;
  });
}

test("plays_the_page_at_the_size_of_a_phone", async (context) => {
  const browser = await launchBrowser(context);
  context.after(() => execFileSync(program, ["cluster", "down", directory]));
  const directory = createDirectory(context);
  // Without a GPU, drawing the demo's 640x360 frames takes several cores. The other tests cover that size.
  const scenarioDirectory = createDirectory(context);
  const scenarioPath = join(scenarioDirectory, "scenario.toml");
  cpSync(join(packageDirectory, "demo/scenario"), scenarioDirectory, { recursive: true });
  writeFileSync(scenarioPath, readFileSync(scenarioPath, "utf8").replace("frame_scale = 5", "frame_scale = 2"));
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
  const tiltDevice = (beta: number) =>
    page.evaluate(
      (beta) => dispatchEvent(new DeviceOrientationEvent("deviceorientation", { alpha: 0, beta, gamma: 0 })),
      beta,
    );
  await tiltDevice(45);
  await waitUntil("the view shows the ground", async () => {
    const [, green = 0, blue = 0] = await measureSkyColor(page, "#view");
    return green >= blue;
  });
  await tiltDevice(90);
  await waitForBlueSky(page, "#view");

  await page.tap("#ride");
  await waitUntil("library serves the player", async () => (await readText(page, "site")) === "● library");
});

test("plays_the_packed_package_outside_the_checkout", async (context) => {
  const browser = await launchBrowser(context);
  const link = { oneWayDelayMs: 5, lossRatio: 0 };
  const cluster = new Cluster(context, { sites: [{ eastM: 0, northM: 0 }], link, videoSettings: 'codec = "inter"' });
  await cluster.start();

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
  const { server, url } = await startServer(cluster.backend, 0, cwd);
  context.after(() => server.close());
  const page = await openPage(browser, `${url}index.html`);
  await waitUntil("a frame has the input", async () => (await page.title()) === "applied");
  await waitForBlueSky(page, "canvas");
});

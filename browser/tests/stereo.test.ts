import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import type { XRDevice } from "iwer";
import type { Page } from "puppeteer-core";

import { packageDirectory, startServer } from "../demo/server.js";
import { Cluster } from "./cluster.js";
import { launchBrowser, openPage, waitUntil } from "./support.js";

declare const device: XRDevice;

const rideTimeoutMs = 400_000;

const emulatorScript = `${readFileSync(join(packageDirectory, "node_modules/iwer/build/iwer.min.js"), "utf8")};
  globalThis.device = new IWER.XRDevice(IWER.metaQuest3, { stereoEnabled: true });
  device.installRuntime({ forceInstall: true });`;

function readText(page: Page, id: string): Promise<string> {
  return page.$eval(`#${id}`, (element) => element.textContent);
}

/** Returns whether each eye's upper left, upper right, lower left and lower right corner shows the sky. */
function findSky(page: Page): Promise<string> {
  return page.evaluate(
    () =>
      new Promise<string>((resolve) =>
        device.activeSession?.requestAnimationFrame(() => {
          const gl = device.activeSession?.renderState.baseLayer?.context;
          const color = new Uint8Array(4);
          const readCorner = (x: number, y: number) => {
            gl?.readPixels(
              x * gl.drawingBufferWidth,
              y * gl.drawingBufferHeight,
              1,
              1,
              gl.RGBA,
              gl.UNSIGNED_BYTE,
              color,
            );
            const [, green = 0, blue = 0] = color;
            return blue > green + 10 ? "sky" : green > blue ? "ground" : "other";
          };
          const readEye = (left: number) => [0.9, 0.1].flatMap((y) => [0.02, 0.48].map((x) => readCorner(left + x, y)));
          resolve(`${readEye(0).join(" ")}, ${readEye(0.5).join(" ")}`);
        }),
      ),
  );
}

async function waitForSky(page: Page, corners: string): Promise<void> {
  await waitUntil(`both eyes show ${corners}`, async () => (await findSky(page)) === `${corners}, ${corners}`);
}

test("hands_over_an_emulated_headset_in_stereo_beside_a_phone", async (context) => {
  const browser = await launchBrowser(context);
  const cluster = new Cluster(context, {
    sites: [0, 200].map((eastM) => ({ eastM, northM: 0 })),
    link: { oneWayDelayMs: 5, lossRatio: 0 },
    videoSettings: 'codec = "h264"\nframe_scale = 2',
  });
  await cluster.start();
  const { server, url } = await startServer(cluster.backend, 0);
  context.after(() => server.close());
  const phone = await openPage(browser, url, { width: 390, height: 844, isMobile: true, hasTouch: true });
  const headset = await openPage(browser, "about:blank", { width: 320, height: 160 });
  await headset.evaluateOnNewDocument(emulatorScript);
  await headset.goto(url);
  const waitForStereoInstances = (stereoCount: number) =>
    waitUntil(`the edges have 2 instances, of which ${stereoCount} are stereo`, async () => {
      const instanceCount = await cluster.sumEdgeMetric("edge_instances");
      return instanceCount === 2 && (await cluster.sumEdgeMetric("edge_stereo_instances")) === stereoCount;
    });

  await waitForStereoInstances(0);
  assert(await phone.$eval("#headset", (button) => (button as HTMLElement).hidden));
  await headset.waitForSelector("#headset:not([hidden]):enabled");
  await headset.evaluate(async (modulePath) => {
    const { prototype } = ((await import(modulePath)) as typeof import("../src/index.js")).Client;
    const pollEvent = Reflect.get(prototype, "pollEvent");
    document.title = "";
    prototype.pollEvent = function () {
      const event = pollEvent.call(this);
      document.title += event?.type === "session_started" ? ` ${event.reason}` : "";
      return event;
    };
  }, "/dist/src/index.js");
  await headset.click("#headset");
  await waitForStereoInstances(1);
  await waitForSky(headset, "sky sky ground ground");
  // The head's right side is lowered by a quarter turn.
  await headset.evaluate(() => void device.quaternion.set(0, 0, -Math.SQRT1_2, Math.SQRT1_2));
  await waitForSky(headset, "sky ground sky ground");
  await headset.evaluate(() => void device.quaternion.set(0, 0, 0, 1));

  const pressButton = async (id: string) => {
    for (const value of [1, 0]) {
      await headset.evaluate((id, value) => device.controllers.right?.updateButtonValue(id, value), id, value);
      // The emulator reports a change at its next refresh.
      await findSky(headset);
      await findSky(headset);
    }
  };
  await waitUntil("a frame has the trigger's tap", async () => {
    await pressButton("trigger");
    return (await readText(headset, "latency")).endsWith(" ms");
  });
  // A stall of the host can turn a ride's handover into a recovery, so both ride until they have had one.
  await waitUntil(
    "both players have handed over",
    async () => {
      await phone.tap("#ride");
      await pressButton("squeeze");
      return (await readText(headset, "handovers")) !== "0" && (await readText(phone, "handovers")) !== "0";
    },
    rideTimeoutMs,
  );
  await waitForStereoInstances(1);
  await waitForSky(headset, "sky sky ground ground");

  await headset.evaluate(() => device.activeSession?.end());
  await waitForStereoInstances(0);
  await headset.waitForSelector("#headset:enabled");
  assert.equal(await headset.title(), "session_resumed session_resumed");
  assert.equal(await cluster.readMetric("logic_sessions"), 2);
});

test("converts_the_views_of_a_canted_headset_and_refuses_invalid_eyes", async (context) => {
  const browser = await launchBrowser(context);
  const link = { oneWayDelayMs: 5, lossRatio: 0 };
  const cluster = new Cluster(context, { sites: [{ eastM: 0, northM: 0 }], link, videoSettings: 'codec = "inter"' });
  await cluster.start();
  const { server, url } = await startServer(cluster.backend, 0);
  context.after(() => server.close());
  const page = await openPage(browser, `${url}tests/index.html`);
  const result = await page.evaluate(
    async (options) => {
      const modulePath = "/dist/src/index.js";
      const { Client, readEyes, readHeadPose } = (await import(modulePath)) as typeof import("../src/index.js");
      const head = new DOMMatrix().translate(1, 2, -3).rotate(0, -30, 0).rotate(20, 0, 0).rotate(0, 0, -10);
      const createView = (eye: string, sign: number) => ({
        eye,
        transform: {
          matrix: head
            .translate(0.03 * sign)
            .rotate(0, -5 * sign, 0)
            .toFloat32Array(),
        },
        // The tangents are -1 and 0 from left to right, and 1 and -1 from top to bottom.
        projectionMatrix: Float32Array.of(2, 0, 0, 0, 0, 1, 0, 0, -1, 0, -1, -1, 0, 0, -0.2, 0),
      });
      const pose = {
        transform: { matrix: head.toFloat32Array() },
        views: [createView("right", 1), createView("left", -1)],
      };
      const [left, right] = readEyes(pose);

      const errors = [];
      for (const eye of [{ right: -1 }, { up: 65.536 }, { yaw: 360 }, { forward: NaN }]) {
        const connection = Client.connect({ ...options, eyes: [left, { ...right, ...eye }] });
        errors.push(await connection.catch((error: unknown) => (error as { code: string }).code));
      }
      const client = await Client.connect({ ...options, eyes: [left, right] });
      client.setPosition(1.3, 103.8);
      for (;;) {
        const timeMs = await new Promise(requestAnimationFrame);
        client.setPose({ yaw: 30 });
        const frame = client.getFrame(timeMs + 1000 / 60);
        if (frame !== null) {
          const values = {
            head: readHeadPose(pose),
            zenith: readHeadPose({
              transform: { matrix: new DOMMatrix().rotate(0, -30, 0).rotate(90, 0, 0).toFloat32Array() },
              views: [],
            }),
            left,
            views: frame.eyeViews,
            height: frame.image.displayHeight,
            errors,
          };
          return JSON.stringify(values, (_key, value: unknown) =>
            typeof value === "number" ? Math.round(100 * value) / 100 : value,
          );
        }
      }
    },
    await cluster.backend.issueSession(),
  );
  const fieldOfView = { left: -45, right: 0, up: 45, down: -45 };
  const eyePose = { pitch: 0, roll: 0, fieldOfView: 45, up: 0 };
  assert.deepEqual(JSON.parse(result), {
    head: { yaw: 30, pitch: 20, roll: 10, east: 1, north: 3, up: 2 },
    zenith: { yaw: 30, pitch: 90, roll: 0, east: 0, north: 0, up: 0 },
    left: { yaw: -5, pitch: 0, roll: 0, right: -0.03, up: 0, forward: 0, fieldOfView },
    views: [
      { pose: { ...eyePose, yaw: 25, east: -0.03, north: 0.02 }, fieldOfView },
      { pose: { ...eyePose, yaw: 35, east: 0.03, north: -0.01 }, fieldOfView },
    ],
    height: 144,
    errors: Array<string>(4).fill("invalid_eyes"),
  });
});

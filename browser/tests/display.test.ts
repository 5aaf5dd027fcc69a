import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test, type TestContext } from "node:test";

import { launch } from "puppeteer-core";

import { Backend, startServer } from "../demo/server.js";
import type { DecoderReply, DecoderRequest } from "../src/decoder_worker.js";
import type { Frame } from "../src/index.js";
import { createProbePicture } from "../src/range_correction.js";
import { program } from "./cluster.js";
import { startFixture } from "./player.js";
import { launchBrowser, openPage, waitUntil } from "./support.js";

/** Returns the URL of an empty page. */
async function servePackage(context: TestContext): Promise<string> {
  const { server, url } = await startServer(new Backend(program, ""), 0);
  context.after(() => server.close());
  return `${url}tests/index.html`;
}

test("draws_an_eye_in_any_state_of_a_shared_context_and_restores_it", async (context) => {
  const page = await openPage(await launchBrowser(context), await servePackage(context));
  const result = await page.evaluate(async (path) => {
    const { FrameView } = (await import(path)) as typeof import("../src/index.js");
    const canvas = Object.assign(document.createElement("canvas"), { width: 2, height: 2 });
    const gl = canvas.getContext("webgl2", { antialias: false }) as WebGL2RenderingContext;
    const view = new FrameView(canvas);
    const readPixel = () => {
      const pixel = new Uint8Array(4);
      gl.readPixels(0, 0, 1, 1, gl.RGBA, gl.UNSIGNED_BYTE, pixel);
      return [...pixel];
    };

    const texture = gl.createTexture();
    gl.bindTexture(gl.TEXTURE_2D, texture);
    gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, 1, 1, 0, gl.RGBA, gl.UNSIGNED_BYTE, Uint8Array.of(0, 0, 255, 255));
    gl.useProgram(null);
    gl.bindSampler(0, gl.createSampler());
    gl.bindVertexArray(gl.createVertexArray());
    gl.enableVertexAttribArray(0);
    gl.bindBuffer(gl.PIXEL_UNPACK_BUFFER, gl.createBuffer());
    gl.pixelStorei(gl.UNPACK_FLIP_Y_WEBGL, true);
    gl.colorMask(true, false, true, true);
    gl.blendFunc(gl.ZERO, gl.ONE);
    gl.depthFunc(gl.NEVER);
    gl.cullFace(gl.FRONT_AND_BACK);
    const capabilities = [gl.BLEND, gl.DEPTH_TEST, gl.CULL_FACE];
    capabilities.forEach((capability) => gl.enable(capability));
    const names = [
      ...[gl.TEXTURE_BINDING_2D, gl.CURRENT_PROGRAM, gl.SAMPLER_BINDING, gl.VERTEX_ARRAY_BINDING],
      ...[gl.PIXEL_UNPACK_BUFFER_BINDING, gl.UNPACK_FLIP_Y_WEBGL, ...capabilities],
    ];
    const values = names.map((name) => gl.getParameter(name) as unknown);

    // The top row is red, and the bottom row green.
    const data = Uint8Array.of(255, 0, 0, 255, 0, 255, 0, 255);
    const image = new VideoFrame(data, { format: "RGBA", codedWidth: 1, codedHeight: 2, timestamp: 0 });
    view.setFrame({ image, lumaGain: 1, lumaOffset: 0, eyeViews: null } as Frame);
    view.drawEye(0);
    const bottomPixel = readPixel();
    const changedNames = names.filter((name, index) => gl.getParameter(name) !== values[index]);
    gl.bindFramebuffer(gl.FRAMEBUFFER, gl.createFramebuffer());
    gl.framebufferTexture2D(gl.FRAMEBUFFER, gl.COLOR_ATTACHMENT0, gl.TEXTURE_2D, texture, 0);
    return { bottomPixel, changedNames, texturePixel: readPixel(), error: gl.getError() };
  }, "/dist/src/index.js");
  assert.deepEqual(result, {
    bottomPixel: [0, 255, 0, 255],
    changedNames: [],
    texturePixel: [0, 0, 255, 255],
    error: 0,
  });
});

test("decodes_the_same_gray_levels_in_chromium_and_firefox", async (context) => {
  const url = await servePackage(context);
  const executablePath = execFileSync("which", ["firefox-esr"], { encoding: "utf8" }).trim();
  const firefox = await launch({ browser: "firefox", executablePath, handleSIGTERM: false, timeout: 90_000 });
  context.after(() => firefox.close());
  for (const browser of [firefox, await launchBrowser(context)]) {
    const page = await browser.newPage();
    await page.goto(url);
    const worker = await page.evaluateHandle(async (path) => {
      const { startDecoderWorker } = (await import(path)) as typeof import("../src/decoders.js");
      const worker = await startDecoderWorker();
      worker.postMessage({ type: "create", decoderId: 1 } satisfies DecoderRequest);
      return worker;
    }, "/dist/src/decoders.js");
    /** Returns the level in the decoder's image, and the one that FrameView displays. */
    const decodeLevel = (level: number) =>
      worker.evaluate(
        async (worker, path, bytes) => {
          const { FrameView } = (await import(path)) as typeof import("../src/index.js");
          const chunk = { type: "key", timestamp: 0, data: Uint8Array.from(bytes) } as const;
          worker.postMessage({ type: "decode", decoderId: 1, chunk } satisfies DecoderRequest);
          const { data } = await new Promise<MessageEvent<DecoderReply>>((resolve) => (worker.onmessage = resolve));
          const canvas = Object.assign(document.createElement("canvas"), { width: 4, height: 4 });
          const context = canvas.getContext("2d");
          if (data.type !== "image" || context === null) {
            throw new Error(`cannot draw the reply of type=${data.type}`);
          }
          const { image, isRangeExpanded } = data;
          const readLevel = () => context.getImageData(1, 1, 1, 1).data[0] ?? NaN;
          context.drawImage(image, 0, 0);
          const decoded = readLevel();
          const view = new FrameView(canvas);
          view.setFrame({ image, isRangeExpanded, lumaGain: 1, lumaOffset: 0 } as Frame);
          view.draw();
          image.close();
          return { decoded, displayed: readLevel() };
        },
        "/dist/src/index.js",
        [...createProbePicture(level)],
      );
    for (const level of [20, 70, 230]) {
      const isDisplayed = async () => Math.abs((await decodeLevel(level)).displayed - level) <= 2;
      await waitUntil(`level=${level} is displayed`, isDisplayed);
    }
    if (browser === firefox) {
      const { decoded, displayed } = await decodeLevel(4);
      assert(displayed > 10, "Firefox no longer clips: remove its row in docs/known-issues.md");
      assert.equal(decoded, 0, "the worker converts each picture, which is too slow for a handover's two streams");
    }
  }
});

test("corrects_an_expanded_range_before_the_blend_with_webgl_and_without", async (context) => {
  const page = await openPage(await launchBrowser(context), await servePackage(context));
  for (const contextType of ["webgl2", "2d"]) {
    for (const blend of [
      { lumaGain: 1, lumaOffset: 0 },
      { lumaGain: 1.25, lumaOffset: -10 },
    ]) {
      const level = await page.evaluate(
        async (path, contextType, blend) => {
          const { FrameView } = (await import(path)) as typeof import("../src/index.js");
          const canvas = Object.assign(document.createElement("canvas"), { width: 4, height: 4 });
          canvas.getContext(contextType);
          // The expansion of the level 40.
          const data = Uint8Array.of(28, 28, 28, 255);
          const image = new VideoFrame(data, { format: "RGBA", codedWidth: 1, codedHeight: 1, timestamp: 0 });
          const view = new FrameView(canvas);
          view.setFrame({ image, isRangeExpanded: true, ...blend } as Frame);
          // A second refresh must not correct the frame twice.
          view.draw();
          view.draw();
          const copy = new OffscreenCanvas(4, 4).getContext("2d");
          copy?.drawImage(canvas, 0, 0);
          return copy?.getImageData(1, 1, 1, 1).data[0] ?? NaN;
        },
        "/dist/src/index.js",
        contextType,
        blend,
      );
      const expectedLevel = blend.lumaGain * 40 + blend.lumaOffset;
      assert(Math.abs(level - expectedLevel) <= 2, `${contextType} has level=${level}, not ${expectedLevel}`);
    }
  }
});

test("returns_a_frame_although_the_memory_grows_during_the_call", async (context) => {
  const { cluster, browser, url } = await startFixture(context, {
    sites: [{ eastM: 0, northM: 0 }],
    link: { oneWayDelayMs: 1, lossRatio: 0 },
    videoSettings: 'codec = "inter"',
  });
  const page = await openPage(browser, `${url}tests/index.html`);
  const width = await page.evaluate(
    async ([path, options]) => {
      const { Client } = (await import(path)) as typeof import("../src/index.js");
      const client = await Client.connect(options);
      client.setPosition(1.3, 103.8);
      // The module calls this setter while it builds a frame, and then copies an argument of 64 MiB.
      Object.defineProperty(Object.prototype, "yaw", {
        set: () => {
          try {
            client.setCredentials("0".repeat(64 << 20), {});
          } catch {
            // Those credentials are invalid.
          }
        },
      });
      for (;;) {
        const frame = client.getFrame(await new Promise(requestAnimationFrame));
        if (frame !== null) {
          return frame.image.codedWidth;
        }
      }
    },
    ["/dist/src/index.js", await cluster.backend.issueSession()] as const,
  );
  assert(width > 0);
});

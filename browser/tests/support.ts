import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type Browser, launch, type Page, type Viewport } from "puppeteer-core";

import { getSlowedTimeMs, slowdownFactor, slowPageClock } from "./slowdown.js";

/** Wall-clock limits apply only on a quiet machine. benchmarks/browser.sh sets this. */
export const hasStrictLimits = process.env.TWINRENDER_STRICT_LIMITS === "1";

const timeoutMs = 90_000;

export async function waitUntil(condition: string, isMet: () => Promise<boolean>, limitMs = timeoutMs): Promise<void> {
  const deadlineMs = getSlowedTimeMs() + limitMs;
  while (!(await isMet())) {
    assert(getSlowedTimeMs() < deadlineMs, `timed out after ${limitMs} ms, waiting until ${condition}`);
    await sleep(200);
  }
}

export function getPercentile(values: number[], percent: number): number {
  assert(values.length > 0, "values is empty");
  return values.toSorted((first, second) => first - second)[Math.ceil((values.length * percent) / 100) - 1] ?? NaN;
}

/** Returns a new directory, which the test's end removes. */
export function createDirectory(test: TestContext): string {
  const directory = mkdtempSync(join(tmpdir(), "twinrender-browser-"));
  test.after(() => rmSync(directory, { recursive: true, maxRetries: 20 }));
  return directory;
}

/**
 * The browser sends to loopback only, throttles hidden tabs as a user's does, and closes with the test. It has no GPU,
 * so its WebGL is in software.
 */
export async function launchBrowser(test: TestContext, { hasWebGl = true } = {}): Promise<Browser> {
  const browser = await launch({
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: [
      ...["--disable-gpu", "--disable-quic", "--disable-component-update"],
      hasWebGl ? "--enable-unsafe-swiftshader" : "--disable-software-rasterizer",
      "--disable-features=WebRtcHideLocalIpsWithMdns",
      ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
    ],
    ignoreDefaultArgs: ["--disable-background-timer-throttling", "--disable-renderer-backgrounding"],
    pipe: true,
    handleSIGTERM: false,
    timeout: timeoutMs,
  });
  test.after(() => browser.close());
  return browser;
}

/** Opens a window of its own. An uncaught error of the page fails the test. */
export async function openPage(browser: Browser, url: string, viewport?: Viewport): Promise<Page> {
  const page = await (await browser.createBrowserContext()).newPage();
  page.setDefaultTimeout(timeoutMs * slowdownFactor);
  page.on("pageerror", (error) => {
    throw error;
  });
  await page.setViewport(viewport ?? { width: 320, height: 200 });
  if (slowdownFactor > 1) {
    await page.evaluateOnNewDocument(slowPageClock, slowdownFactor);
  }
  await page.goto(url);
  return page;
}

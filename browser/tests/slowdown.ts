/**
 * The clocks of the pages and the link run this many times slower than real time, as do those of the program
 * tests/browser/slowed_node.cpp. To them the host is that much faster, and its stalls are that much shorter.
 */
export const slowdownFactor = Number(process.env.TWINRENDER_SLOWDOWN_FACTOR ?? 1);

/** Returns performance.now() on the slowed clock. */
export function getSlowedTimeMs(): number {
  return performance.now() / slowdownFactor;
}

/** Runs in a page before its scripts. The page then has 60 refreshes per second of its own clock. */
export function slowPageClock(factor: number): void {
  const refreshIntervalMs = 1000 / 60;
  const getRealTimeMs = performance.now.bind(performance);
  performance.now = () => getRealTimeMs() / factor;
  Object.defineProperty(performance, "timeOrigin", { value: performance.timeOrigin / factor });
  for (const name of ["setTimeout", "setInterval"] as const) {
    const startTimer = window[name].bind(window);
    Reflect.set(window, name, (callback: () => void, delayMs = 0) => startTimer(callback, delayMs * factor));
  }

  const callbacks = new Map<number, FrameRequestCallback>();
  let lastRequestId = 0;
  window.requestAnimationFrame = (callback) => {
    callbacks.set(++lastRequestId, callback);
    return lastRequestId;
  };
  window.cancelAnimationFrame = (requestId) => void callbacks.delete(requestId);
  const handleRefresh = (dueIndex: number) => {
    const refreshIndex = Math.max(dueIndex, Math.floor(performance.now() / refreshIntervalMs));
    // As in a browser, the next refresh is queued while the callbacks overrun this one.
    setTimeout(() => handleRefresh(refreshIndex + 1), (refreshIndex + 1) * refreshIntervalMs - performance.now());
    for (const [requestId, callback] of [...callbacks]) {
      if (callbacks.delete(requestId)) {
        callback(refreshIndex * refreshIntervalMs);
      }
    }
  };
  handleRefresh(0);
}

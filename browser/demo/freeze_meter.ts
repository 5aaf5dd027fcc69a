const tickPeriodMs = 1000 / 60;
/** A longer interval between two refreshes is a pause of the page, as in a hidden tab. */
const refreshIntervalMaxMs = 250;
/** After a pause, the page may need this long to rejoin, which is no freeze. */
const resumeTimeMaxMs = 2000;
/** Of a refresh's timestamp. */
const jitterMs = 2;

/** Measures the longest time for which the visible page has had no new frame, beyond one tick, whatever the cause. */
export class FreezeMeter {
  /** It includes a freeze that still lasts, and is null before the first frame. */
  freezeMaxMs: number | null = null;
  #frameTimeMs: number | null = null;
  #refreshTimeMs = -Infinity;
  #hasPausedSinceFrame = false;

  recordRefresh(timeMs: number, hasFrame: boolean): void {
    const intervalMs = timeMs - this.#refreshTimeMs;
    if (this.#frameTimeMs !== null && intervalMs > refreshIntervalMaxMs) {
      this.#frameTimeMs += intervalMs;
      this.#hasPausedSinceFrame = true;
    }
    this.#hasPausedSinceFrame &&= !hasFrame;
    this.#refreshTimeMs = timeMs;
    this.#frameTimeMs = hasFrame ? timeMs : this.#frameTimeMs;
    if (this.#frameTimeMs !== null && (!this.#hasPausedSinceFrame || timeMs - this.#frameTimeMs > resumeTimeMaxMs)) {
      const tickCount = Math.floor((timeMs - this.#frameTimeMs + jitterMs) / tickPeriodMs);
      this.freezeMaxMs = Math.max(this.freezeMaxMs ?? 0, tickCount * tickPeriodMs);
    }
  }

  /** The time until the next frame is no freeze. */
  awaitFrame(): void {
    this.#frameTimeMs = null;
  }
}

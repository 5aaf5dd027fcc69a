/** setTimeout() would expire at once for a delay beyond 2^31 ms. */
const delayMaxMs = 60_000;

/**
 * Calls back at a deadline, within about 1 ms. A chain of plain timeouts would be clamped to 4 ms. A hidden page's
 * timeouts expire only once per second, so a worker's timeout then runs beside them.
 */
export class DeadlineTimer {
  readonly #ports = new MessageChannel();
  #timeout: ReturnType<typeof setTimeout> | undefined;
  /** That of the pending timeout. */
  #deadlineMs: number | null = null;
  #isPosted = false;
  /** It starts when the page is first hidden. */
  #worker: Worker | null = null;

  constructor(handleDeadline: () => void) {
    this.#ports.port1.onmessage = () => {
      this.#isPosted = false;
      handleDeadline();
    };
    document.addEventListener("visibilitychange", this.#handleTimeout);
  }

  /** Replaces the deadline, unless the callback is already queued. */
  setDeadline(deadlineMs: number): void {
    if (deadlineMs === this.#deadlineMs) {
      return;
    }
    clearTimeout(this.#timeout);
    this.#deadlineMs = null;
    const delayMs = deadlineMs - performance.now();
    if (delayMs <= 0) {
      this.expire();
    } else {
      this.#deadlineMs = deadlineMs;
      this.#startTimeout(Math.min(Math.ceil(delayMs), delayMaxMs));
    }
  }

  /** Queues the callback as a task. */
  expire(): void {
    if (!this.#isPosted) {
      this.#isPosted = true;
      this.#ports.port2.postMessage(null);
    }
  }

  close(): void {
    clearTimeout(this.#timeout);
    this.#ports.port1.onmessage = null;
    this.#ports.port1.close();
    this.#worker?.terminate();
    document.removeEventListener("visibilitychange", this.#handleTimeout);
  }

  #startTimeout(delayMs: number): void {
    this.#timeout = setTimeout(this.#handleTimeout, delayMs);
    if (document.hidden) {
      try {
        this.#worker ??= new Worker(new URL("./timer_worker.js", import.meta.url), { type: "module" });
        this.#worker.onmessage = this.#handleTimeout;
        this.#worker.postMessage(delayMs);
      } catch {
        // The package comes from another origin, so only the page's timeout runs.
      }
    }
  }

  /** An early call is harmless, since the callback sets the deadline again. */
  readonly #handleTimeout = (): void => {
    this.#deadlineMs = null;
    this.expire();
  };
}

/** setTimeout() would expire at once for a delay beyond 2^31 ms. */
const delayMaxMs = 60_000;

/** Calls back at a deadline, within about 1 ms. A chain of plain timeouts would be clamped to 4 ms. */
export class DeadlineTimer {
  readonly #ports = new MessageChannel();
  #timeout: ReturnType<typeof setTimeout> | undefined;
  /** That of the pending timeout. */
  #deadlineMs: number | null = null;
  #isPosted = false;

  constructor(handleDeadline: () => void) {
    this.#ports.port1.onmessage = () => {
      this.#isPosted = false;
      handleDeadline();
    };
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
      this.#timeout = setTimeout(
        () => {
          this.#deadlineMs = null;
          this.expire();
        },
        Math.min(Math.ceil(delayMs), delayMaxMs),
      );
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
  }
}

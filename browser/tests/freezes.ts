import type { FrameRecord, PlayerRecord } from "./page_player.js";

const refreshIntervalMs = 1000 / 60;

export interface Freeze {
  /** Of the call that returned the frame before it. */
  startMs: number;
  lengthMs: number;
  /** Between the frames before and after it. */
  skippedTickCount: number;
  /**
   * page: its callback was late or omitted. arrival: the frame had not arrived. client: it had, but was not decoded or
   * not due.
   */
  cause: "page" | "arrival" | "client";
}

/** A gap counts in whole refreshes, by the refreshes' timestamps plus the callback's lateness, which those hide. */
function measureGap(previous: FrameRecord, frame: FrameRecord): Freeze {
  const refreshCount = Math.round((frame.refreshTimeMs - previous.refreshTimeMs) / refreshIntervalMs);
  const lateCount = Math.floor((frame.callTimeMs - frame.refreshTimeMs) / refreshIntervalMs);
  const { emptyCallTimeMs } = frame;
  const hasArrived =
    emptyCallTimeMs !== null && frame.tick === previous.tick + 1 && frame.receiveTimeMs < emptyCallTimeMs;
  return {
    startMs: previous.callTimeMs,
    lengthMs: (refreshCount - 1 + lateCount) * refreshIntervalMs,
    skippedTickCount: frame.tick - previous.tick - 1,
    cause: emptyCallTimeMs === null ? "page" : hasArrived ? "client" : "arrival",
  };
}

/** Returns the freezes that overlap the interval. */
export function findFreezes({ frames }: PlayerRecord, startMs: number, endMs = Infinity): Freeze[] {
  return frames
    .flatMap((frame, index) => {
      const previous = frames[index - 1];
      return previous && frame.callTimeMs > startMs && previous.callTimeMs < endMs ? measureGap(previous, frame) : [];
    })
    .filter(({ lengthMs }) => lengthMs > 0);
}

/** Returns the longest freeze that overlaps the interval. */
export function getFreezeMs(record: PlayerRecord, startMs: number, endMs = Infinity): number {
  return Math.max(0, ...findFreezes(record, startMs, endMs).map(({ lengthMs }) => lengthMs));
}

/**
 * Lists the freezes after startMs, a time since the epoch, as player@milliseconds:cause:missed refreshes/skipped ticks,
 * and counts each cause. A stalled host hits all players at once.
 */
export function describeFreezes(records: PlayerRecord[], startMs: number): string {
  const freezes = records
    .flatMap((record, playerIndex) =>
      findFreezes(record, startMs - record.timeOriginMs).map(({ cause, lengthMs, skippedTickCount, ...freeze }) => {
        const timeMs = Math.round(freeze.startMs + record.timeOriginMs - startMs);
        const missedCount = Math.round(lengthMs / refreshIntervalMs);
        return { timeMs, cause, text: `${playerIndex}@${timeMs}:${cause}:${missedCount}/${skippedTickCount}` };
      }),
    )
    .sort((first, second) => first.timeMs - second.timeMs);
  const counts = ["page", "arrival", "client"].map(
    (cause) => `${cause}_freeze_count=${freezes.filter((freeze) => freeze.cause === cause).length}`,
  );
  return [...freezes.map(({ text }) => text), ...counts].join(" ");
}

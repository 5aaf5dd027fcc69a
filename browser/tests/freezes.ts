import type { FrameRecord, PlayerRecord } from "./page_player.js";

const refreshIntervalMs = 1000 / 60;

export interface Freeze {
  /** Of the call that returned the frame before it. */
  startMs: number;
  lengthMs: number;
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

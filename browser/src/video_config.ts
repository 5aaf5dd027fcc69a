/** That of JPEG, which every codec uses. */
export const colorSpace: VideoColorSpaceInit = {
  fullRange: true,
  matrix: "smpte170m",
  primaries: "bt709",
  transfer: "iec61966-2-1",
};

/** Constrained Baseline at level 4.2, in Annex B. Without optimizeForLatency, each picture comes one frame late. */
export const h264Config: VideoDecoderConfig = { codec: "avc1.42e02a", optimizeForLatency: true, colorSpace };

// Firefox converts each decoded picture to RGB as if its samples ran from 16 to 235, although the stream declares the
// full range. See journal/bugs/client/browser-colors.md.

const probeLevel = 40;

/** Maps a color's level in an expanded picture back, to gain * level + offset. The browser has clipped the rest. */
export const rangeCorrection = { gain: 219 / 255, offset: 16 } as const;

/** Returns a gray IDR picture of 64x64 px in the streams' color space. One PCM macroblock predicts the others. */
export function createProbePicture(level = probeLevel): Uint8Array {
  const parseHex = (text: string) => (text.match(/../g) ?? []).map((digits) => parseInt(digits, 16));
  return Uint8Array.from([
    ...parseHex("000000016742e02ada109a6e021a0c0f08846a0000000168ce3c8000000001658884a0d0"),
    ...new Uint8Array(16 * 16).fill(level),
    ...new Uint8Array(2 * 8 * 8).fill(128),
    ...parseHex("2619393930c9c9c9c9c9c9c9c9c9c9c9e0"),
  ]);
}

function readLevel(image: VideoFrame): number {
  const context = new OffscreenCanvas(1, 1).getContext("2d", { alpha: false });
  if (context === null) {
    throw new TypeError('the canvas has no "2d" context');
  }
  context.drawImage(image, 0, 0);
  return context.getImageData(0, 0, 1, 1).data[0] ?? 0;
}

/** Decodes a gray picture, and returns whether the browser has expanded its range. Rejects if it cannot decode it. */
export async function detectRangeExpansion(config: VideoDecoderConfig): Promise<boolean> {
  const images: VideoFrame[] = [];
  const decoder = new VideoDecoder({ output: (image) => images.push(image), error: () => undefined });
  try {
    decoder.configure(config);
    decoder.decode(new EncodedVideoChunk({ type: "key", timestamp: 0, data: createProbePicture() }));
    await decoder.flush();
    const expandedLevel = (probeLevel - rangeCorrection.offset) / rangeCorrection.gain;
    return images.some((image) => {
      const level = readLevel(image);
      return Math.abs(level - expandedLevel) < Math.abs(level - probeLevel);
    });
  } finally {
    images.forEach((image) => image.close());
    if (decoder.state !== "closed") {
      decoder.close();
    }
  }
}

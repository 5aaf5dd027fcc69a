// Firefox converts each decoded picture to RGB as if its samples ran from 16 to 235, although the stream declares the
// full range. See journal/bugs/client/browser-colors.md.

const probeLevel = 40;
const [limitedMin, limitedSpan] = [16, 219];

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

function drawImage(image: VideoFrame, canvas: OffscreenCanvas): OffscreenCanvasRenderingContext2D {
  const context = canvas.getContext("2d", { alpha: false });
  if (context === null) {
    throw new TypeError('the canvas has no "2d" context');
  }
  context.drawImage(image, 0, 0);
  return context;
}

/** Decodes a gray picture, and returns whether the browser has expanded its range. Rejects if it cannot decode it. */
export async function detectRangeExpansion(config: VideoDecoderConfig): Promise<boolean> {
  const images: VideoFrame[] = [];
  const decoder = new VideoDecoder({ output: (image) => images.push(image), error: () => undefined });
  try {
    decoder.configure(config);
    decoder.decode(new EncodedVideoChunk({ type: "key", timestamp: 0, data: createProbePicture() }));
    await decoder.flush();
    const expandedLevel = ((probeLevel - limitedMin) * 255) / limitedSpan;
    return images.some((image) => {
      const [level = 0] = drawImage(image, new OffscreenCanvas(1, 1)).getImageData(0, 0, 1, 1).data;
      return Math.abs(level - expandedLevel) < Math.abs(level - probeLevel);
    });
  } finally {
    images.forEach((image) => image.close());
    if (decoder.state !== "closed") {
      decoder.close();
    }
  }
}

/** Maps each color back to the range from 16 to 235, beyond which the browser has clipped it. */
export class RangeCorrection {
  #canvas = new OffscreenCanvas(1, 1);

  /** Closes image. */
  correctImage(image: VideoFrame): VideoFrame {
    const { displayWidth: width, displayHeight: height, timestamp } = image;
    try {
      if (this.#canvas.width !== width || this.#canvas.height !== height) {
        this.#canvas = new OffscreenCanvas(width, height);
      }
      const context = drawImage(image, this.#canvas);
      const alpha = 1 - limitedSpan / 255;
      const level = Math.round(limitedMin / alpha);
      context.fillStyle = `rgb(${level} ${level} ${level} / ${alpha})`;
      context.fillRect(0, 0, width, height);
      return new VideoFrame(this.#canvas, { timestamp, alpha: "discard" });
    } finally {
      image.close();
    }
  }
}

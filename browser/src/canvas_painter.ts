import { rangeCorrection } from "./range_correction.js";
import type { Frame } from "./types.js";

/** A fill with this translucent gray applies rangeCorrection, at a lower cost than a filter. */
const correctionAlpha = 1 - rangeCorrection.gain;
const correctionLevel = Math.round(rangeCorrection.offset / correctionAlpha);
const correctionColor = `rgb(${correctionLevel} ${correctionLevel} ${correctionLevel} / ${correctionAlpha})`;

/**
 * The implementation of FrameView without a GPU, where WebGL is missing or halves the refresh rate. It approximates a
 * perspective reprojection by an affine one, and applies the blend to each color. See journal/browser-freezes.md.
 */
export class CanvasPainter {
  #image: VideoFrame | null = null;
  #viewCount = 1;
  #filter = "none";
  #isRangeExpanded = false;

  constructor(readonly context: CanvasRenderingContext2D) {}

  setFrame({ image, isRangeExpanded, lumaGain, lumaOffset, eyeViews }: Frame): void {
    this.#image?.close();
    this.#image = image;
    this.#viewCount = eyeViews?.length ?? 1;
    this.#isRangeExpanded = isRangeExpanded;
    // A blend's filter includes the range correction.
    const range = isRangeExpanded ? rangeCorrection : { gain: 1, offset: 0 };
    const [gain, offset] = [lumaGain * range.gain, lumaGain * range.offset + lumaOffset];
    // The two filters map a value from 0 to 1 to contrast * (brightness * value - 0.5) + 0.5.
    const contrast = 1 - (2 * offset) / 255;
    this.#filter = lumaGain === 1 && lumaOffset === 0 ? "none" : `brightness(${gain / contrast}) contrast(${contrast})`;
  }

  draw(matrix: readonly number[]): void {
    const { context } = this;
    const { width, height } = context.canvas;
    if (this.#image === null) {
      return;
    }
    context.save();
    context.globalAlpha = 1;
    // An opaque frame leaves the previous pixels where it does not cover the display.
    context.globalCompositeOperation = this.#image.format === "I420A" ? "copy" : "source-over";
    context.filter = this.#filter;
    context.setTransform(new DOMMatrix().scale(width, height).multiply(linearizeAtCenter(matrix).inverse()));
    const { displayWidth, displayHeight } = this.#image;
    context.drawImage(this.#image, 0, 0, displayWidth, displayHeight / this.#viewCount, 0, 0, 1, 1);
    if (this.#isRangeExpanded && this.#filter === "none") {
      context.fillStyle = correctionColor;
      context.fillRect(0, 0, 1, 1);
    }
    context.restore();
  }
}

/** Returns the affine map with the same value and derivatives as the homography at the point (0.5, 0.5). */
function linearizeAtCenter([
  ux = 1,
  uy = 0,
  u0 = 0,
  vx = 0,
  vy = 1,
  v0 = 0,
  wx = 0,
  wy = 0,
  w0 = 1,
]: readonly number[]): DOMMatrix {
  const w = (wx + wy) / 2 + w0;
  const [u, v] = [((ux + uy) / 2 + u0) / w, ((vx + vy) / 2 + v0) / w];
  const derivatives = [ux - u * wx, vx - v * wx, uy - u * wy, vy - v * wy].map((value) => value / w);
  return new DOMMatrix([...derivatives, u, v]).translate(-0.5, -0.5);
}

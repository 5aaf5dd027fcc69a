import { CanvasPainter } from "./canvas_painter.js";
import { ClientError, type Frame } from "./types.js";
import { WebGlPainter } from "./webgl_painter.js";

const identityMatrix = [1, 0, 0, 0, 1, 0, 0, 0, 1];

/** Displays frames on a canvas, with the blend after a handover and with reprojection. */
export class FrameView {
  readonly #painter: WebGlPainter | CanvasPainter;

  /**
   * It uses the canvas's context if that has one, and leaves that context's state unchanged. Otherwise it takes WebGL 2
   * on a GPU, and 2D without one.
   */
  constructor(canvas: HTMLCanvasElement) {
    const context =
      canvas.getContext("webgl2", {
        antialias: false,
        depth: false,
        premultipliedAlpha: false,
        failIfMajorPerformanceCaveat: true,
      }) ?? canvas.getContext("2d");
    if (context === null) {
      throw new ClientError("invalid_argument", 'the canvas has a context other than "webgl2" and "2d"');
    }
    this.#painter =
      context instanceof CanvasRenderingContext2D ? new CanvasPainter(context) : new WebGlPainter(context);
  }

  /** Takes the frame's image, and closes it at the latest with the next one. */
  setFrame(frame: Frame): void {
    this.#painter.setFrame(frame);
  }

  /** Draws the latest frame, or its left eye. matrix is that of a Reprojection. */
  draw(matrix: readonly number[] = identityMatrix): void {
    this.#painter.draw(matrix);
  }

  /** Draws one eye into the current framebuffer and viewport of a "webgl2" context, such as those of WebXR. */
  drawEye(eyeIndex: 0 | 1, matrix: readonly number[] = identityMatrix): void {
    if (!(this.#painter instanceof WebGlPainter)) {
      throw new ClientError("invalid_argument", 'drawEye() needs a canvas with a "webgl2" context');
    }
    this.#painter.drawView(eyeIndex, matrix);
  }
}

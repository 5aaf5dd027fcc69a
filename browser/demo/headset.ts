import { type Client, FrameView } from "../src/index.js";

export interface HeadsetRefresh {
  timeMs: number;
  pose: XRViewerPose;
}

/** An immersive WebXR session with a canvas of its own. */
export class Headset {
  readonly #end: Promise<null>;

  static async isSupported(): Promise<boolean> {
    return (await navigator.xr?.isSessionSupported("immersive-vr").catch(() => false)) === true;
  }

  /** Call it from a click. */
  static async start(): Promise<Headset> {
    const session = await navigator.xr?.requestSession("immersive-vr");
    if (session === undefined) {
      throw new Error("the browser has no WebXR");
    }
    try {
      const canvas = document.createElement("canvas");
      const gl = canvas.getContext("webgl2", { xrCompatible: true, antialias: false, depth: false });
      if (gl === null) {
        throw new Error("the browser has no WebGL 2");
      }
      const layer = new XRWebGLLayer(session, gl, { antialias: false, depth: false });
      await session.updateRenderState({ baseLayer: layer });
      return new Headset(session, gl, new FrameView(canvas), layer, await session.requestReferenceSpace("local"));
    } catch (error) {
      await session.end();
      throw error;
    }
  }

  private constructor(
    readonly session: XRSession,
    readonly gl: WebGL2RenderingContext,
    readonly view: FrameView,
    readonly layer: XRWebGLLayer,
    readonly space: XRReferenceSpace,
  ) {
    this.#end = new Promise((resolve) => session.addEventListener("end", () => resolve(null)));
  }

  /** Calls handleRefresh at each refresh that has a pose. Resolves when the session ends, and ends it on an exception. */
  async runRefreshes(handleRefresh: (refresh: HeadsetRefresh) => void): Promise<void> {
    const failure = new Promise<never>((_resolve, reject) => {
      const handleFrame = (timeMs: number, frame: XRFrame) => {
        try {
          const pose = frame.getViewerPose(this.space);
          if (pose) {
            handleRefresh({ timeMs, pose });
          }
          this.session.requestAnimationFrame(handleFrame);
        } catch (error) {
          reject(new Error(error instanceof Error ? error.message : String(error)));
          void this.session.end();
        }
      };
      this.session.requestAnimationFrame(handleFrame);
    });
    await Promise.race([this.#end, failure]);
  }

  /** WebXR's pose is already predicted for this refresh, so each eye is reprojected to the present, not ahead of it. */
  drawEyes(client: Client, { views }: XRViewerPose): void {
    const { gl } = this;
    const timeMs = performance.now();
    const reprojections = [client.getReprojection(timeMs, 0), client.getReprojection(timeMs, 1)];
    gl.bindFramebuffer(gl.FRAMEBUFFER, this.layer.framebuffer);
    for (const view of views) {
      const eyeIndex = view.eye === "right" ? 1 : 0;
      const viewport = this.layer.getViewport(view);
      if (viewport && reprojections[eyeIndex]) {
        gl.viewport(viewport.x, viewport.y, viewport.width, viewport.height);
        this.view.drawEye(eyeIndex, reprojections[eyeIndex].matrix);
      }
    }
  }
}

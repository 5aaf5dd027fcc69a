import { rangeCorrection } from "./range_correction.js";
import type { Frame } from "./types.js";
import { WebGlState } from "./webgl_state.js";

// One triangle covers the canvas. The point runs from 0 to 1, from the top left corner.
const vertexShader = `#version 300 es
out vec2 point;
void main() {
  point = vec2(gl_VertexID & 2, (gl_VertexID & 1) * 2);
  gl_Position = vec4(2.0 * point.x - 1.0, 1.0 - 2.0 * point.y, 0.0, 1.0);
}`;

// A sample stays within its own view of a stereo frame.
// A change of luma alone adds the same amount to red, green and blue.
const fragmentShader = `#version 300 es
precision highp float;
uniform sampler2D image;
uniform mat3 reprojection;
uniform vec2 rangeGainAndOffset;
uniform vec2 lumaGainAndOffset;
uniform vec2 viewIndexAndCount;
in vec2 point;
out vec4 color;
void main() {
  vec3 projected = reprojection * vec3(point, 1.0);
  vec2 viewPoint = projected.xy / max(projected.z, 1e-6);
  float border = 0.5 * viewIndexAndCount.y / float(textureSize(image, 0).y);
  float row = (viewIndexAndCount.x + clamp(viewPoint.y, border, 1.0 - border)) / viewIndexAndCount.y;
  vec4 texel = texture(image, vec2(viewPoint.x, row));
  texel.rgb = rangeGainAndOffset.x * texel.rgb + rangeGainAndOffset.y / 255.0;
  float luma = dot(texel.rgb, vec3(0.299, 0.587, 0.114));
  color = vec4(texel.rgb + (lumaGainAndOffset.x - 1.0) * luma + lumaGainAndOffset.y / 255.0, texel.a);
}`;

interface Resources {
  program: WebGLProgram;
  texture: WebGLTexture;
  vertexArray: WebGLVertexArrayObject;
}

/** The implementation of FrameView on a GPU. Each call leaves the context's state as it was. */
export class WebGlPainter {
  readonly #gl: WebGL2RenderingContext;
  #resources: Resources;
  /** The gain and the offset of each view of the latest frame. */
  #lumaCorrections: [number, number][] = [[1, 0]];
  #hasAlpha = false;
  #isRangeExpanded = false;

  constructor(gl: WebGL2RenderingContext) {
    this.#gl = gl;
    this.#resources = this.#createResources();
    // A phone takes the context of a hidden page.
    gl.canvas.addEventListener("webglcontextlost", (event) => event.preventDefault());
    gl.canvas.addEventListener("webglcontextrestored", () => (this.#resources = this.#createResources()));
  }

  setFrame(frame: Frame): void {
    const gl = this.#gl;
    WebGlState.runAndRestore(gl, (state) => {
      state.bindTexture(this.#resources.texture);
      state.resetUnpacking();
      gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, gl.RGBA, gl.UNSIGNED_BYTE, frame.image);
    });
    this.#hasAlpha = frame.image.format === "I420A";
    this.#isRangeExpanded = frame.isRangeExpanded;
    frame.image.close();
    this.#lumaCorrections = [[frame.lumaGain, frame.lumaOffset]];
    if (frame.eyeViews) {
      this.#lumaCorrections.push([frame.rightEyeLumaGain, frame.rightEyeLumaOffset]);
    }
  }

  draw(matrix: readonly number[]): void {
    WebGlState.runAndRestore(this.#gl, (state) => {
      state.selectWholeCanvas();
      this.drawView(0, matrix);
    });
  }

  drawView(viewIndex: number, matrix: readonly number[]): void {
    const gl = this.#gl;
    const { program, texture, vertexArray } = this.#resources;
    const corrections = this.#lumaCorrections;
    WebGlState.runAndRestore(gl, (state) => {
      state.bindTexture(texture);
      state.useProgram(program, vertexArray);
      state.disableCapabilities(gl.CULL_FACE, gl.DEPTH_TEST, gl.STENCIL_TEST, gl.RASTERIZER_DISCARD);
      // The application may blend a frame with alpha over its own image.
      if (!this.#hasAlpha) {
        state.disableCapabilities(gl.BLEND);
      }
      const { gain, offset } = this.#isRangeExpanded ? rangeCorrection : { gain: 1, offset: 0 };
      gl.uniform2f(gl.getUniformLocation(program, "rangeGainAndOffset"), gain, offset);
      gl.uniform2fv(gl.getUniformLocation(program, "lumaGainAndOffset"), corrections[viewIndex] ?? [1, 0]);
      gl.uniform2f(gl.getUniformLocation(program, "viewIndexAndCount"), viewIndex, corrections.length);
      gl.uniformMatrix3fv(gl.getUniformLocation(program, "reprojection"), true, matrix);
      gl.drawArrays(gl.TRIANGLES, 0, 3);
    });
  }

  #createResources(): Resources {
    const gl = this.#gl;
    const program = gl.createProgram();
    for (const [type, source] of [
      [gl.VERTEX_SHADER, vertexShader],
      [gl.FRAGMENT_SHADER, fragmentShader],
    ] as const) {
      const shader = gl.createShader(type);
      if (shader !== null) {
        gl.shaderSource(shader, source);
        gl.compileShader(shader);
        gl.attachShader(program, shader);
      }
    }
    gl.linkProgram(program);
    const texture = gl.createTexture();
    WebGlState.runAndRestore(gl, (state) => {
      state.bindTexture(texture);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_MIN_FILTER, gl.LINEAR);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_S, gl.CLAMP_TO_EDGE);
      gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_T, gl.CLAMP_TO_EDGE);
    });
    return { program, texture, vertexArray: gl.createVertexArray() };
  }
}

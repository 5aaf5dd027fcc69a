import type { Frame } from "./types.js";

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
  float luma = dot(texel.rgb, vec3(0.299, 0.587, 0.114));
  color = vec4(texel.rgb + (lumaGainAndOffset.x - 1.0) * luma + lumaGainAndOffset.y / 255.0, texel.a);
}`;

/** The implementation of FrameView on a GPU. */
export class WebGlPainter {
  readonly #gl: WebGL2RenderingContext;
  #program: WebGLProgram;
  /** The gain and the offset of each view of the latest frame. */
  #lumaCorrections: [number, number][] = [[1, 0]];

  constructor(gl: WebGL2RenderingContext) {
    this.#gl = gl;
    this.#program = this.#createResources();
    // A phone takes the context of a hidden page.
    gl.canvas.addEventListener("webglcontextlost", (event) => event.preventDefault());
    gl.canvas.addEventListener("webglcontextrestored", () => (this.#program = this.#createResources()));
  }

  setFrame(frame: Frame): void {
    const gl = this.#gl;
    gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, gl.RGBA, gl.UNSIGNED_BYTE, frame.image);
    frame.image.close();
    this.#lumaCorrections = [[frame.lumaGain, frame.lumaOffset]];
    if (frame.eyeViews) {
      this.#lumaCorrections.push([frame.rightEyeLumaGain, frame.rightEyeLumaOffset]);
    }
  }

  draw(matrix: readonly number[]): void {
    const gl = this.#gl;
    gl.viewport(0, 0, gl.drawingBufferWidth, gl.drawingBufferHeight);
    this.drawView(0, matrix);
  }

  drawView(viewIndex: number, matrix: readonly number[]): void {
    const gl = this.#gl;
    const corrections = this.#lumaCorrections;
    gl.uniform2fv(gl.getUniformLocation(this.#program, "lumaGainAndOffset"), corrections[viewIndex] ?? [1, 0]);
    gl.uniform2f(gl.getUniformLocation(this.#program, "viewIndexAndCount"), viewIndex, corrections.length);
    gl.uniformMatrix3fv(gl.getUniformLocation(this.#program, "reprojection"), true, matrix);
    gl.drawArrays(gl.TRIANGLES, 0, 3);
  }

  #createResources(): WebGLProgram {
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
    gl.useProgram(program);
    gl.pixelStorei(gl.UNPACK_COLORSPACE_CONVERSION_WEBGL, gl.NONE);
    gl.bindTexture(gl.TEXTURE_2D, gl.createTexture());
    gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_MIN_FILTER, gl.LINEAR);
    gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_S, gl.CLAMP_TO_EDGE);
    gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_WRAP_T, gl.CLAMP_TO_EDGE);
    return program;
  }
}

import { ClientError, type Frame } from "./types.js";

// One triangle covers the canvas. The point runs from 0 to 1, from the top left corner.
const vertexShader = `#version 300 es
out vec2 point;
void main() {
  point = vec2(gl_VertexID & 2, (gl_VertexID & 1) * 2);
  gl_Position = vec4(2.0 * point.x - 1.0, 1.0 - 2.0 * point.y, 0.0, 1.0);
}`;

// A change of luma alone adds the same amount to red, green and blue.
const fragmentShader = `#version 300 es
precision highp float;
uniform sampler2D image;
uniform mat3 reprojection;
uniform vec2 lumaGainAndOffset;
in vec2 point;
out vec4 color;
void main() {
  vec4 texel = textureProj(image, reprojection * vec3(point, 1.0));
  float luma = dot(texel.rgb, vec3(0.299, 0.587, 0.114));
  color = vec4(texel.rgb + (lumaGainAndOffset.x - 1.0) * luma + lumaGainAndOffset.y / 255.0, texel.a);
}`;

const identityMatrix = [1, 0, 0, 0, 1, 0, 0, 0, 1];

/** Displays frames on a canvas, with the blend after a handover and with reprojection. */
export class FrameView {
  readonly #gl: WebGL2RenderingContext;
  #program: WebGLProgram;

  constructor(canvas: HTMLCanvasElement) {
    const gl = canvas.getContext("webgl2", { antialias: false, depth: false, premultipliedAlpha: false });
    if (gl === null) {
      throw new ClientError("unsupported_browser", "the canvas has no WebGL 2 context");
    }
    this.#gl = gl;
    this.#program = this.#createResources();
    // A phone takes the context of a hidden page.
    canvas.addEventListener("webglcontextlost", (event) => event.preventDefault());
    canvas.addEventListener("webglcontextrestored", () => (this.#program = this.#createResources()));
  }

  /** Copies the frame's image and closes it. */
  setFrame(frame: Frame): void {
    const gl = this.#gl;
    gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, gl.RGBA, gl.UNSIGNED_BYTE, frame.image);
    frame.image.close();
    gl.uniform2f(gl.getUniformLocation(this.#program, "lumaGainAndOffset"), frame.lumaGain, frame.lumaOffset);
  }

  /** Draws the latest frame. matrix is that of a Reprojection. */
  draw(matrix: readonly number[] = identityMatrix): void {
    const gl = this.#gl;
    gl.viewport(0, 0, gl.drawingBufferWidth, gl.drawingBufferHeight);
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

/** Changes the state of a WebGL context that the application may share, and undoes each change. */
export class WebGlState {
  readonly #undoOperations: (() => void)[] = [];

  /** It skips operation on a lost context, which reports no state. */
  static runAndRestore(gl: WebGL2RenderingContext, operation: (state: WebGlState) => void): void {
    const state = new WebGlState(gl);
    try {
      if (!gl.isContextLost()) {
        operation(state);
      }
    } finally {
      state.#undoOperations.reverse().forEach((undo) => undo());
    }
  }

  private constructor(readonly gl: WebGL2RenderingContext) {}

  /** Binds texture to unit 0, without a sampler. */
  bindTexture(texture: WebGLTexture): void {
    const { gl } = this;
    this.#setParameter<GLenum>(gl.ACTIVE_TEXTURE, gl.TEXTURE0, (unit) => gl.activeTexture(unit));
    this.#setParameter(gl.TEXTURE_BINDING_2D, texture, (value) => gl.bindTexture(gl.TEXTURE_2D, value));
    this.#setParameter(gl.SAMPLER_BINDING, null, (sampler) => gl.bindSampler(0, sampler));
  }

  /** An upload then takes the whole image, unchanged. */
  resetUnpacking(): void {
    const { gl } = this;
    this.#setParameter(gl.PIXEL_UNPACK_BUFFER_BINDING, null, (buffer) => gl.bindBuffer(gl.PIXEL_UNPACK_BUFFER, buffer));
    for (const name of [
      gl.UNPACK_COLORSPACE_CONVERSION_WEBGL,
      gl.UNPACK_FLIP_Y_WEBGL,
      gl.UNPACK_PREMULTIPLY_ALPHA_WEBGL,
      gl.UNPACK_ROW_LENGTH,
      gl.UNPACK_SKIP_PIXELS,
      gl.UNPACK_SKIP_ROWS,
    ]) {
      this.#setParameter(name, 0, (value) => gl.pixelStorei(name, value));
    }
  }

  /** Draw calls then run program on vertexArray, and write every channel. */
  useProgram(program: WebGLProgram, vertexArray: WebGLVertexArrayObject): void {
    const { gl } = this;
    this.#setParameter(gl.CURRENT_PROGRAM, program, (value) => gl.useProgram(value));
    this.#setParameter(gl.VERTEX_ARRAY_BINDING, vertexArray, (value) => gl.bindVertexArray(value));
    type Mask = [red: boolean, green: boolean, blue: boolean, alpha: boolean];
    this.#setParameter<Mask>(gl.COLOR_WRITEMASK, [true, true, true, true], (mask) => gl.colorMask(...mask));
  }

  selectWholeCanvas(): void {
    const { gl } = this;
    type Box = [x: number, y: number, width: number, height: number];
    const canvasBox: Box = [0, 0, gl.drawingBufferWidth, gl.drawingBufferHeight];
    this.#setParameter(gl.VIEWPORT, canvasBox, (box) => gl.viewport(...box));
    this.disableCapabilities(gl.SCISSOR_TEST);
  }

  disableCapabilities(...capabilities: GLenum[]): void {
    const { gl } = this;
    for (const capability of capabilities.filter((name) => gl.isEnabled(name))) {
      gl.disable(capability);
      this.#undoOperations.push(() => gl.enable(capability));
    }
  }

  #setParameter<Value>(name: GLenum, value: Value, apply: (value: Value) => void): void {
    const previousValue = this.gl.getParameter(name) as Value;
    if (previousValue !== value) {
      apply(value);
      this.#undoOperations.push(() => apply(previousValue));
    }
  }
}

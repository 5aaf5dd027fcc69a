import {
  checkNumber,
  checkPose,
  checkSettings,
  checkString,
  checkTime,
  checkUnsigned,
  convertBytes,
} from "./arguments.js";
import loadCoreModule, { type Core, type CoreModule } from "./core.js";
import { DataChannel } from "./data_channel.js";
import { DeadlineTimer } from "./deadline_timer.js";
import { Decoders, startDecoderWorker } from "./decoders.js";
import { Transport } from "./transport.js";
import {
  ClientError,
  type ClientEvent,
  errorCodes,
  eventTypes,
  type Eye,
  type Frame,
  type Pose,
  projections,
  type Reprojection,
  type Settings,
  type Status,
} from "./types.js";
import { colorSpace, h264Config } from "./video_config.js";

export interface ConnectOptions {
  settings: Settings;
  /** The output of `twinrender token issue`. They name one session. */
  credentials: string;
  /** For GameLogic::open_session. */
  joinPayload?: ArrayBuffer | ArrayBufferView;
  /** That of the game's renderer. It enables getReprojection(), and frames get a wider field of view. */
  projection?: (typeof projections)[number];
  /** Makes the session a stereo one, whose projection is always a perspective. See readEyes(). */
  eyes?: readonly [left: Eye, right: Eye];
}

/** A backlog of software decodes continues in a later task, so that it does not delay a refresh. */
const taskDurationMaxMs = 4;
const fingerprintPattern = /^([0-9A-F]{2}:){31}[0-9A-F]{2}$/;

async function checkSupport(settings: Settings): Promise<void> {
  if (!("RTCPeerConnection" in globalThis && "VideoDecoder" in globalThis)) {
    throw new ClientError("unsupported_browser", "the client needs WebRTC, WebCodecs and a page on HTTPS or localhost");
  }
  if (settings.codec === "h264" && !(await VideoDecoder.isConfigSupported(h264Config)).supported) {
    throw new ClientError("unsupported_browser", "the browser has no H.264 decoder");
  }
  if (settings.codec === "h264" && settings.frame_format.has_alpha) {
    throw new ClientError("invalid_frame_format", 'in a browser, has_alpha needs another codec than "h264"');
  }
}

/**
 * One player's connection. It joins after the first setPosition(). Its methods are those of the C API's client.h, and
 * throw ClientError.
 */
export class Client {
  readonly #core: Core;
  readonly #format: Settings["frame_format"];
  readonly #transport: Transport;
  readonly #decoders: Decoders;
  readonly #timer = new DeadlineTimer(() => this.#process());
  #fingerprints: Settings["certificate_fingerprints"] | undefined;
  #error: ClientError | null = null;
  #isClosed = false;

  static async connect(options: ConnectOptions): Promise<Client> {
    await checkSupport(options.settings);
    const algorithm: EcKeyGenParams = { name: "ECDSA", namedCurve: "P-256" };
    const [module, certificate] = await Promise.all([
      loadCoreModule(),
      RTCPeerConnection.generateCertificate(algorithm),
    ]);
    // It starts last, since only a client ends it.
    const decoderWorker = options.settings.codec === "h264" ? await startDecoderWorker() : null;
    return new Client(options, module, certificate, decoderWorker);
  }

  private constructor(
    { settings, credentials, joinPayload = new Uint8Array(), projection, eyes }: ConnectOptions,
    module: CoreModule,
    certificate: RTCCertificate,
    decoderWorker: Worker | null,
  ) {
    this.#format = { ...settings.frame_format, height: settings.frame_format.height * (eyes ? 2 : 1) };
    this.#fingerprints = settings.certificate_fingerprints;
    this.#core = new module.Core({
      sendDatagram: (ip, port, datagram) => this.#transport.send(ip, port, datagram),
      createDecoder: (decoderId) => this.#decoders.create(decoderId),
      decodeFrame: (decoderId, tick, isKeyframe, data) => this.#decoders.decode(decoderId, tick, isKeyframe, data),
      destroyDecoder: (decoderId) => this.#decoders.destroy(decoderId),
      releaseSurface: (surface) => this.#decoders.takeImage(surface).close(),
      recordError: (result, message) => (this.#error = new ClientError(errorCodes[-result - 1] ?? "internal", message)),
    });
    this.#decoders = new Decoders(this.#core, decoderWorker, () => this.#process());
    this.#transport = new Transport(
      (ip, port, handlers) => {
        const edge = { ip, port, fingerprint: this.#getFingerprint(), ...this.#core.createIceParameters(ip, port) };
        return new DataChannel(edge, certificate, handlers);
      },
      (datagram) => {
        if (!this.#isClosed) {
          this.#core.receiveDatagram(datagram);
          this.#process();
        }
      },
    );
    try {
      const coreSettings = { ...settings, frame_format: this.#format };
      checkSettings(settings);
      checkString("credentials", credentials);
      const joinBytes = convertBytes("joinPayload", joinPayload);
      this.#callCore((core) => core.connect(coreSettings, credentials, joinBytes, decoderWorker !== null));
      this.#getFingerprint();
      if (eyes !== undefined) {
        const defaults = { up: 0, forward: 0, yaw: 0, pitch: 0, roll: 0 };
        this.#callCore((core) => core.setEyes({ ...defaults, ...eyes[0] }, { ...defaults, ...eyes[1] }));
      }
      if (projection !== undefined) {
        this.#callCore((core) => core.enableReprojection(projections.indexOf(projection) + 1));
      }
    } catch (error) {
      this.close();
      throw error;
    }
  }

  /** Queues an input of up to 128 bytes, which is applied exactly once and in order. Returns its sequence number. */
  sendInput(payload: ArrayBuffer | ArrayBufferView): bigint {
    const bytes = convertBytes("payload", payload);
    return this.#callCore((core) => core.sendInput(bytes));
  }

  /**
   * Call it at least once per refresh. Each frame is rendered with the pose predicted for its display time. fieldOfView
   * defaults to 90 and is ignored in stereo, and the other fields default to 0.
   */
  setPose(pose: Partial<Pose>, sampleTimeMs = performance.now()): void {
    const fullPose = { yaw: 0, pitch: 0, roll: 0, fieldOfView: 90, east: 0, north: 0, up: 0, ...pose };
    checkPose(fullPose);
    checkTime("sampleTimeMs", sampleTimeMs);
    this.#callCore((core) => core.setPose(fullPose, sampleTimeMs));
  }

  /** Adds a position fix in degrees, which selects the site. Call it once or twice per second. */
  setPosition(latitude: number, longitude: number): void {
    checkNumber("latitude", latitude);
    checkNumber("longitude", longitude);
    this.#callCore((core) => core.setPosition(latitude, longitude));
  }

  /** From 10 to 1000. The default is 60. */
  setRefreshRate(rateHz: number): void {
    checkNumber("rateHz", rateHz);
    this.#callCore((core) => core.setRefreshRate(rateHz));
  }

  /** The most latency that the client adds in order to bridge stalls and loss, from 0 to 200. The default is 110. */
  setLatencyBudget(budgetMs: number): void {
    checkTime("budgetMs", budgetMs);
    this.#callCore((core) => core.setLatencyBudget(budgetMs));
  }

  /** Call it before setPosition(). The default for H.264 is 2. With 4, poses stay fresh at any added latency. */
  setDecoderCountMax(count: number): void {
    checkUnsigned("count", count);
    this.#callCore((core) => core.setDecoderCountMax(count));
  }

  /** Replaces the credentials by others for the same session. Those of a new token key need new fingerprints. */
  setCredentials(credentials: string, fingerprints: Settings["certificate_fingerprints"]): void {
    checkString("credentials", credentials);
    this.#callCore((core) => core.setCredentials(credentials));
    this.#fingerprints = fingerprints;
    this.#getFingerprint();
  }

  /** Call it once per refresh, with the time at which its image will appear. With null, the previous image stays. */
  getFrame(displayTimeMs: number): Frame | null {
    checkTime("displayTimeMs", displayTimeMs);
    const frame = this.#callCore((core) => core.getFrame(displayTimeMs));
    if (frame === null) {
      return null;
    }
    if (typeof frame.image === "number") {
      return {
        ...frame,
        image: this.#decoders.takeImage(frame.image),
        isRangeExpanded: this.#decoders.isRangeExpanded,
      };
    }
    const { width: codedWidth, height: codedHeight, has_alpha: hasAlpha } = this.#format;
    const format = hasAlpha ? "I420A" : "I420";
    return {
      ...frame,
      image: new VideoFrame(frame.image, { format, codedWidth, codedHeight, colorSpace, timestamp: 0 }),
      isRangeExpanded: false,
    };
  }

  /** Call it at every refresh, after setPose() and getFrame(). It is null before the first frame. */
  getReprojection(displayTimeMs: number, eyeIndex: 0 | 1 = 0): Reprojection | null {
    checkTime("displayTimeMs", displayTimeMs);
    checkUnsigned("eyeIndex", eyeIndex);
    return this.#callCore((core) => core.getReprojection(displayTimeMs, eyeIndex));
  }

  /** Takes the oldest event. The client keeps the newest 4096. */
  pollEvent(): ClientEvent | null {
    const event = this.#callCore((core) => core.pollEvent());
    return event && { ...event, type: eventTypes[event.type - 1] ?? "unknown" };
  }

  getStatus(): Status {
    return this.#callCore((core) => core.getStatus());
  }

  /** As close(), but the session stays open until it expires, so that a new client can resume it, as with other eyes. */
  releaseSession(): void {
    try {
      this.#callCore((core) => core.releaseSession());
    } finally {
      this.close();
    }
  }

  /** Ends the session. Inputs that are still pending are applied at most once. */
  close(): void {
    if (!this.#isClosed) {
      this.#isClosed = true;
      this.#core.delete();
      this.#decoders.close();
      this.#timer.close();
      this.#transport.close();
    }
  }

  /** Any call may advance the core's deadline. */
  #callCore<Result>(operation: (core: Core) => Result): Result {
    if (this.#isClosed) {
      throw new ClientError("session_closed", "the client has been closed");
    }
    this.#timer.expire();
    return this.#checkResult(operation(this.#core));
  }

  #checkResult<Result>(result: Result): Result {
    const error = this.#error;
    this.#error = null;
    if (error !== null) {
      throw error;
    }
    return result;
  }

  /** On a busy page each task waits for a refresh's rendering, so one task does all steps that are due. */
  #process(): void {
    const endMs = performance.now() + taskDurationMaxMs;
    let deadlineMs: number;
    let nowMs: number;
    do {
      deadlineMs = this.#checkResult(this.#core.process());
      nowMs = performance.now();
    } while (deadlineMs <= nowMs && nowMs < endMs);
    this.#timer.setDeadline(deadlineMs);
  }

  #getFingerprint(): string {
    const keyId = this.#core.getKeyId();
    const fingerprint = this.#fingerprints?.[keyId] ?? "";
    if (!fingerprintPattern.test(fingerprint)) {
      throw new ClientError(
        "invalid_credentials",
        `certificate_fingerprints lacks the credentials' key_id=${keyId}; see \`twinrender client-settings --browser\``,
      );
    }
    return fingerprint;
  }
}

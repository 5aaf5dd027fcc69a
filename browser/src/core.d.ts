// The interface of core/bindings.cpp. A Uint8Array from the core is valid only until the core's next step.
import type { ClientEvent, Eye, Frame, Pose, Reprojection, Settings, Status } from "./types.js";

export interface IceParameters {
  usernameFragment: string;
  password: string;
}

export interface Host {
  sendDatagram(ip: string, port: number, datagram: Uint8Array<ArrayBuffer>): void;
  createDecoder(decoderId: number): void;
  decodeFrame(decoderId: number, tick: bigint, isKeyframe: boolean, data: Uint8Array): void;
  destroyDecoder(decoderId: number): void;
  releaseSurface(surface: number): void;
  /** The current call has failed, and its value is meaningless. */
  recordError(result: number, message: string): void;
}

export interface Core {
  connect(settings: Settings, credentials: string, joinPayload: Uint8Array, hasSurfaces: boolean): void;
  setCredentials(credentials: string): void;
  getKeyId(): number;
  createIceParameters(ip: string, port: number): IceParameters;
  receiveDatagram(datagram: Uint8Array): void;
  /** Returns the time at which to call it again. */
  process(): number;
  sendInput(payload: Uint8Array): bigint;
  setPose(pose: Pose, sampleTimeMs: number): void;
  setPosition(latitude: number, longitude: number): void;
  setRefreshRate(rateHz: number): void;
  setLatencyBudget(budgetMs: number): void;
  releaseSession(): void;
  setEyes(left: Required<Eye>, right: Required<Eye>): void;
  setDecoderCountMax(count: number): void;
  /** The image is a surface or pixels. */
  getFrame(displayTimeMs: number): (Omit<Frame, "image" | "isRangeExpanded"> & { image: number | Uint8Array }) | null;
  enableReprojection(projection: number): void;
  getReprojection(displayTimeMs: number, viewIndex: number): Reprojection | null;
  pollEvent(): (Omit<ClientEvent, "type"> & { type: number }) | null;
  getStatus(): Status;
  reportDecoderReady(decoderId: number): void;
  reportDecoderFailure(decoderId: number): void;
  /** Returns false unless the core takes the surface. */
  reportSurface(decoderId: number, tick: bigint, surface: number): boolean;
  /** Ends the session. */
  delete(): void;
}

export interface CoreModule {
  Core: new (host: Host) => Core;
}

export default function loadCoreModule(): Promise<CoreModule>;

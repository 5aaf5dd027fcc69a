import type { Core } from "./core.js";
import type { DecoderReply, DecoderRequest } from "./decoder_worker.js";
import { ClientError } from "./types.js";

export type DecoderReports = Pick<Core, "reportDecoderReady" | "reportDecoderFailure" | "reportSurface">;

const tickPeriodUs = 16_667;

/** Resolves once the worker runs. */
export function startDecoderWorker(): Promise<Worker> {
  return new Promise((resolve, reject) => {
    const worker = new Worker(new URL("./decoder_worker.js", import.meta.url), { type: "module" });
    worker.onmessage = () => resolve(worker);
    worker.onerror = () =>
      reject(new ClientError("system", "cannot start decoder_worker.js, which must come from the page's origin"));
  });
}

/** The core's H.264 decoders, in a worker. A surface is the key of a VideoFrame. */
export class Decoders {
  /** Of the latest image. It is the same for all decoders. */
  isRangeExpanded = false;
  /** By decoder. Timestamps count from it, since a tick may exceed a number's precision. */
  readonly #firstTicks = new Map<number, bigint>();
  readonly #images = new Map<number, VideoFrame>();
  #lastSurface = 0;

  /** worker is null with another codec. handleReport follows each report that does not come from inside the core. */
  constructor(
    readonly core: DecoderReports,
    readonly worker: Worker | null,
    readonly handleReport: () => void,
  ) {
    if (worker !== null) {
      worker.onmessage = ({ data }: MessageEvent<DecoderReply>) => this.#handleReply(data);
    }
  }

  create(decoderId: number): void {
    this.#sendRequest({ type: "create", decoderId });
    this.core.reportDecoderReady(decoderId);
  }

  decode(decoderId: number, tick: bigint, isKeyframe: boolean, data: Uint8Array): void {
    const firstTick = this.#firstTicks.get(decoderId) ?? tick;
    this.#firstTicks.set(decoderId, firstTick);
    const timestamp = Number(tick - firstTick) * tickPeriodUs;
    // A message would copy the whole buffer of a view, which is the core's memory.
    const chunk = { type: isKeyframe ? "key" : "delta", timestamp, data: data.slice() } as const;
    this.#sendRequest({ type: "decode", decoderId, chunk });
  }

  destroy(decoderId: number): void {
    this.#firstTicks.delete(decoderId);
    this.#sendRequest({ type: "destroy", decoderId });
  }

  /** Call it after the core's end. */
  close(): void {
    if (this.worker !== null) {
      this.worker.onmessage = null;
      this.worker.terminate();
    }
  }

  /** The caller closes the image. */
  takeImage(surface: number): VideoFrame {
    const image = this.#images.get(surface);
    if (image === undefined) {
      throw new RangeError(`surface=${surface} has no image`);
    }
    this.#images.delete(surface);
    return image;
  }

  #sendRequest(request: DecoderRequest): void {
    this.worker?.postMessage(request);
  }

  #handleReply(reply: DecoderReply): void {
    if (reply.type === "image") {
      this.isRangeExpanded = reply.isRangeExpanded;
      this.#reportImage(reply.decoderId, reply.image);
    } else if (reply.type === "failure") {
      this.core.reportDecoderFailure(reply.decoderId);
    }
    this.handleReport();
  }

  #reportImage(decoderId: number, image: VideoFrame): void {
    const firstTick = this.#firstTicks.get(decoderId);
    const surface = ++this.#lastSurface;
    this.#images.set(surface, image);
    const tickOffset = BigInt(Math.round(image.timestamp / tickPeriodUs));
    if (firstTick === undefined || !this.core.reportSurface(decoderId, firstTick + tickOffset, surface)) {
      this.takeImage(surface).close();
    }
  }
}

import type { Core } from "./core.js";

export type DecoderReports = Pick<Core, "reportDecoderReady" | "reportDecoderFailure" | "reportSurface">;

/** That of JPEG, which every codec uses. */
export const colorSpace: VideoColorSpaceInit = {
  fullRange: true,
  matrix: "smpte170m",
  primaries: "bt709",
  transfer: "iec61966-2-1",
};

/** Constrained Baseline at level 4.2, in Annex B. Without optimizeForLatency, each picture comes one frame late. */
export const h264Config: VideoDecoderConfig = { codec: "avc1.42e02a", optimizeForLatency: true, colorSpace };

const tickPeriodUs = 16_667;

interface Decoder {
  videoDecoder: VideoDecoder;
  /** Timestamps count from it, since a tick may exceed a number's precision. */
  firstTick: bigint | null;
}

/** The core's H.264 decoders, in WebCodecs. A surface is the key of a VideoFrame. */
export class Decoders {
  readonly #decoders = new Map<number, Decoder>();
  readonly #images = new Map<number, VideoFrame>();
  #lastSurface = 0;

  /** handleReport follows each report that does not come from inside the core. */
  constructor(
    readonly core: DecoderReports,
    readonly handleReport: () => void,
  ) {}

  create(decoderId: number): void {
    const decoder: Decoder = {
      firstTick: null,
      videoDecoder: new VideoDecoder({
        output: (image) => {
          const tick = (decoder.firstTick ?? 0n) + BigInt(Math.round(image.timestamp / tickPeriodUs));
          const surface = ++this.#lastSurface;
          this.#images.set(surface, image);
          if (!this.core.reportSurface(decoderId, tick, surface)) {
            this.takeImage(surface).close();
          }
          this.handleReport();
        },
        error: () => {
          if (this.#decoders.has(decoderId)) {
            this.core.reportDecoderFailure(decoderId);
            this.handleReport();
          }
        },
      }),
    };
    this.#decoders.set(decoderId, decoder);
    decoder.videoDecoder.configure(h264Config);
    this.core.reportDecoderReady(decoderId);
  }

  decode(decoderId: number, tick: bigint, isKeyframe: boolean, data: Uint8Array): void {
    const decoder = this.#decoders.get(decoderId);
    if (decoder === undefined) {
      return;
    }
    decoder.firstTick ??= tick;
    const timestamp = Number(tick - decoder.firstTick) * tickPeriodUs;
    try {
      decoder.videoDecoder.decode(new EncodedVideoChunk({ type: isKeyframe ? "key" : "delta", timestamp, data }));
    } catch {
      this.core.reportDecoderFailure(decoderId);
    }
  }

  destroy(decoderId: number): void {
    const videoDecoder = this.#decoders.get(decoderId)?.videoDecoder;
    this.#decoders.delete(decoderId);
    if (videoDecoder?.state === "configured") {
      videoDecoder.close();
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
}

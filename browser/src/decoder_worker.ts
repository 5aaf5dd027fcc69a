// Runs the VideoDecoders. WebCodecs starts each decode from its owner's event loop once the previous one has ended, so
// on a busy page's own thread it would decode only one frame per refresh.
import { detectRangeExpansion } from "./range_correction.js";
import { h264Config } from "./video_config.js";

export type DecoderRequest = { decoderId: number } & (
  { type: "create" } | { type: "decode"; chunk: EncodedVideoChunkInit } | { type: "destroy" }
);

export type DecoderReply =
  | { type: "started" }
  | { type: "image"; decoderId: number; image: VideoFrame; isRangeExpanded: boolean }
  | { type: "failure"; decoderId: number };

const decoders = new Map<number, VideoDecoder>();
let isRangeExpanded = false;

function sendReply(reply: DecoderReply): void {
  postMessage(reply, { transfer: reply.type === "image" ? [reply.image] : [] });
}

function handleRequest(request: DecoderRequest): void {
  const { decoderId } = request;
  if (request.type === "create") {
    const decoder = new VideoDecoder({
      output: (image) => sendReply({ type: "image", decoderId, image, isRangeExpanded }),
      error: () => sendReply({ type: "failure", decoderId }),
    });
    decoders.set(decoderId, decoder);
    decoder.configure(h264Config);
  } else if (request.type === "decode") {
    decoders.get(decoderId)?.decode(new EncodedVideoChunk(request.chunk));
  } else {
    const decoder = decoders.get(decoderId);
    decoders.delete(decoderId);
    if (decoder?.state === "configured") {
      decoder.close();
    }
  }
}

onmessage = ({ data: request }: MessageEvent<DecoderRequest>) => {
  try {
    handleRequest(request);
  } catch {
    sendReply({ type: "failure", decoderId: request.decoderId });
  }
};
// The probe ends long before the first frame. A decoder that refuses it gets no correction.
detectRangeExpansion(h264Config).then(
  (isExpanded) => (isRangeExpanded = isExpanded),
  () => undefined,
);
sendReply({ type: "started" });

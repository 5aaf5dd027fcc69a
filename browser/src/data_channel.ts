import type { IceParameters } from "./core.js";

/** What a browser must know of an edge. The client derives all of it, so there is no signalling. */
export interface EdgeDescription extends IceParameters {
  ip: string;
  port: number;
  fingerprint: string;
}

export interface ChannelHandlers {
  handleOpen(channel: DataChannel): void;
  handleDatagram(channel: DataChannel, datagram: Uint8Array): void;
}

/** The browser discards a datagram that it could not send for this long. */
const datagramLifetimeMs = 50;

function formatAnswer(edge: EdgeDescription): string {
  const address = `IN ${edge.ip.includes(":") ? "IP6" : "IP4"} ${edge.ip}`;
  return [
    "v=0",
    `o=- 1 1 ${address}`,
    "s=-",
    "t=0 0",
    "a=ice-lite",
    "a=group:BUNDLE 0",
    `m=application ${edge.port} UDP/DTLS/SCTP webrtc-datachannel`,
    `c=${address}`,
    "a=mid:0",
    `a=ice-ufrag:${edge.usernameFragment}`,
    `a=ice-pwd:${edge.password}`,
    `a=fingerprint:sha-256 ${edge.fingerprint}`,
    "a=setup:passive",
    "a=sctp-port:5000",
    `a=candidate:1 1 udp 2130706431 ${edge.ip} ${edge.port} typ host`,
    "a=end-of-candidates",
    "",
  ].join("\r\n");
}

/** One peer connection to one edge, which carries unordered and unreliable datagrams. */
export class DataChannel {
  readonly startTimeMs = performance.now();
  /** When the edge last completed a step of the set-up, or else startTimeMs. */
  progressTimeMs = this.startTimeMs;
  readonly #connection: RTCPeerConnection;
  readonly #channel: RTCDataChannel;

  /** Throws if the page has too many peer connections. */
  constructor(edge: EdgeDescription, certificate: RTCCertificate, handlers: ChannelHandlers) {
    this.#connection = new RTCPeerConnection({ certificates: [certificate] });
    this.#channel = this.#connection.createDataChannel("", {
      negotiated: true,
      id: 0,
      ordered: false,
      maxPacketLifeTime: datagramLifetimeMs,
    });
    this.#connection.oniceconnectionstatechange = () => this.#recordState(this.#connection.iceConnectionState);
    this.#connection.onconnectionstatechange = () => this.#recordState(this.#connection.connectionState);
    this.#channel.binaryType = "arraybuffer";
    this.#channel.onopen = () => handlers.handleOpen(this);
    this.#channel.onmessage = (event: MessageEvent<ArrayBuffer>) =>
      handlers.handleDatagram(this, new Uint8Array(event.data));
    this.#connection
      .setLocalDescription()
      .then(() => this.#connection.setRemoteDescription({ type: "answer", sdp: formatAnswer(edge) }))
      .catch((error: unknown) => {
        if (this.#connection.signalingState !== "closed") {
          reportError(error);
        }
      });
  }

  get isOpen(): boolean {
    return this.#channel.readyState === "open";
  }

  send(datagram: Uint8Array<ArrayBuffer>): void {
    try {
      this.#channel.send(datagram);
    } catch {
      // The channel is closing or its buffer is full, which is a loss like any other.
    }
  }

  close(): void {
    this.#channel.onopen = this.#channel.onmessage = null;
    this.#connection.close();
  }

  #recordState(state: RTCIceConnectionState | RTCPeerConnectionState): void {
    if (state === "connected") {
      this.progressTimeMs = performance.now();
    }
  }
}

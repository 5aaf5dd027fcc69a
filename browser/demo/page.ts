// A page for the bundled game.
import {
  Client,
  ClientError,
  type ClientEvent,
  type ConnectOptions,
  type Frame,
  FrameView,
  readEyes,
  readHeadPose,
} from "../src/index.js";
import { Avatar, encodeTap } from "./avatar.js";
import { drawMap } from "./city_map.js";
import { Connection, fetchLogin } from "./connection.js";
import { FreezeMeter } from "./freeze_meter.js";
import { Headset, type HeadsetRefresh } from "./headset.js";
import { fieldOfViewDegrees, LookControls } from "./look_controls.js";
import { enableSound, playCatch } from "./sound.js";

/** From a callback of requestAnimationFrame() to its image. The client measures the refresh rate itself. */
const displayDelayMs = 1000 / 60;
const moveIntervalMs = 500;
const panelIntervalMs = 100;
/** Far below a token's lifetime, so that a renewal may fail many times. */
const renewalIntervalMs = 60_000;
const catchCueType = 1;

function getElement<Type extends HTMLElement>(id: string, type: new () => Type): Type {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new TypeError(`the page has no ${type.name} with id=${id}`);
  }
  return element;
}

function setText(id: string, text: string | number): void {
  const element = getElement(id, HTMLElement);
  if (element.textContent !== String(text)) {
    element.textContent = String(text);
    element.hidden = text === "";
  }
}

function formatDuration(durationMs: number): string {
  return durationMs < 10_000 ? `${Math.round(durationMs)} ms` : `${Math.round(durationMs / 1000)} s`;
}

function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

class Game {
  readonly #canvas = getElement("view", HTMLCanvasElement);
  readonly #rideButton = getElement("ride", HTMLButtonElement);
  readonly #headsetButton = getElement("headset", HTMLButtonElement);
  readonly #view = new FrameView(this.#canvas);
  readonly #look = new LookControls(this.#canvas, (yaw) => this.#tap(yaw));
  #pendingTap: { sequence: bigint; timeMs: number } | null = null;
  /** From the click on the button until a mono client has replaced the stereo one. */
  #isInHeadset = false;
  #catchCount = 0;
  #handoverCount = 0;
  #freezes = new FreezeMeter();
  /** By the wall clock, which also runs while the device sleeps. */
  #renewalTimeMs = Date.now();
  /** It ends the game at the next refresh. */
  #failure: Error | null = null;
  #refreshTimeMs = performance.now();
  #moveTimeMs = -Infinity;
  #panelTimeMs = -Infinity;

  constructor(
    readonly connection: Connection,
    readonly avatar: Avatar,
  ) {
    this.#rideButton.onclick = () => {
      avatar.rideToNextSite();
      this.#moveTimeMs = -Infinity;
    };
    void Headset.isSupported().then((isSupported) => (this.#headsetButton.hidden = !isSupported));
    this.#headsetButton.onclick = () => {
      this.#playInHeadset().catch((error: unknown) => setText("hint", `Cannot play in VR: ${describeError(error)}`));
    };
    const motionButton = getElement("motion", HTMLButtonElement);
    motionButton.hidden = !("DeviceOrientationEvent" in window && matchMedia("(pointer: coarse)").matches);
    motionButton.onclick = async () => {
      motionButton.ariaPressed = String(await this.#look.toggleOrientation());
    };
  }

  handleRefresh(timeMs: number): void {
    if (this.#isInHeadset) {
      return;
    }
    const { client } = this.connection;
    const displayTimeMs = timeMs + displayDelayMs;
    client.setPose({ yaw: this.#look.yaw, pitch: this.#look.pitch, fieldOfView: fieldOfViewDegrees });
    const frame = client.getFrame(displayTimeMs);
    if (frame !== null) {
      this.#view.setFrame(frame);
      this.#handleFrame(frame, displayTimeMs);
    }
    this.#view.draw(client.getReprojection(displayTimeMs)?.matrix);
    this.#finishRefresh(timeMs, frame !== null);
  }

  /** The trigger catches what the head faces, and the grip rides to the next site. */
  async #playInHeadset(): Promise<void> {
    const headset = await Headset.start();
    headset.session.addEventListener("select", () => this.#tap(this.#look.yaw));
    headset.session.addEventListener("squeeze", () => this.#rideButton.click());
    const monoClient = this.connection.client;
    const state: { connect?: Promise<void> } = {};
    this.#isInHeadset = true;
    try {
      await headset.runRefreshes((refresh) => {
        if (state.connect === undefined) {
          state.connect = this.#replaceClient(readEyes(refresh.pose));
          state.connect.catch(() => headset.session.end());
        } else if (this.connection.client !== monoClient) {
          this.#handleHeadsetRefresh(headset, refresh);
        }
      });
      await state.connect;
    } finally {
      await this.#replaceClient().finally(() => (this.#isInHeadset = false));
    }
  }

  async #replaceClient(eyes?: ConnectOptions["eyes"]): Promise<void> {
    await this.connection.replaceClient(eyes);
    this.#freezes.awaitFrame();
    this.#pendingTap = null;
    this.#moveTimeMs = -Infinity;
  }

  #renewCredentials(): Promise<void> {
    this.#renewalTimeMs = Date.now();
    return this.connection.renewCredentials();
  }

  #handleHeadsetRefresh(headset: Headset, { timeMs, pose }: HeadsetRefresh): void {
    const { client } = this.connection;
    // The pose that WebXR has predicted for this refresh counts as the present one, so the refresh does too.
    const frame = client.getFrame(timeMs);
    if (frame !== null) {
      headset.view.setFrame(frame);
      this.#handleFrame(frame, timeMs + displayDelayMs);
    }
    const headPose = readHeadPose(pose);
    this.#look.yaw = headPose.yaw;
    client.setPose(headPose);
    headset.drawEyes(client, pose);
    this.#finishRefresh(timeMs, frame !== null);
  }

  #finishRefresh(timeMs: number, hasFrame: boolean): void {
    if (this.#failure !== null) {
      throw this.#failure;
    }
    this.#freezes.recordRefresh(timeMs, hasFrame);
    if (Date.now() - this.#renewalTimeMs >= renewalIntervalMs) {
      this.#renewCredentials().catch(() => undefined);
    }
    const { avatar } = this;
    const { client } = this.connection;
    for (let event; (event = client.pollEvent());) {
      this.#handleEvent(event);
    }

    const wasRiding = avatar.isRiding;
    // The ride pauses in a hidden tab.
    avatar.advance(Math.min(Math.max(timeMs - this.#refreshTimeMs, 0), moveIntervalMs) / 1000);
    this.#refreshTimeMs = timeMs;
    // The game extrapolates the avatar between moves, so a stop is sent at once.
    if (timeMs - this.#moveTimeMs >= moveIntervalMs || wasRiding !== avatar.isRiding) {
      this.#moveTimeMs = timeMs;
      this.#trySendInput(avatar.encodeMove());
      client.setPosition(...avatar.geoPosition);
    }
    if (timeMs - this.#panelTimeMs >= panelIntervalMs) {
      this.#panelTimeMs = timeMs;
      this.#drawPanels();
    }
  }

  #handleFrame(frame: Frame, displayTimeMs: number): void {
    setText("notice", "");
    if (this.#pendingTap !== null && frame.inputSequence >= this.#pendingTap.sequence) {
      setText("latency", formatDuration(displayTimeMs - this.#pendingTap.timeMs));
      this.#pendingTap = null;
    }
    for (const [type, yaw = 0] of frame.cues.map((cue) => cue.data)) {
      if (type === catchCueType) {
        playCatch(Math.sin(2 * Math.PI * (yaw / 256 - this.#look.yaw / 360)));
        setText("catches", ++this.#catchCount);
        setText("hint", "");
      }
    }
  }

  #handleEvent(event: ClientEvent): void {
    if (event.reason === "token_expired") {
      this.#renewCredentials().catch((error: unknown) => {
        this.#failure = new Error(`the login has expired, and ${describeError(error)}`);
      });
    }
    if (event.type === "handover_finished" && event.outcome === "completed") {
      setText("handovers", ++this.#handoverCount);
    } else if (event.reason === "no_refresh") {
      // It dates from when the page was hidden.
    } else if (event.type === "frames_stopped" || event.type === "join_refused") {
      setText("notice", `Waiting for frames: ${event.reason.replaceAll("_", " ")}`);
    } else if (event.type === "session_expired") {
      throw new Error(`the session has ended (${event.reason.replaceAll("_", " ")})`);
    }
  }

  #tap(yaw: number): void {
    enableSound();
    const sequence = this.#trySendInput(encodeTap(yaw));
    if (sequence !== null) {
      this.#pendingTap ??= { sequence, timeMs: performance.now() };
    }
  }

  #trySendInput(payload: Uint8Array): bigint | null {
    try {
      return this.connection.client.sendInput(payload);
    } catch (error) {
      if (error instanceof ClientError && ["queue_full", "session_closed"].includes(error.code)) {
        return null;
      }
      throw error;
    }
  }

  #drawPanels(): void {
    const { avatar } = this;
    const status = this.connection.client.getStatus();
    const siteIds = [status.servingSiteId, status.destinationSiteId].filter((id) => id !== "");
    setText("site", status.servingSiteId === "" ? "Connecting…" : `● ${[...new Set(siteIds)].join(" → ")}`);
    const isWaiting = status.destinationSiteId !== "" || !getElement("notice", HTMLElement).hidden;
    getElement("site", HTMLElement).classList.toggle("waiting", isWaiting);
    setText("freeze", this.#freezes.freezeMaxMs === null ? "–" : formatDuration(this.#freezes.freezeMaxMs));
    setText("ride", `${avatar.isRiding ? "Riding" : "Ride"} to ${avatar.destination.id}`);
    this.#rideButton.disabled = avatar.isRiding || status.servingSiteId === "";
    this.#headsetButton.disabled = this.#isInHeadset || status.servingSiteId === "";
    drawMap(getElement("map", HTMLCanvasElement), avatar, this.#look.yaw, status);
  }
}

async function play(): Promise<never> {
  const options = await fetchLogin();
  setText("session", `Session ${options.sessionId}`);
  setText("account", `Account ${options.accountId}`);
  const avatar = new Avatar(options.settings.sites);
  const { width, height } = options.settings.frame_format;
  Object.assign(getElement("view", HTMLCanvasElement), { width, height });
  Object.assign(options, { joinPayload: avatar.encodeMove(), projection: "equirectangular" });
  const connection = new Connection(options, await Client.connect(options));
  window.onpagehide = () => connection.client.close();
  try {
    const game = new Game(connection, avatar);
    for (;;) {
      game.handleRefresh(await new Promise(requestAnimationFrame));
    }
  } finally {
    connection.client.close();
  }
}

play().catch((error: unknown) => {
  setText("notice", `Cannot play: ${describeError(error)}`);
  setText("site", "Disconnected");
  getElement("site", HTMLElement).classList.add("waiting");
  setText("ride", "Reconnect");
  Object.assign(getElement("ride", HTMLButtonElement), { disabled: false, onclick: () => location.reload() });
});

// Runs in the page.
import { Client, type ClientEvent, type ConnectOptions, FrameView } from "../src/index.js";
import { type Position, toGeoPosition } from "./position.js";

/** A loop. */
export interface Route {
  waypoints: Position[];
  legDurationMs: number;
}

export interface FrameRecord {
  /** When the page got the frame, and the timestamp of that refresh. */
  callTimeMs: number;
  refreshTimeMs: number;
  receiveTimeMs: number;
  poseTimeMs: number;
  /** The first call since the previous frame that returned none, or null. */
  emptyCallTimeMs: number | null;
  /** Counts the page's callbacks, so it omits the refreshes that the host has skipped. */
  callIndex: number;
  tick: number;
  inputSequence: number;
  siteId: string;
}

export interface PlayerRecord {
  /** Each new frame. */
  frames: FrameRecord[];
  events: (Pick<ClientEvent, "type" | "outcome" | "reason" | "siteId"> & { timeMs: number; inputSequence: number })[];
  /** When the status named a new destination. */
  attemptStartTimesMs: number[];
  sentInputCount: number;
  timeOriginMs: number;
}

const refreshIntervalMs = 1000 / 60;
const inputIntervalMs = 500;

/** Rides, turns its head and taps, and records what it gets. */
export class PagePlayer {
  readonly record: PlayerRecord = {
    frames: [],
    events: [],
    attemptStartTimesMs: [],
    sentInputCount: 0,
    timeOriginMs: performance.timeOrigin,
  };
  isTapping = true;
  #routeStartMs = performance.now();
  #destinationSiteId = "";
  #view: FrameView | null = null;
  #inputTimeMs = -Infinity;
  #emptyCallTimeMs: number | null = null;
  #callCount = 0;
  #animationFrame = requestAnimationFrame((timeMs) => this.#handleRefresh(timeMs));

  static async connect(options: ConnectOptions, route: Route): Promise<PagePlayer> {
    return new PagePlayer(await Client.connect(options), route);
  }

  constructor(
    readonly client: Client,
    public route: Route,
  ) {}

  setRoute(route: Route): void {
    this.route = route;
    this.#routeStartMs = performance.now();
  }

  /** It takes the 2D context, since the browser's WebGL is in software. */
  startDrawing(width: number, height: number): void {
    const canvas = document.body.appendChild(Object.assign(document.createElement("canvas"), { width, height }));
    canvas.getContext("2d");
    this.#view = new FrameView(canvas);
  }

  close(): void {
    cancelAnimationFrame(this.#animationFrame);
    this.client.close();
  }

  #handleRefresh(refreshTimeMs: number): void {
    this.#animationFrame = requestAnimationFrame((timeMs) => this.#handleRefresh(timeMs));
    const callTimeMs = performance.now();
    const callIndex = this.#callCount++;
    this.client.setPose({ yaw: callTimeMs * 0.012, fieldOfView: 90 });
    const frame = this.client.getFrame(refreshTimeMs + refreshIntervalMs);
    if (frame !== null) {
      this.record.frames.push({
        callTimeMs,
        refreshTimeMs,
        receiveTimeMs: frame.receiveTimeMs,
        poseTimeMs: frame.poseTimeMs,
        emptyCallTimeMs: this.#emptyCallTimeMs,
        callIndex,
        tick: Number(frame.tick),
        inputSequence: Number(frame.inputSequence),
        siteId: frame.siteId,
      });
      if (this.#view === null) {
        frame.image.close();
      } else {
        this.#view.setFrame(frame);
        this.#view.draw();
      }
    }
    this.#emptyCallTimeMs = frame === null ? (this.#emptyCallTimeMs ?? callTimeMs) : null;
    for (let event; (event = this.client.pollEvent());) {
      const { type, outcome, reason, siteId } = event;
      this.record.events.push({
        type,
        outcome,
        reason,
        siteId,
        timeMs: callTimeMs,
        inputSequence: Number(event.inputSequence),
      });
    }
    const { destinationSiteId } = this.client.getStatus();
    if (destinationSiteId !== this.#destinationSiteId && destinationSiteId !== "") {
      this.record.attemptStartTimesMs.push(callTimeMs);
    }
    this.#destinationSiteId = destinationSiteId;
    if (callTimeMs - this.#inputTimeMs >= inputIntervalMs) {
      this.#inputTimeMs = callTimeMs;
      this.#reportPosition(callTimeMs);
      if (this.isTapping) {
        this.client.sendInput(Uint8Array.of(2, 0, 0));
        ++this.record.sentInputCount;
      }
    }
  }

  #reportPosition(timeMs: number): void {
    const { waypoints, legDurationMs } = this.route;
    const legCount = (timeMs - this.#routeStartMs) / legDurationMs;
    const getWaypoint = (index: number) => waypoints[Math.floor(index) % waypoints.length] ?? { eastM: 0, northM: 0 };
    const [start, end, ratio] = [getWaypoint(legCount), getWaypoint(legCount + 1), legCount % 1];
    const { latitude, longitude } = toGeoPosition({
      eastM: start.eastM + ratio * (end.eastM - start.eastM),
      northM: start.northM + ratio * (end.northM - start.northM),
    });
    this.client.setPosition(latitude, longitude);
  }
}

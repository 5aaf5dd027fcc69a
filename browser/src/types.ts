// The data of the package's interface. Times are the milliseconds of performance.now().

export interface Site {
  id: string;
  latitude: number;
  longitude: number;
  address: string;
}

/** The output of `twinrender client-settings --browser`. */
export interface Settings {
  compatibility_id: string;
  frame_format: { width: number; height: number; has_alpha: boolean };
  codec: string;
  sites: Site[];
  /** By the id of the token key. */
  certificate_fingerprints: Record<string, string>;
}

/** Angles are in degrees. */
export interface Pose {
  /** Clockwise from north. */
  yaw: number;
  /** Positive upwards. */
  pitch: number;
  roll: number;
  /** Horizontal. */
  fieldOfView: number;
  /** These three are the head's offset from the avatar, in meters, and within 32.767. */
  east: number;
  north: number;
  up: number;
}

/** The angles from an eye's axis to its image's borders, positive to the right and upwards, and within 80 degrees. */
export interface FieldOfView {
  left: number;
  right: number;
  up: number;
  down: number;
}

/** One eye of a headset, relative to the head. An absent field is 0. */
export interface Eye {
  /** These three are in meters, and within 0.5. */
  right: number;
  up?: number;
  forward?: number;
  /** These three are within 45 degrees, and 0 unless the display is canted. */
  yaw?: number;
  pitch?: number;
  roll?: number;
  fieldOfView: FieldOfView;
}

/** The pinhole camera of one eye in one frame. */
export interface EyeView {
  pose: Pose;
  fieldOfView: FieldOfView;
}

export interface Frame {
  /** The application must close it, since a decoder has only a few. In stereo, the left eye is above the right one. */
  image: VideoFrame;
  /** True for H.264 in Firefox. Before the blend, map each of red, green and blue, C, to 16 + C * 219 / 255. */
  isRangeExpanded: boolean;
  /** Display each luma sample Y, from 0 to 255, as lumaGain * Y + lumaOffset. They blend two edges after a handover. */
  lumaGain: number;
  lumaOffset: number;
  /** Replace those two in the lower half of a stereo frame. */
  rightEyeLumaGain: number;
  rightEyeLumaOffset: number;
  /** Strictly increasing. */
  tick: bigint;
  /** The last committed tick in the frame. The frame is predicted if it is below tick. */
  stateTick: bigint;
  /** The last input that the frame includes. */
  inputSequence: bigint;
  /** Rises with each change of the render instance. */
  epoch: number;
  /** The rendered pose. */
  pose: Pose;
  /** The rendered cameras, or null in a mono session. */
  eyeViews: [left: EyeView, right: EyeView] | null;
  poseTimeMs: number;
  receiveTimeMs: number;
  siteId: string;
  /** Those of this frame and of the frames missed before it. Each comes once. */
  cues: Cue[];
}

/** Side data from the renderer, such as a sound or a vibration. */
export interface Cue {
  id: bigint;
  tick: bigint;
  data: Uint8Array;
}

/** In the order of twinrender_projection. */
export const projections = ["perspective", "equirectangular"] as const;

/** How to display the newest frame at one refresh. */
export interface Reprojection {
  /** Row-major. It maps the display's point (x, y, 1) to the frame's (u * w, v * w, w), from 0 to 1 and top left. */
  matrix: number[];
  /** Predicted for the refresh. */
  pose: Pose;
  /** The frame has a point for every point of the display. */
  isCovered: boolean;
}

/** In the order of twinrender_event_type, whose documentation in client.h applies. */
export const eventTypes = [
  "input_acknowledged",
  "join_finished",
  "handover_finished",
  "recovery_finished",
  "join_refused",
  "session_expired",
  "sites_changed",
  "frames_stopped",
  "frames_resumed",
  "session_started",
  "state_corrected",
] as const;

/** The fields that do not apply to the type are zero or empty. */
export interface ClientEvent {
  type: (typeof eventTypes)[number] | "unknown";
  inputSequence: bigint;
  tick: bigint;
  freezeMs: number;
  outcome: "" | "completed" | "cancelled" | "refused" | "abandoned";
  reason: string;
  siteId: string;
}

export interface Status {
  /** Empty before the first frame. */
  servingSiteId: string;
  /** Empty unless a site is being asked or warming up. */
  destinationSiteId: string;
  pendingInputCount: number;
  rejectedDatagramCount: number;
}

/** In the order of twinrender_result's errors. */
export const errorCodes = [
  "invalid_argument",
  "invalid_credentials",
  "invalid_site",
  "invalid_frame_format",
  "invalid_codec",
  "payload_too_large",
  "queue_full",
  "session_closed",
  "system",
  "internal",
  "invalid_eyes",
] as const;

export class ClientError extends Error {
  override readonly name = "ClientError";

  constructor(
    readonly code: (typeof errorCodes)[number] | "unsupported_browser",
    message: string,
  ) {
    super(message);
  }
}

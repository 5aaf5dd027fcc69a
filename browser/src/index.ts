export { Client, type ConnectOptions } from "./client.js";
export { FrameView } from "./frame_view.js";
export { ClientError } from "./types.js";
export type {
  ClientEvent,
  Cue,
  Eye,
  EyeView,
  FieldOfView,
  Frame,
  Pose,
  Reprojection,
  Settings,
  Site,
  Status,
} from "./types.js";
export { readEyes, readHeadPose, type XrTransform, type XrViewerPose } from "./webxr.js";

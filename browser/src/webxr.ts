// Converts the poses of WebXR. North is the negative z axis of their reference space.
import { ClientError, type Eye, type Pose } from "./types.js";

/** The part of an XRRigidTransform that this package reads. */
export interface XrTransform {
  readonly matrix: Float32Array;
}

/** The part of an XRViewerPose that this package reads. */
export interface XrViewerPose {
  readonly transform: XrTransform;
  readonly views: readonly { eye: string; projectionMatrix: Float32Array; transform: XrTransform }[];
}

/** Below it, the rounding of a Float32Array decides the direction of the forward vector. */
const pitchCosineMin = 1e-4;

function measureAngle(sine: number, cosine = 1): number {
  return (Math.atan2(sine, cosine) * 180) / Math.PI;
}

function readOrientation({ m11, m12, m13, m22, m31, m32, m33 }: DOMMatrix): Pick<Pose, "yaw" | "pitch" | "roll"> {
  const pitchCosine = Math.hypot(m31, m33);
  const pitch = measureAngle(-m32, pitchCosine);
  // Yaw and roll share a vertical axis, and only the right vector shows their sum.
  return pitchCosine < pitchCosineMin
    ? { yaw: measureAngle(m13, m11), pitch, roll: 0 }
    : { yaw: measureAngle(-m31, m33), pitch, roll: measureAngle(-m12, m22) };
}

/** For Client.setPose() in a stereo session. */
export function readHeadPose({ transform }: XrViewerPose): Omit<Pose, "fieldOfView"> {
  const head = new DOMMatrix([...transform.matrix]);
  return { ...readOrientation(head), east: head.m41, north: -head.m43, up: head.m42 };
}

/** For ConnectOptions.eyes. */
export function readEyes({ transform, views }: XrViewerPose): [left: Eye, right: Eye] {
  const readEye = (name: string): Eye => {
    const view = views.find(({ eye }) => eye === name);
    if (view === undefined) {
      throw new ClientError("invalid_eyes", `the viewer pose has no view with eye=${name}`);
    }
    const eye = new DOMMatrix([...transform.matrix]).inverse().multiply(new DOMMatrix([...view.transform.matrix]));
    const { m11, m22, m31, m32 } = new DOMMatrix([...view.projectionMatrix]);
    const fieldOfView = {
      left: measureAngle((m31 - 1) / m11),
      right: measureAngle((m31 + 1) / m11),
      up: measureAngle((m32 + 1) / m22),
      down: measureAngle((m32 - 1) / m22),
    };
    return { ...readOrientation(eye), right: eye.m41, up: eye.m42, forward: -eye.m43, fieldOfView };
  };
  return [readEye("left"), readEye("right")];
}

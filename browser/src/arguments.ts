// Checks the arguments of untyped callers. The WebAssembly bindings would silently convert them to other values.
import { ClientError, type Pose, type Settings } from "./types.js";

/** In nanoseconds, such a time still fits 63 bits. */
const timeMaxMs = 9e12;
/** A pose has 16 bits for the millimeters of each offset. */
const offsetMaxMeters = 32.767;
const uint32Max = 2 ** 32 - 1;

function throwArgumentError(name: string, expectation: string): never {
  throw new ClientError("invalid_argument", `${name} must be ${expectation}`);
}

/** Returns the bytes of a buffer or of any view, as WebSocket.send() takes them. */
export function convertBytes(name: string, value: unknown): Uint8Array {
  if (ArrayBuffer.isView(value)) {
    return new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
  }
  return value instanceof ArrayBuffer ? new Uint8Array(value) : throwArgumentError(name, "an ArrayBuffer or a view");
}

export function checkString(name: string, value: unknown): void {
  if (typeof value !== "string") {
    throwArgumentError(name, "a string");
  }
}

export function checkNumber(name: string, value: unknown, magnitudeMax = Infinity): void {
  if (typeof value !== "number" || !Number.isFinite(value) || Math.abs(value) > magnitudeMax) {
    throwArgumentError(name, magnitudeMax === Infinity ? "a finite number" : `a number within ±${magnitudeMax}`);
  }
}

export function checkTime(name: string, valueMs: unknown): void {
  checkNumber(name, valueMs, timeMaxMs);
}

export function checkUnsigned(name: string, value: number): void {
  if (!Number.isInteger(value) || value < 0 || value > uint32Max) {
    throwArgumentError(name, `an integer from 0 to ${uint32Max}`);
  }
}

export function checkPose(pose: Pose): void {
  for (const name of ["yaw", "pitch", "roll"] as const) {
    checkNumber(`pose.${name}`, pose[name], Number.MAX_SAFE_INTEGER);
  }
  checkNumber("pose.fieldOfView", pose.fieldOfView);
  if (pose.fieldOfView < 0 || pose.fieldOfView > 360) {
    throwArgumentError("pose.fieldOfView", "from 0 to 360");
  }
  for (const name of ["east", "north", "up"] as const) {
    checkNumber(`pose.${name}`, pose[name], offsetMaxMeters);
  }
}

export function checkSettings({ frame_format: format, sites, compatibility_id: compatibilityId }: Settings): void {
  checkUnsigned("frame_format.width", format.width);
  checkUnsigned("frame_format.height", format.height);
  // JSON numbers round most 64-bit values.
  checkString("compatibility_id", compatibilityId);
  for (const site of sites) {
    checkNumber("site.latitude", site.latitude);
    checkNumber("site.longitude", site.longitude);
  }
}

export const fieldOfViewDegrees = 90;
/** The game's backdrop ends there. */
const pitchMaxDegrees = 45;
const tapDistanceMaxPx = 8;
const keyStepDegrees = 4;
const radiansPerDegree = Math.PI / 180;

/** Turns the view with a pointer, the arrow keys or the device's orientation. Angles are in degrees. */
export class LookControls {
  yaw = 0;
  pitch = 0;
  #drag: { pointerId: number; x: number; y: number; distancePx: number } | null = null;
  #deviceYaw: number | null = null;

  constructor(view: HTMLCanvasElement, handleTap: (yaw: number) => void) {
    // A tall view crops the sides of the frame.
    const getDegreesPerPixel = () =>
      fieldOfViewDegrees / Math.max(view.clientWidth, (view.clientHeight * view.width) / view.height);
    view.onpointerdown = ({ pointerId, x, y }) => {
      view.setPointerCapture(pointerId);
      this.#drag = { pointerId, x, y, distancePx: 0 };
    };
    view.onpointermove = ({ pointerId, x, y }) => {
      const drag = this.#drag;
      if (drag?.pointerId === pointerId) {
        this.#turn((drag.x - x) * getDegreesPerPixel(), (y - drag.y) * getDegreesPerPixel());
        this.#drag = { pointerId, x, y, distancePx: drag.distancePx + Math.hypot(x - drag.x, y - drag.y) };
      }
    };
    view.onpointerup = ({ pointerId, offsetX }) => {
      if (this.#drag?.pointerId === pointerId && this.#drag.distancePx <= tapDistanceMaxPx) {
        handleTap(this.yaw + (offsetX - view.clientWidth / 2) * getDegreesPerPixel());
      }
    };
    view.onlostpointercapture = () => (this.#drag = null);
    window.onkeydown = ({ key, target }) => {
      const getStep = (negativeKey: string, positiveKey: string) =>
        keyStepDegrees * (Number(key === positiveKey) - Number(key === negativeKey));
      this.#turn(getStep("ArrowLeft", "ArrowRight"), getStep("ArrowDown", "ArrowUp"));
      if (key === " " && target === document.body) {
        handleTap(this.yaw);
      }
    };
  }

  /** Call it from a click, since iOS asks for permission. Returns whether the orientation now turns the view. */
  async toggleOrientation(): Promise<boolean> {
    const { requestPermission } = DeviceOrientationEvent as { requestPermission?: () => Promise<string> };
    const isEnabled =
      !window.ondeviceorientation && (await requestPermission?.call(DeviceOrientationEvent)) !== "denied";
    this.#deviceYaw = null;
    window.ondeviceorientation = isEnabled ? (event) => this.#followOrientation(event) : null;
    return isEnabled;
  }

  /** Follows the direction of the rear camera, which does not depend on the screen's rotation. */
  #followOrientation({ alpha, beta, gamma }: DeviceOrientationEvent): void {
    if (alpha === null || beta === null || gamma === null) {
      return;
    }
    const [tilt, twist] = [beta * radiansPerDegree, gamma * radiansPerDegree];
    const deviceYaw = Math.atan2(-Math.sin(twist), Math.sin(tilt) * Math.cos(twist)) / radiansPerDegree - alpha;
    const devicePitch = Math.asin(-Math.cos(tilt) * Math.cos(twist)) / radiansPerDegree;
    this.#turn(deviceYaw - (this.#deviceYaw ?? deviceYaw), devicePitch - this.pitch);
    this.#deviceYaw = deviceYaw;
  }

  #turn(yawChange: number, pitchChange: number): void {
    this.yaw = (this.yaw + yawChange) % 360;
    this.pitch = Math.max(-pitchMaxDegrees, Math.min(this.pitch + pitchChange, pitchMaxDegrees));
  }
}

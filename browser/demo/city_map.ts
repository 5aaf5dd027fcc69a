import type { Status } from "../src/index.js";
import type { Avatar, Vector } from "./avatar.js";
import { fieldOfViewDegrees } from "./look_controls.js";

const marginPx = 44;
/** The map shows the sites within this distance of the player. */
const radiusM = 600;

/** Draws the sites, the player's field of view, and its streams from the serving site and a twin's. */
export function drawMap(canvas: HTMLCanvasElement, avatar: Avatar, yawDegrees: number, status: Status): void {
  const context = canvas.getContext("2d");
  if (context === null) {
    return;
  }
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  context.scale(devicePixelRatio, devicePixelRatio);
  const style = getComputedStyle(canvas);

  const { position } = avatar;
  const sites = avatar.sites
    .map((site) => ({ id: site.id, ...avatar.locateSite(site) }))
    .filter(({ east, north }) => Math.hypot(east - position.east, north - position.north) < radiusM);
  const getRange = (axis: keyof Vector) => {
    const values = [position, ...sites].map((point) => point[axis]);
    const [low, high] = [Math.min(...values), Math.max(...values)];
    return { center: (low + high) / 2, size: Math.max(high - low, 1) };
  };
  const [eastRange, northRange] = [getRange("east"), getRange("north")];
  const margin = Math.min(marginPx, height / 5);
  const scale = Math.min((width - 2 * marginPx) / eastRange.size, (height - 2 * margin) / northRange.size);
  const project = ({ east, north }: Vector): [number, number] => [
    width / 2 + (east - eastRange.center) * scale,
    height / 2 - (north - northRange.center) * scale,
  ];
  const drawDot = (point: Vector, radius: number) => {
    context.beginPath();
    context.arc(...project(point), radius, 0, 2 * Math.PI);
    context.fill();
  };

  const [heading, halfAngle] = [((yawDegrees - 90) * Math.PI) / 180, (fieldOfViewDegrees * Math.PI) / 360];
  context.fillStyle = "#ffffff24";
  context.moveTo(...project(position));
  context.arc(...project(position), marginPx - 4, heading - halfAngle, heading + halfAngle);
  context.fill();

  context.font = `13px ${style.fontFamily}`;
  context.textAlign = "center";
  context.lineWidth = 2;
  for (const site of sites) {
    const role =
      site.id === status.servingSiteId ? "serving" : site.id === status.destinationSiteId ? "destination" : "";
    context.fillStyle = context.strokeStyle = style.getPropertyValue(`--${role || "muted"}`);
    if (role !== "") {
      context.setLineDash(role === "serving" ? [] : [5, 5]);
      context.beginPath();
      context.moveTo(...project(site));
      context.lineTo(...project(position));
      context.stroke();
    }
    drawDot(site, role === "" ? 5 : 9);
    const [x, y] = project(site);
    context.fillText(site.id, x, y + 22, 2 * marginPx - 4);
  }
  context.fillStyle = style.color;
  drawDot(position, 5);
}

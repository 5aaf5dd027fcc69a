import type { Status } from "../src/index.js";
import type { Avatar, Vector } from "./avatar.js";
import { fieldOfViewDegrees } from "./look_controls.js";

const marginPx = 44;
/** The map shows the sites within this distance of the player. */
const radiusM = 600;
const labelHeightPx = 14;

interface Label {
  text: string;
  color: string;
  point: [x: number, y: number];
}

/** Writes each text below or beside its point. It omits one that would leave bounds, or cover a point or an earlier text. */
function drawLabels(
  context: CanvasRenderingContext2D,
  labels: Label[],
  bounds: { width: number; height: number },
): void {
  const occupiedBoxes = labels.map(({ point: [x, y] }) => new DOMRect(x - 5, y - 5, 10, 10));
  const isFree = ({ left, right, top, bottom }: DOMRect) =>
    Math.min(left, top, bounds.width - right, bounds.height - bottom) >= 0 &&
    !occupiedBoxes.some((box) => left < box.right && right > box.left && top < box.bottom && bottom > box.top);
  context.textBaseline = "top";
  for (const { text, color, point } of labels) {
    const [x, y] = point;
    const { width } = context.measureText(text);
    const sideTop = y - labelHeightPx / 2;
    const box = [
      new DOMRect(x - width / 2, y + 11, width, labelHeightPx),
      new DOMRect(x + 12, sideTop, width, labelHeightPx),
      new DOMRect(x - 12 - width, sideTop, width, labelHeightPx),
    ].find(isFree);
    if (box !== undefined) {
      occupiedBoxes.push(box);
      context.fillStyle = color;
      context.fillText(text, box.left, box.top);
    }
  }
}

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
  context.lineWidth = 2;
  const labels: Label[] = [];
  for (const site of sites) {
    const role =
      site.id === status.servingSiteId ? "serving" : site.id === status.destinationSiteId ? "destination" : "";
    const color = style.getPropertyValue(`--${role || "muted"}`);
    context.fillStyle = context.strokeStyle = color;
    if (role !== "") {
      context.setLineDash(role === "serving" ? [] : [5, 5]);
      context.beginPath();
      context.moveTo(...project(site));
      context.lineTo(...project(position));
      context.stroke();
    }
    drawDot(site, role === "" ? 5 : 9);
    labels.splice(role === "" ? labels.length : 0, 0, { text: site.id, color, point: project(site) });
  }
  drawLabels(context, labels, { width, height });
  context.fillStyle = style.color;
  drawDot(position, 5);
}

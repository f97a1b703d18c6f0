import { projectPosition } from "../common/scene.js";

/** @typedef {import("./history_api.js").Trail} Trail */

const TRAIL_COLORS = ["#b0187c", "#0a6f7a", "#6b5b00", "#3a3ad1", "#a33b00", "#2f6b12"];

/** @param {number} trailIndex */
export function getTrailColor(trailIndex) {
  return TRAIL_COLORS[trailIndex % TRAIL_COLORS.length];
}

/** @param {import("./history_api.js").TrailPoint} point */
export function getPointPosition([, eastM, northM]) {
  return { eastM, northM };
}

/**
 * Draws each segment as a line from a ring to a dot. Nothing joins two segments.
 * @param {CanvasRenderingContext2D} context
 * @param {import("../common/scene.js").Viewport} viewport
 * @param {Trail[]} trails
 */
export function drawTrails(context, viewport, trails) {
  context.save();
  context.lineJoin = context.lineCap = "round";
  trails.forEach(({ segments }, trailIndex) => {
    const color = getTrailColor(trailIndex);
    const [lines, starts, ends] = [new Path2D(), new Path2D(), new Path2D()];
    for (const segment of segments) {
      const points = L.LineUtil.simplify(
        segment.map((point) => L.point(projectPosition(viewport, getPointPosition(point)))),
        0.5,
      );
      const [first, last] = [points[0], points[points.length - 1]];
      lines.moveTo(first.x, first.y);
      for (const { x, y } of points) lines.lineTo(x, y);
      starts.moveTo(first.x + 4, first.y);
      starts.arc(first.x, first.y, 4, 0, 2 * Math.PI);
      ends.moveTo(last.x + 4, last.y);
      ends.arc(last.x, last.y, 4, 0, 2 * Math.PI);
    }
    Object.assign(context, { strokeStyle: color, fillStyle: "#fff", lineWidth: 2 });
    context.stroke(lines);
    context.fill(starts);
    context.stroke(starts);
    context.fillStyle = color;
    context.fill(ends);
  });
  context.restore();
}

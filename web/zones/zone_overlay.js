import { formatLabelName } from "../common/entry_marker.js";
import { projectPosition } from "../common/scene.js";

/** @typedef {import("../common/scene.js").Viewport} Viewport */
/** @typedef {import("../common/geodesy.js").PlanePosition} PlanePosition */

const KIND_COLORS = { danger: "#c8102e", safety: "#0a7a55", other: "#566270" };
const PERIMETER_COLOR = "#5c3a1e";
const POINT_COLOR = "#16202b";
const DRAFT_COLOR = "#1259b5";
const FONT = '600 12px -apple-system, "Segoe UI", Roboto, Arial, sans-serif';
const LABEL_HEIGHT = 14;
/** Clears the markers of a crew that works at a named point. */
const LABEL_OFFSET = 14;
const MAX_LABEL_COUNT = 100;
const SIMPLIFY_TOLERANCE_PX = 0.4;

/** @type {WeakMap<number[], {pixelsPerM: number, path: Path2D}>} */
const pathCache = new WeakMap();

/**
 * @param {number[]} verticesM East and north of each vertex in turn.
 * @returns {PlanePosition[]}
 */
export function listPositions(verticesM) {
  return Array.from({ length: verticesM.length / 2 }, (_, index) => ({
    eastM: verticesM[2 * index],
    northM: verticesM[2 * index + 1],
  }));
}

/**
 * Returns the line in pixels from the plane's origin. A hole runs against an outer ring, so that
 * the nonzero rule fills what the radio counts as inside.
 * @param {number[]} verticesM
 * @param {number} pixelsPerM
 */
function getPath(verticesM, pixelsPerM, isHole = false) {
  const cached = pathCache.get(verticesM);
  if (cached?.pixelsPerM === pixelsPerM) return cached.path;
  const points = L.LineUtil.simplify(
    listPositions(verticesM).map(({ eastM, northM }) =>
      L.point(eastM * pixelsPerM, -northM * pixelsPerM),
    ),
    SIMPLIFY_TOLERANCE_PX,
  );
  const doubleArea = points
    .slice(1)
    .reduce((sum, { x, y }, index) => sum + points[index].x * y - x * points[index].y, 0);
  if (doubleArea < 0 !== isHole) points.reverse();
  const path = new Path2D();
  for (const { x, y } of points) path.lineTo(x, y);
  pathCache.set(verticesM, { pixelsPerM, path });
  return path;
}

/** @type {WeakMap<number[][][], PlanePosition>} */
const labelPositionCache = new WeakMap();

/**
 * Returns the northernmost vertex.
 * @param {number[][][]} polygonsM
 */
function getLabelPosition(polygonsM) {
  const position =
    labelPositionCache.get(polygonsM) ??
    polygonsM
      .flatMap(([outerRing]) => listPositions(outerRing))
      .reduce((first, second) => (second.northM > first.northM ? second : first));
  labelPositionCache.set(polygonsM, position);
  return position;
}

/**
 * Draws each visible label above its position, unless it would overlap an earlier one.
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {{text: string, position: PlanePosition, color: string}[]} labels
 */
function drawNames(context, viewport, labels) {
  Object.assign(context, { font: FONT, textAlign: "center", strokeStyle: "#fff", lineWidth: 3 });
  /** @type {{x: number, y: number, width: number}[]} */
  const boxes = [];
  for (const { text, position, color } of labels) {
    const { x, y } = projectPosition(viewport, position);
    if (x < 0 || x > viewport.width || y < 0 || y > viewport.height) continue;
    const label = formatLabelName(text);
    const { width } = context.measureText(label);
    const overlaps = boxes.some(
      (box) => Math.abs(box.x - x) < (box.width + width) / 2 && Math.abs(box.y - y) < LABEL_HEIGHT,
    );
    if (overlaps) continue;
    context.fillStyle = color;
    context.strokeText(label, x, y - LABEL_OFFSET);
    context.fillText(label, x, y - LABEL_OFFSET);
    if (boxes.push({ x, y, width }) === MAX_LABEL_COUNT) return;
  }
}

/**
 * @param {CanvasRenderingContext2D} context Translated to the plane's origin.
 * @param {import("./zone_api.js").Zone} zone
 * @param {number} pixelsPerM
 * @param {boolean} isSelected
 */
function drawZone(context, zone, pixelsPerM, isSelected) {
  context.strokeStyle = KIND_COLORS[zone.kind];
  context.fillStyle = KIND_COLORS[zone.kind] + (isSelected ? "33" : "1c");
  context.lineWidth = isSelected ? 3 : 1.5;
  // The kinds must differ by more than their color.
  context.setLineDash({ danger: [], safety: [8, 4], other: [2, 4] }[zone.kind]);
  for (const rings of zone.polygons_m) {
    const path = new Path2D();
    rings.forEach((ring, index) => path.addPath(getPath(ring, pixelsPerM, index > 0)));
    context.fill(path);
    context.stroke(path);
  }
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {{landmarks: import("./zone_api.js").Landmarks, zones: import("./zone_api.js").Zone[],
 *     selectedId: string | undefined, draft: PlanePosition[]}} content
 */
export function drawZoneOverlay(context, viewport, { landmarks, zones, selectedId, draft }) {
  const { pixelsPerM } = viewport;
  const origin = projectPosition(viewport, { eastM: 0, northM: 0 });
  context.save();
  context.lineJoin = "round";
  context.save();
  context.translate(origin.x, origin.y);
  Object.assign(context, { strokeStyle: PERIMETER_COLOR, lineWidth: 2 });
  for (const line of landmarks.lines) context.stroke(getPath(line.vertices_m, pixelsPerM));
  for (const zone of zones) drawZone(context, zone, pixelsPerM, zone.id === selectedId);
  const draftPath = new Path2D();
  for (const { eastM, northM } of draft) draftPath.lineTo(eastM * pixelsPerM, -northM * pixelsPerM);
  draftPath.closePath();
  Object.assign(context, { strokeStyle: DRAFT_COLOR, fillStyle: `${DRAFT_COLOR}26`, lineWidth: 2 });
  context.setLineDash([]);
  context.fill(draftPath);
  context.stroke(draftPath);
  context.restore();

  const points = landmarks.points.map(({ name, vertices_m: [eastM, northM] }) => ({
    text: name,
    position: { eastM, northM },
    color: POINT_COLOR,
  }));
  context.fillStyle = POINT_COLOR;
  for (const { position } of points) {
    const { x, y } = projectPosition(viewport, position);
    context.fillRect(x - 5, y - 1, 10, 2);
    context.fillRect(x - 1, y - 5, 2, 10);
  }
  const names = zones.map(({ name, kind, polygons_m: polygonsM }) => ({
    text: name,
    position: getLabelPosition(polygonsM),
    color: KIND_COLORS[kind],
  }));
  drawNames(context, viewport, [...names, ...points]);
  context.restore();
}

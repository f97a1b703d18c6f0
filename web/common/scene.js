import { drawLabels } from "./labels.js";
import { COLORS, SYMBOL_SIZE, createSymbol } from "./symbols.js";

/** @typedef {import("./geodesy.js").PlanePosition} PlanePosition */
/** @typedef {import("./symbols.js").SymbolName} SymbolName */

/**
 * @typedef {object} Marker
 * @property {number} radio
 * @property {PlanePosition} position
 * @property {SymbolName[]} symbols In drawing order.
 * @property {{status: import("./symbols.js").Status, radiusM: number}} [circle]
 * @property {PlanePosition} [lineEnd] A line joins this point to `position`.
 * @property {string} [label]
 * @property {boolean} [isDimmed]
 * @property {number} priority Higher values are drawn on top and get their labels first.
 */

/**
 * The visible part of the plane. `width` and `height` are in CSS pixels.
 * @typedef {{westM: number, northM: number, pixelsPerM: number, width: number, height: number}} Viewport
 */

/** More circles of silent people are drawn faint and solid, or they would hide the markers. */
const MAX_DASHED_CIRCLE_COUNT = 50;
const DASH_PATTERNS = { live: [], stale: [7, 5], recovered: [2, 4], unknown: [] };
const CIRCLE_OPACITIES = { live: 0.3, stale: 0.6, recovered: 0.7, unknown: 0 };

/** @type {Map<SymbolName, HTMLCanvasElement>} */
const symbolCache = new Map();

/**
 * @param {Viewport} viewport
 * @param {PlanePosition} position
 */
export function projectPosition(viewport, position) {
  return {
    x: (position.eastM - viewport.westM) * viewport.pixelsPerM,
    y: (viewport.northM - position.northM) * viewport.pixelsPerM,
  };
}

/** @typedef {{marker: Marker, x: number, y: number}} ProjectedMarker */

/**
 * Draws lines at multiples of a power of ten, at least 60 pixels apart.
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 */
function drawGrid(context, viewport) {
  const spacing = 10 ** Math.ceil(Math.log10(60 / viewport.pixelsPerM)) * viewport.pixelsPerM;
  const origin = projectPosition(viewport, { eastM: 0, northM: 0 });
  context.fillStyle = "#16202b14";
  for (let x = origin.x % spacing; x < viewport.width; x += spacing) {
    context.fillRect(Math.round(x), 0, 1, viewport.height);
  }
  for (let y = origin.y % spacing; y < viewport.height; y += spacing) {
    context.fillRect(0, Math.round(y), viewport.width, 1);
  }
}

/**
 * True if the outline of a circle can cross the viewport.
 * @param {Viewport} viewport
 * @param {{x: number, y: number}} center
 * @param {number} radius In pixels.
 */
function isOutlineVisible(viewport, center, radius) {
  const distance = Math.hypot(center.x - viewport.width / 2, center.y - viewport.height / 2);
  return Math.abs(distance - radius) <= Math.hypot(viewport.width, viewport.height) / 2;
}

/**
 * Draws each radius that reaches beyond its symbol.
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {ProjectedMarker[]} markers
 */
function drawCircles(context, viewport, markers) {
  const circles = markers.flatMap(({ marker, x, y }) => {
    if (!marker.circle) return [];
    const radius = marker.circle.radiusM * viewport.pixelsPerM;
    const isVisible = radius >= 4 && isOutlineVisible(viewport, { x, y }, radius);
    return isVisible ? [{ marker, status: marker.circle.status, x, y, radius }] : [];
  });
  const silentCount = circles.filter(({ status }) => status !== "live").length;
  for (const { marker, status, x, y, radius } of circles) {
    const isSelected = marker.symbols.includes("selection");
    const isCrowded = status !== "live" && silentCount > MAX_DASHED_CIRCLE_COUNT && !isSelected;
    context.beginPath();
    context.arc(x, y, radius, 0, 2 * Math.PI);
    context.strokeStyle = context.fillStyle = COLORS[status];
    if (isSelected) {
      context.globalAlpha = 0.12;
      context.fill();
    }
    context.globalAlpha = isSelected
      ? 1
      : marker.isDimmed || isCrowded
        ? 0.12
        : CIRCLE_OPACITIES[status];
    context.lineWidth = isSelected ? 2 : 1 / devicePixelRatio;
    context.setLineDash(isCrowded ? [] : DASH_PATTERNS[status]);
    context.stroke();
  }
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {ProjectedMarker} projected
 */
function drawLine(context, viewport, { marker, x, y }) {
  if (!marker.lineEnd) return;
  const end = projectPosition(viewport, marker.lineEnd);
  context.beginPath();
  context.moveTo(x, y);
  context.lineTo(end.x, end.y);
  context.stroke();
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {ProjectedMarker} projected
 */
function drawSymbols(context, { marker, x, y }) {
  context.globalAlpha = marker.isDimmed ? 0.2 : 1;
  const alignToPixel = (/** @type {number} */ center) =>
    Math.round((center - SYMBOL_SIZE / 2) * devicePixelRatio) / devicePixelRatio;
  for (const name of marker.symbols) {
    const symbol = symbolCache.get(name) ?? createSymbol(name);
    symbolCache.set(name, symbol);
    context.drawImage(symbol, alignToPixel(x), alignToPixel(y), SYMBOL_SIZE, SYMBOL_SIZE);
  }
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {Marker[]} markers In ascending order of priority.
 * @param {import("./labels.js").Box[]} controls The areas that labels must avoid.
 * @returns {import("./hit_test.js").DrawnScene}
 */
export function drawScene(context, viewport, markers, controls) {
  drawGrid(context, viewport);
  const projected = markers.map((marker) => ({
    marker,
    ...projectPosition(viewport, marker.position),
  }));
  const visible = projected.filter(
    ({ x, y }) =>
      x > -SYMBOL_SIZE &&
      x < viewport.width + SYMBOL_SIZE &&
      y > -SYMBOL_SIZE &&
      y < viewport.height + SYMBOL_SIZE,
  );
  drawCircles(context, viewport, projected);
  Object.assign(context, { globalAlpha: 0.6, strokeStyle: COLORS.ink, lineWidth: 1 });
  context.setLineDash([]);
  for (const marker of projected) drawLine(context, viewport, marker);
  for (const marker of visible) drawSymbols(context, marker);
  visible.reverse();
  return { markers: visible, labels: drawLabels(context, viewport, visible, controls) };
}

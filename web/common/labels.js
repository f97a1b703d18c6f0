import { COLORS, getOpaqueRadius } from "./symbols.js";

/** @typedef {import("./scene.js").ProjectedMarker} ProjectedMarker */
/** @typedef {import("./scene.js").Viewport} Viewport */
/** @typedef {{x: number, y: number, width: number, height: number}} Box */
/** @typedef {{radio: number, box: Box}} DrawnLabel */

const FONT = '11px -apple-system, "Segoe UI", Roboto, Arial, sans-serif';
const LABEL_HEIGHT = 15;
const MIN_LABEL_WIDTH = 30;
const LEADER_LENGTH = 6;
const CELL_SIZE = 4;
const LABEL_PRIORITY = 127;
const FREE_PRIORITY = -128;

/** The highest priority of the symbols and labels that cover each part of the viewport. */
class PriorityGrid {
  #viewport;
  #columnCount;
  #cells;

  /** @param {Viewport} viewport */
  constructor(viewport) {
    this.#viewport = viewport;
    this.#columnCount = Math.ceil(viewport.width / CELL_SIZE);
    const cellCount = this.#columnCount * Math.ceil(viewport.height / CELL_SIZE);
    this.#cells = new Float32Array(cellCount).fill(FREE_PRIORITY);
  }

  /**
   * Raises the cells under `box` to at least `priority`, and returns their highest priority.
   * @param {Box} box
   * @param {number} priority
   */
  raisePriority({ x, y, width, height }, priority) {
    const getIndex = (/** @type {number} */ pixel, /** @type {number} */ limit) =>
      Math.round(Math.max(0, Math.min(pixel, limit)) / CELL_SIZE);
    const [left, right] = [x, x + width].map((pixel) => getIndex(pixel, this.#viewport.width));
    const [top, bottom] = [y, y + height].map((pixel) => getIndex(pixel, this.#viewport.height));
    let highest = priority;
    for (let row = top; row < bottom; row++) {
      for (
        let index = row * this.#columnCount + left;
        index < row * this.#columnCount + right;
        index++
      ) {
        this.#cells[index] = Math.max(this.#cells[index], priority);
        highest = Math.max(highest, this.#cells[index]);
      }
    }
    return highest;
  }

  /**
   * Returns the highest priority under `box`. The viewport's edge counts as a label.
   * @param {Box} box
   */
  getPriority(box) {
    const { width, height } = this.#viewport;
    const isInside =
      box.x >= 0 && box.y >= 0 && box.x + box.width <= width && box.y + box.height <= height;
    return isInside ? this.raisePriority(box, FREE_PRIORITY) : LABEL_PRIORITY;
  }
}

/**
 * Returns the box to the right, left, top or bottom of a marker that covers the lowest priority,
 * provided that this is below the marker's own.
 * @param {PriorityGrid} grid
 * @param {ProjectedMarker} projected
 * @param {number} width
 */
function findLabelBox(grid, { marker, x, y }, width) {
  const gap = marker.symbols.length > 1 ? 16 : 10;
  const corners = [
    { x: x + gap, y: y - LABEL_HEIGHT / 2 },
    { x: x - gap - width, y: y - LABEL_HEIGHT / 2 },
    { x: x - width / 2, y: y - gap - LABEL_HEIGHT },
    { x: x - width / 2, y: y + gap },
  ];
  let lowestPriority = marker.priority;
  let bestBox;
  for (const corner of corners) {
    const box = { x: corner.x, y: corner.y, width, height: LABEL_HEIGHT };
    const priority = grid.getPriority(box);
    if (priority < lowestPriority) [lowestPriority, bestBox] = [priority, box];
  }
  return bestBox;
}

/**
 * Joins a label to its marker, which a crowd would make ambiguous.
 * @param {CanvasRenderingContext2D} context
 * @param {ProjectedMarker} projected
 * @param {Box} box
 */
function drawLeader(context, { x, y }, box) {
  const endX = Math.max(box.x, Math.min(x, box.x + box.width));
  const endY = Math.max(box.y, Math.min(y, box.y + box.height));
  context.beginPath();
  context.moveTo(endX, endY);
  context.lineTo(
    endX + LEADER_LENGTH * Math.sign(x - endX),
    endY + LEADER_LENGTH * Math.sign(y - endY),
  );
  context.stroke();
}

/**
 * Omits the markers under another person's emergency symbol, whose labels would seem to name it.
 * @param {ProjectedMarker[]} markers
 */
function omitCoveredMarkers(markers) {
  const emergencies = markers.filter(({ marker }) => marker.symbols.includes("emergency"));
  return markers.filter(
    ({ marker, x, y }) =>
      marker.symbols.includes("emergency") ||
      !emergencies.some(
        (other) => Math.hypot(other.x - x, other.y - y) < getOpaqueRadius(other.marker.symbols),
      ),
  );
}

/**
 * Draws the labels that fit, and returns them. In a crowd, only some markers get one until the user
 * zooms in.
 * @param {CanvasRenderingContext2D} context
 * @param {Viewport} viewport
 * @param {ProjectedMarker[]} markers In descending order of priority.
 * @param {Box[]} controls The areas that the map's controls cover.
 */
export function drawLabels(context, viewport, markers, controls) {
  /** @type {DrawnLabel[]} */
  const drawnLabels = [];
  const grid = new PriorityGrid(viewport);
  for (const box of controls) grid.raisePriority(box, LABEL_PRIORITY);
  for (const { marker, x, y } of markers) {
    const size = marker.symbols.length > 1 ? 20 : 10;
    grid.raisePriority(
      { x: x - size / 2, y: y - size / 2, width: size, height: size },
      marker.priority,
    );
  }
  Object.assign(context, { font: FONT, globalAlpha: 1, strokeStyle: COLORS.ink, lineWidth: 1 });
  for (const projected of omitCoveredMarkers(markers)) {
    const { label, isDimmed, symbols } = projected.marker;
    // Most labels of a crowd fail at the minimum width, which saves measuring their text.
    if (!label || isDimmed || !findLabelBox(grid, projected, MIN_LABEL_WIDTH)) continue;
    const box = findLabelBox(grid, projected, context.measureText(label).width + 6);
    if (!box) continue;
    const margin = symbols.length > 1 ? 2 : 10;
    grid.raisePriority(
      {
        x: box.x - margin,
        y: box.y - margin,
        width: box.width + 2 * margin,
        height: box.height + 2 * margin,
      },
      LABEL_PRIORITY,
    );
    drawLeader(context, projected, box);
    const isEmergency = symbols.includes("emergency");
    context.fillStyle = isEmergency ? COLORS.emergency : "#ffffffd0";
    context.fillRect(box.x, box.y, box.width, box.height);
    context.fillStyle = isEmergency ? "#fff" : COLORS.ink;
    context.fillText(label, box.x + 3, box.y + 11.5);
    drawnLabels.push({ radio: projected.marker.radio, box });
  }
  return drawnLabels;
}

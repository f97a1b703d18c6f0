import { getOpaqueRadius } from "./symbols.js";

/**
 * What a frame shows. `markers` starts with the topmost one, and `labels` are above all of them.
 * @typedef {object} DrawnScene
 * @property {import("./scene.js").ProjectedMarker[]} markers
 * @property {import("./labels.js").DrawnLabel[]} labels
 */

/** A click selects a symbol up to this far from its edge. */
const TOLERANCE_PIXELS = 17;

/**
 * Returns the radio of the topmost label or symbol at `point`, or else of the nearest symbol.
 * @param {DrawnScene} scene
 * @param {{x: number, y: number}} point In the frame's CSS pixels.
 */
export function findRadio({ markers, labels }, { x, y }) {
  const label = labels.find(
    ({ box }) => x >= box.x && x <= box.x + box.width && y >= box.y && y <= box.y + box.height,
  );
  if (label) return label.radio;
  let nearestGap = TOLERANCE_PIXELS;
  let radio;
  for (const { marker, ...center } of markers) {
    const distance = Math.hypot(center.x - x, center.y - y);
    const gap = Math.max(0, distance - getOpaqueRadius(marker.symbols));
    if (gap < nearestGap) [nearestGap, radio] = [gap, marker.radio];
  }
  return radio;
}

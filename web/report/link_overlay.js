import { projectPosition } from "../common/scene.js";
import { COLORS } from "../common/symbols.js";

/** @typedef {import("./replay_frame.js").RadioState} RadioState */

/**
 * The running radios with a path to one reference radio, and the other connected components.
 * @typedef {{connected: number[], islands: number[][]}} Components
 */

/**
 * @param {RadioState[]} radios
 * @param {number} referenceRadio
 * @returns {Components}
 */
export function findComponents(radios, referenceRadio) {
  const findRoot = (/** @type {number} */ radio) => {
    while (radios[radio].parent !== radio) radio = radios[radio].parent;
    return radio;
  };
  /** @type {Map<number, number[]>} */
  const membersByRoot = new Map();
  radios.forEach((state, radio) => {
    if (!state.isRunning) return;
    const root = findRoot(radio);
    if (!membersByRoot.has(root)) membersByRoot.set(root, []);
    membersByRoot.get(root)?.push(radio);
  });
  const referenceRoot = findRoot(referenceRadio);
  const connected = membersByRoot.get(referenceRoot) ?? [];
  membersByRoot.delete(referenceRoot);
  return { connected, islands: [...membersByRoot.values()] };
}

/**
 * Returns a function that draws each radio's link to its parent, and a halo around each island.
 * @param {RadioState[]} radios
 * @param {Components} components
 * @returns {import("../common/plane_map.js").Overlay}
 */
export function createLinkOverlay(radios, { connected, islands }) {
  const layers = [
    { members: islands.flat(), strokeStyle: COLORS.emergency, globalAlpha: 0.2, lineWidth: 30 },
    { members: islands.flat(), strokeStyle: COLORS.emergency, globalAlpha: 0.7, lineWidth: 1 },
    { members: connected, strokeStyle: COLORS.relay, globalAlpha: 0.8, lineWidth: 1.5 },
  ];
  return (context, viewport) => {
    context.save();
    context.lineCap = "round";
    for (const { members, ...style } of layers) {
      Object.assign(context, style);
      context.beginPath();
      for (const radio of members) {
        const start = projectPosition(viewport, radios[radio].position);
        const end = projectPosition(viewport, radios[radios[radio].parent].position);
        // A canvas omits a segment of length 0, which would hide an island of one radio.
        context.moveTo(start.x + 0.01, start.y);
        context.lineTo(end.x, end.y);
      }
      context.stroke();
    }
    context.restore();
  };
}

import { createElement } from "./dom.js";

/** @typedef {"live" | "stale" | "recovered" | "unknown"} Status */
/** @typedef {keyof typeof SYMBOLS} SymbolName */
/** @typedef {{path: string, fill?: string, stroke: string, width: number}} SymbolPart */

export const COLORS = {
  live: "#1259b5",
  stale: "#a85400",
  recovered: "#6d3aa8",
  unknown: "#66707c",
  emergency: "#c8102e",
  relay: "#0a7a55",
  order: "#ff8a1e",
  ink: "#16202b",
};

/** Side of a symbol's square, in CSS pixels. */
export const SYMBOL_SIZE = 28;

/**
 * Radii of the opaque symbols, in CSS pixels.
 * @type {Partial<Record<SymbolName, number>>}
 */
const OPAQUE_RADII = {
  live: 5,
  aboard: 6,
  stale: 7,
  recovered: 7,
  emergency: 14,
  missing_emergency: 14,
};

/**
 * Returns the radius within which `symbols` cover what is drawn below them.
 * @param {SymbolName[]} symbols
 */
export function getOpaqueRadius(symbols) {
  return Math.max(...symbols.map((name) => OPAQUE_RADII[name] ?? 0));
}

/** @param {number} radius */
function formatCirclePath(radius) {
  return `M${-radius} 0a${radius} ${radius} 0 1 0 ${2 * radius} 0a${radius} ${radius} 0 1 0 ${-2 * radius} 0`;
}

/**
 * SVG paths around the origin, in drawing order. Each symbol has a shape of its own, so that none
 * depends on its color.
 * @satisfies {Record<string, SymbolPart[]>}
 */
const SYMBOLS = {
  live: [{ path: formatCirclePath(4.5), fill: COLORS.live, stroke: "#fff", width: 1.2 }],
  aboard: [{ path: "M-4.5-4.5h9v9h-9z", fill: COLORS.live, stroke: "#fff", width: 1.2 }],
  stale: [{ path: "M0-7.5L7 5H-7z", fill: "#ffe9b8", stroke: COLORS.stale, width: 2 }],
  recovered: [
    { path: "M0-7.5L7.5 0 0 7.5-7.5 0z", fill: "#fff", stroke: COLORS.recovered, width: 2 },
  ],
  unknown: [{ path: "M-5 0h10", stroke: COLORS.unknown, width: 2 }],
  emergency: [
    { path: "M-5-12H5L12-5V5L5 12H-5L-12 5V-5z", fill: COLORS.emergency, stroke: "#fff", width: 2 },
    { path: "M0-7V2M0 4.5V7.5", stroke: "#fff", width: 3 },
  ],
  missing_emergency: [
    { path: "M-5-12H5L12-5V5L5 12H-5L-12 5V-5z", fill: "#fff", stroke: COLORS.emergency, width: 2 },
    { path: "M0-7V2M0 4.5V7.5", stroke: COLORS.emergency, width: 3 },
  ],
  surveyed: [{ path: "M-6 6V-2L0-7.5 6-2V6z", fill: "#fff", stroke: COLORS.ink, width: 2 }],
  observer: [
    { path: `${formatCirclePath(9)}M0-13v4M0 13v-4M-13 0h4M13 0h-4`, stroke: COLORS.ink, width: 2 },
  ],
  selection: [{ path: "M-13-7v-6h6M7-13h6v6M13 7v6h-6M-7 13h-6v-6", stroke: COLORS.ink, width: 2 }],
  unanswered: [{ path: formatCirclePath(10.5), stroke: COLORS.order, width: 3 }],
  destination: [{ path: "M0 0V-13L11-9 0-5", fill: COLORS.order, stroke: COLORS.ink, width: 2 }],
  relay: [{ path: "M0-11L9.5-5.5v11L0 11-9.5 5.5v-11z", stroke: COLORS.relay, width: 2.2 }],
  truth: [{ path: "M-3.5 0h7M0-3.5v7", stroke: COLORS.ink, width: 1.3 }],
  fault: [{ path: "M-5-5L5 5M5-5L-5 5", stroke: COLORS.emergency, width: 2.4 }],
};

/**
 * Returns a new canvas with the symbol `name`, at the display's resolution.
 * @param {SymbolName} name
 */
export function createSymbol(name) {
  const canvas = createElement("canvas", "symbol");
  canvas.dataset.symbol = name;
  canvas.ariaHidden = "true";
  canvas.width = canvas.height = Math.ceil(SYMBOL_SIZE * devicePixelRatio);
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(canvas.width / SYMBOL_SIZE, canvas.height / SYMBOL_SIZE);
  context.translate(SYMBOL_SIZE / 2, SYMBOL_SIZE / 2);
  context.lineJoin = "round";
  for (const part of /** @type {SymbolPart[]} */ (SYMBOLS[name])) {
    const path = new Path2D(part.path);
    if (part.fill) {
      context.fillStyle = part.fill;
      context.fill(path);
    }
    context.strokeStyle = part.stroke;
    context.lineWidth = part.width;
    context.stroke(path);
  }
  return canvas;
}

/**
 * Returns the symbol of a map entry.
 * @param {{status: Status, isAboard: boolean}} entry
 * @returns {SymbolName}
 */
export function getStatusSymbol(entry) {
  return entry.status === "live" && entry.isAboard ? "aboard" : entry.status;
}

/**
 * Prepends a symbol to each element that names one in `data-legend`.
 */
export function insertLegendSymbols() {
  for (const item of document.querySelectorAll("[data-legend]")) {
    item.prepend(createSymbol(/** @type {SymbolName} */ (item.getAttribute("data-legend"))));
  }
}

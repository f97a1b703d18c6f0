import { getElement, getTypedElement, setText } from "../common/dom.js";

/** @typedef {import("../common/geodesy.js").PlanePosition} PlanePosition */

const HANDLE_SIZE_PX = 44;

/** Lets the user tap the corners of a polygon on the map, and drag them. */
export class ZoneDrawing {
  #map;
  #handleChange;
  /** @type {L.Marker[]} */
  #handles = [];

  /**
   * @param {import("../common/plane_map.js").PlaneMap} map
   * @param {{handleChange: () => void, handleFinish: () => void}} handlers
   */
  constructor(map, { handleChange, handleFinish }) {
    this.#map = map;
    this.#handleChange = handleChange;
    getElement("drawing-undo").addEventListener("click", () => {
      this.#handles.pop()?.remove();
      this.#showState();
    });
    getElement("drawing-cancel").addEventListener("click", () => this.stopDrawing());
    getElement("drawing-finish").addEventListener("click", handleFinish);
  }

  get isActive() {
    return !getElement("drawing").hidden;
  }

  /** @returns {PlanePosition[]} */
  getCorners() {
    return this.#handles
      .map((handle) => handle.getLatLng())
      .map(({ lng, lat }) => ({ eastM: lng, northM: lat }));
  }

  startDrawing() {
    getElement("drawing").hidden = false;
    this.#map.captureClicks((point) => this.#addCorner(point));
    this.#showState();
  }

  stopDrawing() {
    getElement("drawing").hidden = true;
    this.#map.captureClicks(undefined);
    for (const handle of this.#handles.splice(0)) handle.remove();
    this.#showState();
  }

  /** @param {L.LatLng} point */
  #addCorner(point) {
    // A finger needs a large handle. With a mouse, that would cover the place of the next corner.
    const size = matchMedia("(pointer: coarse)").matches ? HANDLE_SIZE_PX : HANDLE_SIZE_PX / 3;
    const icon = L.divIcon({ className: "corner-handle", iconSize: [size, size] });
    const handle = L.marker(point, { icon, draggable: true, keyboard: false });
    handle.on("drag", this.#handleChange);
    this.#map.addLayer(handle);
    this.#handles.push(handle);
    this.#showState();
  }

  #showState() {
    const count = this.#handles.length;
    setText(
      getElement("drawing-hint"),
      count < 3
        ? `Tap the map at each corner: ${count} of at least 3.`
        : `${count} corners. Tap to add one, or drag one to move it.`,
    );
    getTypedElement("drawing-undo", HTMLButtonElement).disabled = count === 0;
    getTypedElement("drawing-finish", HTMLButtonElement).disabled = count < 3;
    this.#handleChange();
  }
}

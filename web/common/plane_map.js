import { createElement, setText } from "./dom.js";
import { formatCoordinates } from "./format.js";
import { convertToGeodetic } from "./geodesy.js";
import { findRadio } from "./hit_test.js";
import { drawScene, projectPosition } from "./scene.js";
import { renderHillshade } from "./terrain.js";

/** @typedef {import("./geodesy.js").PlanePosition} PlanePosition */
/** @typedef {import("./scene.js").Marker} Marker */
/** @typedef {(context: CanvasRenderingContext2D, viewport: import("./scene.js").Viewport) => void} Overlay */

/** The scale bar is at the top, the buttons are on the right, and the coordinates at the bottom. */
const FIT_PADDING = { left: 24, top: 54, right: 76, bottom: 38 };
/** A lower map, such as a replay on a small phone, gets less vertical padding. */
const MIN_PADDED_HEIGHT_PX = 150;
/** A marker that moves farther into the padding causes another fit. */
const FIT_TOLERANCE_PX = 10;
/** The share of the map's shorter side that a circle takes, which leaves it room to grow. */
const CIRCLE_SHARE = 0.7;

/** @param {L.LatLng} point */
function convertToPosition(point) {
  return { eastM: point.lng, northM: point.lat };
}

/** @param {PlanePosition} position */
function convertToPoint(position) {
  return L.latLng(position.northM, position.eastM);
}

/**
 * A map of the incident's east-north plane, in meters. Leaflet handles gestures and controls; all
 * content is drawn on one canvas.
 */
export class PlaneMap {
  /** True once the user has chosen what the map shows. */
  hasUserMoved = false;
  #map;
  #canvas = createElement("canvas", "scene");
  /** @type {Marker[]} */
  #markers = [];
  /** @type {{terrain: import("./terrain.js").Terrain, image: HTMLCanvasElement} | undefined} */
  #relief;
  /** @type {Overlay | undefined} */
  #drawOverlay;
  #isDrawScheduled = false;
  /** @type {{viewport: import("./scene.js").Viewport, scene: import("./hit_test.js").DrawnScene} | undefined} */
  #frame;
  /** @type {number | undefined} */
  #followedRadio;
  #handleFollowChange;
  /** @type {{radios?: Set<number>} | undefined} The last fit, until anything else sets the view. */
  #fit;
  /** @type {((point: L.LatLng) => void) | undefined} */
  #handleCapturedClick;

  /**
   * @param {HTMLElement} container
   * @param {import("./geodesy.js").GeodeticPosition} origin
   * @param {(radio: number | undefined) => void} handleSelection Called for each click.
   * @param {(isFollowing: boolean) => void} [handleFollowChange]
   */
  constructor(container, origin, handleSelection, handleFollowChange) {
    this.#handleFollowChange = handleFollowChange;
    container.append(this.#canvas);
    this.#map = L.map(container, {
      crs: L.CRS.Simple,
      center: [0, 0],
      zoom: -3,
      minZoom: -10,
      maxZoom: 3,
      zoomSnap: 0,
      wheelPxPerZoomLevel: 40,
      zoomAnimation: false,
      zoomControl: false,
      attributionControl: false,
      trackResize: false,
      // Leaflet 1.7 simulates a second click for each tap in mobile Safari otherwise.
      tap: false,
    });
    L.control.zoom({ position: "topright" }).addTo(this.#map);
    L.control.scale({ maxWidth: 120, position: "topleft" }).addTo(this.#map);
    this.#addFitButton();
    this.#addCoordinateReadout(origin);
    this.#map.on("move zoom", () => this.#transformCanvas());
    this.#map.on("moveend", () => this.#scheduleDraw());
    this.#map.on("click", (event) => {
      const point = /** @type {L.LeafletMouseEvent} */ (event).latlng;
      if (this.#handleCapturedClick) this.#handleCapturedClick(point);
      else handleSelection(this.#findRadio(convertToPosition(point)));
    });
    this.#map.on("dragstart boxzoomstart", () => this.followRadio(undefined));
    this.#map.on("zoomend", () => this.#centerFollowedMarker());
    container.addEventListener("keydown", (event) => {
      if (event.key.startsWith("Arrow")) this.followRadio(undefined);
    });
    for (const type of ["pointerdown", "wheel", "keydown"]) {
      const handleInput = () => {
        this.hasUserMoved = true;
        this.#fit = undefined;
      };
      container.addEventListener(type, handleInput, { capture: true, passive: true });
    }
    new ResizeObserver(() => {
      this.#map.invalidateSize({ animate: false });
      if (this.#fit) this.#fitBounds(this.#fit.radios);
      this.#centerFollowedMarker();
      this.#draw();
    }).observe(container);
  }

  /** @param {import("./terrain.js").Terrain} terrain */
  setTerrain(terrain) {
    this.#relief = { terrain, image: renderHillshade(terrain) };
    this.#scheduleDraw();
  }

  /** @param {Overlay | undefined} drawOverlay Draws above the terrain and below the markers. */
  setOverlay(drawOverlay) {
    this.#drawOverlay = drawOverlay;
    this.#scheduleDraw();
  }

  /**
   * Until the next call, clicks go to `handleClick` and select nobody, and only the user moves the map.
   * @param {((point: L.LatLng) => void) | undefined} handleClick
   */
  captureClicks(handleClick) {
    this.#handleCapturedClick = handleClick;
    this.#map.doubleClickZoom[handleClick ? "disable" : "enable"]();
    if (handleClick) this.#holdView();
  }

  getCenter() {
    return convertToPosition(this.#map.getCenter());
  }

  /** @param {L.Layer} layer */
  addLayer(layer) {
    this.#map.addLayer(layer);
  }

  /** @param {PlanePosition[]} positions */
  fitPositions(positions) {
    this.#holdView();
    this.#fitPoints(positions.map(convertToPoint));
  }

  #holdView() {
    this.hasUserMoved = true;
    this.#fit = undefined;
    this.followRadio(undefined);
  }

  /** @param {Marker[]} markers */
  setMarkers(markers) {
    const previous = this.#getFollowedPoint();
    this.#markers = markers.sort((first, second) => first.priority - second.priority);
    if (!previous?.equals(this.#getFollowedPoint() ?? previous)) this.#centerFollowedMarker();
    if (this.#fit && !this.#areMarkersInView(this.#fit.radios)) this.#fitBounds(this.#fit.radios);
    this.#scheduleDraw();
  }

  /** @param {Set<number>} [radios] */
  #listPoints(radios) {
    return this.#markers
      .filter((marker) => radios?.has(marker.radio) ?? true)
      .map((marker) => convertToPoint(marker.position));
  }

  #getFitPadding() {
    const scale = Math.min(1, this.#map.getSize().y / MIN_PADDED_HEIGHT_PX);
    return { ...FIT_PADDING, top: scale * FIT_PADDING.top, bottom: scale * FIT_PADDING.bottom };
  }

  /** @param {Set<number>} [radios] */
  #areMarkersInView(radios) {
    const { x: width, y: height } = this.#map.getSize();
    const { left, top, right, bottom } = this.#getFitPadding();
    return this.#listPoints(radios).every((point) => {
      const { x, y } = this.#map.latLngToContainerPoint(point);
      return (
        Math.max(left - x, top - y, x + right - width, y + bottom - height) <= FIT_TOLERANCE_PX
      );
    });
  }

  get isFollowing() {
    return this.#followedRadio !== undefined;
  }

  /**
   * Centers the marker of `radio` whenever it moves or the map is zoomed or resized, until the user
   * pans. The call itself does not pan, so both clicks of a double click hit the same marker.
   * @param {number | undefined} radio
   */
  followRadio(radio) {
    this.#followedRadio = radio;
    this.#handleFollowChange?.(this.isFollowing);
  }

  /**
   * Shows all markers, or those of `radios`, and keeps them in view until anything else sets it.
   * @param {Set<number>} [radios]
   */
  fitMarkers(radios) {
    if (this.#listPoints(radios).length === 0) return;
    this.followRadio(undefined);
    this.#fit = { radios };
    this.#fitBounds(radios);
  }

  /** @param {Set<number>} [radios] */
  #fitBounds(radios) {
    this.#fitPoints(this.#listPoints(radios));
  }

  /** @param {L.LatLng[]} points */
  #fitPoints(points) {
    if (points.length === 0) return;
    this.#map.invalidateSize({ animate: false });
    const { left, top, right, bottom } = this.#getFitPadding();
    this.#map.fitBounds(L.latLngBounds(points), {
      paddingTopLeft: [left, top],
      paddingBottomRight: [right, bottom],
      maxZoom: 0,
      animate: false,
    });
  }

  /**
   * Centers `position`, at a scale that separates a crew, or else shows all within `radiusM` of it.
   * @param {PlanePosition} position
   */
  showPosition(position, radiusM = 0) {
    this.hasUserMoved = true;
    this.#fit = undefined;
    this.#map.invalidateSize({ animate: false });
    const { x: width, y: height } = this.#map.getSize();
    const circleZoom = Math.log2((CIRCLE_SHARE * Math.min(width, height)) / (2 * radiusM));
    const zoom = Math.min(Math.max(this.#map.getZoom(), -0.5), circleZoom);
    this.#map.setView(convertToPoint(position), zoom, { animate: false });
  }

  /**
   * @param {HTMLElement} element
   * @param {L.ControlPosition} position
   */
  addControl(element, position) {
    L.DomEvent.disableClickPropagation(element);
    Object.assign(new L.Control({ position }), { onAdd: () => element }).addTo(this.#map);
  }

  #addFitButton() {
    const button = createElement("button", "fit-button", "All");
    button.title = "Show everyone";
    button.addEventListener("click", () => this.fitMarkers());
    this.addControl(button, "topright");
  }

  /**
   * Shows the coordinates of the pointer, or of the center after the map moved.
   * @param {import("./geodesy.js").GeodeticPosition} origin
   */
  #addCoordinateReadout(origin) {
    const readout = createElement("div", "coordinates");
    const showPoint = (/** @type {string} */ prefix, /** @type {L.LatLng} */ point) =>
      setText(
        readout,
        `${prefix} ${formatCoordinates(convertToGeodetic(origin, convertToPosition(point)))}`,
      );
    const showCenter = () => showPoint("Center", this.#map.getCenter());
    this.#map.on("move mouseout", showCenter);
    this.#map.on("mousemove", (event) =>
      showPoint("Pointer", /** @type {L.LeafletMouseEvent} */ (event).latlng),
    );
    showCenter();
    this.addControl(readout, "bottomleft");
  }

  #getFollowedPoint() {
    const marker = this.#markers.find(({ radio }) => radio === this.#followedRadio);
    return marker && convertToPoint(marker.position);
  }

  #centerFollowedMarker() {
    const point = this.#getFollowedPoint();
    if (point) this.#map.panTo(point, { animate: false });
  }

  /**
   * Tests `position` against the last frame, which is what the user saw.
   * @param {PlanePosition} position
   */
  #findRadio(position) {
    const frame = this.#frame;
    return frame && findRadio(frame.scene, projectPosition(frame.viewport, position));
  }

  /** @returns {import("./scene.js").Viewport} */
  #getViewport() {
    const corner = this.#map.containerPointToLatLng([0, 0]);
    const size = this.#map.getSize();
    const pixelsPerM = 2 ** this.#map.getZoom();
    return { westM: corner.lng, northM: corner.lat, pixelsPerM, width: size.x, height: size.y };
  }

  /** Moves the last frame with a gesture, which costs the same for any number of markers. */
  #transformCanvas() {
    const drawn = this.#frame?.viewport;
    if (!drawn) return;
    const viewport = this.#getViewport();
    const { x, y } = projectPosition(viewport, { eastM: drawn.westM, northM: drawn.northM });
    const scale = viewport.pixelsPerM / drawn.pixelsPerM;
    this.#canvas.style.transform = `translate(${x}px, ${y}px) scale(${scale})`;
  }

  #scheduleDraw() {
    if (this.#isDrawScheduled) return;
    this.#isDrawScheduled = true;
    requestAnimationFrame(() => {
      this.#isDrawScheduled = false;
      this.#draw();
    });
  }

  #draw() {
    const viewport = this.#getViewport();
    this.#canvas.style.transform = "";
    // Assigning the size also clears the canvas and resets its state.
    this.#canvas.width = Math.round(viewport.width * devicePixelRatio);
    this.#canvas.height = Math.round(viewport.height * devicePixelRatio);
    const context = /** @type {CanvasRenderingContext2D} */ (this.#canvas.getContext("2d"));
    context.scale(devicePixelRatio, devicePixelRatio);
    if (this.#relief) {
      const { terrain, image } = this.#relief;
      const start = projectPosition(viewport, { eastM: terrain.west_m, northM: terrain.north_m });
      const end = projectPosition(viewport, { eastM: terrain.east_m, northM: terrain.south_m });
      context.drawImage(image, start.x, start.y, end.x - start.x, end.y - start.y);
    }
    this.#drawOverlay?.(context, viewport);
    this.#frame = {
      viewport,
      scene: drawScene(context, viewport, this.#markers, this.#getControlBoxes()),
    };
  }

  #getControlBoxes() {
    const container = this.#map.getContainer();
    const corner = container.getBoundingClientRect();
    return [...container.querySelectorAll(".leaflet-control")].map((control) => {
      const { x, y, width, height } = control.getBoundingClientRect();
      return { x: x - corner.x, y: y - corner.y, width, height };
    });
  }
}

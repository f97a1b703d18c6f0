import { createElement, getElement, showText } from "../common/dom.js";
import {
  STATUS_LABELS,
  formatCoordinates,
  formatDuration,
  formatRadius,
} from "../common/format.js";
import { convertToGeodetic } from "../common/geodesy.js";
import { createRow } from "./history_row.js";
import { formatDateTime } from "./history_time.js";

/** @typedef {import("./history_api.js").Replay} Replay */
/** @typedef {import("../common/entry_marker.js").Entry} Entry */

/**
 * @param {import("./history_api.js").ReplayEntry} replayed
 * @returns {Entry}
 */
export function convertEntry(replayed) {
  const { radio, name, earlier_name: earlierName, east_m: eastM, north_m: northM } = replayed;
  return {
    // Either of the two may have carried the radio to this position.
    person: earlierName
      ? { ...replayed, name: `Radio ${radio}: ${earlierName} or ${name}` }
      : replayed,
    status: replayed.status,
    position: eastM === undefined || northM === undefined ? undefined : { eastM, northM },
    radiusM: replayed.radius_m ?? 0,
    ageS: replayed.age_s ?? 0,
    isAboard: replayed.aboard ?? false,
    hasEmergency: replayed.emergency,
  };
}

/**
 * Returns what limits the replay, or an empty string.
 * @param {Replay} replay
 */
export function describeLimits(replay) {
  return [
    !replay.is_recorded && "Nothing was recorded at this time.",
    replay.positions === "deleted" && "These positions were deleted at the disk limit.",
    replay.positions === "not_recorded" && "Only events were recorded at this time.",
    replay.clock === "host" && "This time is from the host's clock, not from GNSS.",
    replay.damaged_block_count > 0 && "Damaged positions are missing.",
  ]
    .filter(Boolean)
    .join(" ");
}

/**
 * @param {Entry} entry
 * @param {import("../common/geodesy.js").GeodeticPosition} origin
 */
function describePosition({ position, status, ageS, radiusM }, origin) {
  if (!position) return "No recorded position";
  const coordinates = formatCoordinates(convertToGeodetic(origin, position));
  const state = `Then ${STATUS_LABELS[status].toLowerCase()}, ${formatDuration(ageS)} old`;
  return `${state}, ± ${formatRadius(radiusM)} · ${coordinates}`;
}

/**
 * Returns a row that opens to the roll call.
 * @param {import("./history_api.js").ReplayOrder} order
 * @param {Replay} replay
 */
function createOrderRow(order, { entries }) {
  const [acknowledged, delivered] = [new Set(order.acknowledged), new Set(order.delivered)];
  const getState = (/** @type {number} */ radio) =>
    acknowledged.has(radio) ? 2 : delivered.has(radio) ? 1 : 0;
  const groups = ["without a receipt", "delivered", "acknowledged"].map((label, state) => ({
    label,
    names: order.addressees
      .filter((radio) => getState(radio) === state)
      .map((radio) => `\u2068${entries[radio].name}\u2069`),
  }));
  const counts = groups.map(({ label, names }) => `${names.length} ${label}`).join(", ");
  const summary = createElement(
    "summary",
    "history-row",
    createElement("bdi", "row-name", `Order then: ${order.text}`),
    createElement("span", "row-detail", `${formatDateTime(order.time_unix_s)} · ${counts}`),
  );
  const lists = groups
    .filter(({ names }) => names.length > 0)
    .map(({ label, names }) =>
      createElement("p", "", createElement("b", "", `Then ${label}: `), names.join(", ")),
    );
  return createElement("li", "replay-order", createElement("details", "", summary, ...lists));
}

/**
 * Lists the selected person, and the emergencies and orders of the replayed time.
 * @param {Replay} replay
 * @param {number | undefined} selected
 * @param {import("../common/geodesy.js").GeodeticPosition} origin
 * @param {(radio: number) => void} handleSelection
 */
export function showReplayLists(replay, selected, origin, handleSelection) {
  const listed = replay.entries.filter(({ radio, emergency }) => emergency || radio === selected);
  const rows = listed.map((replayed) => {
    const entry = convertEntry(replayed);
    const acknowledgment = replayed.is_emergency_acknowledged ? ", acknowledged" : "";
    const prefix = entry.hasEmergency ? `Emergency then${acknowledgment}: ` : "";
    const row = createRow(
      `${prefix}\u2068${entry.person.name}\u2069`,
      describePosition(entry, origin),
      () => handleSelection(replayed.radio),
    );
    row.classList.toggle("replay-emergency", entry.hasEmergency);
    return row;
  });
  const orderRows = replay.orders.map((order) => createOrderRow(order, replay));
  getElement("replay-list").replaceChildren(...rows, ...orderRows);
  const isQuiet = replay.is_recorded && !listed.some(({ emergency }) => emergency);
  showText(
    "replay-summary",
    isQuiet && orderRows.length === 0 ? "This radio then knew of no emergency and no order." : "",
  );
}

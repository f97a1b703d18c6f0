import { createElement, getElement, setText, showText, updateDescriptions } from "../common/dom.js";
import { createEntryMarkers, formatLabelName } from "../common/entry_marker.js";
import { STATUS_LABELS, formatCount } from "../common/format.js";
import { getDistanceM } from "../common/geodesy.js";
import { formatAssignment } from "../common/roster.js";
import { describeFault, formatExactDuration } from "./figures.js";
import { EMPTY_BATTERY } from "./replay_frame.js";
import { formatNames } from "./tables.js";

/** @typedef {import("../common/entry_marker.js").Entry} Entry */
/** @typedef {import("../common/scene.js").Marker} Marker */
/** @typedef {import("./replay_frame.js").RadioState} RadioState */

const LISTED_ERROR_COUNT = 6;
const MISSING_EMERGENCY = "Raised, not on this map";

/** @param {number} lengthM */
function formatMeters(lengthM) {
  return `${Math.round(lengthM).toLocaleString("en-US")} m`;
}

/**
 * Returns the marker of a radio's true position, with a line to the observer's estimate.
 * @param {RadioState} state
 * @param {number} radio
 * @param {Entry | undefined} entry
 * @param {number | undefined} selected
 * @returns {Marker}
 */
function createTruthMarker(state, radio, entry, selected) {
  /** @type {Marker["symbols"]} */
  const symbols = [state.conditions.length > 0 ? "fault" : "truth"];
  if (state.isRelay) symbols.push("relay");
  if (radio === selected && !entry?.position) symbols.push("selection");
  if (entry?.hasEmergency && !entry.position) {
    const label = `${formatLabelName(entry.person.name)} · no position`;
    return {
      radio,
      position: state.position,
      symbols: [...symbols, "emergency"],
      label,
      priority: 4,
    };
  }
  const priority = state.isRelay || !state.isRunning ? 0.5 : -1;
  return { radio, position: state.position, symbols, lineEnd: entry?.position, priority };
}

/**
 * Returns the radios whose emergency is raised at `timeS`, but absent from `entries`.
 * @param {import("./report_data.js").Flag[]} flags
 * @param {Entry[]} entries
 * @param {number} timeS
 */
export function findMissingEmergencies(flags, entries, timeS) {
  return new Set(
    flags
      .filter((flag) => flag.raised_s <= timeS && timeS < (flag.cleared_s ?? Infinity))
      .map((flag) => flag.radio)
      .filter((radio) => !entries[radio]?.hasEmergency),
  );
}

/**
 * Names the people in `radios`, and returns a marker at the true position of each.
 * @param {Set<number>} radios The result of `findMissingEmergencies`.
 * @param {RadioState[]} states
 * @param {import("../common/roster.js").Person[]} roster
 * @returns {Marker[]}
 */
export function showMissingEmergencies(radios, states, roster) {
  const names = formatNames([...radios].map((radio) => roster[radio].name));
  showText("missing-emergency-names", radios.size > 0 ? `${MISSING_EMERGENCY}: ${names}` : "");
  return [...radios].map((radio) => ({
    radio,
    position: states[radio].position,
    symbols: ["missing_emergency"],
    label: `${formatLabelName(roster[radio].name)} · ${MISSING_EMERGENCY.toLowerCase()}`,
    priority: 5,
  }));
}

/**
 * @param {RadioState[]} radios
 * @param {Entry[]} entries
 * @param {{observer: number, selected?: number}} focus
 */
export function createReplayMarkers(radios, entries, focus) {
  return [
    ...radios.map((state, radio) =>
      createTruthMarker(state, radio, entries[radio], focus.selected),
    ),
    ...entries.flatMap((entry) => createEntryMarkers(entry, focus)),
  ];
}

/**
 * Shows the counts of the observer's map and the faults that are active at `timeS`.
 * @param {RadioState[]} radios
 * @param {Entry[]} entries
 * @param {import("./report_data.js").Fault[]} faults
 * @param {number} timeS
 */
export function showFrameSummary(radios, entries, faults, timeS) {
  getElement("observer-stopped").hidden = entries.length > 0;
  for (const status of Object.keys(STATUS_LABELS)) {
    setText(
      getElement(`${status}-count`),
      String(entries.filter((entry) => entry.status === status).length),
    );
  }
  const lines = faults
    .filter((fault) => fault.start_s <= timeS && timeS < (fault.end_s ?? Infinity))
    .map(describeFault);
  const emptyCount = radios.filter((state) => state.conditions.includes(EMPTY_BATTERY)).length;
  if (emptyCount > 0) lines.push(`${formatCount(emptyCount, "radio")} with an empty battery`);
  const names = entries
    .filter((entry) => entry.hasEmergency)
    .map(({ person, position }) => person.name + (position ? "" : " (no position)"));
  getElement("emergency-names").hidden = names.length === 0;
  setText(getElement("emergency-names"), `Emergency: ${formatNames(names)}`);
  const relayCount = radios.filter((state) => state.isRelay).length;
  getElement("network-state").replaceChildren(
    ...[formatCount(relayCount, "relay"), ...(lines.length > 0 ? lines : ["No active fault"])].map(
      (line) => createElement("li", "", line),
    ),
  );
}

/**
 * @param {import("./link_overlay.js").Components} components
 * @param {Entry[]} entries
 */
export function showIslandSummary({ connected, islands }, entries) {
  const members = islands.flat();
  const liveCount = members.filter((radio) => entries[radio]?.status === "live").length;
  const subject = `${formatCount(members.length, "radio")} on ${formatCount(islands.length, "island")}`;
  let text = `No path to ${subject}.`;
  if (islands.length === 0) {
    text =
      connected.length > 0 ? "Every running radio has a path to this one." : "No radio is running.";
  } else if (liveCount > 0) {
    text = `No reliable path to ${subject}. Weak or lossy links, or earlier reports, keep ${liveCount} of them live.`;
  }
  setText(getElement("island-summary"), text);
}

/**
 * Lists the people whom the observer shows farthest from their true positions.
 * @param {RadioState[]} radios
 * @param {Entry[]} entries
 */
export function showLargestErrors(radios, entries) {
  // Replacing a pressed button would lose its click.
  if (getElement("error-list").matches(":active")) return;
  const rows = entries
    .flatMap(({ person, position, status }) =>
      position
        ? [{ person, status, errorM: getDistanceM(position, radios[person.radio].position) }]
        : [],
    )
    .sort((first, second) => second.errorM - first.errorM)
    .slice(0, LISTED_ERROR_COUNT)
    .map(({ person, status, errorM }) => {
      const button = createElement("button", "link", person.name);
      button.value = String(person.radio);
      return createElement("li", "", button, `${status}, ${formatMeters(errorM)}`);
    });
  getElement("error-list").replaceChildren(...rows);
}

/**
 * Compares what the observer shows for `person` with the truth.
 * @param {import("../common/roster.js").Person} person
 * @param {RadioState} state
 * @param {Entry | undefined} entry
 * @param {boolean} isEmergencyMissing
 */
export function showSubject(person, state, entry, isEmergencyMissing) {
  const roles = [...(state.isRelay ? ["relay"] : []), ...state.conditions];
  const rows = [["Radio", roles.join(", ") || "running"]];
  if (entry) {
    rows.push([
      "Shown as",
      STATUS_LABELS[entry.status] + (entry.hasEmergency ? ", EMERGENCY" : ""),
    ]);
  }
  if (entry?.position) {
    rows.push(
      ["Age", formatExactDuration(entry.ageS)],
      ["Radius", formatMeters(entry.radiusM)],
      ["Error", formatMeters(getDistanceM(entry.position, state.position))],
    );
  }
  if (isEmergencyMissing) rows.push(["Emergency", MISSING_EMERGENCY]);
  setText(getElement("subject-assignment"), formatAssignment(person));
  updateDescriptions(getElement("subject-facts"), rows);
}

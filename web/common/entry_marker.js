import { STATUS_LABELS, formatDuration } from "./format.js";
import { getStatusSymbol } from "./symbols.js";

/**
 * One subject on an observer's map. `position` is absent if `status` is "unknown".
 * @typedef {object} Entry
 * @property {import("./roster.js").Person} person
 * @property {import("./symbols.js").Status} status
 * @property {import("./geodesy.js").PlanePosition} [position]
 * @property {number} radiusM
 * @property {number} ageS
 * @property {boolean} [isLowerBound] `ageS` and `radiusM` may be too small.
 * @property {boolean} isAboard
 * @property {boolean} hasEmergency
 */

const MAX_NAME_LENGTH = 24;

/** @param {{ageS: number, isLowerBound?: boolean}} entry */
export function formatAge({ ageS, isLowerBound }) {
  return `${isLowerBound ? "≥ " : ""}${formatDuration(ageS)}`;
}

/**
 * Truncates `name` and puts it in a bidirectional isolate, so that a right-to-left name does not
 * reorder the age after it.
 * @param {string} name
 */
export function formatLabelName(name) {
  const characters = [...name];
  const isLong = characters.length > MAX_NAME_LENGTH;
  return `\u2068${isLong ? `${characters.slice(0, MAX_NAME_LENGTH - 1).join("")}…` : name}\u2069`;
}

/**
 * Returns the marker of `entry`, or no marker if it has no position.
 * @param {Entry} entry
 * @param {{observer: number, selected?: number, matches?: Set<number>, unanswered?: Set<number>}}
 *     focus `matches` is the result of an active search, and `unanswered` those missing in a roll call.
 * @returns {import("./scene.js").Marker[]}
 */
export function createEntryMarkers(entry, { observer, selected, matches, unanswered }) {
  const { person, position, status, hasEmergency } = entry;
  if (!position) return [];
  const isObserver = person.radio === observer;
  const isSelected = person.radio === selected;
  const isDimmed = matches?.has(person.radio) === false && !hasEmergency && !isSelected;
  const symbols = [getStatusSymbol(entry)];
  if (unanswered?.has(person.radio)) symbols.push("unanswered");
  if (isObserver) symbols.push("observer");
  if (hasEmergency) symbols.push("emergency");
  if (isSelected) symbols.push("selection");
  const ranks = [!isDimmed, status !== "live", isObserver, isSelected, hasEmergency];
  const statusPrefix = status === "live" ? "" : `${STATUS_LABELS[status].toLowerCase()} `;
  return [
    {
      radio: person.radio,
      position,
      symbols,
      circle: { status, radiusM: entry.radiusM },
      label: `${formatLabelName(person.name)} · ${statusPrefix}${formatAge(entry)}`,
      isDimmed,
      priority: ranks.lastIndexOf(true),
    },
  ];
}

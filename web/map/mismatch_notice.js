import { showText } from "../common/dom.js";

/**
 * An element of `setting_mismatches` in `/api/view`.
 * @typedef {object} SettingMismatch
 * @property {string} setting
 * @property {string} value
 * @property {string} own_value
 * @property {number} radio_count
 * @property {number[]} radios
 * @property {number[]} emergency_radios
 *
 * @typedef {import("../common/roster.js").Person} Person
 */

/** More names would cover a phone's map. Each person with an emergency is named regardless. */
const MAX_NAME_COUNT = 4;

/**
 * @param {SettingMismatch} mismatch
 * @param {Person[]} roster
 */
function describeMismatch(mismatch, roster) {
  const formatRadios = (/** @type {number[]} */ radios) =>
    radios
      .map((radio) => {
        const label = `Radio ${radio}`;
        // In another roster, the number may belong to another person.
        const name = mismatch.setting === "radio_count" ? label : (roster[radio]?.name ?? label);
        // The isolate keeps a right-to-left name from reordering its neighbors.
        return name === label ? label : `\u2068${name}\u2069 (${radio})`;
      })
      .join(", ");
  const namedRadios = mismatch.radios.slice(0, MAX_NAME_COUNT);
  const omittedCount = mismatch.radio_count - namedRadios.length;
  const emergencies = formatRadios(mismatch.emergency_radios);
  return (
    `${mismatch.setting} is ${mismatch.own_value} here, but ${mismatch.value} for ` +
    `${formatRadios(namedRadios)}${omittedCount > 0 ? ` and ${omittedCount} more` : ""}.` +
    (emergencies && ` EMERGENCY: ${emergencies}.`)
  );
}

/**
 * Names the radios whose settings differ from this radio's.
 * @param {SettingMismatch[]} mismatches
 * @param {Person[]} roster
 */
export function showMismatches(mismatches, roster) {
  const details = mismatches.map((mismatch) => describeMismatch(mismatch, roster)).join(" ");
  showText("mismatch-notice", details && `Settings differ, so positions are missing. ${details}`);
}

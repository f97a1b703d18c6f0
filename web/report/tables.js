import { createElement, getElement } from "../common/dom.js";
import {
  PROMISE_TEXTS,
  describeFault,
  formatClockTime,
  formatContractFigure,
  formatExactDuration,
  formatFigure,
  formatShare,
  listViolationCounts,
} from "./figures.js";

/** @typedef {import("./report_data.js").Report} Report */
/** @typedef {import("./report_data.js").ReportData} ReportData */
/** @typedef {(target: import("./replay_panel.js").ReplayTarget) => void} SeekHandler */

const MAX_LISTED_NAME_COUNT = 5;
/** @type {Record<string, string>} */
const DURATION_LABELS = {
  cold_start: "First GNSS fix to full map, at the start",
  restart: "First GNSS fix to full map, after a restart",
  partition_heal: "End of a partition to full map",
  connected_stale: "Connected person shown as stale",
  flag_latency: "Emergency raised to shown, on every map",
  emergency: "Emergency raised to shown, on connected maps",
};

/**
 * Fills the table in the section `id`, and hides the section if there are no `rows`.
 * @param {string} id
 * @param {(Node | string)[][]} rows
 */
export function fillTable(id, rows) {
  getElement(id).hidden = rows.length === 0;
  const headings = [...getElement(id).querySelectorAll("th")].map((cell) => cell.textContent ?? "");
  const createCell = (/** @type {Node | string} */ content, /** @type {number} */ index) => {
    const cell = createElement("td", "", content);
    // A narrow screen shows the heading beside each cell.
    cell.dataset.heading = headings[index];
    return cell;
  };
  getElement(id)
    .querySelector("tbody")
    ?.replaceChildren(...rows.map((cells) => createElement("tr", "", ...cells.map(createCell))));
}

/**
 * @param {boolean} isPassed
 * @param {string} text
 */
function createResult(isPassed, text) {
  return createElement("span", isPassed ? "passed" : "failed", `${isPassed ? "✓" : "✗"} ${text}`);
}

/**
 * @param {import("./replay_panel.js").ReplayTarget} target
 * @param {SeekHandler} handleSeek
 */
export function createSeekButton(target, handleSeek) {
  const button = createElement("button", "link", formatClockTime(target.timeS));
  button.addEventListener("click", () => handleSeek(target));
  return button;
}

/**
 * Returns the first few of `names`, and the count of the others.
 * @param {string[]} names
 */
export function formatNames(names) {
  const otherCount = names.length - MAX_LISTED_NAME_COUNT;
  return (
    names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") +
    (otherCount > 0 ? ` and ${otherCount} more` : "")
  );
}

/**
 * Returns the live shares over all people, connected or not.
 * @param {ReportData} data
 */
function getCoverageRows({ report, min_coverage_share: minimum }) {
  return Object.entries({
    "People live on all maps": report.everyone.live_share,
    "People live at the command post": report.command_post?.live_share ?? null,
  }).flatMap(([label, share]) =>
    share === null
      ? []
      : [[label, `≥ ${formatShare(minimum)}`, createResult(share >= minimum, formatShare(share))]],
  );
}

/** @param {ReportData} data */
function getContractRows({ report, labels }) {
  return Object.entries(report.contract).map(([key, { minimum, maximum, is_met: isMet }]) => {
    const figure = formatContractFigure(report, key);
    const target = `${minimum === undefined ? "≤" : "≥"} ${formatFigure(key, minimum ?? Number(maximum), 5)}`;
    return [labels[key], target, figure === "no data" ? figure : createResult(isMet, figure)];
  });
}

/** @param {Report} report */
function getDurationRows(report) {
  return Object.entries({
    ...report.recovery,
    flag_latency: report.everyone.flag_latency,
    emergency: report.emergency.latency,
  })
    .filter(([, durations]) => durations.count > 0)
    .map(([key, durations]) => [
      DURATION_LABELS[key],
      durations.count.toLocaleString("en-US"),
      ...[durations.p50_s, durations.p99_s, durations.worst_s].map((durationS) =>
        durationS === null ? "unfinished" : formatExactDuration(durationS),
      ),
    ]);
}

/**
 * @param {ReportData} data
 * @param {SeekHandler} handleSeek
 */
function getFaultRows({ faults, roster }, handleSeek) {
  return faults.map((fault) => [
    createSeekButton(
      {
        timeS: fault.start_s,
        eventS: [fault.start_s, fault.end_s ?? Infinity],
        subject: fault.radios[0],
      },
      handleSeek,
    ),
    fault.end_s === null ? "to the end" : formatExactDuration(fault.end_s - fault.start_s),
    describeFault(fault),
    formatNames(fault.radios.map((radio) => roster[radio].name)),
  ]);
}

/**
 * @param {ReportData} data
 * @param {SeekHandler} handleSeek
 */
export function showTables(data, handleSeek) {
  const { report, roster } = data;
  fillTable(
    "promises",
    listViolationCounts(report).map(([key, count]) => [
      PROMISE_TEXTS[key],
      createResult(count === 0, count.toLocaleString("en-US")),
    ]),
  );
  fillTable("coverage", getCoverageRows(data));
  fillTable("targets", getContractRows(data));
  fillTable("durations", getDurationRows(report));
  fillTable("faults", getFaultRows(data, handleSeek));
  fillTable(
    "violations",
    report.violation_examples.map(({ time_s: timeS, check, observer, subject, detail }) => [
      createSeekButton({ timeS, eventS: [timeS, timeS + 1], observer, subject }, handleSeek),
      check,
      roster[observer].name,
      roster[subject].name,
      detail,
    ]),
  );
}

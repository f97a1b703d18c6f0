import { createElement, getElement, setText } from "../common/dom.js";
import { formatCount, formatRadius } from "../common/format.js";
import { describeCommandPost } from "./command_post.js";
import {
  CONTRACT_LABELS,
  PROMISE_TEXTS,
  formatClockTime,
  formatContractFigure,
  formatExactDuration,
  formatShare,
  listViolationCounts,
} from "./figures.js";

/** @typedef {import("./report_data.js").Report} Report */

/** No pair is scored until its radios have run for this long. */
const SETTLING_TIME_S = 120;
/** Below this connected share, the verdict names the coverage gap. */
const MIN_CONNECTED_SHARE = 0.9;
const MAX_LISTED_TARGET_COUNT = 3;
const MAX_LISTED_PERSON_COUNT = 5;
const MAX_LISTED_CUT_OFF_COUNT = 20;

/**
 * Returns the share of pairs and seconds, after the settling time, with a usable radio path.
 * @param {Report} report
 * @param {number | null} scoredShare Of all pairs, or of those with one radio.
 */
function getConnectedShare(report, scoredShare = report.scored_share) {
  const scorableShare = 1 - SETTLING_TIME_S / (report.duration_s + 1);
  return scorableShare > 0 ? Math.min(1, (scoredShare ?? 0) / scorableShare) : 0;
}

/** @param {Report} report */
export function describeEveryone({ everyone }) {
  const { live_share: liveShare, cut_off_people: people, undelivered_flags: flags } = everyone;
  const names = people
    .slice(0, MAX_LISTED_CUT_OFF_COUNT)
    .map(({ name, live_share: share, longest_cut_off_s: longestS }) =>
      longestS > 0
        ? `${name} (up to ${formatExactDuration(longestS)})`
        : `${name} (live ${formatShare(share)} of the time)`,
    );
  if (people.length > names.length) names.push(`and ${people.length - names.length} more`);
  return [
    liveShare !== null &&
      `Counting everyone, connected or not, people were live ${formatShare(liveShare)} of the time.`,
    ...flags.map(
      (flag) =>
        `The emergency of ${flag.name} at ${formatClockTime(flag.raised_s)} reached ` +
        `${flag.reached_map_count} of ${formatCount(flag.map_count, "other map")}` +
        (flag.is_inconclusive ? " before the run ended." : "."),
    ),
    ...everyone.late_flags.map(
      (flag) =>
        `The emergency of ${flag.name} at ${formatClockTime(flag.raised_s)} took up to ` +
        `${formatExactDuration(flag.worst_delay_s)} to reach ${formatCount(flag.late_map_count, "other map")}.`,
    ),
    names.length > 0 && `Cut off: ${names.join(", ")}.`,
  ].filter((sentence) => sentence !== false);
}

/** @param {Report} report */
function describePromises(report) {
  const failures = listViolationCounts(report).filter(([, count]) => count > 0);
  if (failures.length === 0) {
    return "Every promise held, on every radio's map, in every second.";
  }
  const clauses = failures.map(
    ([key, count]) => `${PROMISE_TEXTS[key].failure} (${formatCount(count, "time")})`,
  );
  return `What went wrong: ${clauses.join("; ")}.`;
}

/** @param {Report} report */
function describeCoverage(report) {
  if (report.accuracy.live_share === null) {
    return `No two radios had a usable path for ${SETTLING_TIME_S} s, so accuracy was not measured.`;
  }
  return (
    `Pairs of radios were running and steadily connected ${formatShare(getConnectedShare(report), 1)} of the time. ` +
    `While connected, they showed each other as live ${formatShare(report.accuracy.live_share)} of the time.`
  );
}

/**
 * Returns a sentence that names the people who were most often cut off, if there are any.
 * @param {Report} report
 * @param {import("../common/roster.js").Person[]} roster
 */
export function describeIsolatedPeople(report, roster) {
  const bestShare = Math.max(
    ...report.radios.map((radio) => getConnectedShare(report, radio.scored_share)),
  );
  const isolated = report.radios
    .map(({ scored_share }, radio) => ({ radio, share: getConnectedShare(report, scored_share) }))
    .filter(({ share }) => share < MIN_CONNECTED_SHARE * bestShare)
    .sort((first, second) => first.share - second.share);
  if (isolated.length === 0 || report.accuracy.live_share === null) return [];
  const names = isolated
    .slice(0, MAX_LISTED_PERSON_COUNT)
    .map(({ radio, share }) => `${roster[radio].name} (${formatShare(share, 0)})`);
  const omittedCount = isolated.length - names.length;
  if (omittedCount > 0) names.push(`and ${omittedCount} more`);
  return [`Least connected: ${names.join(", ")}.`];
}

/**
 * Returns a sentence for each kind of wrong map that the promises do not cover.
 * @param {Report} report
 */
function describeOtherErrors(report) {
  const { wrong_subject_count: subjectCount, worst_excess_m: excessM } = report.limit_faults;
  return [
    subjectCount > 0 &&
      `Faults that break the motion or GNSS limits put ${formatCount(subjectCount, "radio")} ` +
        `up to ${formatRadius(excessM)} outside the radius.`,
  ].filter((sentence) => sentence !== false);
}

/** @param {Report} report */
function describeMissedTargets(report) {
  const labels = Object.keys(report.contract)
    .filter((key) => !report.contract[key].is_met)
    .map((key) => CONTRACT_LABELS[key].toLowerCase());
  const list = labels.length > MAX_LISTED_TARGET_COUNT ? "see the table below" : labels.join("; ");
  return labels.length > 0 ? [`${formatCount(labels.length, "target")} missed: ${list}.`] : [];
}

/** @param {Report} report */
function describeUnrecoveredEntries(report) {
  return Number(report.recovery.unrecovered_entry_count) > 0
    ? [`Some map did not show a connected person as live for ${SETTLING_TIME_S} s or more.`]
    : [];
}

/** @param {Report} report */
function hasGaps(report) {
  const { everyone, command_post: post } = report;
  return (
    everyone.cut_off_people.length > 0 ||
    everyone.late_flags.length > 0 ||
    post?.gaps.some((gap) => gap.duration_s > SETTLING_TIME_S) ||
    describeUnrecoveredEntries(report).length > 0 ||
    Math.min(getConnectedShare(report), everyone.live_share ?? 1, post?.live_share ?? 1) <
      MIN_CONNECTED_SHARE
  );
}

/**
 * Returns the most serious finding.
 * @param {Report} report
 */
export function selectVerdict(report) {
  const createWarning = (/** @type {string} */ headline) => ({ level: "warning", headline });
  if (listViolationCounts(report).some(([, count]) => count > 0)) {
    return { level: "fail", headline: "The mesh does not hold: it broke its promises." };
  }
  const flags = report.everyone.undelivered_flags.filter((flag) => !flag.is_inconclusive);
  if (flags.length > 0) {
    const flagCount = formatCount(flags.length, "emergency flag");
    return {
      level: "fail",
      headline: `The mesh does not hold: ${flagCount} did not reach everyone.`,
    };
  }
  if (report.command_post?.live_share === 0) {
    return { level: "fail", headline: "The mesh does not hold: the command post saw nobody." };
  }
  if (report.accuracy.live_share === null || report.everyone.undelivered_flags.length > 0) {
    return createWarning("This run cannot show whether the mesh holds.");
  }
  if (describeOtherErrors(report).length > 0) {
    return createWarning("The promises held, but some maps were wrong in other ways.");
  }
  if (hasGaps(report)) {
    return createWarning("The maps stay truthful, but the mesh has gaps.");
  }
  if (describeMissedTargets(report).length > 0) {
    return createWarning("The maps stay truthful, but the mesh misses targets.");
  }
  return { level: "pass", headline: "The mesh holds." };
}

/** @param {import("./report_data.js").ReportData} data */
export function showVerdict({ report, roster }) {
  const { level, headline } = selectVerdict(report);
  const sentences = [
    ...describeEveryone(report),
    ...describeCommandPost(report.command_post),
    describePromises(report),
    ...describeOtherErrors(report),
    describeCoverage(report),
    ...describeUnrecoveredEntries(report),
    ...describeIsolatedPeople(report, roster),
    ...describeMissedTargets(report),
  ];
  getElement("verdict").dataset.level = level;
  setText(getElement("headline"), headline);
  getElement("findings").append(...sentences.map((sentence) => createElement("p", "", sentence)));
  const tiles = [
    [formatShare(report.everyone.live_share), "of everyone live"],
    [formatContractFigure(report, "foot_error_p95_m"), "error on foot, 95th percentile"],
    [formatContractFigure(report, "foot_radius_p50_m"), "radius on foot, median"],
    [formatContractFigure(report, "bytes_per_radio_minute"), "per radio per minute"],
    [formatShare(report.channel_use, 1), "channel use"],
    [formatShare(report.lowest_battery_share, 1), "lowest battery"],
  ];
  getElement("tiles").append(
    ...tiles.map(([figure, label]) =>
      createElement("li", "card", createElement("b", "", figure), label),
    ),
  );
}

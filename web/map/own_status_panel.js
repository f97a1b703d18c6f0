import { getElement, showText } from "../common/dom.js";
import { formatCount, formatDuration } from "../common/format.js";

/** @typedef {import("./api.js").OwnStatus} OwnStatus */

/** @type {Record<OwnStatus["visibility_fault"], string>} */
const VISIBILITY_NOTICES = {
  none: "",
  no_gnss: "No GNSS fix: others cannot locate you.",
  gnss_time_refused: "GNSS time is implausible: others cannot locate you.",
  gnss_position_refused: "GNSS position is implausible: others cannot locate you.",
  clock_uncertain: "The radio's clock is uncertain: others cannot locate you.",
  no_report: "No position sent yet: others cannot locate you.",
  no_neighbors: "No radio in range: others cannot locate you.",
};

/** @param {OwnStatus} status */
function describeBattery({ is_battery_low: isLow, battery_runtime_s: runtimeS }) {
  // A runtime is rounded down, so that it is never overstated.
  const runtime =
    runtimeS !== null &&
    `${formatDuration(runtimeS < 120 ? runtimeS : runtimeS - (runtimeS % 60))} left`;
  if (isLow) return ["Low battery", runtime, "not relaying"].filter(Boolean).join(", ");
  return runtime ? `Battery: ${runtime}` : "";
}

/**
 * Shows this radio's visibility and its battery.
 * @param {OwnStatus} status
 */
export function showOwnStatus(status) {
  showText("visibility-notice", VISIBILITY_NOTICES[status.visibility_fault]);
  showText("battery", describeBattery(status));
  getElement("battery").classList.toggle("low", status.is_battery_low);
}

/**
 * Explains positions that are missing because of this radio's own state.
 * @param {import("./view_store.js").MapEntry[]} entries
 * @param {OwnStatus | undefined} status
 */
export function showPositionNotice(entries, status) {
  const withheldCount = entries.filter((entry) => entry.isPositionWithheld).length;
  const lacksTime = ["no_gnss", "gnss_time_refused", "clock_uncertain"].includes(
    status?.visibility_fault ?? "",
  );
  let text = "";
  if (lacksTime && status?.time_source !== "mesh" && !entries.some((entry) => entry.position)) {
    text = "The map is empty: this radio needs GNSS time to show anyone. Emergencies still arrive.";
  } else if (withheldCount > 0) {
    text =
      `This radio restarted, and is checking ${formatCount(withheldCount, "last known position")} ` +
      "with other radios. That takes about 2 minutes.";
  }
  showText("position-notice", text);
}

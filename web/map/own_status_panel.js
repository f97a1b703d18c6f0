import { getElement, setText } from "../common/dom.js";
import { formatDuration } from "../common/format.js";

/** @typedef {import("./api.js").OwnStatus} OwnStatus */

/** How long the page shows that another radio has echoed a clear. */
const CLEAR_NOTICE_DURATION_MS = 30_000;

/** @type {Record<OwnStatus["visibility_fault"], string>} */
const VISIBILITY_NOTICES = {
  none: "",
  no_gnss: "No GNSS fix: others cannot locate you.",
  gnss_time_refused: "GNSS time is implausible: others cannot locate you.",
  gnss_position_refused: "GNSS position is implausible: others cannot locate you.",
  clock_uncertain: "The radio's clock is uncertain: others cannot locate you.",
  no_neighbors: "No radio in range: others cannot locate you.",
};

const RAISE_NOTICES = {
  none: "Your emergency may have reached nobody. Call by voice.",
  pending: "Your emergency has reached nobody: it is not sent yet. Call by voice.",
  sent: "Your emergency is sent, but has reached nobody so far. Call by voice.",
  echoed: "Another radio has received your emergency.",
};

const CLEAR_NOTICES = {
  none: "",
  pending: "Your clear is not sent yet. Others may still see your emergency.",
  sent: "Your clear is sent, but has reached nobody so far. Others may still see your emergency.",
  echoed: "Another radio has received your clear.",
};

/** @param {OwnStatus} status */
function describeDelivery(status) {
  const notices = status.is_emergency_requested ? RAISE_NOTICES : CLEAR_NOTICES;
  const suffix = status.is_emergency_acknowledged ? "" : " Not saved: a restart would undo it.";
  return notices[status.emergency_delivery] + suffix;
}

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
 * @param {string} id
 * @param {string} text Hides the element if it is empty.
 */
function showText(id, text) {
  getElement(id).hidden = text === "";
  setText(getElement(id), text);
}

/** Shows this radio's visibility, the delivery of its emergency flag, and its battery. */
export class OwnStatusPanel {
  /** @type {number | undefined} */
  #clearEchoTimeMs;

  /**
   * @param {OwnStatus} status
   * @param {number} timeMs
   */
  showStatus(status, timeMs) {
    const isEchoed = status.emergency_delivery === "echoed";
    const isClearEchoed = isEchoed && !status.is_emergency_requested;
    this.#clearEchoTimeMs = isClearEchoed ? (this.#clearEchoTimeMs ?? timeMs) : undefined;
    const hasExpired = timeMs - (this.#clearEchoTimeMs ?? timeMs) >= CLEAR_NOTICE_DURATION_MS;
    showText("delivery-notice", hasExpired ? "" : describeDelivery(status));
    getElement("delivery-notice").classList.toggle("confirmed", isEchoed);
    showText("visibility-notice", VISIBILITY_NOTICES[status.visibility_fault]);
    showText("battery", describeBattery(status));
    getElement("battery").classList.toggle("low", status.is_battery_low);
  }
}

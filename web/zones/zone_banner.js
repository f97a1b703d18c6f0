import { getElement, setText } from "../common/dom.js";
import { formatLabelName } from "../common/entry_marker.js";
import { formatZoneCounts } from "./zone_panel.js";

/** @typedef {import("./zone_store.js").ShownZone} ShownZone */

const MAX_NAME_COUNT = 3;
const CAUSES_BY_EVIDENCE = ["inside", "near", "silent", "no_position"];
const CAUSE_LABELS = {
  inside: "",
  near: " (at the edge)",
  silent: " (silent)",
  no_position: " (no position)",
};

/**
 * @param {ShownZone} zone
 * @param {import("../common/roster.js").Person[]} roster
 */
function describeAlerts({ name, alerts }, roster) {
  const names = [...alerts]
    .sort(
      (first, second) =>
        CAUSES_BY_EVIDENCE.indexOf(first.cause) - CAUSES_BY_EVIDENCE.indexOf(second.cause) ||
        second.uptime_ms - first.uptime_ms,
    )
    .slice(0, MAX_NAME_COUNT)
    .flatMap((alert) => alert.radios.slice(0, MAX_NAME_COUNT).map((radio) => ({ ...alert, radio })))
    .slice(0, MAX_NAME_COUNT)
    .map(
      ({ radio, cause, is_active: isActive }) =>
        `\u2068${roster[radio].name}\u2069${isActive ? CAUSE_LABELS[cause] : " (earlier)"}`,
    );
  const count = alerts.reduce((sum, { radios }) => sum + radios.length, 0);
  const rest = count > names.length ? ` and ${count - names.length} more` : "";
  return `May have entered ${formatLabelName(name)}: ${names.join(", ")}${rest}`;
}

/**
 * Shows the new alerts, and how many people may be in each danger zone. Returns the zone
 * that the banner names, unless it names several.
 * @param {ShownZone[]} zones
 * @param {import("../common/roster.js").Person[]} roster
 */
export function showZoneBanner(zones, roster) {
  const alerted = zones.filter((zone) => zone.alerts.length > 0);
  const occupied = zones.filter(
    (zone) => zone.kind === "danger" && zone.inside.length + zone.possibly_inside.length > 0,
  );
  const banner = getElement("zone-banner");
  banner.hidden = alerted.length + occupied.length === 0;
  banner.classList.toggle("alerting", alerted.length > 0);
  getElement("zone-acknowledge").hidden = alerted.length === 0;
  const counts = occupied.map((zone) => `${formatLabelName(zone.name)}: ${formatZoneCounts(zone)}`);
  const alerts = alerted.map((zone) => describeAlerts(zone, roster));
  // A narrow banner shows only the first zone, but its button acknowledges all.
  if (alerts.length > 1) alerts.unshift(`Alerts in ${alerts.length} zones`);
  setText(getElement("zone-alerts"), alerts.join(" · "));
  setText(getElement("zone-counts"), counts.join(" · "));
  const named = [...new Set([...alerted, ...occupied])];
  return named.length === 1 ? named[0] : undefined;
}

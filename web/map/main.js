import { getElement, setText } from "../common/dom.js";
import { formatDuration } from "../common/format.js";
import { insertLegendSymbols } from "../common/symbols.js";
import { HistoryPage } from "../history/history_page.js";
import { fetchDocument } from "./api.js";
import { MapPage } from "./map_page.js";
import { showMismatches } from "./mismatch_notice.js";
import { showRosterNotices } from "./roster_notices.js";
import { sleep, stopwatch } from "./stopwatch.js";
import { ViewStore } from "./view_store.js";

const POLL_INTERVAL_MS = 1000;
const REFRESH_INTERVAL_MS = 1000;
/** The page warns once its newest view is older than this. */
const CONNECTION_TIMEOUT_MS = 5000;

let viewRequestTimeMs = 0;

/**
 * Calls `action` until it succeeds, and returns its result.
 * @template T
 * @param {() => Promise<T>} action
 */
async function retryUntilSuccess(action) {
  for (;;) {
    try {
      return await action();
    } catch (cause) {
      console.warn(cause);
      await sleep(POLL_INTERVAL_MS);
    }
  }
}

function showConnection() {
  const silenceMs = stopwatch.getElapsedMs() - viewRequestTimeMs;
  getElement("connection-banner").hidden = silenceMs < CONNECTION_TIMEOUT_MS;
  setText(getElement("connection-age"), formatDuration(silenceMs / 1000));
}

/**
 * Returns a text that differs if the page cannot keep its entries. In a bundle's roster, a number
 * never passes to another person, and a scheduled key change keeps the first key.
 * @param {import("./api.js").Incident} incident
 * @param {string | undefined} keyId
 */
function getIdentity(incident, keyId) {
  const reloadable = { roster: null, roster_id: null, command_post: null, fingerprint: keyId };
  return JSON.stringify({ ...incident, ...(incident.fingerprint && reloadable) });
}

/**
 * Passes each view to `handleView`, and keeps the roster of `incident` current. If the radio
 * restarted with another incident, radio number or roster file, it reloads the page instead, which
 * can mute the alarm until the next tap.
 * @param {import("./api.js").Incident} incident
 * @param {(view: import("./api.js").View, requestTimeMs: number) => void} handleView
 */
async function pollViews(incident, handleView) {
  let bootId = "";
  /** @type {string | undefined} Of the first view. */
  let keyId;
  for (;;) {
    await retryUntilSuccess(async () => {
      const requestTimeMs = stopwatch.getElapsedMs();
      const view = await fetchDocument("view");
      if (view.boot_id !== bootId || view.roster_id !== incident.roster_id) {
        const next = await fetchDocument("incident");
        keyId ??= view.key_id;
        if (getIdentity(next, view.key_id) !== getIdentity(incident, keyId)) {
          location.reload();
          return;
        }
        if (next.roster_id !== incident.roster_id)
          page.setRoster(Object.assign(incident, next).roster);
      }
      bootId = view.boot_id;
      handleView(view, requestTimeMs);
    });
    await sleep(POLL_INTERVAL_MS);
  }
}

insertLegendSymbols();
const menuButton = getElement("menu-button");
menuButton.addEventListener("click", () => {
  menuButton.ariaExpanded = String(menuButton.ariaExpanded !== "true");
});
setInterval(showConnection, REFRESH_INTERVAL_MS);

/** @type {import("./api.js").Incident} */
const incident = await retryUntilSuccess(() => fetchDocument("incident"));
const store = new ViewStore(incident);
const page = new MapPage(incident);
if (incident.has_history) new HistoryPage(incident, page);
let refreshTimer = 0;

/** Shows the entries as they will stand at the next refresh, so that they hold until then. */
function refreshPage() {
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
  showConnection();
  const timeMs = stopwatch.getElapsedMs() + REFRESH_INTERVAL_MS;
  page.showEntries(store.getEntries(timeMs, stopwatch.gapEndMs));
}

refreshPage();
// Timers stop in the background, so refresh before the first frame after it.
document.addEventListener("visibilitychange", () => {
  refreshPage();
  if (document.hidden) return;
  // A step of the wall clock can cancel a sleep exactly. If the radio answers, no view is that old.
  const timeMs = stopwatch.getElapsedMs();
  setTimeout(() => {
    stopwatch.gapEndMs = Math.max(stopwatch.gapEndMs, timeMs);
    refreshPage();
  }, 2 * POLL_INTERVAL_MS);
});
if (incident.has_terrain) {
  retryUntilSuccess(() => fetchDocument("terrain")).then((terrain) => page.map.setTerrain(terrain));
}
pollViews(incident, (view, requestTimeMs) => {
  store.applyView(view, requestTimeMs, stopwatch.getElapsedMs());
  page.showOwnStatus(view, requestTimeMs);
  showMismatches(view.setting_mismatches ?? [], incident.roster);
  showRosterNotices(view, incident);
  viewRequestTimeMs = requestTimeMs;
  refreshPage();
});

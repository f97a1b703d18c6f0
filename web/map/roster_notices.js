import { showText } from "../common/dom.js";

/**
 * Shows what two people compare by voice, a problem with the roster's files or the key, and
 * duplicate numbers.
 * @param {import("./api.js").View} view
 * @param {import("./api.js").Incident} incident
 */
export function showRosterNotices(view, { fingerprint, roster_id: rosterId, roster }) {
  showText("fingerprint", fingerprint ? `Fingerprint ${fingerprint}, roster ${rosterId}` : "");
  showText("roster-notice", view.roster_error ? `Roster: ${view.roster_error}` : "");
  showText("key-notice", view.key_error ? `Key: ${view.key_error}` : "");
  const numbers = (view.duplicate_numbers ?? []).map((radio) => {
    const { name } = roster[radio];
    return name === `Radio ${radio}` ? String(radio) : `${radio} (\u2068${name}\u2069)`;
  });
  showText(
    "duplicate-notice",
    numbers.length === 0
      ? ""
      : `Several radios use number ${numbers.join(", ")}. ` +
          "Its position and emergency may be another person's. Call by voice.",
  );
}

import { isActive } from "./duty.js";

/** @typedef {import("./view_store.js").MapEntry} MapEntry */

const ECHO = "Another radio has received your emergency";

/**
 * Returns the notice for an emergency that a neighbor has echoed. That neighbor may be cut off too,
 * so the notice is confirmed only if the command post and most radios have been heard since the raise.
 * @param {MapEntry[]} entries In radio order.
 * @param {import("./api.js").Incident} incident
 * @param {number} raiseAgeS
 */
export function describeEchoedRaise(entries, { observer, command_post: post }, raiseAgeS) {
  const others = entries.filter((entry) => entry.person.radio !== observer && isActive(entry));
  const hasOtherPost = post !== null && post !== observer;
  // A post without a fix sends no report, and so is never live.
  const mayPostLackFix =
    hasOtherPost && entries[post].status !== "live" && !!entries[post].person.surveyed;
  const listMissing = (/** @type {(entry: MapEntry) => boolean} */ isHeard) =>
    [
      hasOtherPost && !mayPostLackFix && !isHeard(entries[post]) && "the command post",
      2 * others.filter(isHeard).length < others.length && "most radios",
    ].filter(Boolean);
  const isLive = (/** @type {MapEntry} */ entry) => entry.status === "live";
  const createWarning = (/** @type {string} */ text) => ({
    text: ECHO + text,
    isConfirmed: false,
  });

  if (!others.some(isLive)) {
    return createWarning(", but this radio cannot tell who else is in reach. Call by voice.");
  }
  const silent = listMissing(isLive);
  if (silent.length > 0) {
    const verb = silent.includes("most radios") ? "seem" : "seems";
    return createWarning(`, but ${silent.join(" and ")} ${verb} out of reach. Call by voice.`);
  }
  if (mayPostLackFix) {
    return createWarning(", but it may not have reached the command post. Call by voice.");
  }
  // A radio stays live for 60 s after the last contact.
  const unconfirmed = listMissing((entry) => isLive(entry) && entry.ageS <= raiseAgeS);
  if (unconfirmed.length > 0) {
    return createWarning(`. Waiting to hear from ${unconfirmed.join(" and ")}.`);
  }
  return {
    text: `${ECHO}.${hasOtherPost ? " The command post is in reach." : ""}`,
    isConfirmed: true,
  };
}

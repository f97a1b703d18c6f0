import { getElement, showText } from "../common/dom.js";
import { acknowledgeEmergency, describeFailure } from "./order_api.js";

/**
 * Offers to acknowledge the emergency of the person on the card.
 * @param {import("../map/view_store.js").MapEntry | undefined} entry
 * @param {boolean} hasCommandRole
 */
export function showEmergencyAcknowledgment(entry, hasCommandRole) {
  const button = getElement("details-acknowledge");
  const isOffered = hasCommandRole && entry?.hasEmergency && !entry.hasCommandAcknowledgment;
  const key = isOffered ? `${entry.person.radio} ${entry.flagVersion}` : "";
  if (button.dataset.key === key) return;
  button.dataset.key = key;
  button.hidden = !isOffered;
  showText("details-error", "");
  if (!isOffered) return;
  button.onclick = async () => {
    showText("details-error", "");
    await acknowledgeEmergency(entry.person.radio, entry.flagVersion).catch((cause) => {
      if (button.dataset.key === key) showText("details-error", describeFailure(cause));
    });
  };
}

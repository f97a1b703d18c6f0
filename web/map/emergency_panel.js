import { getElement, getTypedElement, setText } from "../common/dom.js";
import { clearEmergency, raiseEmergency } from "./api.js";
import { PersonList } from "./person_list.js";

/** The banner that lists all emergencies, and the button for this radio's own flag. */
export class EmergencyPanel {
  #list;
  #isOwnFlagRaised = false;

  /** @param {(radio: number) => void} handleSelection */
  constructor(handleSelection) {
    this.#list = new PersonList(getElement("emergencies"), handleSelection);
    getElement("emergency-button").addEventListener("click", () => this.#openDialog());
    getElement("dialog-cancel").addEventListener("click", () => this.#getDialog().close());
    this.#getDialog().addEventListener("cancel", (event) => {
      if (getTypedElement("dialog-cancel", HTMLButtonElement).disabled) event.preventDefault();
    });
    this.showOwnFlag(false);
  }

  /** @param {import("./view_store.js").MapEntry[]} entries In radio order. */
  showEntries(entries) {
    const emergencies = entries.filter((entry) => entry.hasEmergency);
    const heading = emergencies.length > 1 ? `${emergencies.length} EMERGENCIES` : "EMERGENCY";
    const hasEmergency = emergencies.length > 0;
    this.#list.showEntries(emergencies);
    getElement("emergency-banner").hidden = !hasEmergency;
    setText(getElement("emergency-heading"), hasEmergency ? heading : "");
    document.title = hasEmergency ? `${heading} · Ridgeline` : "Ridgeline";
  }

  /** @param {boolean} isRaised The flag of the last request, even if it is still pending. */
  showOwnFlag(isRaised) {
    this.#isOwnFlagRaised = isRaised;
    getElement("emergency-button").hidden = false;
    setText(
      getElement("emergency-button"),
      this.#isOwnFlagRaised ? "Clear emergency" : "Raise emergency",
    );
  }

  #getDialog() {
    return getTypedElement("emergency-dialog", HTMLDialogElement);
  }

  /** The action is fixed when the dialog opens, so that a refresh cannot invert it. */
  #openDialog() {
    const isRaising = !this.#isOwnFlagRaised;
    setText(
      getElement("dialog-heading"),
      `${isRaising ? "Raise" : "Clear"} this radio's emergency?`,
    );
    setText(
      getElement("dialog-text"),
      isRaising
        ? "It appears on every connected map and stays until it is cleared on this radio."
        : "It disappears from every connected map.",
    );
    setText(getElement("dialog-confirm"), isRaising ? "Raise" : "Clear");
    setText(getElement("dialog-error"), "");
    getElement("dialog-confirm").onclick = () => this.#sendFlag(isRaising);
    this.#getDialog().showModal();
  }

  /** @param {boolean} isDisabled */
  #setButtonsDisabled(isDisabled) {
    for (const button of this.#getDialog().querySelectorAll("button")) button.disabled = isDisabled;
  }

  /**
   * A request in flight cannot be withdrawn, so the dialog offers no Cancel until it has ended.
   * @param {boolean} isRaised
   */
  async #sendFlag(isRaised) {
    const error = getElement("dialog-error");
    setText(error, "Sending to the radio…");
    this.#setButtonsDisabled(true);
    try {
      await (isRaised ? raiseEmergency() : clearEmergency());
      this.#getDialog().close();
    } catch (cause) {
      const consequence = isRaised
        ? "The request may still take effect. Try again, or call by voice."
        : "The request cannot take effect later. Try again if the emergency is still shown.";
      setText(error, `The radio did not confirm. ${consequence} (${cause})`);
      // Browsers let a second Escape or Back close any dialog.
      if (!this.#getDialog().open) this.#getDialog().showModal();
    } finally {
      this.#setButtonsDisabled(false);
    }
  }
}

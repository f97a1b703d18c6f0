import { getElement, getTypedElement, setText, showText } from "../common/dom.js";
import { formatAge } from "../common/entry_marker.js";
import { STATUS_LABELS } from "../common/format.js";
import { ConflictError, clearEmergency, raiseEmergency } from "./api.js";
import { describeEchoedRaise } from "./mesh_reach.js";
import { OwnRequest } from "./own_request.js";
import { PersonList } from "./person_list.js";
import { stopwatch } from "./stopwatch.js";

/**
 * @param {boolean} isRaised
 * @param {unknown} cause
 */
function describeFailure(isRaised, cause) {
  if (isRaised) {
    return "The radio did not confirm. The request may still take effect. Try again, or call by voice.";
  }
  return cause instanceof ConflictError
    ? "Not cleared: the emergency was raised again, or the radio restarted or stalled. Check, and try again."
    : "The radio did not confirm. The request cannot take effect later. Try again if the emergency is still shown.";
}

/**
 * Returns the last six characters of `name`, or more if those would cut a number such as "112" or
 * a short identifier such as "E-41".
 * @param {string} name
 */
function getNameSuffix(name) {
  const startIndex = [...name].slice(0, -6).join("").length;
  const cutNumber = [...name.matchAll(/(?<!\S)(?=\S*\p{N})\S{1,8}(?!\S)|\p{N}+/gu)].find(
    ({ 0: text, index }) => index < startIndex && startIndex < index + text.length,
  );
  return name.slice(cutNumber?.index ?? startIndex);
}

/**
 * Members of a crew differ only at the end of their names, so a truncated name keeps that. Names
 * that may differ only in their hidden middle also get the radio's number.
 */
function showNameSuffixes() {
  const rows = [...getElement("emergencies").querySelectorAll(".row-name")].map((element) => {
    const name = element.textContent ?? "";
    const suffix = getNameSuffix(name);
    const isTruncated = element.scrollWidth > element.clientWidth;
    return { button: element.parentElement, suffix, ends: name.slice(0, 6) + suffix, isTruncated };
  });
  for (const { button, suffix, ends, isTruncated } of rows) {
    if (isTruncated) {
      const isAmbiguous = rows.some((row) => row.button !== button && row.ends === ends);
      button?.setAttribute(
        "data-suffix",
        isAmbiguous ? `${suffix} (radio ${button.dataset.radio})` : suffix,
      );
    } else {
      button?.removeAttribute("data-suffix");
    }
  }
}

/**
 * Returns the texts of a row in the banner: the emergency's age, and what is known of the position.
 * @param {import("./view_store.js").MapEntry} entry
 * @param {number} observer
 */
function describeEmergency(entry, observer) {
  const position = entry.position ? STATUS_LABELS[entry.status].toLowerCase() : "no position";
  // A notice explains a missing own position, and a phone has no room for both.
  const ownPosition = entry.position ? `YOU, ${position}` : "YOU";
  return [
    `${formatAge(entry.emergencyAge ?? { ageS: 0 })} ago`,
    entry.person.radio === observer ? ownPosition : position,
  ];
}

/** The banner that lists all emergencies, and the buttons and the notice for this radio's own flag. */
export class EmergencyPanel {
  #incident;
  #list;
  /** @type {import("./view_store.js").MapEntry[]} */
  #entries = [];
  /** @type {number[]} The radios in the banner, newest emergency first. */
  #radios = [];
  #ownRequest = new OwnRequest();
  /** @type {boolean | undefined} The flag of the request whose failure the dialog shows. */
  #failedFlag;

  /**
   * @param {import("./api.js").Incident} incident
   * @param {(radio: number) => void} handleSelection
   */
  constructor(incident, handleSelection) {
    this.#incident = incident;
    this.#list = new PersonList(getElement("emergencies"), handleSelection, (entry) =>
      describeEmergency(entry, incident.observer),
    );
    getElement("emergency-button").addEventListener("click", () =>
      this.#openDialog(!this.#ownRequest.isRaised),
    );
    getElement("withdraw-button").addEventListener("click", () => this.#openDialog(false));
    getElement("dialog-cancel").addEventListener("click", () => this.#getDialog().close());
    this.#getDialog().addEventListener("cancel", (event) => {
      if (getTypedElement("dialog-cancel", HTMLButtonElement).disabled) event.preventDefault();
    });
    this.#showOwnRequest();
  }

  /** @param {import("./view_store.js").MapEntry[]} entries In radio order. */
  showEntries(entries) {
    this.#entries = entries;
    const listed = new Set(this.#radios);
    const added = entries.filter((entry) => entry.hasEmergency && !listed.has(entry.person.radio));
    // A version starts with the time of its request.
    added.sort((first, second) => second.flagVersion - first.flagVersion);
    const retained = this.#radios
      .map((radio) => entries[radio])
      .filter((entry) => entry.hasEmergency);
    const emergencies = [...added, ...retained];
    this.#radios = emergencies.map((entry) => entry.person.radio);
    const heading = emergencies.length > 1 ? `${emergencies.length} EMERGENCIES` : "EMERGENCY";
    const hasEmergency = emergencies.length > 0;
    this.#list.showEntries(emergencies);
    getElement("emergencies")
      .querySelector(`[data-radio="${this.#incident.observer}"]`)
      ?.classList.add("own");
    getElement("emergency-banner").hidden = !hasEmergency;
    setText(getElement("emergency-heading"), hasEmergency ? heading : "");
    document.title = hasEmergency ? `${heading} · Ridgeline` : "Ridgeline";
    showNameSuffixes();
    if (added.length > 0) {
      getElement("emergency-banner").scrollTop = getElement("emergencies").scrollTop = 0;
    }
    this.#showOwnRequest();
  }

  /**
   * @param {import("./api.js").View} view
   * @param {number} observer
   * @param {number} requestTimeMs
   */
  applyView(view, observer, requestTimeMs) {
    const request = this.#ownRequest;
    request.applyView(view, observer, requestTimeMs);
    if (this.#failedFlag === request.isRaised && !request.isRaiseMissing) {
      this.#failedFlag = undefined;
      this.#getDialog().close();
    }
  }

  #showOwnRequest() {
    const request = this.#ownRequest;
    const timeMs = stopwatch.getElapsedMs();
    const { text, isConfirmed } = request.getNotice(timeMs, () => {
      const raiseAgeS = this.#entries[this.#incident.observer].emergencyAge?.ageS ?? 0;
      return describeEchoedRaise(this.#entries, this.#incident, raiseAgeS);
    });
    showText("delivery-notice", text);
    getElement("delivery-notice").classList.toggle("confirmed", isConfirmed);
    getElement("withdraw-button").hidden = !request.isRaiseMissing || request.isSending(timeMs);
    showText("emergency-button", request.isRaised ? "Clear emergency" : "Raise emergency");
  }

  #getDialog() {
    return getTypedElement("emergency-dialog", HTMLDialogElement);
  }

  /**
   * The action and the raise that it clears are fixed here, so that a refresh cannot change them.
   * @param {boolean} isRaising
   */
  #openDialog(isRaising) {
    this.#failedFlag = undefined;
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
    let { raiseCounter } = this.#ownRequest;
    getElement("dialog-confirm").onclick = async () => {
      const failure = await this.#sendFlag(isRaising, raiseCounter);
      if (failure instanceof ConflictError) ({ raiseCounter } = this.#ownRequest);
    };
    this.#getDialog().showModal();
  }

  /** @param {boolean} isDisabled */
  #setButtonsDisabled(isDisabled) {
    for (const button of this.#getDialog().querySelectorAll("button")) button.disabled = isDisabled;
  }

  /**
   * A request in flight cannot be withdrawn, so the dialog offers no Cancel until it has ended.
   * Returns the cause of a failure.
   * @param {boolean} isRaised
   * @param {import("./api.js").RaiseCounter | undefined} raiseCounter
   */
  async #sendFlag(isRaised, raiseCounter) {
    this.#failedFlag = undefined;
    const error = getElement("dialog-error");
    setText(error, "Sending to the radio…");
    this.#setButtonsDisabled(true);
    try {
      if (isRaised) {
        await this.#ownRequest.attemptRaise(raiseEmergency, stopwatch.getElapsedMs());
      } else {
        await clearEmergency(raiseCounter);
        this.#ownRequest.recordClear(stopwatch.getElapsedMs());
      }
      this.#getDialog().close();
    } catch (cause) {
      console.warn(cause);
      this.#failedFlag = isRaised;
      setText(error, describeFailure(isRaised, cause));
      // Browsers let a second Escape or Back close any dialog.
      if (!this.#getDialog().open) this.#getDialog().showModal();
      return cause;
    } finally {
      this.#showOwnRequest();
      this.#setButtonsDisabled(false);
    }
  }
}

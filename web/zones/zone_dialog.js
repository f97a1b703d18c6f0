import { getElement, getTypedElement, setText, showText } from "../common/dom.js";
import { ZoneError, createZoneId, writeZone } from "./zone_api.js";

/**
 * @typedef {object} ZoneChange
 * @property {import("./zone_api.js").Zone} [zone] Absent for a new zone.
 * @property {{format: string, body: Blob, name?: string}} [shape] Absent if the shape stays.
 * @property {boolean} [isRemoval]
 */

/** Asks for a zone's name and kind, or for the confirmation of its removal, and sends the change. */
export class ZoneDialog {
  #dialog = getTypedElement("zone-dialog", HTMLDialogElement);
  #name = getTypedElement("zone-name", HTMLInputElement);
  #kind = getTypedElement("zone-kind", HTMLSelectElement);
  #feature = getTypedElement("zone-feature", HTMLSelectElement);
  #confirm = getTypedElement("zone-confirm", HTMLButtonElement);
  /** @type {ZoneChange} */
  #change = {};
  /** A repeated request keeps it, and so creates no second zone. */
  #id = "";
  #handleSuccess;

  /** @param {(id: string, warning: string) => void} handleSuccess */
  constructor(handleSuccess) {
    this.#handleSuccess = handleSuccess;
    getElement("zone-cancel").addEventListener("click", () => this.#dialog.close());
    getElement("zone-form").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#sendChange();
    });
  }

  /** @param {ZoneChange} change */
  openDialog(change) {
    const { zone, shape, isRemoval = false } = change;
    this.#change = change;
    this.#id = zone?.id ?? createZoneId();
    this.#name.value = zone?.name ?? shape?.name ?? "";
    this.#kind.value = zone?.kind ?? "danger";
    this.#showFeatures([]);
    this.#confirm.disabled = false;
    this.#confirm.className = isRemoval ? "danger" : "primary";
    setText(this.#confirm, isRemoval ? "Delete" : "Save");
    setText(
      getElement("zone-dialog-heading"),
      isRemoval ? `Delete ${zone?.name}?` : zone ? "Change the zone" : "New zone",
    );
    getElement("zone-fields").hidden = isRemoval;
    showText("zone-error", "");
    this.#dialog.showModal();
  }

  /** @param {string[]} names */
  #showFeatures(names) {
    getElement("zone-feature-field").hidden = names.length === 0;
    const options = names.map((name) => new Option(name, name));
    if (options.length > 0) options.push(new Option("All of them, as one zone", "*"));
    this.#feature.replaceChildren(...options);
  }

  async #sendChange() {
    const change = this.#change;
    const { shape, isRemoval } = change;
    const id = this.#id;
    const parameters = {
      name: this.#name.value,
      kind: this.#kind.value,
      ...(shape && { format: shape.format }),
      ...(this.#feature.length > 0 && { feature: this.#feature.value }),
    };
    this.#confirm.disabled = true;
    showText("zone-error", "");
    try {
      const result = await (isRemoval
        ? writeZone("DELETE", id)
        : writeZone("PUT", id, parameters, shape?.body));
      // The user may have cancelled, and opened the dialog again.
      if (change !== this.#change) return;
      this.#dialog.close();
      this.#handleSuccess(id, result.warning ?? "");
    } catch (cause) {
      if (change === this.#change) this.#showFailure(cause);
    }
  }

  /** @param {unknown} cause */
  #showFailure(cause) {
    this.#confirm.disabled = false;
    if (!(cause instanceof ZoneError)) {
      showText("zone-error", "No answer from the radio. The change may not have been made.");
    } else if (cause.features) {
      this.#showFeatures(cause.features);
      showText("zone-error", "The file has several areas. Select one, and save again.");
    } else {
      showText("zone-error", `Nothing was changed: ${cause.message}.`);
    }
  }
}

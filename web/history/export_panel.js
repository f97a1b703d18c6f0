import { getElement, getTypedElement, setText } from "../common/dom.js";
import { formatHistoryUrl } from "./history_api.js";
import { getInputTime, setInputTime } from "./history_time.js";

/** Keeps the export links in step with the chosen range. */
export class ExportPanel {
  #from = getTypedElement("export-from", HTMLInputElement);
  #to = getTypedElement("export-to", HTMLInputElement);
  /** @type {import("./trail_panel.js").TrailPanel["selection"]} */
  #selection;

  constructor() {
    for (const input of [this.#from, this.#to]) {
      input.addEventListener("input", () => this.#updateLinks());
    }
  }

  /**
   * @param {number} fromS
   * @param {number} toS
   * @param {import("./trail_panel.js").TrailPanel["selection"]} selection
   */
  setRange(fromS, toS, selection) {
    setInputTime(this.#from, fromS);
    setInputTime(this.#to, toS);
    this.#selection = selection;
    this.#updateLinks();
  }

  #updateLinks() {
    const [from, to] = [this.#from, this.#to].map(getInputTime);
    const isValid = from >= 0 && from <= to;
    getElement("export-links").hidden = !isValid;
    const scope = this.#selection ? `Only \u2068${this.#selection.label}\u2069` : "Everyone";
    setText(
      getElement("export-scope"),
      isValid ? scope : "Enter a range that ends after its start.",
    );
    for (const link of getElement("export-links").querySelectorAll("a")) {
      link.href = formatHistoryUrl(link.download, { from, to, ...this.#selection?.parameters });
    }
  }
}

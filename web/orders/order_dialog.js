import { getElement, getTypedElement, setText, showText } from "../common/dom.js";
import { sleep } from "../map/stopwatch.js";
import {
  RefusalError,
  cancelOrder,
  describeFailure,
  fetchPreview,
  giveOrder,
} from "./order_api.js";
import { OrderForm } from "./order_form.js";
import { countAddressees, formatPeople, isolateText } from "./order_text.js";

/** @typedef {import("./order_api.js").Order} Order */
/**
 * One page of the dialog. A response is ignored once the user has left its step.
 * @typedef {object} Step
 * @property {() => unknown} confirm
 * @property {() => void} leave
 */

const PREVIEW_INTERVAL_MS = 1000;
/** The second tap of a double tap on "Review" must not send the order. */
const TAP_GUARD_MS = 500;

/** @param {{text: string}} order */
function quoteOrder({ text }) {
  return `“${isolateText(text)}”`;
}

/**
 * @param {import("./order_api.js").Preview} preview
 * @param {Order | undefined} superseded
 * @param {boolean} isKept The audience is that of `superseded`.
 */
function describeAddressees({ audience, addressees, off_duty: offDuty }, superseded, isKept) {
  const addressed = new Set([...addressees, ...offDuty]);
  const droppedCount = superseded
    ? [...superseded.pending, ...superseded.delivered, ...superseded.acknowledged].filter(
        (radio) => !addressed.has(radio),
      ).length
    : 0;
  return [
    `It addresses ${formatPeople(addressees.length)}`,
    offDuty.length > 0 ? `, and ${offDuty.length} off duty and silent.` : ".",
    audience === "zone" && !isKept && " That is everyone who may be in the zone when you send it.",
    superseded && ` It ends ${quoteOrder(superseded)}.`,
    droppedCount > 0 && ` That leaves ${formatPeople(droppedCount)} without a replacement.`,
  ]
    .filter(Boolean)
    .join("");
}

/** Composes and confirms an order, or confirms a cancellation. */
export class OrderDialog {
  #dialog = getTypedElement("order-dialog", HTMLDialogElement);
  #confirm = getTypedElement("order-confirm", HTMLButtonElement);
  #form = new OrderForm();
  /** @type {Step | undefined} */
  #step;
  #isSending = false;
  #handleSuccess;

  /** @param {(id: number) => void} handleSuccess */
  constructor(handleSuccess) {
    this.#handleSuccess = handleSuccess;
    getElement("order-back").addEventListener("click", () => this.#step?.leave());
    getElement("order-form").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#step?.confirm();
    });
    this.#dialog.addEventListener("close", () => {
      if (!this.#dialog.open && !this.#isSending) this.#step = undefined;
    });
  }

  /**
   * @param {import("./order_form.js").Choices} choices
   * @param {Order} [superseded]
   */
  composeOrder(choices, superseded) {
    if (this.#isSending) return this.#dialog.showModal();
    this.#form.resetFields(choices, superseded !== undefined);
    this.#showForm(superseded);
  }

  /** @param {Order} order */
  confirmCancellation(order) {
    if (this.#isSending) return this.#dialog.showModal();
    this.#showStep(`Cancel ${quoteOrder(order)}?`, ["Keep it", "Cancel the order"], {
      confirm: () => this.#sendChange(() => cancelOrder(order.id).then(() => order)),
      leave: () => this.#dialog.close(),
    });
    showText(
      "order-summary",
      `It addresses ${formatPeople(countAddressees(order))}. A cancellation has no roll call. ` +
        "To see who has got the change, replace the order with All clear instead.",
    );
  }

  /**
   * @param {string} heading
   * @param {string[]} labels Of the two buttons.
   * @param {Step} step
   */
  #showStep(heading, [leaveLabel, confirmLabel], step) {
    this.#step = step;
    setText(getElement("order-heading"), heading);
    setText(getElement("order-back"), leaveLabel);
    setText(this.#confirm, confirmLabel);
    this.#confirm.disabled = false;
    getElement("order-fields").hidden = true;
    // Hidden fields must not fail the form's validation.
    this.#confirm.formNoValidate = true;
    showText("order-summary", "");
    showText("order-error", "");
    if (!this.#dialog.open) this.#dialog.showModal();
  }

  /** @param {Order | undefined} superseded */
  #showForm(superseded) {
    const heading = superseded ? `Replace ${quoteOrder(superseded)}` : "New order";
    this.#showStep(heading, ["Close", "Review"], {
      confirm: () => this.#reviewOrder(superseded),
      leave: () => this.#dialog.close(),
    });
    getElement("order-fields").hidden = this.#confirm.formNoValidate = false;
  }

  /** @param {Order | undefined} superseded */
  async #reviewOrder(superseded) {
    const draft = this.#form.getDraft();
    if (superseded) draft.supersedes = String(superseded.id);
    /** @type {string | undefined} All attempts share it, and so give at most one order. */
    let revision;
    let hasAttempt = false;
    /** @type {Step} */
    const step = {
      confirm: async () => {
        hasAttempt = true;
        const failure = await this.#sendChange(() => giveOrder(draft, revision ?? ""));
        if (failure instanceof RefusalError && failure.code === "revision_changed") {
          this.#confirm.disabled = true;
          showText("order-error", "Another order has been given here meanwhile. Check the list.");
        }
      },
      leave: () => this.#showForm(superseded),
    };
    this.#showStep("Checking the order…", ["Back", "Send"], step);
    this.#confirm.disabled = true;
    for (let guard = sleep(TAP_GUARD_MS); ; await sleep(PREVIEW_INTERVAL_MS)) {
      const [result] = await Promise.allSettled([fetchPreview(draft), guard]);
      if (this.#step !== step) return;
      if (result.status === "fulfilled") {
        revision ??= result.value.revision;
        this.#showPreview(result.value, superseded, !draft.audience);
      }
      if (hasAttempt) continue;
      const cause = result.status === "rejected" ? result.reason : undefined;
      const error =
        cause instanceof RefusalError ? describeFailure(cause) : "No answer from the radio.";
      showText("order-error", cause ? error : "");
      this.#confirm.disabled = result.status === "rejected" || result.value.addressees.length === 0;
    }
  }

  /**
   * @param {import("./order_api.js").Preview} preview
   * @param {Order | undefined} superseded
   * @param {boolean} isKept The audience is that of `superseded`.
   */
  #showPreview(preview, superseded, isKept) {
    const audience = isKept ? "the same people" : isolateText(preview.audience_text);
    setText(getElement("order-heading"), `Send ${quoteOrder(preview)} to ${audience}?`);
    showText("order-summary", describeAddressees(preview, superseded, isKept));
    setText(this.#confirm, `Send to ${formatPeople(preview.addressees.length)}`);
  }

  /**
   * Returns the cause of a failure.
   * @param {() => Promise<{id: number}>} sendRequest
   */
  async #sendChange(sendRequest) {
    this.#setButtonsDisabled(true);
    showText("order-error", "Sending to the radio…");
    try {
      const { id } = await sendRequest();
      this.#step = undefined;
      this.#dialog.close();
      this.#handleSuccess(id);
    } catch (cause) {
      // Escape closes any dialog, but the user must learn of the failure.
      if (!this.#dialog.open) this.#dialog.showModal();
      showText("order-error", describeFailure(cause));
      return cause;
    } finally {
      this.#setButtonsDisabled(false);
    }
  }

  /** @param {boolean} isDisabled */
  #setButtonsDisabled(isDisabled) {
    this.#isSending = isDisabled;
    for (const button of this.#dialog.querySelectorAll("button")) button.disabled = isDisabled;
  }
}

import { getVersionUnderNewKey } from "./view_store.js";

/** How long the page shows that another radio has echoed a clear. */
const CLEAR_NOTICE_DURATION_MS = 30_000;

/** A raise that no view shows after this time is unconfirmed. */
const SENDING_TIMEOUT_MS = 5000;

/**
 * Without an echo, others may still hold a request: the echo can be lost, a group with other settings
 * can lack it, and a restart makes a delivered request `pending` again.
 */
const RAISE_NOTICES = {
  none: "Your emergency may have reached nobody. Call by voice.",
  pending: "Your emergency is waiting to be sent, and may have reached nobody. Call by voice.",
  sent: "Your emergency is sent, but may have reached nobody. Call by voice.",
};

const CLEAR_NOTICES = {
  none: "",
  pending: "Your clear is waiting to be sent. Others may still see your emergency.",
  sent: "Your clear is sent, but may have reached nobody. Others may still see your emergency.",
  echoed: "Another radio has received your clear.",
};

const COMMAND_NOTICE = "Command has acknowledged your emergency.";
const SENDING_NOTICE = "Sending your emergency…";
const UNCONFIRMED_NOTICE = "The radio has not confirmed your emergency. Call by voice.";
const LOST_NOTICE =
  "The radio restarted and lost your emergency, so others may not see it. Raise it again.";

/**
 * Follows this radio's emergency request across views. `own_status` alone can describe an older
 * request, if the last one never reached the radio or a restart has lost it.
 */
export class OwnRequest {
  /** @type {import("./api.js").RaiseCounter | undefined} Of the last view. */
  raiseCounter;
  /** @type {import("./api.js").OwnStatus | undefined} */
  #status;
  /**
   * Not yet cleared. `bootId` is the last boot that held this raise, and not an earlier one.
   * @type {{bootId?: string, version: number, hasTime: boolean, isStored: boolean} | undefined}
   */
  #raise;
  /**
   * A raise that no view shows. Any raise beyond `counter` is this one or a later one.
   * @type {{timeMs: number, hasFailed?: boolean, counter?: import("./api.js").RaiseCounter} | undefined}
   */
  #attempt;
  /** True from a request that this page has seen until the echo of a clear. */
  #isEchoExpected = false;
  /**
   * The last clear with an echo, which a restart does not make pending again. Its `timeMs` is
   * `-Infinity` if this page has not seen the request.
   * @type {{version: number, timeMs: number} | undefined}
   */
  #echoedClear;
  /** A view that was requested before this time may predate the last clear. */
  #clearTimeMs = 0;
  #keyId = "";
  #hasCommandAcknowledgment = false;

  get isRaised() {
    return this.#status?.is_emergency_requested ?? false;
  }

  /** True if the user's last request is a raise that the radio does not hold. */
  get isRaiseMissing() {
    return !this.isRaised && (this.#attempt ?? this.#raise) !== undefined;
  }

  /**
   * True if a raise that no view shows yet may still be on its way.
   * @param {number} timeMs
   */
  isSending(timeMs) {
    const attempt = this.#attempt;
    return !!attempt && !attempt.hasFailed && timeMs - attempt.timeMs < SENDING_TIMEOUT_MS;
  }

  /**
   * Calls `sendRaise`, and follows that raise whether or not it throws.
   * @param {() => Promise<void>} sendRaise
   * @param {number} timeMs
   */
  async attemptRaise(sendRaise, timeMs) {
    const counter = this.raiseCounter;
    this.#attempt = { timeMs };
    try {
      await sendRaise();
    } catch (cause) {
      if (this.#attempt) this.#attempt.hasFailed = true;
      throw cause;
    }
    // After a failure, raises since the last view could all be earlier ones of other clients.
    if (this.#attempt && counter) this.#attempt.counter = counter;
  }

  /** @param {number} timeMs When the radio accepted the clear. */
  recordClear(timeMs) {
    this.#attempt = this.#raise = this.#echoedClear = this.#status = undefined;
    this.#clearTimeMs = timeMs;
    this.#isEchoExpected = true;
  }

  /**
   * @param {import("./api.js").View} view
   * @param {number} observer
   * @param {number} timeMs When `view` was requested.
   */
  applyView({ boot_id: bootId, key_id: keyId, own_status: status, entries }, observer, timeMs) {
    if (timeMs < this.#clearTimeMs) return;
    if (keyId !== this.#keyId) {
      // `#raise` keeps its version, because a neighbor's state can hold an older clear.
      const clear = this.#echoedClear;
      if (clear) clear.version = getVersionUnderNewKey(clear.version, entries[observer]);
      this.#keyId = keyId;
    }
    const version = entries[observer].emergency_version ?? 0;
    const counter = this.#attempt?.counter;
    const hasNewRaise =
      counter && status.raise_count > (counter.bootId === bootId ? counter.raiseCount : 0);
    this.#status = status;
    this.#hasCommandAcknowledgment = entries[observer].has_command_acknowledgment ?? false;
    this.raiseCounter = { bootId, raiseCount: status.raise_count };
    // Without a raise in this boot, the radio holds the one from its storage.
    const isRaiseRestored = this.isRaised && status.raise_count === 0;
    if (isRaiseRestored && this.#attempt)
      this.#raise = { version, hasTime: false, isStored: false };
    if (this.isRaised || hasNewRaise) this.#attempt = undefined;
    if (this.#attempt && timeMs >= this.#attempt.timeMs)
      this.#attempt.counter ??= this.raiseCounter;
    if (
      this.isRaised ||
      !status.is_emergency_acknowledged ||
      version > (this.#echoedClear?.version ?? 0)
    ) {
      this.#echoedClear = undefined;
    }
    if (this.isRaised) {
      // Until its echo under a verified clock, the entry can have a provisional or earlier version.
      const hasTime =
        status.emergency_delivery === "echoed" &&
        ["none", "no_report"].includes(status.visibility_fault);
      const raise = this.#raise;
      // The clear of an earlier raise, which a neighbor may hold, is not the user's last request.
      const mayBeEarlier =
        isRaiseRestored &&
        raise &&
        raise.bootId !== bootId &&
        (!raise.isStored || version < raise.version);
      if (!mayBeEarlier) {
        const isStored = status.is_emergency_acknowledged;
        this.#raise = {
          bootId,
          version: Math.max(raise?.version ?? 0, version),
          hasTime,
          isStored,
        };
      }
      this.#isEchoExpected = true;
      return;
    }
    // Without GNSS time, a raise can have a lower version than an older clear.
    if (this.#raise?.bootId === bootId || (this.#raise?.hasTime && version > this.#raise.version)) {
      this.#raise = undefined;
    }
    if (status.emergency_delivery === "echoed" && !this.isRaiseMissing) {
      this.#echoedClear ??= { version, timeMs: this.#isEchoExpected ? timeMs : -Infinity };
      this.#isEchoExpected = false;
    }
  }

  /**
   * @param {number} timeMs
   * @param {() => {text: string, isConfirmed: boolean}} describeEcho For a raise with an echo.
   */
  getNotice(timeMs, describeEcho) {
    const status = this.#status;
    if (this.isRaiseMissing) {
      if (this.isSending(timeMs)) return { text: SENDING_NOTICE, isConfirmed: false };
      return { text: this.#attempt ? UNCONFIRMED_NOTICE : LOST_NOTICE, isConfirmed: false };
    }
    if (!status) return { text: "", isConfirmed: false };
    if (this.#echoedClear) {
      const isRecent = timeMs - this.#echoedClear.timeMs < CLEAR_NOTICE_DURATION_MS;
      return { text: isRecent ? CLEAR_NOTICES.echoed : "", isConfirmed: true };
    }
    const suffix = status.is_emergency_acknowledged ? "" : " Not saved: a restart would undo it.";
    const delivery = status.emergency_delivery;
    if (!this.isRaised) {
      return { text: CLEAR_NOTICES[delivery] + suffix, isConfirmed: delivery === "echoed" };
    }
    if (this.#hasCommandAcknowledgment) return { text: COMMAND_NOTICE + suffix, isConfirmed: true };
    const { text, isConfirmed } =
      delivery === "echoed"
        ? describeEcho()
        : { text: RAISE_NOTICES[delivery], isConfirmed: false };
    return { text: text + suffix, isConfirmed };
  }
}

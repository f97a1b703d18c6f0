import { getElement, getTypedElement, showText } from "../common/dom.js";
import { loadValue, saveValue } from "./page_storage.js";

const STORAGE_KEY = "command secret";

/** @type {string} */
let secret = loadValue(STORAGE_KEY) ?? "";
// Another tab has locked or unlocked this browser.
addEventListener("storage", () => (secret = loadValue(STORAGE_KEY) ?? ""));

export function hasSecret() {
  return secret !== "";
}

/** @param {string} text */
export function setSecret(text) {
  saveValue(STORAGE_KEY, (secret = text));
}

/**
 * Returns what the user has entered, or `undefined` if they cancel.
 * @param {boolean} wasRefused
 * @returns {Promise<string | undefined>}
 */
function askForSecret(wasRefused) {
  const dialog = getTypedElement("secret-dialog", HTMLDialogElement);
  const input = getTypedElement("secret-input", HTMLInputElement);
  showText("secret-error", wasRefused ? "That is not the command secret of this radio." : "");
  getElement("secret-cancel").onclick = () => dialog.close();
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      // A header cannot carry every character, such as a phone's typographic dash.
      resolve(dialog.returnValue ? input.value.replace(/\W/g, "") : undefined);
      input.value = "";
    };
  });
}

/**
 * Sends a request with the command secret. While the radio refuses that, it asks the user for the
 * secret and repeats the request.
 * @param {string} path
 * @param {RequestInit} options
 * @param {number} timeoutMs For each attempt.
 */
export async function fetchAsCommand(path, options, timeoutMs) {
  for (let candidate = secret, isEntered = false; ; isEntered = true) {
    const response = await fetch(path, {
      ...options,
      headers: candidate ? { Authorization: `Bearer ${candidate}` } : {},
      signal: AbortSignal.timeout(timeoutMs),
    });
    if (response.status !== 401) {
      if (isEntered) setSecret(candidate);
      return response;
    }
    setSecret("");
    const entered = await askForSecret(isEntered);
    if (entered === undefined) {
      return new Response('{"error": "this needs the command secret"}', { status: 401 });
    }
    candidate = entered;
  }
}

// A browser can deny its storage, or run out of it. The page then forgets at a reload.

/** @param {string} key */
export function loadValue(key) {
  try {
    return JSON.parse(localStorage.getItem(key) ?? "null");
  } catch (cause) {
    console.warn(cause);
    return null;
  }
}

/**
 * @param {string} key
 * @param {unknown} value
 */
export function saveValue(key, value) {
  try {
    localStorage.setItem(key, JSON.stringify(value));
  } catch (cause) {
    console.warn(cause);
  }
}

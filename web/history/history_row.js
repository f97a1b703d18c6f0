import { createElement } from "../common/dom.js";

/**
 * Returns a list item with a button of two lines.
 * @param {string} title
 * @param {string} detail
 * @param {() => void} handleClick
 */
export function createRow(title, detail, handleClick) {
  const button = createElement(
    "button",
    "history-row",
    createElement("bdi", "row-name", title),
    createElement("bdi", "row-detail", detail),
  );
  button.addEventListener("click", handleClick);
  return createElement("li", "", button);
}

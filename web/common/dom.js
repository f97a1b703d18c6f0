/**
 * Returns the element with `id`, which must be an instance of `type`.
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element id=${id} is not a ${type.name}`);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/**
 * Creates an element. String children become text nodes, never markup.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * Writes only a changed `text`, which preserves the user's selection and avoids a layout.
 * @param {Element} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/**
 * @param {string} id
 * @param {string} text Hides the element if it is empty.
 */
export function showText(id, text) {
  getElement(id).hidden = text === "";
  setText(getElement(id), text);
}

/**
 * Makes `children` the children of `parent`, and moves as few as possible, so that focus and a
 * click in progress survive a refresh.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  const retained = new Set(children);
  for (const child of [...parent.children]) if (!retained.has(child)) child.remove();
  let next = parent.firstElementChild;
  for (const child of children) {
    if (child === next) next = next.nextElementSibling;
    else parent.insertBefore(child, next);
  }
}

/**
 * Shows `rows` of term and description in the `<dl>` element `list`.
 * @param {Element} list
 * @param {string[][]} rows
 */
export function updateDescriptions(list, rows) {
  if (list.children.length !== 2 * rows.length) {
    list.replaceChildren(...rows.flatMap(() => [createElement("dt", ""), createElement("dd", "")]));
  }
  rows.flat().forEach((text, index) => setText(list.children[index], text));
}

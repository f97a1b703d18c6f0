import { createElement, getElement, getTypedElement } from "../common/dom.js";

/** @typedef {Record<string, string>} Query */
/**
 * @typedef {object} Choices
 * @property {import("../common/roster.js").Person[]} roster
 * @property {{id: string, name: string}[]} zones
 * @property {import("../zones/zone_api.js").Landmark[]} points
 * @property {import("../common/geodesy.js").PlanePosition} center Of the map.
 */

const { compare } = new Intl.Collator(undefined, { numeric: true });

/**
 * @param {string} label
 * @param {Query} query What the option adds to the order.
 */
function createOption(label, query) {
  return new Option(label, JSON.stringify(query));
}

/**
 * Returns no element if there are no `options`.
 * @param {string} label
 * @param {HTMLOptionElement[]} options
 */
function createGroup(label, options) {
  options.sort((first, second) => compare(first.text, second.text));
  return options.length
    ? [Object.assign(createElement("optgroup", "", ...options), { label })]
    : [];
}

/**
 * @param {Choices["roster"]} roster
 * @param {"division" | "crew"} audience
 */
function createRosterOptions(roster, audience) {
  const names = new Set(roster.map((person) => person[audience] ?? "").filter(Boolean));
  return [...names].map((name) =>
    createOption(audience === "crew" || /^div/i.test(name) ? name : `Division ${name}`, {
      audience,
      name,
    }),
  );
}

/** The fields of a new order. */
export class OrderForm {
  #kind = getTypedElement("order-kind", HTMLSelectElement);
  #audience = getTypedElement("order-audience", HTMLSelectElement);
  #point = getTypedElement("order-point", HTMLSelectElement);

  constructor() {
    this.#kind.addEventListener("change", () => this.#showPointField());
  }

  /**
   * @param {Choices} choices
   * @param {boolean} isReplacement
   */
  resetFields({ roster, zones, points, center }, isReplacement) {
    this.#kind.value = isReplacement ? "all_clear" : "evacuate";
    this.#audience.replaceChildren(
      ...(isReplacement ? [createOption("The same people", {})] : []),
      createOption("Everyone", { audience: "everyone" }),
      ...createGroup(
        "Zones",
        zones.map(({ id, name }) => createOption(name, { audience: "zone", name: id })),
      ),
      ...createGroup("Divisions", createRosterOptions(roster, "division")),
      ...createGroup("Crews", createRosterOptions(roster, "crew")),
    );
    const namedPoints = points.filter(({ name }) => name);
    this.#point.replaceChildren(
      new Option("None", ""),
      ...createGroup(
        "Named points",
        namedPoints.map(({ name, vertices_m: [eastM, northM] }) =>
          createOption(name, { point: name, east_m: `${eastM}`, north_m: `${northM}` }),
        ),
      ),
      createOption("The center of the map", {
        east_m: center.eastM.toFixed(),
        north_m: center.northM.toFixed(),
      }),
    );
    this.#showPointField();
  }

  /** @returns {Query} */
  getDraft() {
    const point = getElement("order-point-field").hidden ? "" : this.#point.value;
    return {
      kind: this.#kind.value,
      ...JSON.parse(this.#audience.value),
      ...(point && JSON.parse(point)),
    };
  }

  #showPointField() {
    this.#point.required = this.#kind.value === "go_to_point";
    getElement("order-point-field").hidden =
      !this.#point.required && this.#kind.value !== "evacuate";
  }
}

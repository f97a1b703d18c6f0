import assert from "node:assert/strict";
import { test } from "node:test";
import { SearchIndex } from "../../web/map/search.js";
import { createCrewRoster } from "./support/crews.js";

function findNames(people, query) {
  const index = new SearchIndex(
    people.map((person, radio) => ({ crew: "", role: "", ...person, radio })),
  );
  return [...index.findRadios(query)].map((radio) => people[radio].name);
}

test("a number after a label matches only that label's number", () => {
  const people = createCrewRoster();
  const getMembers = (crew) =>
    people.filter((person) => person.crew === crew).map(({ name }) => name);
  const expectedNames = {
    "Crew 12": getMembers("Crew 12"),
    crew2: getMembers("Crew 2"),
    "crew 12 #3": ["Crew 12 #3"],
    "boss crew 12": ["Crew 12 #1"],
    "radio 12": ["Crew 1 #13"],
    "crew 399": [],
    399: ["Crew 20 #20"],
  };
  assert.equal(expectedNames["Crew 12"].length, 20);
  for (const [query, names] of Object.entries(expectedNames)) {
    assert.deepEqual(findNames(people, query), names, query);
  }
});

test("search ignores punctuation, spacing, accents and letter variants", () => {
  const people = [
    { name: "O'Brien", crew: "E-41" },
    { name: "O’Neil", crew: "E-4" },
    { name: "Søren", crew: "Crew 2" },
    { name: "Łukasz Weiß", crew: "Crew 02B" },
    { name: "De la Cruz", crew: "E41" },
    { name: "Kaʻiulani", crew: "Crew 41" },
    { name: "Marc Rewa" },
    { name: "田中太郎" },
  ];
  const expectedNames = {
    obrien: ["O'Brien"],
    "o’brien": ["O'Brien"],
    "o'neil": ["O’Neil"],
    soren: ["Søren"],
    SØREN: ["Søren"],
    "lukasz weiss": ["Łukasz Weiß"],
    delacruz: ["De la Cruz"],
    kaiulani: ["Kaʻiulani"],
    E41: ["O'Brien", "De la Cruz"],
    "e-41": ["O'Brien", "De la Cruz"],
    "crew 2b": ["Łukasz Weiß"],
    "obrien 41": ["O'Brien"],
    crew: ["Søren", "Łukasz Weiß", "Kaʻiulani"],
    太郎: ["田中太郎"],
    "-": [],
  };
  for (const [query, names] of Object.entries(expectedNames)) {
    assert.deepEqual(findNames(people, query), names, query);
  }
});

test("a crew's number precedes a member's number in another crew", () => {
  const people = [
    { name: "Crew 2 #10", crew: "Crew 2" },
    { name: "Sugar Pine Crew #2", crew: "Sugar Pine Crew" },
  ];
  assert.deepEqual(findNames(people, "crew 2"), ["Crew 2 #10"]);
  assert.deepEqual(findNames(people, "pine crew 2"), ["Sugar Pine Crew #2"]);
});

test("a letter after a number distinguishes crews", () => {
  const people = [
    { name: "Ada", crew: "Crew 12" },
    { name: "Baker", crew: "Crew 12A" },
    { name: "Adams", crew: "Crew 12-B" },
    { name: "O'Brien", crew: "Crew 13A" },
    { name: "Pine", crew: "Pine Crew 1 (C-12)" },
    { name: "Oak", crew: "Oak Crew 1" },
  ];
  const expectedNames = {
    "crew 1": ["Pine", "Oak"],
    "crew 12": ["Ada"],
    "crew 12a": ["Baker"],
    "12b": ["Adams"],
    "crew 12 baker": ["Baker"],
    "crew 13": ["O'Brien"],
    "13 o'brien": ["O'Brien"],
  };
  for (const [query, names] of Object.entries(expectedNames)) {
    assert.deepEqual(findNames(people, query), names, query);
  }
});

test("a division is found by its whole name, with or without the word in the roster", () => {
  const people = [
    { name: "Adams", division: "B" },
    { name: "Baker", division: "A", role: "Medic" },
    { name: "Cole", division: "Division A" },
    { name: "Dale", division: "AA", role: "Division supervisor" },
    { name: "Eads", division: "North Ridge" },
  ];
  const expectedNames = {
    "division a": ["Baker", "Cole"],
    "Div. B": ["Adams"],
    "medic division a": ["Baker"],
    "division aa": ["Dale"],
    "division sup": ["Dale"],
    "division z": [],
    "north ridge": ["Eads"],
  };
  for (const [query, names] of Object.entries(expectedNames)) {
    assert.deepEqual(findNames(people, query), names, query);
  }
});

test("a word's start precedes its middle, and a name precedes a crew", () => {
  const people = [{ name: "Singh" }, { name: "Lee", crew: "Ngata Crew" }, { name: "Ng" }];
  assert.deepEqual(findNames(people, "ng"), ["Ng", "Lee", "Singh"]);
});

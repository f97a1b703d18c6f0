/** @typedef {import("../common/roster.js").Person} Person */

/**
 * A run of words and the numbers that follow it. "Crew 12 #3" is one phrase.
 * `letter` is the single letter after the last number, as in "Crew 12A", or empty.
 * @typedef {{words: string[], numbers: number[], letter: string}} Phrase
 * @typedef {{radio: number, division: string, namePhrases: Phrase[], crewPhrases: Phrase[], phrases: Phrase[]}} SearchRecord
 */

/**
 * Lowercase letters that Unicode does not decompose into a base letter and a mark.
 * @type {Record<string, string>}
 */
const LETTER_FOLDINGS = {
  ß: "ss",
  æ: "ae",
  ð: "d",
  ø: "o",
  þ: "th",
  đ: "d",
  ħ: "h",
  ı: "i",
  ł: "l",
  ŋ: "n",
  œ: "oe",
  ŧ: "t",
  ς: "σ",
};

/**
 * Removes case, accents and the modifier letters that serve as apostrophes.
 * @param {string} text
 */
function normalizeText(text) {
  return text
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\p{M}\u02b9-\u02bf]/gu, "")
    .replace(/\p{L}/gu, (letter) => LETTER_FOLDINGS[letter] ?? letter);
}

/**
 * Splits `text` at spaces, at punctuation and between letters and digits.
 * @param {string} text
 */
function parsePhrases(text) {
  /** @type {Phrase[]} */
  const phrases = [];
  const tokenPattern = /(\d+)(?=(?:[ -]?(\p{L})(?![\p{L}\d'’-]))?)|[^\d\s\p{P}\p{Cf}]+/gu;
  for (const [token, digits, letter = ""] of normalizeText(text).matchAll(tokenPattern)) {
    let phrase = phrases.at(-1);
    if (!phrase || (!digits && phrase.numbers.length > 0)) {
      phrase = { words: [], numbers: [], letter: "" };
      phrases.push(phrase);
    }
    if (digits) phrase.numbers.push(Number(digits));
    else phrase.words.push(token);
    phrase.letter = letter;
  }
  return phrases;
}

/**
 * True if `prefix` starts at a word of `phrase`. It may span words, as "obrien" does in "O'Brien".
 * @param {Phrase} phrase
 * @param {string} prefix
 */
function hasPrefix({ words }, prefix) {
  return words.some((_, index) => words.slice(index).join("").startsWith(prefix));
}

/**
 * @param {Phrase} phrase
 * @param {string} text
 */
function hasText(phrase, text) {
  return phrase.words.some((word) => word.includes(text)) || hasPrefix(phrase, text);
}

/**
 * Returns the words and numbers of `text`, with single spaces around each.
 * @param {string} text
 */
function formatWords(text) {
  return ` ${(normalizeText(text).match(/\d+|[^\d\s\p{P}\p{Cf}]+/gu) ?? []).join(" ")} `;
}

/**
 * Returns 0 if each of `words` starts a word of the name, 1 if of any field, and otherwise 2.
 * @param {{namePhrases: Phrase[], phrases: Phrase[]}} record
 * @param {string[]} words
 */
function getRank({ namePhrases, phrases }, words) {
  const hasAllPrefixes = (/** @type {Phrase[]} */ field) =>
    words.every((word) => field.some((phrase) => hasPrefix(phrase, word)));
  return [hasAllPrefixes(namePhrases), hasAllPrefixes(phrases), true].indexOf(true);
}

/** Finds people by name, crew, role, division and radio number. */
export class SearchIndex {
  #records;

  /** @param {Person[]} roster */
  constructor(roster) {
    this.#records = roster.map(({ radio, name, crew, role, division = "" }) => ({
      radio,
      crewPhrases: parsePhrases(crew),
      namePhrases: parsePhrases(name),
      // "A" and "Division A" name the same division.
      division: formatWords(division).replace(/^ div(ision)? (?=.)/, " "),
      phrases: [name, crew, role, division, `Radio ${radio}`].flatMap(parsePhrases),
    }));
  }

  /**
   * Returns the matching radios: first those whose words start with the query's, then in the roster's
   * order. "division a" selects that whole division, in which any other words are searched.
   * @param {string} query
   */
  findRadios(query) {
    const [, before, after = ""] = /^(.*?) div(?:ision)?( .+)$/.exec(formatWords(query)) ?? [];
    const [division] = [...new Set(this.#records.map((record) => record.division))]
      .filter((name) => name.trim() !== "" && after.startsWith(name))
      .sort((first, second) => second.length - first.length);
    if (division === undefined) return this.#findMatches(this.#records, query);
    const members = this.#records.filter((record) => record.division === division);
    const remainder = `${before} ${after.slice(division.length)}`.trim();
    return remainder
      ? this.#findMatches(members, remainder)
      : new Set(members.map(({ radio }) => radio));
  }

  /**
   * Returns the radios of `records` that match every word and number of `query`. A number matches only a whole
   * number, so "engine 1" excludes "Engine 12". A crew's number precedes a number in another field,
   * so "crew 2" excludes "Pine Crew #2" if there is a Crew 2. Likewise, "crew 12a" and "crew 12"
   * exclude each other's crew.
   * @param {SearchRecord[]} records
   * @param {string} query
   */
  #findMatches(records, query) {
    const predicates = parsePhrases(query).flatMap((phrase) => this.#createPredicates(phrase));
    let matches = records.filter(
      ({ phrases }) =>
        predicates.length > 0 && predicates.every((predicate) => phrases.some(predicate)),
    );
    /** @type {(field: "phrases" | "crewPhrases", predicate: (phrase: Phrase) => boolean) => void} */
    const preferMatches = (field, predicate) => {
      const preferred = matches.filter((record) => record[field].some(predicate));
      if (preferred.length > 0) matches = preferred;
    };
    for (const { words, numbers, letter } of parsePhrases(query)) {
      const label = words.at(-1);
      if (letter) {
        preferMatches(
          "phrases",
          (phrase) => phrase.letter === letter && phrase.numbers.at(-1) === numbers.at(-1),
        );
      }
      if (label === undefined || numbers.length === 0) continue;
      const isCrew = (/** @type {Phrase} */ phrase) =>
        hasPrefix(phrase, label) && phrase.numbers[0] === numbers[0];
      preferMatches("crewPhrases", isCrew);
      preferMatches("crewPhrases", (phrase) => isCrew(phrase) && phrase.letter === letter);
    }
    const words = parsePhrases(query).flatMap((phrase) => phrase.words);
    const ranked = matches.map((record) => ({ radio: record.radio, rank: getRank(record, words) }));
    return new Set(
      ranked.sort((first, second) => first.rank - second.rank).map(({ radio }) => radio),
    );
  }

  /**
   * A word that precedes a number anywhere in the roster is a label, and binds the numbers after
   * it: "crew 12" excludes radio 12 of Crew 5. "smith 12" has no label, and finds Smith of Crew 12.
   * @param {Phrase} query
   * @returns {((phrase: Phrase) => boolean)[]}
   */
  #createPredicates({ words, numbers }) {
    const label = words.at(-1);
    const hasLabel = (/** @type {Phrase} */ phrase) =>
      label !== undefined && phrase.numbers.length > 0 && hasPrefix(phrase, label);
    const isBound = this.#records.some(({ phrases }) => phrases.some(hasLabel));
    return [
      ...words.map((word) => (/** @type {Phrase} */ phrase) => hasText(phrase, word)),
      ...numbers.map(
        (number, index) => (/** @type {Phrase} */ phrase) =>
          isBound
            ? hasLabel(phrase) && phrase.numbers[index] === number
            : phrase.numbers.includes(number),
      ),
    ];
  }
}

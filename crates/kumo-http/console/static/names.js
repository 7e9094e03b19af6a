// The known sites, members and items, for completion and for detecting a mistyped name.

import { getAllItems, getJson } from "./api.js";
import { createElement, getElement, setKey } from "./dom.js";
import { patchChildren } from "./redraw.js";

/** @typedef {"site" | "member" | "item"} NameKind */

const MAX_SUGGESTION_COUNT = 3;
const MIN_SIMILARITY = 0.3;
/** Items are too many to read, so only those that contain this many leading characters of a name are compared. */
const ITEM_SEARCH_LENGTH = 3;
/** @type {Record<NameKind, string[]>} */
const knownNames = { site: [], member: [], item: [] };

/** Reads the names from the node, and updates their `datalist`. @param {"site" | "member"} kind */
export async function refreshNames(kind) {
  const items = await getAllItems(`/v1/${kind}s`);
  setKnownNames(
    kind,
    items.map((item) => (kind === "site" ? item.site : item.name)),
  );
}

/** @param {NameKind} kind @param {string[]} names */
export function setKnownNames(kind, names) {
  knownNames[kind] = [...new Set(names)];
  const options = knownNames[kind].map((value) => setKey(createElement("option", { value }), value));
  patchChildren(getElement(`${kind}-names`), options);
}

/** @param {NameKind} kind @param {string} name */
export function isKnownName(kind, name) {
  return knownNames[kind].includes(name.normalize());
}

/** Trims `text`, unless it is a stored name with its spaces. @param {NameKind | undefined} kind @param {string} text */
export function trimName(kind, text) {
  return kind && isKnownName(kind, text) && text !== text.trim() ? text : text.trim();
}

/** Whether `name` is in the catalogue or in stock, or resembles no item that is. @param {string} name */
async function isPlausibleItem(name) {
  const queries = [
    { item: name, limit: 1 },
    { search: name },
    { search: [...name].slice(0, ITEM_SEARCH_LENGTH).join("") },
  ];
  const items = (await getJson("/v1/items", { search: name })).items.map(
    (/** @type {{item: string}} */ { item }) => item,
  );
  for (const query of queries) {
    const page = await getJson("/v1/stock", /** @type {any} */ (query));
    items.push(...page.items.map((/** @type {{item: string}} */ { item }) => item));
    if (items.includes(name.normalize())) return true;
  }
  setKnownNames("item", items);
  return suggestNames("item", name).length === 0;
}

/** Whether `name` is a member, a site with stock, a handoff or a task, or a plausible item. @param {NameKind} kind @param {string} name */
export async function isPlausibleName(kind, name) {
  if (isKnownName(kind, name)) return true;
  if (kind === "item") return isPlausibleItem(name);
  await refreshNames(kind);
  if (isKnownName(kind, name) || kind === "member") return isKnownName(kind, name);
  const pages = await Promise.all(
    ["handoffs", "tasks"].map((list) => getJson(`/v1/${list}`, { site: name, limit: 1 })),
  );
  return pages.some(({ items }) => items.length > 0);
}

/** @param {string} name */
function listBigrams(name) {
  const text = ` ${name.toLowerCase()} `;
  return new Set(Array.from({ length: text.length - 1 }, (_, index) => text.slice(index, index + 2)));
}

/** Returns the known names most similar to `name`, by the Dice coefficient. @param {NameKind} kind @param {string} name */
export function suggestNames(kind, name) {
  const bigrams = listBigrams(name);
  const measureSimilarity = (/** @type {Set<string>} */ other) =>
    (2 * [...other].filter((bigram) => bigrams.has(bigram)).length) / (bigrams.size + other.size);
  const isPartOf = (/** @type {string} */ candidate) => candidate.toLowerCase().includes(name.toLowerCase());
  return knownNames[kind]
    .map((candidate) => ({ candidate, similarity: measureSimilarity(listBigrams(candidate)) }))
    .filter(({ candidate, similarity }) => similarity >= MIN_SIMILARITY || (kind === "item" && isPartOf(candidate)))
    .sort((first, second) => second.similarity - first.similarity)
    .slice(0, MAX_SUGGESTION_COUNT)
    .map(({ candidate }) => candidate);
}

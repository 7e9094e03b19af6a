// The known sites and members, for completion and for detecting a mistyped name.

import { getAllItems, getJson } from "./api.js";
import { createElement, getElement, setKey } from "./dom.js";
import { patchChildren } from "./redraw.js";

/** @typedef {"site" | "member"} NameKind */

const MAX_SUGGESTION_COUNT = 3;
const MIN_SIMILARITY = 0.3;
/** @type {Record<NameKind, string[]>} */
const knownNames = { site: [], member: [] };

/** Reads the names from the node, and updates their `datalist`. @param {NameKind} kind */
export async function refreshNames(kind) {
  const items = await getAllItems(`/v1/${kind}s`);
  knownNames[kind] = items.map((item) => (kind === "site" ? item.site : item.name));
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

/** Whether `name` is a member, or a site with stock, a handoff or a task. @param {NameKind} kind @param {string} name */
export async function isNameInUse(kind, name) {
  if (isKnownName(kind, name)) return true;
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
  return knownNames[kind]
    .map((candidate) => ({ candidate, similarity: measureSimilarity(listBigrams(candidate)) }))
    .filter(({ similarity }) => similarity >= MIN_SIMILARITY)
    .sort((first, second) => second.similarity - first.similarity)
    .slice(0, MAX_SUGGESTION_COUNT)
    .map(({ candidate }) => candidate);
}

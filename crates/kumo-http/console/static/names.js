// The known sites, members and items, for completion and for detecting a mistyped name.

import { getAllItems, getJson } from "./api.js";
import { createElement, getElement, setKey } from "./dom.js";
/** @import {CatalogueItem, Status} from "./api.js" */
import { DETAIL_SEPARATOR, formatMessage } from "./i18n.js";
import { patchChildren } from "./redraw.js";
import { describeNotes, isolateName } from "./text.js";

/** @typedef {"site" | "member" | "item"} NameKind */

const MAX_SUGGESTION_COUNT = 3;
const MIN_SIMILARITY = 0.3;
/** Items are too many to read, so only those that contain this many leading characters of a name are compared. */
const ITEM_SEARCH_LENGTH = 3;
/** A shorter barcode could be a quantity. */
export const MIN_BARCODE_LENGTH = 8;
/** A longer quantity is taken for a barcode, whatever its check digit. */
const MAX_PLAUSIBLE_DIGIT_COUNT = 10;
const MAX_SEARCH_ROW_COUNT = 200;
const COMPLETION_DELAY_MS = 150;
/** The candidates for the last unknown item. @type {CatalogueItem[]} */
let similarItems = [];
/** The catalogue's name of each item that has been shown. @type {Map<string, string>} */
const itemNames = new Map();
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
  // The options for an item follow the text of its field.
  if (kind === "item") return;
  const options = knownNames[kind].map((value) => setKey(createElement("option", { value }), value));
  patchChildren(getElement(`${kind}-names`), options);
}

/** @param {NameKind} kind @param {string} name */
export function isKnownName(kind, name) {
  return knownNames[kind].includes(name.normalize());
}

/** Whether the node stores both texts as one name. @param {string} first @param {string} second */
export function isSameName(first, second) {
  const cleanName = (/** @type {string} */ name) =>
    name
      .replace(/\p{White_Space}/gu, " ")
      .replace(/[\p{Cc}\p{Default_Ignorable_Code_Point}]/gu, "")
      .replace(/ +/g, " ")
      .trim()
      .normalize();
  return first === second || cleanName(first) === cleanName(second);
}

/** Trims `text`, unless it is a stored name with its spaces. @param {NameKind | undefined} kind @param {string} text */
export function trimName(kind, text) {
  return kind && isKnownName(kind, text) && text !== text.trim() ? text : text.trim();
}

/** Returns the sites at which this member's outflows report goods that have left, instead of claiming them. @param {Status} status @returns {Promise<string[]>} */
export async function listOwnSites({ name, site, rules_version: rulesVersion }) {
  if ((rulesVersion ?? 0) < 5) return [];
  return (await getAllItems("/v1/site-rights")).find(({ member }) => member === name)?.sites ?? (site ? [site] : []);
}

/** @param {string} item @returns {Promise<CatalogueItem | undefined>} */
export async function findCatalogueItem(item) {
  return (await getJson("/v1/items", { item })).items[0];
}

/** Prepares `describeDetails`. @param {Record<string, any>[]} operations */
export async function loadItemNames(operations) {
  for (const { item } of operations) {
    if (item && !itemNames.has(item)) itemNames.set(item, (await findCatalogueItem(item))?.name ?? item);
  }
}

/** The name of the item of `operation`, and its notes. @param {Record<string, any>} operation */
export function describeDetails(operation) {
  const name = itemNames.get(operation.item);
  return [name !== operation.item && isolateName(name), describeNotes(operation)]
    .filter(Boolean)
    .join(DETAIL_SEPARATOR);
}

/** Whether the node refuses a name of `kind` that its catalogue lacks. @param {NameKind} kind */
export async function hasCatalogue(kind) {
  return (
    kind !== "member" && (await getJson(`/v1/${kind}s`)).items.some((/** @type {CatalogueItem} */ { name }) => name)
  );
}

/** Returns the code of the only item whose barcode or name is `text`, or else `text`. @param {string} text @returns {Promise<string>} */
export async function resolveItem(text) {
  if (text === "" || isKnownName("item", text) || (await findCatalogueItem(text))) return text;
  /** @type {CatalogueItem[]} */
  const entries = (await getJson("/v1/items", { search: text })).items;
  const matches = entries.filter(({ name, barcode }) => barcode === text || name?.toLowerCase() === text.toLowerCase());
  return matches.length === 1 && !(await hasStock(text)) ? matches[0].item : text;
}

/** Returns the code of the only site whose name in the catalogue is `text`, or else `text`. @param {string} text @returns {Promise<string>} */
export async function resolveSite(text) {
  if (isKnownName("site", text)) return text;
  const sites = await getAllItems("/v1/sites");
  const matches = sites.filter(({ name }) => name && isSameName(name.toLowerCase(), text.toLowerCase()));
  return matches.length === 1 && !sites.some(({ site }) => isSameName(site, text)) ? matches[0].site : text;
}

/** Whether a scanner has typed `quantity`. @param {number} [quantity] */
export async function isBarcode(quantity = 0) {
  const digits = String(quantity);
  if (digits.length < MIN_BARCODE_LENGTH) return false;
  return (await getJson("/v1/items", { search: digits })).items.some(
    (/** @type {CatalogueItem} */ { barcode }) => Number(barcode) === quantity,
  );
}

/** Whether `quantity` has the form of a GTIN, which may have lost leading zeros. */
export function resemblesBarcode(quantity = 0) {
  const digits = [...String(Math.abs(quantity))].map(Number).reverse();
  const checksum = digits.reduce((sum, digit, index) => sum + digit * (index % 2 === 0 ? 1 : 3), 0);
  return digits.length > MAX_PLAUSIBLE_DIGIT_COUNT || (digits.length >= MIN_BARCODE_LENGTH && checksum % 10 === 0);
}

/** @param {string} item */
async function hasStock(item) {
  return (await getJson("/v1/stock", { item, limit: 1 })).items.length > 0;
}

/** Returns the items of the catalogue, or else of the stock, that contain the words of `search`. @param {string} search @returns {Promise<CatalogueItem[]>} */
async function searchItems(search) {
  const path = (await hasCatalogue("item")) ? "/v1/items" : "/v1/stock";
  return (await getJson(path, { search, limit: MAX_SEARCH_ROW_COUNT })).items;
}

/** Offers matching items while the user types, and replaces a barcode or a name by its code. @param {HTMLInputElement} input */
export function completeItemName(input) {
  // Saving checks the name again, and reports a failure.
  const ignoreFailure = () => {};
  const showOptions = async (/** @type {string} */ text) => {
    if (text !== input.value) return;
    const entries = new Map((await searchItems(text)).map((entry) => [entry.item, entry]));
    const options = [...entries.values()].map(({ item, name }) =>
      setKey(createElement("option", { value: item }, name ?? ""), item),
    );
    if (text === input.value) patchChildren(getElement("item-names"), options);
  };
  input.oninput = () => {
    const text = input.value;
    setTimeout(() => showOptions(text).catch(ignoreFailure), COMPLETION_DELAY_MS);
  };
  input.onchange = async () => {
    const text = input.value;
    const item = await resolveItem(text).catch(() => text);
    if (text === input.value) input.value = item;
  };
}

/** Whether `name` is in the catalogue or in stock. Otherwise, it loads the candidates for suggestions. @param {string} name */
async function isPlausibleItem(name) {
  if ((await findCatalogueItem(name)) || (await hasStock(name))) return true;
  const candidates = await Promise.all([name, [...name].slice(0, ITEM_SEARCH_LENGTH).join("")].map(searchItems));
  similarItems = candidates.flat();
  return false;
}

/** Whether `name` is a member, a site with stock, a handoff or a task, or a known item. @param {NameKind} kind @param {string} name */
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
  const spellings =
    kind === "item"
      ? similarItems.flatMap((entry) => [
          [entry.item, entry.item],
          [entry.item, entry.name ?? ""],
        ])
      : knownNames[kind].map((text) => [text, text]);
  const candidates = spellings
    .map(([candidate, text]) => ({ candidate, text, similarity: measureSimilarity(listBigrams(text)) }))
    .filter(({ text, similarity }) => similarity >= MIN_SIMILARITY || (kind === "item" && isPartOf(text)))
    .sort((first, second) => second.similarity - first.similarity)
    .map(({ candidate }) => candidate);
  return [...new Set(candidates)].slice(0, MAX_SUGGESTION_COUNT);
}

/** Quotes a result of `suggestNames`, with the catalogue's name of an item. @param {NameKind} kind @param {string} suggestion */
export function describeSuggestion(kind, suggestion) {
  const name = kind === "item" && similarItems.find(({ item }) => item === suggestion)?.name;
  return `${formatMessage("common:title", { title: isolateName(suggestion) })}${name && name !== suggestion ? ` (${isolateName(name)})` : ""}`;
}

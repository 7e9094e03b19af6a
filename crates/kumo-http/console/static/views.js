// Joins one page of a list in the latest view with the same key range of the confirmed view.

/** @import {Query} from "./api.js" */
import { getAllItems, getJson } from "./api.js";

/** @typedef {(string | number)[]} Key */
/**
 * `value` is the latest row, or the confirmed one if unconfirmed entries have removed it. A row that they have
 * opened and closed is in neither view.
 *
 * @template Row
 * @typedef {{key: string, value: Row, latest: Row | undefined, confirmed: Row | undefined}} JoinedRow
 */

const PATHS_WITH_OPENED_ROWS = ["/v1/handoffs", "/v1/reservations", "/v1/tasks"];

/** Compares arrays lexicographically, and strings by code point, as the API sorts. @param {any} first @param {any} second @returns {number} */
function compareKeys(first, second) {
  if (typeof first === "number") return first - second;
  const listParts = (/** @type {any} */ key) =>
    typeof key === "string" ? [...key].map((character) => character.codePointAt(0)) : key;
  const [firstParts, secondParts] = [first, second].map(listParts);
  for (let index = 0; index < Math.min(firstParts.length, secondParts.length); index++) {
    const order = compareKeys(firstParts[index], secondParts[index]);
    if (order !== 0) return order;
  }
  return firstParts.length - secondParts.length;
}

/**
 * Returns `openedRows` under unique keys, without the last one of each name that is in `openRows`.
 *
 * @template Row
 * @param {Row[]} openedRows
 * @param {Row[]} openRows
 * @param {(row: Row) => Key} getKey
 * @returns {Map<string, Row>}
 */
function indexClosedRows(openedRows, openRows, getKey) {
  const [closedRows, useCounts] = [new Map(), new Map()];
  // The lines of a shipment share its name.
  const getName = (/** @type {any} */ row) => JSON.stringify([getKey(row), row.from, row.to, row.item, row.lot]);
  const getLastKey = (/** @type {Row} */ row) => `${getName(row)}${useCounts.get(getName(row))}`;
  for (const row of openedRows) {
    useCounts.set(getName(row), (useCounts.get(getName(row)) ?? 0) + 1);
    closedRows.set(getLastKey(row), row);
  }
  for (const row of openRows) closedRows.delete(getLastKey(row));
  return closedRows;
}

/**
 * Returns the rows of either view, from the cursor `query.after` to the last key that both responses cover.
 *
 * @template Row
 * @param {string} path
 * @param {Query} query
 * @param {(row: Row) => Key} getKey The list's sort key.
 * @param {(row: Row) => Key} getContent Distinguishes the rows that have had one name.
 * @returns {Promise<{rows: JoinedRow<Row>[], next: string | null}>}
 */
export async function readBothViews(path, query, getKey, getContent = () => []) {
  // This request is first, so that a row that is opened meanwhile does not appear as closed.
  /** @type {{items: Row[], next: string | null}} */
  const opened = PATHS_WITH_OPENED_ROWS.includes(path)
    ? await getJson(path, { ...query, opened: "true" })
    : { items: [], next: null };
  /** @type {{items: Row[], next: string | null, length: number, confirmed_length: number}} */
  const latest = await getJson(path, query);
  /** @type {typeof latest} */
  const confirmed =
    latest.length === latest.confirmed_length ? latest : await getJson(path, { ...query, view: "confirmed" });
  const [boundary] = [latest, confirmed, opened]
    .filter(({ next }) => next !== null)
    .map(({ items, next }) => ({ key: getKey(items[items.length - 1]), next }))
    .sort((first, second) => compareKeys(first.key, second.key));
  const indexRows = (/** @type {Row[]} */ rows) =>
    new Map(rows.map((row) => [JSON.stringify([getKey(row), getContent(row)]), row]));
  const [latestRows, confirmedRows] = [latest.items, confirmed.items].map(indexRows);
  const closedRows = indexClosedRows(opened.items, latest.items, getKey);
  const rows = [...new Map([...closedRows, ...confirmedRows, ...latestRows])]
    .map(([key, value]) => ({ key, value, latest: latestRows.get(key), confirmed: confirmedRows.get(key) }))
    .filter(({ value }) => !boundary || compareKeys(getKey(value), boundary.key) <= 0)
    .sort((first, second) => compareKeys(getKey(first.value), getKey(second.value)));
  return { rows, next: boundary?.next ?? null };
}

/**
 * Completes `rows` of a list whose filter is on a mutable field, and so may match a row in only one view.
 *
 * @template Row
 * @param {string} path
 * @param {JoinedRow<Row>[]} rows
 * @param {(row: Row) => Query} buildQuery Selects the row by immutable fields.
 * @param {(row: Row) => Key} getIdentity
 */
export async function loadMissingViews(path, rows, buildQuery, getIdentity) {
  for (const row of rows) {
    for (const view of /** @type {const} */ (["latest", "confirmed"])) {
      row[view] ??= (await getAllItems(path, { ...buildQuery(row.value), view })).find(
        (other) => compareKeys(getIdentity(other), getIdentity(row.value)) === 0,
      );
    }
  }
}

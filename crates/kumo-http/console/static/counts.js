// Orders counts and movements: it dates a slow count, and asks whether a movement preceded the last count.

import { getAllItems } from "./api.js";
import { getCurrentNode, refreshCurrentNode } from "./attempts.js";
import { getNodeTime, measureElapsedMs } from "./clock.js";
/** @import {Operation, Stock} from "./api.js" */
import { formatMessage } from "./i18n.js";
import { isSameName } from "./names.js";
import { describeItem, describeTime, isolateName } from "./text.js";

/** For this long after a count, the ledger flags a movement that the count may include. */
const RECORDING_MARGIN_MS = 13 * 60_000;
/** A write does not wait longer for the rows. Without the question, the ledger flags a row that is in doubt. */
const LOOKUP_TIMEOUT_MS = 2000;
/** A count or a retry is dated if it was entered longer ago. It is half of the delay that the ledger allows. */
export const MAX_UNDATED_AGE_MS = 5 * 60_000;
/** For each type of movement, the sign of its change at the site in each field. @type {Record<string, Record<string, number>>} */
const SITE_SIGNS = {
  "stock.receive": { site: 1 },
  "stock.issue": { site: -1 },
  "stock.adjust": { site: 1 },
  "stock.move": { from: -1, to: 1 },
  "handoff.offer": { from: -1 },
  "handoff.accept": { to: 1 },
  "handoff.cancel": { from: 1 },
  "shipment.dispatch": { from: -1 },
  "shipment.receive": { site: 1 },
};

/** @typedef {{site: string, item: string, lot: string, change: number}} Change */

/** The rows on the stock page, whose movements need no request before the write. @type {Stock[]} */
let shownRows = [];
window.addEventListener("hashchange", () => setShownRows([]));

/** @param {Stock[]} rows */
export function setShownRows(rows) {
  shownRows = rows;
}

/** @param {Stock[]} rows @param {Change} change */
function findRow(rows, { site, item, lot }) {
  return rows.find((row) => row.site === site && row.item === item && isSameName(row.lot, lot));
}

/** Returns at least the rows of `changes`. @param {Change[]} changes @returns {Promise<Stock[]>} */
async function readRows(changes) {
  if (changes.every((change) => findRow(shownRows, change))) return shownRows;
  return fetchRows(changes, AbortSignal.timeout(LOOKUP_TIMEOUT_MS)).catch(() => []);
}

/** @param {Change[]} changes @param {AbortSignal} [signal] @returns {Promise<Stock[]>} */
async function fetchRows(changes, signal) {
  const item = changes.every((change) => change.item === changes[0].item) ? changes[0].item : "";
  const readSite = (/** @type {string} */ site) =>
    getAllItems("/v1/stock", { site, item, instances: "true", emptied: "true" }, signal);
  return (await Promise.all([...new Set(changes.map(({ site }) => site))].map(readSite))).flat();
}

/** @param {Record<string, any>} body @returns {Operation[]} */
export function listOperations(body) {
  return body.entries ?? body.operations ?? [body];
}

/** Returns `body` with `time` on each movement or count that has none, or undefined if there is no such operation. @param {Record<string, any>} body @param {number} time */
export function dateMovements(body, time) {
  const datedBody = structuredClone(body);
  const movements = listOperations(datedBody).filter(
    (operation) => isUndatedMovement(operation) || (operation.type === "stock.count" && !operation.occurred_at),
  );
  for (const movement of movements) movement.occurred_at = new Date(time).toISOString();
  return movements.length > 0 ? datedBody : undefined;
}

/** Whether a row that a movement of `body` changes has been counted after `time`. @param {Record<string, any>} body @param {number} time @param {object} [row] As in `findCountQuestion`. */
export async function isCountedSince(body, time, row) {
  const changes = listUndatedChanges(listOperations(body), row);
  const rows = await fetchRows(changes);
  return changes.some((change) => Date.parse(findRow(rows, change)?.counted_at ?? "") > time);
}

/** @param {Operation} operation */
export function isUndatedMovement({ type, occurred_at: occurredAt }) {
  return type in SITE_SIGNS && !occurredAt;
}

/** @param {Operation} operation @returns {Change[]} */
function listChanges(operation) {
  return Object.entries(SITE_SIGNS[operation.type]).flatMap(([field, sign]) =>
    (operation.lines ?? [operation]).map((/** @type {any} */ { item, lot = "", quantity, delta }) => ({
      site: operation[field],
      item,
      lot,
      change: sign * (quantity ?? delta),
    })),
  );
}

/** @param {Operation[]} operations @param {object} [row] */
function listUndatedChanges(operations, row) {
  return operations.filter(isUndatedMovement).flatMap((operation) => listChanges({ ...row, ...operation }));
}

/**
 * Returns a question if the last count may include one of `operations`, with the `before_count` of each answer.
 *
 * @param {Operation[]} operations
 * @param {object} [handoff] The row with the sites and goods of an operation that only names its handoff.
 * @returns {Promise<{text: string, answers: Record<string, string[] | null>} | undefined>}
 */
export async function findCountQuestion(operations, handoff) {
  const changes = listUndatedChanges(operations, handoff);
  const allRows = await readRows(changes);
  const rows = changes.map((change) => {
    const row = findRow(allRows, change);
    const isRecent = Date.parse(row?.counted_at ?? "") > getNodeTime() - RECORDING_MARGIN_MS;
    return isRecent || row?.count_variance === change.change ? row : undefined;
  });
  const doubtfulRows = rows.filter((candidate, index) => {
    const [minimum, maximum] = candidate?.included_changes ?? [0, 0];
    const { change } = changes[index];
    return change !== 0 && (change === candidate?.count_variance || (minimum <= change && change <= maximum));
  });
  const row = doubtfulRows[0];
  if (!row?.counted_at) return undefined;
  // `before_count` covers every line at a site, and an empty one covers every line.
  const isWholeSiteCounted = changes.every(({ site }, index) => (site === row.site) === Boolean(rows[index]));
  const counts = (isWholeSiteCounted ? rows : doubtfulRows)
    .flatMap((counted) => (counted?.counted_at ? [{ ...counted, time: counted.counted_at }] : []))
    .sort((first, second) => Date.parse(first.time) - Date.parse(second.time));
  const [first, last] = [counts[0], counts[counts.length - 1]];
  const hasOneTime = first.time === last.time;
  const describeCount = (/** @type {typeof first} */ count) =>
    formatMessage("forms:itemWasCountedAtSiteOnTime", {
      item: describeItem(count),
      site: isolateName(count.site),
      time: describeTime(count.time),
    });
  const description = hasOneTime
    ? describeCount({ ...row, time: first.time })
    : formatMessage("forms:andLast", { first: describeCount(first), last: describeCount(last) });
  const [afterLabel, beforeLabel, unknownLabel] = hasOneTime
    ? [formatMessage("forms:afterCount"), formatMessage("forms:beforeCount"), formatMessage("forms:unknown")]
    : [
        formatMessage("forms:afterBothCounts"),
        formatMessage("forms:beforeBothCounts"),
        formatMessage("forms:betweenOrUnknown"),
      ];
  return {
    text: formatMessage("forms:whenDidTheseGoodsMove", { description }),
    answers: {
      [afterLabel]: [],
      ...(isWholeSiteCounted && { [beforeLabel]: [row.site] }),
      [isWholeSiteCounted ? unknownLabel : formatMessage("forms:beforeOrUnknown")]: null,
    },
  };
}

/** Returns when the figure was typed, by the node's clock, if its dialog has been open for long. @param {import("./writes.js").InputTimes} inputTimes */
export async function findCountTime({ openedAt, counted = openedAt }) {
  if ((getCurrentNode()?.rules_version ?? 0) < 5 || measureElapsedMs(openedAt) <= MAX_UNDATED_AGE_MS) return {};
  // The browser's clock may have been set since the last status.
  await refreshCurrentNode().catch(() => {});
  if (measureElapsedMs(openedAt) <= MAX_UNDATED_AGE_MS) return {};
  return { occurred_at: new Date(getNodeTime() - measureElapsedMs(counted)).toISOString() };
}

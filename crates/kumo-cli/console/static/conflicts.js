// The page that explains conflicts and corrects them.

/** @import {Conflict, HistoryItem, Operation, Stock} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
import { getJson } from "./api.js";
import { createActions, createBadge, createElement, createRowBadge, createTable, setKey } from "./dom.js";
import { describeItem, describeNotes, describeOperation, describeReason } from "./text.js";
import { readBothViews } from "./views.js";
import { createOperationButton } from "./writes.js";

const WITHDRAWAL_TYPES = ["stock.issue", "stock.move", "handoff.offer"];
/** Each conflict needs further requests, so its page is this many times shorter than the others. */
const LIMIT_DIVISOR = 5;

/**
 * Returns the operations that record a rejected movement of goods after all: the goods did leave, so
 * any shortfall is stock that the ledger lacked. It is empty for a conflict that moved no goods.
 *
 * @param {Conflict} conflict
 * @returns {Promise<Operation[]>}
 */
async function buildCorrection({ id, operation }) {
  /** @type {Operation[]} */
  const parts = operation.type === "batch" ? operation.operations : [operation];
  const movements = parts.filter(({ type }) => type === "stock.receive" || WITHDRAWAL_TYPES.includes(type));
  /** Unreserved quantity of each stock row, after the correction so far. @type {Map<string, number>} */
  const balances = new Map();
  const changeBalance = async (/** @type {string} */ site, /** @type {Operation} */ { item, lot = "" }, delta = 0) => {
    const key = JSON.stringify([site, item, lot]);
    /** @type {Stock[]} */
    const rows = balances.has(key) ? [] : (await getJson("/v1/stock", { site, item })).items;
    const row = rows.find((candidate) => candidate.lot === lot);
    const balance = (balances.get(key) ?? (row ? row.quantity - row.reserved : 0)) + delta;
    balances.set(key, Math.max(balance, 0));
    const note = `Correction of conflict ${id}`;
    return balance < 0 ? [{ type: "stock.adjust", site, item, lot, delta: -balance, note }] : [];
  };
  const correction = [];
  // A reservation belongs to the original writer, so the correction draws on unreserved stock.
  for (const { reservation: _, ...movement } of movements) {
    const delta = movement.type === "stock.receive" ? movement.quantity : -movement.quantity;
    correction.push(...(await changeBalance(movement.site ?? movement.from, movement, delta)), movement);
    if (movement.type === "stock.move") await changeBalance(movement.to, movement, movement.quantity);
  }
  return correction;
}

/** @param {Conflict} conflict */
async function renderCompetitors({ id }) {
  /** @type {{items: HistoryItem[], confirmed_length: number}} */
  const { items, confirmed_length: confirmedLength } = await getJson(`/v1/conflicts/${id}/competitors`, { limit: 3 });
  const rows = items.map(({ writer, operation, timestamp_ms: timestampMs, position }) => ({
    key: position,
    cells: [
      writer,
      describeOperation(operation),
      new Date(timestampMs).toLocaleString(),
      createBadge(position < confirmedLength ? "confirmed" : "tentative"),
    ],
  }));
  const emptyText = "This device's recent history has no competing entry.";
  return createTable(["Ordered first", "Entry", "Device's time", "State"], rows, emptyText);
}

/** @param {import("./views.js").JoinedRow<Conflict>} row */
async function renderConflict(row) {
  const conflict = row.value;
  if (!row.latest)
    return createElement("p", {}, `Closed: ${describeOperation(conflict.operation)} `, createRowBadge(row));
  const [competitors, correction] = await Promise.all([renderCompetitors(conflict), buildCorrection(conflict)]);
  const resolve = { type: "conflict.resolve", id: conflict.id };
  const shortfalls = correction
    .filter(({ type }) => type === "stock.adjust")
    .map(
      (adjustment) =>
        ` It first adds the missing ${adjustment.delta} × ${describeItem(adjustment)} at ${adjustment.site}.`,
    );
  const batch = { type: "batch", operations: [...correction, resolve] };
  const hasCorrection = correction.length > 0;
  return createElement(
    "article",
    {},
    createElement("h2", {}, `${conflict.writer}: ${describeOperation(conflict.operation)} `, createRowBadge(row)),
    createElement("p", {}, `The ledger rejected this because ${describeReason(conflict.reason)}.`),
    createElement("p", {}, describeNotes(conflict.operation)),
    competitors,
    createElement(
      "p",
      {},
      hasCorrection
        ? `If the goods did move, one step records that and closes the conflict.${shortfalls.join("")}`
        : "",
    ),
    createActions(
      hasCorrection ? createOperationButton("Record the movement", batch, { className: "primary" }) : "",
      createOperationButton("Close without a change", resolve, {
        title: `Close: ${describeOperation(conflict.operation)}`,
      }),
    ),
  );
}

/** @type {PageRenderer} */
export async function renderConflicts({ site, after, limit }) {
  const getKey = (/** @type {Conflict} */ { id }) => [id.split(":")[0], Number(id.split(":")[1])];
  const { rows, next } = await readBothViews("/v1/conflicts", { site, after, limit: limit / LIMIT_DIVISOR }, getKey);
  const elements = await Promise.all(rows.map(async (row) => setKey(await renderConflict(row), row.key)));
  return { elements: rows.length > 0 ? elements : [createElement("p", {}, "There is no conflict.")], next };
}

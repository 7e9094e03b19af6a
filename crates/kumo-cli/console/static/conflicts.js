// The page that shows groups of conflicts. The node computes each group's correction.

/** @import {Conflict, ConflictGroup, HistoryItem, Operation, Receipt, StockChange} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
/** @import {JoinedRow} from "./views.js" */
import { ApiError, getJson, postJson } from "./api.js";
import { addDetail, createActions, createBadge, createElement, createTable, setKey } from "./dom.js";
import { createHistoryRow, HISTORY_HEADINGS } from "./history.js";
import { recordWrite } from "./receipts.js";
import { describeItem, describeNotes, describeOperation, describeReason, isolateName } from "./text.js";
import { readBothViews } from "./views.js";
import { createWriteButton } from "./writes.js";

/** Each group needs a further request, so its page is this many times shorter than the others. */
const LIMIT_DIVISOR = 5;

/** @param {Conflict} conflict @param {Operation} operation */
function findTaskTitle(conflict, operation) {
  return conflict.tasks.find(({ task }) => task === operation.task)?.title ?? undefined;
}

/** Describes `operation`, a part of `conflict`, with the goods and titles that the node found. @param {Conflict} conflict @param {Operation} operation @returns {string} */
function describeConflict(conflict, operation = conflict.operation, unusedGoods = [...conflict.goods]) {
  if (operation.type === "batch") {
    return operation.operations
      .map((/** @type {Operation} */ part) => describeConflict(conflict, part, unusedGoods))
      .join("; ");
  }
  const goods = unusedGoods[0]?.type === operation.type ? unusedGoods.shift() : undefined;
  const title = findTaskTitle(conflict, operation);
  return describeOperation({ ...goods, site: goods?.from, title, ...operation });
}

/** @param {Conflict} conflict */
async function renderCompetitors(conflict) {
  try {
    /** @type {{items: HistoryItem[], confirmed_length: number}} */
    const page = await getJson(`/v1/conflicts/${conflict.id}/competitors`, { limit: 3 });
    const rows = page.items.map((entry) => {
      const operation = { title: findTaskTitle(conflict, entry.operation), ...entry.operation };
      return createHistoryRow({ ...entry, operation }, page.confirmed_length);
    });
    return createTable(HISTORY_HEADINGS, rows, "This device's recent history has no competing entry.");
  } catch (error) {
    // A device that started from a snapshot lacks that history, and can still correct the group.
    if (!(error instanceof ApiError)) throw error;
    return createElement("p", {}, `The competing entries are not available: ${error.message}`);
  }
}

/** @param {ConflictGroup} group */
function renderRelatedConflicts({ conflicts, conflict_count: conflictCount }) {
  if (conflictCount === 1) return [];
  const rows = conflicts.slice(1).map((conflict) => ({
    key: conflict.id,
    cells: [addDetail(describeConflict(conflict), describeNotes(conflict.operation)), conflict.writer],
  }));
  const listedText = conflicts.length < conflictCount ? `, of which ${rows.length} are listed` : "";
  return [
    createElement("h3", {}, `Rejected with it: ${(conflictCount - 1).toLocaleString()} more${listedText}`),
    createTable(["Entry", "Device"], rows, ""),
  ];
}

/** @param {StockChange} change */
function createChangeRow(change) {
  const remarks = [
    change.shortfall > 0 && `The ledger lacked ${change.shortfall.toLocaleString()}.`,
    change.reservation_shortfall > 0 && `${change.reservation_shortfall.toLocaleString()} reserved will be missing.`,
    change.needs_recount && "It will need a recount.",
  ];
  const after = addDetail(change.quantity_after.toLocaleString(), remarks.filter(Boolean).join(" "));
  return {
    key: [change.site, change.item, change.lot],
    cells: [change.site, describeItem(change), change.quantity_before.toLocaleString(), after],
  };
}

/** @param {string} label @param {ConflictGroup} group @param {"correct" | "resolve"} action */
function createGroupButton(label, group, action) {
  const title = `${label}: ${describeConflict(group.cause)}`;
  /** @type {import("./writes.js").Write["save"]} */
  const save = async (values, idempotencyKey) => {
    /** @type {{items: Receipt[]}} */
    const { items } = await postJson(`/v1/conflict-groups/${group.id}/${action}`, values, idempotencyKey);
    const receipt = items.find(({ reason }) => reason) ?? items.at(-1);
    if (!receipt) throw new ApiError(409, { code: "already_closed", message: "the conflict is already closed" });
    recordWrite(title, receipt);
  };
  return createWriteButton(label, { title, fields: [], save }, action === "correct" ? "primary" : "");
}

/** @param {JoinedRow<ConflictGroup>} row */
async function renderGroup({ value: group, latest, confirmed }) {
  const { cause, changes } = group;
  if (!latest)
    return createElement("p", {}, `Closed or regrouped: ${describeConflict(cause)} `, createBadge("tentative"));
  const badge = createBadge(latest.conflict_count === confirmed?.conflict_count ? "confirmed" : "tentative");
  const preview = [
    createElement("h3", {}, "If the goods did move, recording that gives"),
    createTable(["Site", "Item", "Now", "Afterwards"], changes.map(createChangeRow), ""),
  ];
  return createElement(
    "article",
    {},
    createElement("h2", {}, `${isolateName(cause.writer)}: ${describeConflict(cause)} `, badge),
    addDetail(`The ledger rejected this because ${describeReason(cause.reason)}.`, describeNotes(cause.operation)),
    createElement("h3", {}, "Ordered before it"),
    await renderCompetitors(cause),
    ...renderRelatedConflicts(group),
    ...(changes.length > 0 ? preview : []),
    setKey(
      createActions(
        changes.length > 0 ? createGroupButton("Record the movement", group, "correct") : "",
        createGroupButton("Close without a change", group, "resolve"),
      ),
      "actions",
    ),
  );
}

/** @type {PageRenderer} */
export async function renderConflicts(query) {
  const getKey = (/** @type {ConflictGroup} */ { id }) => [id.split(":")[0], Number(id.split(":")[1])];
  const { rows, next } = await readBothViews(
    "/v1/conflict-groups",
    { ...query, limit: query.limit / LIMIT_DIVISOR },
    getKey,
  );
  const elements = [];
  // The node limits concurrent history searches, so the groups are read one at a time.
  for (const row of rows) elements.push(setKey(await renderGroup(row), row.key));
  const emptyText = `There is no conflict${query.site || query.search || query.after ? " that matches" : ""}.`;
  return { elements: rows.length > 0 ? elements : [createElement("p", {}, emptyText)], next };
}

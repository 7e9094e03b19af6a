// The page that shows groups of conflicts. The node computes each group's correction.

import { getJson, MAX_PAGE_LIMIT } from "./api.js";
import { getCurrentNode } from "./attempts.js";
import {
  addDetail,
  createActions,
  createBadge,
  createButton,
  createElement,
  createName,
  createTable,
  setKey,
} from "./dom.js";
import { NOTE_FIELD } from "./fields.js";
import { createHistoryRow, HISTORY_HEADINGS, openListDialog, readSubjects } from "./history.js";
import { formatMessage, formatNumber } from "./i18n.js";
/** @import {Conflict, ConflictGroup, HistoryItem, Operation, OtherChange, StockChange} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
/** @import {JoinedRow} from "./views.js" */
import { describeDetails, loadItemNames } from "./names.js";
import { describeFailure, describeItem, describeOperation, describeReason, isolateName, joinClauses } from "./text.js";
import { readBothViews } from "./views.js";
import { loadReceiptNumbers, RECEIPT_TYPES } from "./waybills.js";
import { createOperationButton, createWriteButton, refreshPage } from "./writes.js";

/** Each group needs a further request, so its page is this many times shorter than the others. */
const LIMIT_DIVISOR = 5;
const INLINE_COMPETITOR_COUNT = 5;
const MOVEMENT_TYPE_PATTERN = /^(stock\.(receive|issue|move|adjust)$|handoff\.|shipment\.)/;
/** The number of conflicts to list, by the id of each group that the user has expanded. @type {Map<string, number>} */
const conflictLimits = new Map();

/** @typedef {{items: HistoryItem[], next: string | null, confirmed_length: number}} CompetitorPage */
/** The first page of competitors of each confirmed conflict, which is final. @type {Map<string, CompetitorPage>} */
const competitorCache = new Map();

/** @param {Conflict} conflict @param {Operation} operation */
function findTaskTitle(conflict, operation) {
  return conflict.tasks.find(({ task }) => task === operation.task)?.title ?? undefined;
}

/** Reads from history the titles of tasks that the view no longer has. @param {Conflict[]} conflicts */
async function loadTaskTitles(conflicts) {
  for (const { id, tasks } of conflicts.filter(({ tasks }) => tasks.some(({ title }) => title === null))) {
    const subjects = await readSubjects(id).catch(() => undefined);
    for (const task of tasks) task.title ??= subjects?.[task.task]?.title ?? null;
  }
}

/** Describes `operation`, a part of `conflict`, with the goods and titles that the node found. @param {Conflict} conflict @param {Operation} operation @returns {string} */
function describeConflict(conflict, operation = conflict.operation, unusedGoods = [...conflict.goods]) {
  if (operation.type === "batch") {
    return joinClauses(
      operation.operations.map((/** @type {Operation} */ part) => describeConflict(conflict, part, unusedGoods)),
    );
  }
  const goods =
    unusedGoods[0]?.type === operation.type
      ? unusedGoods.splice(0, (operation.lines ?? operation.observed_lots)?.length ?? 1)[0]
      : undefined;
  const title = findTaskTitle(conflict, operation);
  return describeOperation({ ...goods, site: goods?.from, title, ...operation });
}

/** @param {Conflict} conflict @param {CompetitorPage} page */
function createCompetitorTable(conflict, page) {
  const rows = page.items.map((entry) => {
    const operation = { title: findTaskTitle(conflict, entry.operation), ...entry.operation };
    return createHistoryRow({ ...entry, operation }, page.confirmed_length);
  });
  return createTable(HISTORY_HEADINGS, rows, formatMessage("conflicts:thereIsNoCompetingEntry"));
}

/** @param {Conflict} conflict */
function openCompetitors(conflict) {
  const title = formatMessage("conflicts:orderedBefore", { operation: describeConflict(conflict) });
  return openListDialog(title, formatMessage("conflicts:olderEntriesAreNotAvailable"), async (container, signal) => {
    const items = [];
    for (let after = ""; after !== null;) {
      const page = await getJson(`/v1/conflicts/${conflict.id}/competitors`, { after }, signal);
      items.push(...page.items);
      container.replaceChildren(createCompetitorTable(conflict, { ...page, items }));
      after = page.next;
    }
  });
}

/** Returns the name of the shipment if `operation` returns its goods to their source. @param {Operation} operation */
function getReturnedShipment({ type, handoff, shipment, site, from }) {
  if (type === "handoff.cancel") return handoff;
  return type === "shipment.receive" && site === from ? shipment : undefined;
}

/** From rules version 5 on, an acceptance can be recorded only once its cancellation is reversed. @param {Conflict} conflict @param {CompetitorPage} page */
function createReversalButtons({ operation }, page) {
  const isAcceptance = RECEIPT_TYPES.includes(operation.type) && !getReturnedShipment(operation);
  if (!isAcceptance || (getCurrentNode()?.rules_version ?? 0) < 5) return [];
  const cancellation = page.items.find(
    (entry) => !entry.reason && getReturnedShipment(entry.operation) === (operation.handoff ?? operation.shipment),
  );
  if (!cancellation) return [];
  const title = formatMessage("conflicts:goodsDidArrive");
  return [
    createOperationButton(title, { type: "entry.reverse", id: cancellation.id }, { title, fields: [NOTE_FIELD] }),
  ];
}

/** @param {Conflict} conflict @param {boolean} isConfirmed */
async function renderCompetitors(conflict, isConfirmed) {
  try {
    /** @type {CompetitorPage} */
    const page =
      competitorCache.get(conflict.id) ??
      (await getJson(`/v1/conflicts/${conflict.id}/competitors`, { limit: INLINE_COMPETITOR_COUNT }));
    if (isConfirmed) competitorCache.set(conflict.id, page);
    const moreButton = createButton(formatMessage("conflicts:searchOlderEntries"), () => openCompetitors(conflict));
    return createElement(
      "div",
      {},
      createCompetitorTable(conflict, page),
      createActions(...createReversalButtons(conflict, page), page.next === null ? "" : moreButton),
    );
  } catch (error) {
    // A device that started from a snapshot lacks that history, and can still correct the group.
    return createElement(
      "p",
      {},
      formatMessage("conflicts:competingEntriesAreNotAvailable", { cause: describeFailure(error) }),
    );
  }
}

/** @param {Conflict} conflict */
function hasMovement({ goods }) {
  return goods.some(({ type }) => MOVEMENT_TYPE_PATTERN.test(type));
}

/** @param {Conflict} conflict */
function createConflictRow(conflict) {
  const description = describeConflict(conflict);
  const createDecisionButton = (/** @type {string} */ label, /** @type {string} */ type) => {
    const title = `${label}: ${description}`;
    const buildRequest = () => ({ path: "/v1/operations", body: { type, id: conflict.id }, description: title });
    return createWriteButton(label, { title, fields: [], buildRequest });
  };
  const actions = createActions(
    hasMovement(conflict) ? createDecisionButton(formatMessage("conflicts:recordThisOne"), "conflict.correct") : "",
    createDecisionButton(formatMessage("conflicts:closeThisOne"), "conflict.resolve"),
  );
  return {
    key: conflict.id,
    cells: [addDetail(description, describeDetails(conflict.operation)), createName(conflict.writer), actions],
  };
}

/** Lists the conflicts of a group, each with its own decision. @param {ConflictGroup} group */
async function renderRelatedConflicts({ id, conflicts: firstConflicts, conflict_count: conflictCount }) {
  if (conflictCount === 1) return [];
  const limit = conflictLimits.get(id);
  /** @type {Conflict[]} */
  const conflicts = limit ? (await getJson(`/v1/conflict-groups/${id}/conflicts`, { limit })).items : firstConflicts;
  await loadTaskTitles(conflicts);
  const showMore = () => {
    conflictLimits.set(id, Math.min(conflicts.length * 5, MAX_PAGE_LIMIT));
    return refreshPage();
  };
  return [
    createElement("h3", {}, formatMessage("conflicts:rejectedWithIt", { quantity: conflictCount - 1 })),
    createTable(
      [formatMessage("common:entry"), formatMessage("common:device"), ""],
      conflicts.map(createConflictRow),
      "",
    ),
    conflicts.length < Math.min(conflictCount, MAX_PAGE_LIMIT)
      ? createButton(formatMessage("conflicts:showMore"), showMore)
      : "",
  ];
}

/** @param {StockChange} change */
function createChangeRow(change) {
  const remarks = [
    change.shortfall > 0 && formatMessage("common:ledgerLackedShortfall", { shortfall: change.shortfall }),
    change.reservation_shortfall > 0 &&
      formatMessage("conflicts:reservationShortfallReservedWillBeMissing", {
        reservationShortfall: change.reservation_shortfall,
      }),
    change.needs_recount && formatMessage("conflicts:itWillNeedRecount"),
  ];
  const after = addDetail(formatNumber(change.quantity_after), remarks.filter(Boolean).join(" "));
  return {
    key: [change.site, change.item, change.lot],
    cells: [createName(change.site), describeItem(change), formatNumber(change.quantity_before), after],
  };
}

/** @param {OtherChange} change @param {number} index */
function createOtherChangeRow(change, index) {
  const [name, to] = [change.name, change.to].map((text) => isolateName(text ?? ""));
  const details = {
    handoff: formatMessage("conflicts:inTransitToWaybillName", { to, name }),
    loss: formatMessage("conflicts:lostInTransit"),
    reservation: formatMessage("conflicts:reserved"),
  };
  const item = addDetail(describeItem(change), details[change.kind]);
  return {
    key: index,
    cells: [createName(change.site), item, formatNumber(change.quantity_before), formatNumber(change.quantity_after)],
  };
}

/** @param {string} label @param {ConflictGroup} group @param {"correct" | "resolve"} action */
function createGroupButton(label, group, action) {
  const title = `${label}: ${describeConflict(group.cause)}`;
  const buildRequest = () => ({
    path: `/v1/conflict-groups/${group.id}/${action}`,
    body: { instance: group.instance },
    description: title,
  });
  return createWriteButton(label, { title, fields: [], buildRequest }, action === "correct" ? "primary" : "");
}

/** @param {JoinedRow<ConflictGroup>} row */
async function renderGroup({ value: group, latest, confirmed }) {
  const { cause } = group;
  const operations = [cause, ...group.conflicts].map(({ operation }) => operation);
  await loadItemNames(operations);
  await loadReceiptNumbers(operations);
  await loadTaskTitles([cause]);
  const changes = [...group.changes.map(createChangeRow), ...(group.other_changes ?? []).map(createOtherChangeRow)];
  // A correction that changes no figure still decides how later entries of its shipment are matched.
  const isCorrectable =
    group.conflicts.some(hasMovement) ||
    (group.conflict_count > group.conflicts.length && changes.length > 0) ||
    [...group.changes, ...(group.other_changes ?? [])].some((row) => row.quantity_before !== row.quantity_after);
  const hasCount = group.conflicts.some(({ goods }) => goods.some(({ type }) => type === "stock.count"));
  if (!latest)
    return createElement(
      "p",
      {},
      formatMessage("conflicts:closedOrRegrouped", { operation: describeConflict(cause) }),
      " ",
      createBadge("tentative"),
    );
  const badge = createBadge(latest.conflict_count === confirmed?.conflict_count ? "confirmed" : "tentative");
  const preview = [
    createElement("h3", {}, formatMessage("conflicts:ifGoodsDidMoveRecordingThatGives")),
    createTable(
      [
        formatMessage("common:site"),
        formatMessage("common:item"),
        formatMessage("conflicts:now"),
        formatMessage("conflicts:afterwards"),
      ],
      changes,
      formatMessage("conflicts:noFigureChanges"),
    ),
    group.omitted_change_count
      ? createElement(
          "p",
          {},
          formatMessage("conflicts:furtherChangesNotListed", { omittedChangeCount: group.omitted_change_count }),
        )
      : "",
    group.needs_hub ? createElement("p", {}, formatMessage("conflicts:theseFiguresMayLackPartOfDelivery")) : "",
  ];
  return createElement(
    "article",
    {},
    createElement("h2", {}, `${isolateName(cause.writer)}: ${describeConflict(cause)} `, badge),
    addDetail(
      formatMessage("conflicts:ledgerRejectedThisBecauseCause", {
        cause: describeReason(cause.reason, cause.operation),
      }),
      describeDetails(cause.operation),
    ),
    createElement("h3", {}, formatMessage("conflicts:orderedBeforeIt")),
    await renderCompetitors(cause, confirmed !== undefined),
    ...(await renderRelatedConflicts(group)),
    ...(isCorrectable ? preview : []),
    !isCorrectable && hasCount ? createElement("p", {}, formatMessage("conflicts:noGoodsMoved")) : "",
    setKey(
      createActions(
        isCorrectable ? createGroupButton(formatMessage("conflicts:recordMovement"), group, "correct") : "",
        createGroupButton(formatMessage("conflicts:closeWithoutChange"), group, "resolve"),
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
    { ...query, instances: "true", limit: query.limit / LIMIT_DIVISOR },
    getKey,
  );
  const elements = [];
  // The node limits concurrent history searches, so the groups are read one at a time.
  for (const row of rows) elements.push(setKey(await renderGroup(row), row.key));
  const emptyText =
    query.site || query.search || query.after
      ? formatMessage("conflicts:thereIsNoConflictThatMatches")
      : formatMessage("conflicts:thereIsNoConflict");
  if (rows.length === 0) elements.push(createElement("p", {}, emptyText));
  // The tab counts the conflicts of every site.
  if (rows.length === 0 && query.site && (await getJson("/v1/conflicts", { limit: 1 })).items.length > 0)
    elements.push(createElement("p", { className: "remark" }, formatMessage("conflicts:filterHidesOpenConflicts")));
  return { elements, next };
}

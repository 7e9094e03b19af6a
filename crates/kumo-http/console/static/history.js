// The history page, and the stock card of one item at one site.

import { ApiError, getAllItems, getJson, readOperation } from "./api.js";
import { isCountLine, orderCardLines } from "./card_order.js";
import {
  addDetail,
  createActions,
  createBadge,
  createButton,
  createDialog,
  createElement,
  createName,
  createTable,
  createWarning,
} from "./dom.js";
import { createField, ITEM_FIELD, readFields, SITE_FIELD } from "./fields.js";
/** @import {HistoryItem, Operation} from "./api.js" */
/** @import {PageRenderer} from "./pages.js" */
import { DETAIL_SEPARATOR, formatMessage, formatNumber } from "./i18n.js";
import { createMistakeActions } from "./mistakes.js";
import { describeDetails, findCatalogueItem, loadItemNames, resolveItem } from "./names.js";
import { createOutcome } from "./receipts.js";
import { patchChildren } from "./redraw.js";
import {
  describeChange,
  describeFailure,
  describeNotes,
  describeOperation,
  describeTime,
  isolateName,
  paperNumbers,
} from "./text.js";
import { loadPaperNumbers, RECEIPT_TYPES } from "./waybills.js";
import { openDialog } from "./writes.js";

/**
 * @typedef {object} CardLine
 * @property {string} time
 * @property {string} writer
 * @property {string} status
 * @property {string} type
 * @property {string} lot
 * @property {string | null} other_site
 * @property {number} change
 * @property {number} balance
 * @property {number} lot_balance
 * @property {string} id
 * @property {boolean} [override_escrow] The console reads it from the line's entry.
 * @property {number} [counted]
 * @property {string} [shipment]
 * @property {string} [reason]
 * @property {string} [corrected_by]
 * @property {string} [reverses]
 * @property {string} [amends]
 * @typedef {{site: string, item: string, flaggedBy?: string, isProtected: boolean, createLineActions: (line: CardLine) => Node | string}} CardOptions
 */

export const HISTORY_HEADINGS = [
  formatMessage("common:entry"),
  formatMessage("common:device"),
  formatMessage("common:deviceTime"),
  formatMessage("common:state"),
  formatMessage("common:outcome"),
];
const CARD_PAGE_LINE_COUNT = 50;
const OUTFLOW_TYPES = ["stock.issue", "stock.move", "handoff.offer", "shipment.dispatch"];
/** @type {Record<string, string>} */
const MOVEMENT_LABELS = {
  "stock.receive": formatMessage("history:received"),
  "stock.issue": formatMessage("history:issued"),
  "stock.move": formatMessage("history:moved"),
  "stock.adjust": formatMessage("history:adjusted"),
  "stock.count": formatMessage("history:counted"),
  "handoff.offer": formatMessage("history:sent"),
  "handoff.accept": formatMessage("history:accepted"),
  "handoff.cancel": formatMessage("history:returned"),
  "shipment.dispatch": formatMessage("history:sent"),
  "shipment.receive": formatMessage("history:received"),
  "conflict.correct": formatMessage("history:corrected"),
  "conflict.resolve": formatMessage("history:reversed"),
  "entry.reverse": formatMessage("history:reversed"),
  "entry.amend": formatMessage("history:amended"),
  "stock.unexplained": formatMessage("history:notExplainedByHistory"),
  "stock.carried_forward": formatMessage("history:carriedForward"),
  "stock.shortfall": formatMessage("history:leftWithoutRecordedReceipt"),
};
/** The reasons that the console and the imports write. Any other is a user's text. */
const REASON_LABELS = new Map([
  ["expired", formatMessage("history:expired")],
  ["damaged", formatMessage("history:damaged")],
]);
/** The subjects of each entry that has been shown, by its id. @type {Map<string, Record<string, Operation>>} */
const subjectCache = new Map();

/** @param {CardLine} line @param {number} index @param {CardOptions} options */
function createCardRow(line, index, { flaggedBy, createLineActions }) {
  const site = isolateName(line.other_site ?? "");
  const otherSite =
    site && !line.amends
      ? line.change < 0
        ? formatMessage("history:toSite", { site })
        : formatMessage("history:fromSite", { site })
      : "";
  const lot = line.lot && formatMessage("history:lot", { lot: isolateName(line.lot) });
  const counted = line.counted === undefined ? "" : formatNumber(line.counted);
  const surplus = isCountLine(line) ? line.lot_balance - (line.counted ?? 0) : 0;
  const numbers = line.shipment ? [paperNumbers.get(line.shipment), line.shipment].filter(Boolean) : [];
  const details = [
    numbers.length > 0 &&
      formatMessage("history:waybillNumbers", {
        numbers: numbers.map((number) => isolateName(number)).join(DETAIL_SEPARATOR),
      }),
    line.reason && (REASON_LABELS.get(line.reason) ?? isolateName(line.reason)),
    describeNotes(line),
    line.corrected_by && formatMessage("history:recordedByCorrection"),
    surplus !== 0 && formatMessage("history:balanceDiffersFromCountByChange", { change: describeChange(surplus) }),
  ];
  const label = addDetail(
    [MOVEMENT_LABELS[line.type] ?? line.type, counted, otherSite, lot].filter(Boolean).join(" "),
    details.filter(Boolean).join(DETAIL_SEPARATOR),
  );
  if (line.id === flaggedBy) label.append(createWarning(formatMessage("history:causedRecount")));
  const cells = [
    label,
    describeChange(line.change),
    createElement("span", { className: "figure" }, `${formatNumber(line.balance)} `, createBadge(line.status)),
    createName(line.writer),
    line.time && describeTime(line.time),
    createLineActions(line),
  ];
  return { key: index, cells };
}

/** A card's line does not say whether it overrode a share. A pruned entry shows no override. @param {CardLine[]} lines */
function loadOverrides(lines) {
  const loadOverride = async (/** @type {CardLine} */ line) => {
    const operation = await readOperation(line.id).catch(() => undefined);
    line.override_escrow ??= (operation?.operations ?? [operation]).some(
      (/** @type {Operation | undefined} */ part) => part?.override_escrow,
    );
  };
  const outflows = lines.filter(({ type, change }) => change < 0 && OUTFLOW_TYPES.includes(type));
  return Promise.all(outflows.filter((line) => line.override_escrow === undefined).map(loadOverride));
}

/** Shows the first `lineCount` of `lines`. @param {HTMLElement} container @param {CardLine[]} lines @param {number} lineCount @param {CardOptions} options */
async function showCardLines(container, lines, lineCount, options) {
  if (options.isProtected) await loadOverrides(lines.slice(0, lineCount));
  const getSource = (/** @type {CardLine} */ line) =>
    RECEIPT_TYPES.includes(line.type) ? line.other_site : options.site;
  await loadPaperNumbers(
    lines.slice(0, lineCount).map((line) => ({ ...line, from: getSource(line), item: options.item })),
  );
  const rows = lines.slice(0, lineCount).map((line, index) => createCardRow(line, index, options));
  const headings = [
    formatMessage("common:entry"),
    formatMessage("history:change"),
    formatMessage("history:balanceOfAllLots"),
    formatMessage("common:device"),
    formatMessage("common:deviceTime"),
    "",
  ];
  const table = createTable(headings, rows, formatMessage("history:thisStockHasNeverChanged"));
  const moreButton = createButton(formatMessage("history:showOlder"), () =>
    showCardLines(container, lines, lineCount + CARD_PAGE_LINE_COUNT, options),
  );
  patchChildren(container, lineCount < lines.length ? [table, moreButton] : [table]);
}

/**
 * Opens a dialog that `fillContainer` loads. Closing it aborts the requests.
 *
 * @param {string} title
 * @param {string} failureText
 * @param {(container: HTMLElement, signal: AbortSignal) => Promise<void>} fillContainer
 */
export async function openListDialog(title, failureText, fillContainer) {
  const request = new AbortController();
  const [container, progress] = [createElement("div"), createElement("p", {}, formatMessage("history:loading"))];
  const dialog = createDialog(
    createElement("h2", {}, title),
    createActions(createButton(formatMessage("common:close"), () => dialog.close())),
    container,
    progress,
  );
  dialog.className = "wide";
  dialog.addEventListener("close", () => request.abort());
  openDialog(dialog);
  try {
    await fillContainer(container, request.signal);
    progress.remove();
  } catch (error) {
    progress.replaceWith(createElement("p", { role: "alert" }, `${failureText}: ${describeFailure(error)}`));
  }
}

/** @param {string} site @param {string} item @param {string} [flaggedBy] */
function openStockCard(site, item, flaggedBy) {
  const title = formatMessage("history:stockCardOfItemAtSite", { item: isolateName(item), site: isolateName(site) });
  return openListDialog(title, formatMessage("history:stockCardIsNotAvailable"), async (container, signal) => {
    const [lines, entry] = await Promise.all([
      getAllItems("/v1/stock-card", { site, item }, signal).then(orderCardLines),
      findCatalogueItem(item),
      loadItemNames([{ item }]),
    ]);
    container.before(createElement("p", {}, describeDetails({ item })));
    const reversedIds = new Set(lines.map(({ reverses }) => reverses));
    const reopenCard = () => {
      container.closest("dialog")?.close();
      openStockCard(site, item, flaggedBy);
    };
    const createLineActions = (/** @type {CardLine} */ line) => {
      if (reversedIds.has(line.id) && !line.reverses) return createWarning(formatMessage("history:isReversed"));
      const amendments = lines.filter(({ amends, lot }) => amends === line.id && lot === line.lot);
      const change = amendments.reduce((sum, amendment) => sum + amendment.change, line.change);
      const actions = createMistakeActions({ ...line, change }, { site, item, lines }, reopenCard);
      if (change === line.change) return actions;
      return createElement(
        "div",
        {},
        createWarning(formatMessage("history:amendedToQuantity", { quantity: Math.abs(change) })),
        actions,
      );
    };
    const options = { site, item, flaggedBy, isProtected: entry?.protected ?? false, createLineActions };
    await showCardLines(container, [...lines].reverse(), CARD_PAGE_LINE_COUNT, options);
  });
}

/** @param {string} site @param {string} item @param {string} [flaggedBy] The id of the entry to mark. */
export function createStockCardButton(site, item, flaggedBy) {
  return createButton(formatMessage("history:card"), () => openStockCard(site, item, flaggedBy));
}

/** The stock page has no row, and so no Card button, for stock that is used up. */
export function createCardSearchButton() {
  const fillContainer = async (/** @type {HTMLElement} */ container) => {
    const fields = [SITE_FIELD, ITEM_FIELD];
    const form = createElement(
      "form",
      { className: "fields" },
      ...fields.map(createField),
      createElement("button", {}, formatMessage("history:open")),
    );
    form.onsubmit = async (event) => {
      event.preventDefault();
      const { site, item } = readFields(form, fields);
      container.closest("dialog")?.close();
      // The card's own request reports a failure of the node.
      openStockCard(site, await resolveItem(item).catch(() => item));
    };
    container.append(form);
  };
  return createButton(formatMessage("history:findItemThatIsUsedUp"), () =>
    openListDialog(formatMessage("history:openStockCard"), "", fillContainer),
  );
}

/** Whether `operation` has only the name or id of what it acts on. @param {Operation} operation @returns {boolean} */
function needsSubjects({ operations, id, task, reservation, title, item, observed_operations: targets }) {
  return operations?.some(needsSubjects) ?? Boolean((id || task || reservation) && !(title || item || targets));
}

/** @param {HistoryItem[]} entries */
async function loadSubjects(entries) {
  const ids = entries
    .filter(({ id, operation }) => !subjectCache.has(id) && needsSubjects(operation))
    .map(({ id }) => id);
  if (ids.length === 0) return;
  for (const { id, subjects } of (await getJson("/v1/subjects", { ids: ids.join() })).items)
    subjectCache.set(id, subjects);
}

/** Returns the operations that the entry `id` refers to, by name or id. @param {string} id */
export async function readSubjects(id) {
  if (!subjectCache.has(id)) subjectCache.set(id, (await getJson("/v1/subjects", { ids: id })).items[0].subjects);
  return subjectCache.get(id);
}

/** @param {HistoryItem} entry @param {number} confirmedLength */
export function createHistoryRow(
  { id, position, writer, writer_key: writerKey, operation, timestamp_ms: timestampMs, reason },
  confirmedLength,
) {
  const cells = [
    addDetail(describeOperation(operation, subjectCache.get(id)), describeDetails(operation)),
    addDetail(
      createName(writer),
      writerKey ? formatMessage("history:keyWriterKey", { writerKey: isolateName(writerKey.slice(0, 8)) }) : "",
    ),
    describeTime(timestampMs),
    createBadge(position < confirmedLength ? "confirmed" : "tentative"),
    createOutcome(reason, operation),
  ];
  return { key: id, cells };
}

/**
 * Reads the `limit` entries before the position `end`, or fewer if the first of them are pruned.
 *
 * @param {number} end
 * @param {number} limit
 * @returns {Promise<{items: HistoryItem[], confirmed_length: number} | null>} Null if all are pruned.
 */
async function readHistoryBefore(end, limit) {
  try {
    const items = [];
    // A page ends early at the API's size limit.
    for (;;) {
      /** @type {number} */
      const remainingCount = limit - items.length;
      const page = await getJson("/v1/history", { from: end - remainingCount, limit: Math.max(remainingCount, 1) });
      items.push(...page.items);
      if (items.length >= limit || page.next === null) return { ...page, items };
    }
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "pruned")) throw error;
    return limit > 1 ? readHistoryBefore(end, Math.floor(limit / 2)) : null;
  }
}

/** Lists the operations of the member named `search`, newest first. @type {PageRenderer} */
async function renderWriterHistory({ search, after, limit }) {
  try {
    /** @type {{items: HistoryItem[], next: string | null, confirmed_length: number}} */
    const page = await getJson("/v1/history", { writer: search, descending: "true", after, limit });
    return { elements: [await createHistoryTable(page.items, page.confirmed_length)], next: page.next };
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "not_found")) throw error;
    return {
      elements: [
        createElement("p", {}, formatMessage("history:noDeviceIsNamedSearch", { search: isolateName(search) })),
      ],
      next: null,
    };
  }
}

/** @param {HistoryItem[]} entries @param {number} confirmedLength */
async function createHistoryTable(entries, confirmedLength) {
  const operations = entries.filter(({ kind }) => kind === "operation");
  await Promise.all([loadSubjects(operations), loadItemNames(operations.map(({ operation }) => operation))]);
  const rows = operations.map((entry) => createHistoryRow(entry, confirmedLength));
  return createTable(HISTORY_HEADINGS, rows, formatMessage("history:thisPageHasNoOperation"));
}

/** Lists operations, newest first. The cursor is the position of the previous page's oldest entry. @type {PageRenderer} */
export async function renderHistory(query, status) {
  if (query.search !== "") return renderWriterHistory(query, status);
  const { after, limit } = query;
  const end = after === "" ? status.length : Number(after);
  const page = await readHistoryBefore(end, Math.min(limit, end));
  if (!page)
    return { elements: [createElement("p", {}, formatMessage("history:thisDeviceHasNoOlderHistory"))], next: null };
  const table = await createHistoryTable([...page.items].reverse(), page.confirmed_length);
  return { elements: [table], next: page.items[0]?.position ? String(page.items[0].position) : null };
}

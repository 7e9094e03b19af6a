// The pages for stock, reservations, handoffs, losses and tasks.

/** @import {Handoff, HistoryItem, Operation, Reservation, Shipment, Status, Stock, Task} from "./api.js" */
/** @import {Field} from "./fields.js" */
import { createAcceptButton, createUnlistedAcceptButton } from "./accepting.js";
import { getAllItems, getJson, MAX_PAGE_LIMIT } from "./api.js";
import { isHeld } from "./attempts.js";
import { formatEarliestUtcDate } from "./clock.js";
import { findCountTime, listOperations, setShownRows } from "./counts.js";
import { createCloseButton, describeDispatchAge } from "./deliveries.js";
import {
  addDetail,
  createActions,
  createBadge,
  createElement,
  createFigure,
  createName,
  createRowBadge,
  createTable,
  createWarning,
  setKey,
} from "./dom.js";
import {
  EXPIRY_FIELD,
  InputError,
  ITEM_FIELD,
  LOT_FIELD,
  NOTE_FIELD,
  QUANTITY_FIELD,
  SITE_FIELD,
  TIME_FIELD,
} from "./fields.js";
import { createCardSearchButton, createStockCardButton } from "./history.js";
import { DETAIL_SEPARATOR, formatDate, formatList, formatMessage, formatNumber, hasMessage } from "./i18n.js";
import {
  checkExpiryOrder,
  checkLotSpellings,
  checkOwnReservations,
  createDisposeButton,
  createReturnButton,
  findShare,
  hasExpired,
  isShare,
  listOtherShares,
  listShares,
  proposeLots,
} from "./lots.js";
import { createReplacementButton } from "./matches.js";
import { isSameName, listOwnSites, setKnownNames } from "./names.js";
import { createReceiveButton } from "./receiving.js";
import { canAdminister } from "./signin.js";
import {
  describeGoods,
  describeItem,
  describeOperation,
  describeProduct,
  describeTime,
  isolateName,
  joinQuestions,
} from "./text.js";
import { loadMissingViews, readBothViews } from "./views.js";
import {
  addNamedShipments,
  addPaperNumber,
  canJoinReceipt,
  canReplaceReceipt,
  checkEarlyReceipts,
  checkWaybillNumber,
  isStrayReceipt,
} from "./waybills.js";
import { createOperationButton, createWriteButton } from "./writes.js";

/**
 * @typedef {{site: string, search: string, after: string, limit: number}} ListQuery
 * @typedef {(query: ListQuery, status: Status) => Promise<{elements: Node[], next: string | null}>} PageRenderer
 */

const STOCK_QUERY = { instances: "true", emptied: "true" };
/** @type {Field[]} */
const TRANSFER_FIELDS = [QUANTITY_FIELD, { name: "to", label: formatMessage("common:toSite"), nameKind: "site" }];

/** @param {{site: string, item: string, lot: string}} row */
function getStockKey({ site, item, lot }) {
  return [site, item, lot];
}

/** Says why `stock` needs a recount. @param {Stock} stock */
function describeRecount({ recount_reasons: reasons, shortfall, counted_at: countedAt }) {
  const texts = reasons?.map(({ code, message }) =>
    hasMessage(`recounts:${code}`) ? formatMessage(`recounts:${code}`) : message,
  ) ?? [formatMessage("stock:countWasConcurrentWithMovementOrRecords")];
  if (shortfall) texts.push(formatMessage("common:ledgerLackedShortfall", { shortfall }));
  if (countedAt) texts.push(formatMessage("stock:lastCountedOnTime", { time: describeTime(countedAt) }));
  return formatMessage("stock:causesCountItToClearThis", { causes: texts.join(" ") });
}

/** A figure that is in doubt has no "confirmed" badge. @param {Stock | undefined} latest @param {Stock | undefined} confirmed */
function createStockFigure(latest, confirmed) {
  const figure = createFigure(latest?.quantity ?? 0, confirmed?.quantity ?? 0, confirmed ? undefined : "tentative");
  if (latest?.needs_recount) figure.querySelector(".confirmed")?.remove();
  const warnings = [
    latest?.needs_recount && formatMessage("stock:needsRecount"),
    latest?.early_receipt_count && formatMessage("stock:receiptHasNoDispatchYet"),
    latest && isHeld(latest) && formatMessage("common:onHold"),
  ];
  const content = createElement("div", {}, figure, ...warnings.flatMap((text) => (text ? createWarning(text) : [])));
  return addDetail(content, latest?.needs_recount ? describeRecount(latest) : "");
}

/** @param {Stock} stock @param {Stock | undefined} latest @param {string[]} ownSites */
function createStockActions(stock, latest, ownSites) {
  const { site, item, lot } = stock;
  const goods = { item, lot, ...(ownSites.includes(site) && { completed: true }) };
  const shownQuantity = latest?.quantity ?? 0;
  const subject = formatMessage("common:itemAtSite", { item: describeItem({ item, lot }), site: isolateName(site) });
  const withdrawalButtons = [
    createOperationButton(
      formatMessage("stock:issue"),
      { type: "stock.issue", site, ...goods },
      {
        title: formatMessage("stock:issueStockSentence", { stock: subject }),
        fields: [QUANTITY_FIELD, NOTE_FIELD],
        findWarning: async ({ quantity }) =>
          joinQuestions(await checkOwnReservations(stock, quantity), await checkExpiryOrder(stock)),
      },
    ),
    createOperationButton(
      formatMessage("stock:move"),
      { type: "stock.move", from: site, ...goods },
      { title: formatMessage("stock:moveStock", { stock: subject }), fields: [...TRANSFER_FIELDS, NOTE_FIELD] },
    ),
    createOperationButton(
      formatMessage("stock:reserve"),
      { type: "stock.reserve", site, item, lot },
      {
        title: formatMessage("stock:reserveStock", { stock: subject }),
        fields: [
          QUANTITY_FIELD,
          { name: "holder", label: formatMessage("stock:forAnotherDevice"), isOptional: true, nameKind: "member" },
        ],
        generatedField: "reservation",
      },
    ),
    createOperationButton(
      formatMessage("stock:send"),
      { type: "handoff.offer", from: site, ...goods },
      {
        title: formatMessage("stock:sendStock", { stock: subject }),
        fields: [
          ...TRANSFER_FIELDS,
          { name: "handoff", label: formatMessage("common:waybill"), isOptional: true },
          NOTE_FIELD,
        ],
        generatedField: "handoff",
        findWarning: ({ handoff }) => checkWaybillNumber({ from: site, waybill: handoff }, handoff),
      },
    ),
  ];
  const countButton = createOperationButton(
    formatMessage("stock:count"),
    { type: "stock.count", site, item, lot, observed_quantity: shownQuantity, instance: latest?.instance },
    {
      title: formatMessage("stock:countStock", { stock: subject, shownQuantity }),
      fields: [{ name: "counted", label: formatMessage("stock:countedQuantity"), minimum: 0 }, NOTE_FIELD],
      completeValues: (_, inputTimes) => findCountTime(inputTimes),
    },
  );
  return createActions(
    ...(shownQuantity > 0 ? withdrawalButtons : []),
    shownQuantity > 0 && stock.held ? createReturnButton(stock) : "",
    shownQuantity > 0 && (stock.held || hasExpired(stock)) ? createDisposeButton(stock, ownSites) : "",
    countButton,
    createStockCardButton(site, item, latest?.flagged_by),
  );
}

/** @param {Stock} stock @param {Reservation[]} shares @param {Reservation[]} otherShares @param {Record<string, string>[]} sites */
function describeShare(stock, shares, otherShares, sites) {
  const share = findShare(stock, shares);
  const holders = otherShares
    .filter((other) => findShare(stock, [other]))
    .map(({ holder, quantity }) => `${isolateName(holder)} ${formatNumber(quantity)}`);
  const parts = [
    formatMessage("stock:protected"),
    share && formatMessage("stock:thisDeviceShare", { quantity: share.quantity }),
    holders.length > 0 && formatMessage("stock:otherShares", { holders: formatList(holders.sort()) }),
  ];
  const text = parts.filter(Boolean).join(". ");
  const { previous_escrow_owner: previousOwner, escrow_owner: owner } =
    sites.find(({ site }) => site === stock.site) ?? {};
  if (!previousOwner) return text;
  return formatMessage("stock:takesOverRefillsOnceHasReachedHub", {
    text,
    owner: isolateName(owner),
    previousOwner: isolateName(previousOwner),
  });
}

/** @param {boolean} isAdmin The node lets an admin's write replace a lot's date. */
export function createReceiveStockButton(isAdmin, label = formatMessage("stock:receiveStock"), className = "primary") {
  return createWriteButton(
    label,
    {
      title: formatMessage("stock:receiveStock"),
      fields: [SITE_FIELD, ITEM_FIELD, LOT_FIELD, QUANTITY_FIELD, EXPIRY_FIELD, NOTE_FIELD, TIME_FIELD],
      findWarning: async ({ item, lot, expires_on: expiresOn }) => {
        if (expiresOn && !lot) throw new InputError(formatMessage("stock:expiryDateNeedsLot"));
        const storedDate =
          isAdmin &&
          expiresOn &&
          (await getAllItems("/v1/lots", { item })).find((row) => isSameName(row.lot, lot))?.expires_on;
        if (storedDate && storedDate !== expiresOn)
          throw new InputError(
            formatMessage("stock:lotExpiresOnDate", { lot: isolateName(lot), date: formatDate(storedDate) }),
          );
        return joinQuestions(
          await checkLotSpellings([{ item, lot }]),
          expiresOn < formatEarliestUtcDate() &&
            formatMessage("stock:lotHasAlreadyExpiredOnDate", { date: formatDate(expiresOn) }),
        );
      },
      buildRequest: ({ expires_on: expiresOn, ...values }) => {
        const receipt = { type: "stock.receive", ...values };
        const expiry = { type: "lot.set", item: values.item, lot: values.lot, expires_on: expiresOn };
        const body = expiresOn ? { entries: [receipt, expiry] } : receipt;
        return { path: "/v1/operations", body, description: describeOperation(receipt) };
      },
    },
    className,
  );
}

/** @param {string[]} ownSites */
export function createIssueButton(ownSites) {
  return createWriteButton(
    formatMessage("stock:issueStock"),
    {
      title: formatMessage("stock:issueLotsThatExpireFirst"),
      fields: [SITE_FIELD, { ...ITEM_FIELD, hasFocus: true }, QUANTITY_FIELD, NOTE_FIELD, TIME_FIELD],
      completeValues: async ({ site, item, quantity }) => ({ lots: await proposeLots(site, item, quantity) }),
      findWarning: async ({ lots }) =>
        lots.some((/** @type {Stock} */ { lot }) => lot)
          ? formatMessage("stock:takeLots", { lots: formatList(lots.map(describeGoods), "conjunction") })
          : undefined,
      confirmationLabel: formatMessage("stock:issueTheseLots"),
      buildRequest: ({ lots, ...values }) => {
        const operations = lots.map((/** @type {Stock} */ { lot, quantity }) => ({
          type: "stock.issue",
          ...values,
          lot,
          quantity,
          ...(ownSites.includes(values.site) && { completed: true }),
        }));
        const body = operations.length === 1 ? operations[0] : { type: "batch", operations };
        return { path: "/v1/operations", body, description: describeOperation(body) };
      },
    },
    "primary",
  );
}

/** @type {PageRenderer} */
export async function renderStock(query, status) {
  const ownSites = await listOwnSites(status);
  const { rows, next } = await readBothViews("/v1/stock", { ...query, ...STOCK_QUERY }, (/** @type {Stock} */ row) =>
    getStockKey(row),
  );
  const shares = await listShares(rows.map(({ value }) => value));
  const otherShares = await listOtherShares(rows.map(({ value }) => value));
  const sites = rows.some(({ value }) => value.protected) ? await getAllItems("/v1/sites") : [];
  setShownRows(rows.map(({ value }) => value));
  setKnownNames(
    "item",
    rows.map(({ value }) => value.item),
  );
  const tableRows = rows.map(({ key, value, latest, confirmed }) => ({
    key,
    cells: [
      createName(value.site),
      addDetail(describeItem(value), describeProduct({ ...value, held: false })),
      addDetail(
        createStockFigure(latest, confirmed),
        value.protected ? describeShare(value, shares, otherShares, sites) : "",
      ),
      latest?.reserved || confirmed?.reserved ? createFigure(latest?.reserved ?? 0, confirmed?.reserved ?? 0) : "",
      createStockActions(value, latest, ownSites),
    ],
  }));
  const table = createTable(
    [
      formatMessage("common:site"),
      formatMessage("common:item"),
      formatMessage("common:onHand"),
      formatMessage("stock:reserved"),
      "",
    ],
    tableRows,
    formatMessage("stock:noStockMatches"),
  );
  table.classList.toggle(
    "named",
    rows.some(({ value }) => value.name),
  );
  return {
    elements: [
      createActions(
        createReceiveStockButton(canAdminister(status)),
        createIssueButton(ownSites),
        createReceiveButton(formatMessage("common:receiveWaybill"), ownSites),
      ),
      table,
      setKey(createActions(createCardSearchButton()), "card search"),
    ],
    next,
  };
}

/** @type {PageRenderer} */
export async function renderRecounts(query, status) {
  const ownSites = await listOwnSites(status);
  const getKey = (/** @type {Stock} */ row) => getStockKey(row);
  const { rows, next } = await readBothViews(
    "/v1/stock",
    { ...query, instances: "true", needs_recount: "true" },
    getKey,
  );
  await loadMissingViews("/v1/stock", rows, ({ site, item }) => ({ site, item, ...STOCK_QUERY }), getKey);
  const tableRows = rows.map(({ key, value, latest, confirmed }) => ({
    key,
    cells: [
      createName(value.site),
      describeItem(value),
      addDetail(createStockFigure(latest, confirmed), latest?.needs_recount ? "" : formatMessage("stock:counted")),
      createStockActions(value, latest, ownSites),
    ],
  }));
  const table = createTable(
    [formatMessage("common:site"), formatMessage("common:item"), formatMessage("stock:estimate"), ""],
    tableRows,
    formatMessage("stock:noRowThatNeedsRecountMatches"),
  );
  // The tab counts the rows of every site.
  const hasHiddenRows =
    rows.length === 0 &&
    query.site &&
    (await getJson("/v1/stock", { needs_recount: "true", limit: 1 })).items.length > 0;
  const hint = createElement("p", { className: "remark" }, formatMessage("stock:filterHidesRowsThatNeedRecount"));
  return { elements: hasHiddenRows ? [table, hint] : [table], next };
}

/** @param {Reservation} row @param {Status} status */
function createReservationActions(row, status) {
  const { reservation, instance, site, item, lot } = row;
  const isOwn = row.holder === status.name;
  if (!isOwn && !status.roles.includes("admin")) return "";
  const issueButton = createOperationButton(
    formatMessage("stock:issue"),
    { type: "stock.issue", reservation, instance, site, item, lot },
    {
      title: formatMessage("stock:issueReservedItemAtSite", { item: describeItem(row), site: isolateName(site) }),
      fields: [QUANTITY_FIELD, NOTE_FIELD],
    },
  );
  const releaseButton = createOperationButton(
    formatMessage("stock:release"),
    { type: "stock.release", reservation, instance },
    {
      row,
      findWarning: async () =>
        isShare(row)
          ? formatMessage("stock:thisIsShareOfProtectedStock", { holder: isolateName(row.holder) })
          : undefined,
    },
  );
  return createActions(isOwn ? issueButton : "", releaseButton);
}

/**
 * Returns the tentative amendments and reversals of this device. One that returns goods to a reservation does so only
 * if they are still on hand after the merge.
 *
 * @param {Status} status
 * @returns {Promise<Operation[]>}
 */
async function listTentativeCorrections({ name, confirmed_length: from }) {
  /** @type {HistoryItem[]} */
  const entries = await getAllItems("/v1/history", { writer: name ?? "", from });
  return entries
    .flatMap(({ operation, reason }) => (operation && !reason ? listOperations(operation) : []))
    .filter(({ type }) => ["entry.amend", "entry.reverse"].includes(type));
}

/** @type {PageRenderer} */
export async function renderReservations(query, status) {
  const getKey = (/** @type {Reservation} */ row) => [row.reservation];
  const { rows, next } = await readBothViews("/v1/reservations", { ...query, instances: "true" }, getKey, (row) => [
    row.instance,
  ]);
  const corrections = rows.some(({ latest }) => latest?.holder === status.name)
    ? await listTentativeCorrections(status)
    : [];
  const tableRows = rows.map(({ key, value, latest, confirmed }) => {
    const isGuaranteed =
      latest?.holder === status.name &&
      confirmed &&
      corrections.every(({ item = latest.item }) => item !== latest.item) &&
      latest.quantity <= confirmed.quantity &&
      !latest.shortfall &&
      !confirmed.shortfall;
    const figure = createFigure(
      latest?.quantity ?? 0,
      confirmed?.quantity ?? 0,
      isGuaranteed ? "guaranteed" : confirmed ? undefined : "tentative",
    );
    const actions = latest ? createReservationActions(latest, status) : "";
    return {
      key,
      cells: [
        createName(value.site),
        describeItem(value),
        createName(value.holder),
        createElement(
          "div",
          {},
          figure,
          latest?.shortfall
            ? createWarning(formatMessage("stock:shortfallMissingFromShelf", { shortfall: latest.shortfall }))
            : "",
        ),
        actions,
      ],
    };
  });
  const table = createTable(
    [
      formatMessage("common:site"),
      formatMessage("common:item"),
      formatMessage("stock:holder"),
      formatMessage("stock:remaining"),
      "",
    ],
    tableRows,
    formatMessage("stock:noOpenReservationMatches"),
  );
  return { elements: [table], next };
}

/** @param {Handoff} row @param {Handoff[]} strayReceipts @param {number} rulesVersion */
function createHandoffActions(row, strayReceipts, rulesVersion) {
  const { handoff, instance } = row;
  return createActions(
    createAcceptButton(row, rulesVersion),
    rulesVersion >= 5 ? createCloseButton(handoff, row.waybill, row) : "",
    createOperationButton(
      formatMessage("stock:cancelHandoff"),
      { type: "handoff.cancel", handoff, instance },
      { row, fields: [NOTE_FIELD], findWarning: () => checkEarlyReceipts([row]) },
    ),
    ...strayReceipts
      .filter((receipt) => canJoinReceipt(receipt, row))
      .map(({ handoff: receipt }) =>
        createOperationButton(
          formatMessage("common:matchWithReceipt", { receipt: isolateName(receipt) }),
          { type: "shipment.join", shipment: handoff, receipt },
          { fields: [NOTE_FIELD] },
        ),
      ),
    ...strayReceipts
      .filter((receipt) => canReplaceReceipt(receipt, row))
      .map((receipt) => createReplacementButton(receipt, row, "", row.waybill)),
  );
}

/** @param {string} path @param {import("./api.js").Query} query @param {(row: Handoff) => Node | string} createRowActions @param {Handoff[]} earlyReceipts @param {Shipment[]} shipments They have the paper numbers. */
async function readHandoffRows(path, query, createRowActions, earlyReceipts = [], shipments = []) {
  const describeWaybill = (/** @type {Handoff} */ row) => {
    const { waybill, handoff } = addPaperNumber(row, shipments);
    const age = describeDispatchAge(shipments.find(({ shipment }) => shipment === handoff)?.dispatched_on);
    return formatMessage("common:waybillWaybill", {
      waybill: [isolateName(waybill), isolateName(handoff), age].filter(Boolean).join(DETAIL_SEPARATOR),
    });
  };
  const getKey = (/** @type {Handoff} */ row) => [row.handoff];
  const { rows, next } = await readBothViews(path, query, getKey, (row) => [
    row.from,
    row.to,
    row.item,
    row.lot,
    row.instance ?? 0,
  ]);
  const tableRows = rows.map(({ key, value, latest, confirmed }) => ({
    key,
    cells: [
      createName(value.from),
      createName(value.to),
      createElement(
        "div",
        {},
        addDetail(describeItem(value), describeWaybill(value)),
        earlyReceipts.some((receipt) => isStrayReceipt(receipt, addPaperNumber(value, shipments)))
          ? createWarning(formatMessage("stock:mayBeAcceptedAlready"))
          : "",
      ),
      createFigure(latest?.quantity ?? 0, confirmed?.quantity ?? 0, confirmed ? undefined : "tentative"),
      latest ? createRowActions(addPaperNumber(latest, shipments)) : "",
    ],
  }));
  return { tableRows, next, latestRows: rows.flatMap(({ latest }) => latest ?? []) };
}

/** @type {PageRenderer} */
export async function renderHandoffs(query, status) {
  const rulesVersion = status.rules_version ?? 0;
  const earlyReceipts = await readHandoffRows("/v1/early-receipts", { limit: MAX_PAGE_LIMIT }, () => "");
  const receipts = await addNamedShipments(earlyReceipts.latestRows);
  const { tableRows, next } = await readHandoffRows(
    "/v1/handoffs",
    { ...query, instances: "true" },
    (row) => createHandoffActions(row, rulesVersion < 5 ? [] : receipts, rulesVersion),
    receipts,
    (await getJson("/v1/shipments", query)).items,
  );
  const emptyText =
    query.site || query.search || query.after
      ? formatMessage("stock:nothingIsInTransitThatMatches")
      : formatMessage("stock:nothingIsInTransit");
  const elements = [
    createActions(createUnlistedAcceptButton(rulesVersion)),
    createTable(
      [
        formatMessage("stock:from"),
        formatMessage("stock:to"),
        formatMessage("common:item"),
        formatMessage("common:inTransit"),
        "",
      ],
      tableRows,
      emptyText,
    ),
  ];
  if (earlyReceipts.tableRows.length > 0) {
    elements.push(
      createElement("h2", {}, formatMessage("stock:acceptedBeforeSenderEntryHasArrived")),
      createTable(
        [
          formatMessage("stock:from"),
          formatMessage("stock:to"),
          formatMessage("common:item"),
          formatMessage("stock:accepted"),
          "",
        ],
        earlyReceipts.tableRows,
        "",
      ),
    );
  }
  return { elements, next };
}

/** @type {PageRenderer} */
export async function renderLosses(query) {
  const getKey = (/** @type {Omit<Stock, "reserved">} */ row) => getStockKey(row);
  const { rows, next } = await readBothViews("/v1/losses", query, getKey);
  const tableRows = rows.map(({ key, value, latest, confirmed }) => ({
    key,
    cells: [
      createName(value.site),
      describeItem(value),
      createFigure(latest?.quantity ?? 0, confirmed?.quantity ?? 0),
      createActions(createStockCardButton(value.site, value.item)),
    ],
  }));
  return {
    elements: [
      createTable(
        [formatMessage("stock:destination"), formatMessage("common:item"), formatMessage("stock:lostInTransit"), ""],
        tableRows,
        formatMessage("stock:noLossMatches"),
      ),
    ],
    next,
  };
}

/** @param {Task} row @param {Status} status */
function createTaskActions(row, status) {
  const { task, instance, owner, title } = row;
  if (owner === null)
    return createActions(
      createOperationButton(formatMessage("stock:claim"), { type: "task.claim", task, instance }, { row }),
    );
  if (owner !== status.name && !status.roles.includes("admin")) return "";
  return createActions(
    createOperationButton(
      formatMessage("stock:complete"),
      { type: "task.complete", task, instance },
      { row, fields: [NOTE_FIELD] },
    ),
    createOperationButton(
      formatMessage("stock:passOn"),
      { type: "task.handoff", task, instance },
      {
        row,
        title: formatMessage("stock:passOnTitle", { title: isolateName(title) }),
        fields: [{ name: "to", label: formatMessage("stock:toDevice"), nameKind: "member" }],
      },
    ),
    createOperationButton(formatMessage("stock:release"), { type: "task.release", task, instance }, { row }),
  );
}

/** @type {PageRenderer} */
export async function renderTasks(query, status) {
  const getKey = (/** @type {Task} */ row) => [row.task];
  const { rows, next } = await readBothViews("/v1/tasks", { ...query, instances: "true" }, getKey, (row) => [
    row.instance,
  ]);
  if (query.search !== "") {
    // The search includes the owner. The prefix of the title bounds the length of the URL.
    const buildQuery = (/** @type {Task} */ { site, title }) => ({
      site,
      search: [...title].slice(0, 100).join(""),
      instances: "true",
    });
    await loadMissingViews("/v1/tasks", rows, buildQuery, (row) => [row.task, row.instance]);
  }
  const tableRows = rows.map((row) => ({
    key: row.key,
    cells: [
      createName(row.value.title),
      createName(row.value.site),
      row.latest
        ? createName(row.latest.owner ?? "") || formatMessage("stock:unclaimed")
        : formatMessage("stock:completed"),
      row.confirmed ? createRowBadge(row) : createBadge("tentative"),
      row.latest ? createTaskActions(row.latest, status) : "",
    ],
  }));
  const createTaskButton = createOperationButton(
    formatMessage("stock:newTask"),
    { type: "task.create" },
    {
      title: formatMessage("stock:newTask"),
      fields: [SITE_FIELD, { name: "title", label: formatMessage("stock:title") }],
      generatedField: "task",
      className: "primary",
    },
  );
  const table = createTable(
    [
      formatMessage("stock:task"),
      formatMessage("common:site"),
      formatMessage("stock:owner"),
      formatMessage("common:state"),
      "",
    ],
    tableRows,
    formatMessage("stock:noOpenTaskMatches"),
  );
  return { elements: [createActions(createTaskButton), table], next };
}

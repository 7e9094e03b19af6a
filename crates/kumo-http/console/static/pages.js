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
import { describeItem, describeOperation, describeProduct, describeTime, isolateName, joinQuestions } from "./text.js";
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
const TRANSFER_FIELDS = [QUANTITY_FIELD, { name: "to", label: "To site", nameKind: "site" }];

/** @param {{site: string, item: string, lot: string}} row */
function getStockKey({ site, item, lot }) {
  return [site, item, lot];
}

/** Says why `stock` needs a recount. @param {Stock} stock */
function describeRecount({ recount_reasons: reasons, shortfall, counted_at: countedAt }) {
  const texts = reasons?.map(({ message }) => message) ?? [
    "A count was concurrent with a movement, or the records of a shipment or correction disagree. The card shows them.",
  ];
  if (shortfall) texts.push(`The ledger lacked ${shortfall.toLocaleString()}.`);
  if (countedAt) texts.push(`Last counted on ${describeTime(countedAt)}.`);
  return `${texts.join(" ")} Count it to clear this.`;
}

/** A figure that is in doubt has no "confirmed" badge. @param {Stock | undefined} latest @param {Stock | undefined} confirmed */
function createStockFigure(latest, confirmed) {
  const figure = createFigure(latest?.quantity ?? 0, confirmed?.quantity ?? 0, confirmed ? undefined : "tentative");
  if (latest?.needs_recount) figure.querySelector(".confirmed")?.remove();
  const warnings = [
    latest?.needs_recount && "needs a recount",
    latest?.early_receipt_count && "a receipt has no dispatch yet",
    latest && isHeld(latest) && "on hold",
  ];
  const content = createElement("div", {}, figure, ...warnings.flatMap((text) => (text ? createWarning(text) : [])));
  return addDetail(content, latest?.needs_recount ? describeRecount(latest) : "");
}

/** @param {Stock} stock @param {Stock | undefined} latest @param {string[]} ownSites */
function createStockActions(stock, latest, ownSites) {
  const { site, item, lot } = stock;
  const goods = { item, lot, ...(ownSites.includes(site) && { completed: true }) };
  const shownQuantity = latest?.quantity ?? 0;
  const subject = `${describeItem({ item, lot })} at ${isolateName(site)}`;
  const withdrawalButtons = [
    createOperationButton(
      "Issue",
      { type: "stock.issue", site, ...goods },
      {
        title: `Issue ${subject}`,
        fields: [QUANTITY_FIELD, NOTE_FIELD],
        findWarning: async ({ quantity }) =>
          joinQuestions(await checkOwnReservations(stock, quantity), await checkExpiryOrder(stock)),
      },
    ),
    createOperationButton(
      "Move",
      { type: "stock.move", from: site, ...goods },
      { title: `Move ${subject}`, fields: [...TRANSFER_FIELDS, NOTE_FIELD] },
    ),
    createOperationButton(
      "Reserve",
      { type: "stock.reserve", site, item, lot },
      {
        title: `Reserve ${subject}`,
        fields: [QUANTITY_FIELD, { name: "holder", label: "For another device", isOptional: true, nameKind: "member" }],
        generatedField: "reservation",
      },
    ),
    createOperationButton(
      "Send",
      { type: "handoff.offer", from: site, ...goods },
      {
        title: `Send ${subject}, to be accepted on arrival`,
        fields: [...TRANSFER_FIELDS, { name: "handoff", label: "Waybill", isOptional: true }, NOTE_FIELD],
        generatedField: "handoff",
        findWarning: ({ handoff }) => checkWaybillNumber({ from: site, waybill: handoff }, handoff),
      },
    ),
  ];
  const countButton = createOperationButton(
    "Count",
    { type: "stock.count", site, item, lot, observed_quantity: shownQuantity, instance: latest?.instance },
    {
      title: `Count ${subject}: ${shownQuantity.toLocaleString()} in the ledger`,
      fields: [{ name: "counted", label: "Counted quantity", minimum: 0 }, NOTE_FIELD],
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
    .map(({ holder, quantity }) => `${isolateName(holder)} ${quantity.toLocaleString()}`);
  const parts = [
    "Protected",
    share && `This device's share: ${share.quantity.toLocaleString()}`,
    holders.length > 0 && `Other shares: ${holders.sort().join(", ")}`,
  ];
  const text = parts.filter(Boolean).join(". ");
  const { previous_escrow_owner: previousOwner, escrow_owner: owner } =
    sites.find(({ site }) => site === stock.site) ?? {};
  if (!previousOwner) return text;
  return `${text}. ${isolateName(owner)} takes over the refills once ${isolateName(previousOwner)} has reached a hub`;
}

/** @param {boolean} isAdmin The node lets an admin's write replace a lot's date. */
function createReceiveStockButton(isAdmin) {
  return createWriteButton(
    "Receive stock",
    {
      title: "Receive stock",
      fields: [SITE_FIELD, ITEM_FIELD, LOT_FIELD, QUANTITY_FIELD, EXPIRY_FIELD, NOTE_FIELD, TIME_FIELD],
      findWarning: async ({ item, lot, expires_on: expiresOn }) => {
        if (expiresOn && !lot) throw new InputError("an expiry date needs a lot");
        const storedDate =
          isAdmin &&
          expiresOn &&
          (await getAllItems("/v1/lots", { item })).find((row) => isSameName(row.lot, lot))?.expires_on;
        if (storedDate && storedDate !== expiresOn)
          throw new InputError(
            `lot ${isolateName(lot)} expires on ${storedDate}; correct the date, or change it for every site under Lots`,
          );
        return joinQuestions(
          await checkLotSpellings([{ item, lot }]),
          expiresOn < formatEarliestUtcDate() && `The lot has already expired, on ${expiresOn}.`,
        );
      },
      buildRequest: ({ expires_on: expiresOn, ...values }) => {
        const receipt = { type: "stock.receive", ...values };
        const expiry = { type: "lot.set", item: values.item, lot: values.lot, expires_on: expiresOn };
        const body = expiresOn ? { entries: [receipt, expiry] } : receipt;
        return { path: "/v1/operations", body, description: describeOperation(receipt) };
      },
    },
    "primary",
  );
}

/** @param {string[]} ownSites */
function createIssueButton(ownSites) {
  return createWriteButton(
    "Issue stock",
    {
      title: "Issue the lots that expire first",
      fields: [SITE_FIELD, ITEM_FIELD, QUANTITY_FIELD, NOTE_FIELD, TIME_FIELD],
      completeValues: async ({ site, item, quantity }) => ({ lots: await proposeLots(site, item, quantity) }),
      findWarning: async ({ lots }) =>
        lots.some((/** @type {Stock} */ { lot }) => lot)
          ? `Take ${lots.map((/** @type {Stock} */ lot) => `${lot.quantity} × ${describeItem(lot)}`).join(" and ")}.`
          : undefined,
      confirmationLabel: "Issue these lots",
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
      value.site,
      addDetail(describeItem(value), describeProduct({ ...value, held: false })),
      addDetail(
        createStockFigure(latest, confirmed),
        value.protected ? describeShare(value, shares, otherShares, sites) : "",
      ),
      latest?.reserved || confirmed?.reserved ? createFigure(latest?.reserved ?? 0, confirmed?.reserved ?? 0) : "",
      createStockActions(value, latest, ownSites),
    ],
  }));
  const table = createTable(["Site", "Item", "On hand", "Reserved", ""], tableRows, "No stock matches.");
  table.classList.toggle(
    "named",
    rows.some(({ value }) => value.name),
  );
  return {
    elements: [
      createActions(
        createReceiveStockButton(canAdminister(status)),
        createIssueButton(ownSites),
        createReceiveButton("Receive a waybill", ownSites),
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
      value.site,
      describeItem(value),
      addDetail(createStockFigure(latest, confirmed), latest?.needs_recount ? "" : "Counted; the count is tentative."),
      createStockActions(value, latest, ownSites),
    ],
  }));
  const table = createTable(["Site", "Item", "Estimate", ""], tableRows, "No row that needs a recount matches.");
  // The tab counts the rows of every site.
  const hasHiddenRows =
    rows.length === 0 &&
    query.site &&
    (await getJson("/v1/stock", { needs_recount: "true", limit: 1 })).items.length > 0;
  const hint = createElement(
    "p",
    { className: "remark" },
    "The filter hides rows that need a recount. Clear it to see them.",
  );
  return { elements: hasHiddenRows ? [table, hint] : [table], next };
}

/** @param {Reservation} row @param {Status} status */
function createReservationActions(row, status) {
  const { reservation, instance, site, item, lot } = row;
  const isOwn = row.holder === status.name;
  if (!isOwn && !status.roles.includes("admin")) return "";
  const issueButton = createOperationButton(
    "Issue",
    { type: "stock.issue", reservation, instance, site, item, lot },
    {
      title: `Issue reserved ${describeItem(row)} at ${isolateName(site)}`,
      fields: [QUANTITY_FIELD, NOTE_FIELD],
    },
  );
  const releaseButton = createOperationButton(
    "Release",
    { type: "stock.release", reservation, instance },
    {
      row,
      findWarning: async () =>
        isShare(row)
          ? `This is a share of protected stock. Without it, ${isolateName(row.holder)} cannot issue these goods until a hub has refilled it.`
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
        value.site,
        describeItem(value),
        value.holder,
        createElement(
          "div",
          {},
          figure,
          latest?.shortfall ? createWarning(`${latest.shortfall.toLocaleString()} missing from the shelf`) : "",
        ),
        actions,
      ],
    };
  });
  const table = createTable(["Site", "Item", "Holder", "Remaining", ""], tableRows, "No open reservation matches.");
  return { elements: [table], next };
}

/** @param {Handoff} row @param {Handoff[]} strayReceipts @param {number} rulesVersion */
function createHandoffActions(row, strayReceipts, rulesVersion) {
  const { handoff, instance } = row;
  return createActions(
    createAcceptButton(row, rulesVersion),
    rulesVersion >= 5 ? createCloseButton(handoff, row.waybill, row) : "",
    createOperationButton(
      "Cancel handoff",
      { type: "handoff.cancel", handoff, instance },
      { row, fields: [NOTE_FIELD], findWarning: () => checkEarlyReceipts([row]) },
    ),
    ...strayReceipts
      .filter((receipt) => canJoinReceipt(receipt, row))
      .map(({ handoff: receipt }) =>
        createOperationButton(
          `Match with ${isolateName(receipt)}`,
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
    return `Waybill ${waybill ? `${isolateName(waybill)} · ` : ""}${isolateName(handoff)}${age && ` · ${age}`}`;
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
      value.from,
      value.to,
      createElement(
        "div",
        {},
        addDetail(describeItem(value), describeWaybill(value)),
        earlyReceipts.some((receipt) => isStrayReceipt(receipt, addPaperNumber(value, shipments)))
          ? createWarning("may be accepted already")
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
  const emptyText = `Nothing is in transit${query.site || query.search || query.after ? " that matches" : ""}.`;
  const elements = [
    createActions(createUnlistedAcceptButton(rulesVersion)),
    createTable(["From", "To", "Item", "In transit", ""], tableRows, emptyText),
  ];
  if (earlyReceipts.tableRows.length > 0) {
    elements.push(
      createElement("h2", {}, "Accepted before the sender's entry has arrived, at all sites"),
      createTable(["From", "To", "Item", "Accepted", ""], earlyReceipts.tableRows, ""),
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
      value.site,
      describeItem(value),
      createFigure(latest?.quantity ?? 0, confirmed?.quantity ?? 0),
      createActions(createStockCardButton(value.site, value.item)),
    ],
  }));
  return {
    elements: [createTable(["Destination", "Item", "Lost in transit", ""], tableRows, "No loss matches.")],
    next,
  };
}

/** @param {Task} row @param {Status} status */
function createTaskActions(row, status) {
  const { task, instance, owner, title } = row;
  if (owner === null)
    return createActions(createOperationButton("Claim", { type: "task.claim", task, instance }, { row }));
  if (owner !== status.name && !status.roles.includes("admin")) return "";
  return createActions(
    createOperationButton("Complete", { type: "task.complete", task, instance }, { row, fields: [NOTE_FIELD] }),
    createOperationButton(
      "Pass on",
      { type: "task.handoff", task, instance },
      {
        row,
        title: `Pass on “${isolateName(title)}”`,
        fields: [{ name: "to", label: "To device", nameKind: "member" }],
      },
    ),
    createOperationButton("Release", { type: "task.release", task, instance }, { row }),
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
      row.value.title,
      row.value.site,
      row.latest ? (row.latest.owner ?? "Unclaimed") : "Completed",
      row.confirmed ? createRowBadge(row) : createBadge("tentative"),
      row.latest ? createTaskActions(row.latest, status) : "",
    ],
  }));
  const createTaskButton = createOperationButton(
    "New task",
    { type: "task.create" },
    {
      title: "New task",
      fields: [SITE_FIELD, { name: "title", label: "Title" }],
      generatedField: "task",
      className: "primary",
    },
  );
  const table = createTable(["Task", "Site", "Owner", "State", ""], tableRows, "No open task matches.");
  return { elements: [createActions(createTaskButton), table], next };
}

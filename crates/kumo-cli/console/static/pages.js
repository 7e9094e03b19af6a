// The pages for stock, reservations, handoffs and tasks.

/** @import {Handoff, Reservation, Status, Stock, Task} from "./api.js" */
/** @import {Field} from "./writes.js" */
import { generateName, readBothViews } from "./api.js";
import { createActions, createButton, createFigure, createRowBadge, createTable } from "./dom.js";
import { describeItem } from "./text.js";
import { createWriteButton, NOTE_FIELD, QUANTITY_FIELD, startWrite } from "./writes.js";

/**
 * @typedef {{site: string, item: string, limit: number, status: Status}} Selection
 * @typedef {Promise<{elements: Node[], hasMore: boolean}>} Page
 */

/** @type {Field} */
const DESTINATION_FIELD = { name: "to", label: "To site" };

/** @param {Stock} stock */
function createStockActions({ site, item, lot }) {
  const subject = `${describeItem({ item, lot })} at ${site}`;
  const transferFields = [QUANTITY_FIELD, DESTINATION_FIELD, NOTE_FIELD];
  const reserveFields = [QUANTITY_FIELD, { name: "holder", label: "For another device", isOptional: true }];
  const countFields = [{ name: "counted", label: "Counted quantity", minimum: 0 }, NOTE_FIELD];
  const reserve = () => ({ type: "stock.reserve", reservation: generateName(), site, item, lot });
  const offer = () => ({ type: "handoff.offer", handoff: generateName(), from: site, item, lot });
  return createActions(
    createWriteButton(
      "Issue",
      { type: "stock.issue", site, item, lot },
      [QUANTITY_FIELD, NOTE_FIELD],
      `Issue ${subject}`,
    ),
    createWriteButton("Move", { type: "stock.move", from: site, item, lot }, transferFields, `Move ${subject}`),
    createButton("Reserve", () => startWrite(`Reserve ${subject}`, reserve(), reserveFields)),
    createButton("Send", () => startWrite(`Send ${subject}, to be accepted on arrival`, offer(), transferFields)),
    createWriteButton("Count", { type: "stock.count", site, item, lot }, countFields, `Count ${subject}`),
  );
}

/** @param {Selection} selection @returns {Page} */
export async function renderStock({ site, item, limit }) {
  const getKey = (/** @type {Stock} */ row) => [row.site, row.item, row.lot];
  const { rows, hasMore } = await readBothViews("/v1/stock", { site, item }, limit, getKey);
  const cells = rows.map(({ latest, confirmed }) => [
    latest.site,
    describeItem(latest),
    createFigure(latest.quantity, confirmed?.quantity ?? 0),
    latest.reserved || confirmed?.reserved ? createFigure(latest.reserved, confirmed?.reserved ?? 0) : "",
    createStockActions(latest),
  ]);
  const fields = [
    { name: "site", label: "Site", value: site },
    { name: "item", label: "Item", value: item },
    { name: "lot", label: "Lot", isOptional: true },
    QUANTITY_FIELD,
    NOTE_FIELD,
  ];
  const receiveButton = createWriteButton(
    "Receive stock",
    { type: "stock.receive" },
    fields,
    "Receive stock",
    "primary",
  );
  const table = createTable(["Site", "Item", "On hand", "Reserved", ""], cells, "No stock matches.");
  return { elements: [createActions(receiveButton), table], hasMore };
}

/** @param {Selection} selection @returns {Page} */
export async function renderReservations({ site, item, limit, status }) {
  const getKey = (/** @type {Reservation} */ row) => [row.reservation, row.holder, row.site, row.item, row.lot];
  const { rows, hasMore } = await readBothViews("/v1/reservations", { site, item }, limit, getKey);
  const cells = rows.map(({ latest, confirmed }) => {
    const { reservation, site, item, lot, quantity } = latest;
    const isOwn = latest.holder === status.name;
    const issue = { type: "stock.issue", reservation, site, item, lot };
    const title = `Issue reserved ${describeItem(latest)} at ${site}`;
    const actions = createActions(
      isOwn ? createWriteButton("Issue", issue, [QUANTITY_FIELD, NOTE_FIELD], title) : "",
      isOwn || status.roles.includes("admin")
        ? createWriteButton("Release", { type: "stock.release", reservation })
        : "",
    );
    const figure = createFigure(quantity, confirmed?.quantity ?? 0, isOwn && confirmed ? "guaranteed" : undefined);
    return [site, describeItem(latest), latest.holder, figure, actions];
  });
  return {
    elements: [createTable(["Site", "Item", "Holder", "Remaining", ""], cells, "No reservation is open.")],
    hasMore,
  };
}

/** @param {Selection} selection @returns {Page} */
export async function renderHandoffs({ site, item, limit }) {
  const getKey = (/** @type {Handoff} */ row) => row;
  const { rows, hasMore } = await readBothViews("/v1/handoffs", { site, item }, limit, getKey);
  const cells = rows.map(({ latest, confirmed }) => {
    const { handoff, quantity } = latest;
    const fields = [{ name: "quantity", label: "Quantity that arrived", value: quantity, minimum: 0 }, NOTE_FIELD];
    const actions = createActions(
      createWriteButton(
        "Accept",
        { type: "handoff.accept", handoff },
        fields,
        `Accept ${describeItem(latest)} at ${latest.to}`,
      ),
      createWriteButton("Cancel handoff", { type: "handoff.cancel", handoff }, [NOTE_FIELD]),
    );
    return [latest.from, latest.to, describeItem(latest), createFigure(quantity, confirmed?.quantity ?? 0), actions];
  });
  return {
    elements: [createTable(["From", "To", "Item", "In transit", ""], cells, "Nothing is in transit.")],
    hasMore,
  };
}

/** @param {Task} row @param {Status} status */
function createTaskActions({ task, owner, title }, status) {
  if (owner === null) return createWriteButton("Claim", { type: "task.claim", task });
  if (owner !== status.name && !status.roles.includes("admin")) return "";
  return createActions(
    createWriteButton("Complete", { type: "task.complete", task }, [NOTE_FIELD], `Complete “${title}”`),
    createWriteButton(
      "Pass on",
      { type: "task.handoff", task },
      [{ name: "to", label: "To device" }],
      `Pass on “${title}”`,
    ),
    createWriteButton("Release", { type: "task.release", task }),
  );
}

/** @param {Selection} selection @returns {Page} */
export async function renderTasks({ site, limit, status }) {
  const { rows, hasMore } = await readBothViews("/v1/tasks", { site }, limit, (/** @type {Task} */ row) => row.task);
  const cells = rows.map((row) => {
    const { site, title, owner } = row.latest;
    return [site, title, owner ?? "Unclaimed", createRowBadge(row), createTaskActions(row.latest, status)];
  });
  const fields = [
    { name: "site", label: "Site", value: site },
    { name: "title", label: "Title" },
  ];
  const createTask = () => startWrite("New task", { type: "task.create", task: generateName() }, fields);
  const table = createTable(["Site", "Task", "Owner", "State", ""], cells, "No task is open.");
  return { elements: [createActions(createButton("New task", createTask, "primary")), table], hasMore };
}

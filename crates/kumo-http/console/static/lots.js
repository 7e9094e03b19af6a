// The page of expiring lots and of recalls.

/** @import {FleetMember, Handoff, Reservation, Stock} from "./api.js" */
/** @import {CardLine} from "./history.js" */
/** @import {PageRenderer} from "./pages.js" */
import { getAllItems, getJson } from "./api.js";
import { getCurrentNode, isHeld } from "./attempts.js";
import { formatEarliestUtcDate, formatUtcDate } from "./clock.js";
import {
  addDetail,
  createActions,
  createButton,
  createElement,
  createFigure,
  createTable,
  createWarning,
} from "./dom.js";
import {
  createField,
  EXPIRY_FIELD,
  InputError,
  ITEM_FIELD,
  LOT_FIELD,
  NOTE_FIELD,
  QUANTITY_FIELD,
  readFields,
  TIME_FIELD,
} from "./fields.js";
import { openListDialog } from "./history.js";
import { isPlausibleName, isSameName, listOwnSites, resolveItem, suggestNames } from "./names.js";
import { renderMissingWork } from "./reports.js";
import { canAdminister } from "./signin.js";
import {
  describeAge,
  describeFailure,
  describeItem,
  describeNotes,
  describeOperation,
  describeProduct,
  describeTime,
  isolateName,
} from "./text.js";
import { readBothViews } from "./views.js";
import { createOperationButton, createWriteButton, refreshPage } from "./writes.js";

/** @typedef {{stock: Stock[], in_transit: Handoff[], outflows: (CardLine & {site: string})[], has_all_outflows: boolean}} Recall */

const SHARE_PREFIX = "share-";
const MAX_SUGGESTED_LOT_COUNT = 12;
const HORIZONS_IN_DAYS = [30, 90, 180, 365];
/** A page with protected rows of more sites names no other holders, since each site needs a request. */
const MAX_SHARE_SITE_COUNT = 4;

let horizonInDays = 90;

/** Returns the unexpired lots without a hold by their expiry, each with the quantity that this device may take. @param {string} site @param {string} item */
async function listUsableLots(site, item) {
  /** @type {Stock[]} */
  const rows = await getAllItems("/v1/stock", { site, item });
  const shares = await listShares(rows);
  return rows
    .filter((row) => !isHeld(row))
    .map((row) => ({
      ...row,
      expires_on: row.expires_on ?? "9999",
      shelfQuantity: row.quantity,
      hasShare: findShare(row, shares) !== undefined,
      isInDoubt: Boolean(row.protected && row.recount_reasons?.some(({ code }) => code !== "requested")),
      // The other holders may take what is reserved beyond the quantity on hand.
      quantity:
        (findShare(row, shares)?.quantity ?? Math.max(row.quantity - row.reserved, 0)) -
        Math.max(row.reserved - row.quantity, 0),
    }))
    .filter((row) => (row.quantity > 0 || (row.protected && !row.isInDoubt)) && row.expires_on >= formatUtcDate())
    .sort((first, second) => first.expires_on.localeCompare(second.expires_on));
}

/** @param {Reservation} row */
export function isShare({ reservation }) {
  return reservation.startsWith(SHARE_PREFIX);
}

/** Returns this member's shares, if `rows` has a protected item. @param {Stock[]} rows @returns {Promise<Reservation[]>} */
export async function listShares(rows) {
  const name = getCurrentNode()?.name;
  if (!name || !rows.some((row) => row.protected)) return [];
  const reservations = await getAllItems("/v1/reservations", { search: name });
  return reservations.filter((row) => row.holder === name && isShare(row));
}

/** Returns the other members' shares, if the protected `rows` are of few sites. @param {Stock[]} rows @returns {Promise<Reservation[]>} */
export async function listOtherShares(rows) {
  const sites = [...new Set(rows.filter((row) => row.protected).map((row) => row.site))];
  if (sites.length > MAX_SHARE_SITE_COUNT) return [];
  const lists = await Promise.all(sites.map((site) => getAllItems("/v1/reservations", { site })));
  return lists.flat().filter((row) => row.holder !== getCurrentNode()?.name && isShare(row));
}

/** @param {Stock} stock @param {Reservation[]} shares */
export function findShare({ site, item, lot }, shares) {
  return shares.find((share) => share.site === site && share.item === item && share.lot === lot);
}

/** Returns a question if `quantity` needs goods of `stock` that this device has reserved. @param {Stock} stock @param {number} quantity */
export async function checkOwnReservations(stock, quantity) {
  const { site, item, lot, reserved } = stock;
  if (!reserved || (!stock.protected && quantity <= stock.quantity - reserved)) return undefined;
  /** @type {Reservation[]} */
  const rows = (await getAllItems("/v1/reservations", { site, search: item })).filter(
    (row) => row.holder === getCurrentNode()?.name && row.item === item && row.lot === lot,
  );
  const share = rows.find(isShare);
  const reservation = rows.find((row) => !isShare(row));
  if (!reservation || quantity <= (share?.quantity ?? 0)) return undefined;
  return `This device has reserved ${reservation.quantity.toLocaleString()} of these goods, which this issue does not use. To issue them, cancel and use Issue on the Reservations page.`;
}

/** Returns a question if the site has a usable lot that expires before that of `stock`. @param {Stock} stock */
export async function checkExpiryOrder({ site, item, expires_on: expiresOn }) {
  if (!expiresOn) return undefined;
  const earliest = (await listUsableLots(site, item)).find((lot) => lot.quantity > 0 && lot.expires_on < expiresOn);
  return (
    earliest &&
    `Lot ${isolateName(earliest.lot)} expires earlier, on ${earliest.expires_on}. Use that lot first if you can.`
  );
}

/**
 * Divides `quantity` among the usable lots that expire first. The clerk must see the lots before the write, so the
 * form names them instead of setting `first_expiring`. The node's precheck has the last word on each.
 *
 * @param {string} site @param {string} item @param {number} quantity
 */
export async function proposeLots(site, item, quantity) {
  let remainingQuantity = quantity;
  const usableLots = await listUsableLots(site, item);
  // A protected lot that is in doubt or has no share needs an override, so it comes last. The sort is stable.
  usableLots.sort(
    (first, second) =>
      Number(first.isInDoubt) - Number(second.isInDoubt) || Number(second.hasShare) - Number(first.hasShare),
  );
  const lots = usableLots.map((stock) => {
    const takenQuantity = Math.min(remainingQuantity, Math.max(stock.quantity, 0));
    remainingQuantity -= takenQuantity;
    return { item, lot: stock.lot, quantity: takenQuantity };
  });
  // The node asks the other devices for what this one's shares lack.
  for (const [index, stock] of usableLots.entries()) {
    if (!stock.protected || stock.isInDoubt) continue;
    const addedQuantity = Math.min(remainingQuantity, stock.shelfQuantity - lots[index].quantity);
    lots[index].quantity += addedQuantity;
    remainingQuantity -= addedQuantity;
  }
  if (remainingQuantity > 0)
    throw new InputError(
      `only ${quantity - remainingQuantity} are usable on this device; to record more, use Issue in the lot's row`,
    );
  return lots.filter((lot) => lot.quantity > 0);
}

/** Returns the lots of `item` that have a stock row or a date. @param {string} item @returns {Promise<string[]>} */
async function listKnownLots(item) {
  const lists = await Promise.all(["/v1/stock", "/v1/lots"].map((path) => getAllItems(path, { item })));
  return [...new Set(lists.flat().flatMap((row) => (row.site || row.expires_on ? row.lot : [])))];
}

/** @param {{item: string, lot: string}} goods */
function describeUnknownLot({ item, lot }) {
  const subject = lot ? `no lot “${isolateName(lot)}”` : "no stock without a lot";
  return `This device knows ${subject} of an item “${isolateName(item)}”.`;
}

/** Equals the node's `fold_lot`. @param {string} lot */
function foldLot(lot) {
  return (
    lot
      .toLowerCase()
      .replace(/[^\p{Alphabetic}\p{N}]/gu, "")
      .replace(/^0+/, "") || lot
  );
}

/** Returns a question if a new lot of `goods` differs from a known one only in case, punctuation or leading zeros. @param {{item: string, lot?: string}[]} goods */
export async function checkLotSpellings(goods) {
  for (const { item, lot } of goods) {
    const lots = lot ? await listKnownLots(item) : [];
    if (!lot || lots.some((name) => isSameName(name, lot))) continue;
    const other = lots.find((name) => foldLot(name) === foldLot(lot));
    if (other)
      return `${describeItem({ item, lot })} is new, but this device knows the lot “${isolateName(other)}”. If that is the same lot, correct the spelling, so that its expiry date applies.`;
  }
  return undefined;
}

/** Returns the goods that the user may have meant, or nothing if `lot` is known. @param {string} item @param {string} lot */
async function suggestLots(item, lot) {
  const lots = await listKnownLots(item);
  if (lots.some((name) => isSameName(name, lot))) return undefined;
  if (lots.length === 0 && !(await isPlausibleName("item", item)))
    return suggestNames("item", item).map((name) => ({ item: name, lot }));
  const similarLots = lots.filter((name) => foldLot(name).includes(foldLot(lot)));
  return (similarLots.length > 0 ? similarLots : lots)
    .slice(0, MAX_SUGGESTED_LOT_COUNT)
    .map((name) => ({ item, lot: name }));
}

/** A lot may be at any site, so no writer is excluded for its site. */
async function listUnsynchronizedWriters() {
  /** @type {FleetMember[]} */
  const members = await getAllItems("/v1/fleet");
  return members.filter(
    ({ name, roles, connected, merge }) =>
      roles.includes("writer") && name !== getCurrentNode()?.name && (!connected || merge),
  );
}

/** @param {Recall} recall @param {string} tracedLot */
function renderRecall({ stock, in_transit: handoffs, outflows, has_all_outflows: hasAllOutflows }, tracedLot) {
  const describeSpelling = (/** @type {string} */ lot) =>
    isSameName(lot, tracedLot) ? "" : `Recorded as lot “${isolateName(lot)}”`;
  const locations = [
    ...stock.map(({ site, lot, quantity }) => [addDetail(site, describeSpelling(lot)), quantity.toLocaleString()]),
    ...handoffs.map(({ handoff, from, to, lot, quantity }) => [
      addDetail(
        `In transit from ${isolateName(from)} to ${isolateName(to)}, waybill ${isolateName(handoff)}`,
        describeSpelling(lot),
      ),
      quantity.toLocaleString(),
    ]),
  ];
  const recipients = outflows.map((line) => [
    addDetail(line.site, describeSpelling(line.lot)),
    addDetail(line.other_site ? `Sent to ${isolateName(line.other_site)}` : "Issued", describeNotes(line)),
    createElement(
      "div",
      {},
      `${(-line.change).toLocaleString()} `,
      line.status === "rejected" ? createWarning("open conflict") : "",
    ),
    line.writer,
    line.time && describeTime(line.time),
  ]);
  return [
    createElement("h3", {}, "Where it is"),
    createTable(
      ["Location", "Quantity"],
      locations.map((cells, key) => ({ key, cells })),
      "No site has this lot.",
    ),
    createElement("h3", {}, "Who got it"),
    createElement(
      "p",
      { role: "alert" },
      hasAllOutflows ? "" : "This list is incomplete: it needs a link to a hub, and all of its data.",
    ),
    createTable(
      ["Site", "Recipient", "Quantity", "Device", "Time"],
      recipients.map((cells, key) => ({ key, cells })),
      hasAllOutflows ? "Nothing was issued or sent." : "",
    ),
  ];
}

/** @typedef {{site: string | null, member_count: number, received_count: number, missing_members: string[], seconds_since_contact: number | null}} MissingSite */

/** Lists the sites whose devices may still issue the lot of `hold`. @param {{hold: string, item: string, lot: string}} hold */
function openDelivery(hold) {
  return openListDialog(
    `Who has received the hold of ${describeItem(hold)}`,
    "The list is not available",
    async (container, signal) => {
      /** @type {{confirmed: boolean, unanswered_hubs: string[], missing_sites: MissingSite[]}} */
      const delivery = await getJson(`/v1/holds/${encodeURIComponent(hold.hold)}/delivery`, {}, signal);
      const rows = delivery.missing_sites.map((row) => ({
        key: row.site ?? "",
        cells: [
          row.site ?? "Unknown site",
          `${row.received_count.toLocaleString()} of ${row.member_count.toLocaleString()}`,
          row.missing_members.map(isolateName).join(", "),
          row.seconds_since_contact === null ? "Never" : describeAge(row.seconds_since_contact),
        ],
      }));
      const hubs = delivery.unanswered_hubs.map(isolateName).join(", ");
      const warning = delivery.confirmed
        ? hubs && `These hubs have not answered, so their sites may have it: ${hubs}.`
        : "No hub reports the hold yet.";
      container.append(
        createElement("p", { role: "alert" }, warning),
        createTable(
          ["Site", "Received by", "Not yet received by", "Last contact"],
          rows,
          "Every device has received it.",
        ),
      );
    },
  );
}

/** @param {boolean} isAdmin @param {{item?: string, lot?: string}} selection */
function openRecall(isAdmin, selection) {
  return openListDialog("Trace or recall a lot", "", async (container, signal) => {
    const fields = [
      { ...ITEM_FIELD, value: selection.item },
      { ...LOT_FIELD, value: selection.lot },
    ];
    const form = createElement(
      "form",
      { className: "fields" },
      ...fields.map(createField),
      createElement("button", {}, "Trace"),
    );
    const createSuggestion = (/** @type {{item: string, lot: string}} */ goods) =>
      createButton(`Trace ${describeItem(goods)}`, () => {
        /** @type {HTMLInputElement} */ for (const [name, value] of Object.entries(goods)) {
          const input = /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
          input.value = value;
        }
        form.requestSubmit();
      });
    const showRecall = async () => {
      const result = createElement("div", {}, "Searching…");
      container.lastElementChild?.replaceWith(result);
      try {
        const { item: text, lot = "" } = readFields(form, fields);
        const item = await resolveItem(text);
        const [recall, holds, writers, status] = await Promise.all([
          getJson("/v1/reports/recall", { item, lot }, signal),
          getAllItems("/v1/holds", { item }),
          listUnsynchronizedWriters(),
          getJson("/v1/status"),
        ]);
        const isEmpty = [recall.stock, recall.in_transit, recall.outflows].every((list) => list.length === 0);
        const suggestions = isEmpty ? await suggestLots(item, lot) : undefined;
        const warning = suggestions && describeUnknownLot({ item, lot });
        const holdButton = createOperationButton(
          "Hold at every site",
          { type: "lot.hold", item, lot },
          {
            title: `Hold ${describeItem({ item, lot })}. An offline device learns of it as soon as it has a link.`,
            fields: [NOTE_FIELD],
            generatedField: "hold",
            className: suggestions ? "" : "primary",
            findWarning: async () =>
              warning && `${warning} The hold stops only goods that are recorded under that name later.`,
            onSaved: showRecall,
          },
        );
        const action = isAdmin ? holdButton : "An admin can put this lot on hold.";
        const holdState = suggestions ? "This name has a hold, which stops no known goods." : createWarning("on hold");
        const reportedHolds = status.reported_holds.filter((/** @type {{item: string}} */ row) => row.item === item);
        const hold = createElement(
          "p",
          {},
          [...holds, ...reportedHolds].some((row) => isSameName(row.lot, lot)) ? holdState : action,
        );
        const missingWork = renderMissingWork(writers, status);
        result.replaceChildren(
          ...(suggestions
            ? [
                createElement("p", { role: "alert" }, `${warning} Check the spelling.`),
                createActions(...suggestions.map(createSuggestion)),
                ...missingWork,
                hold,
              ]
            : [hold, ...missingWork, ...renderRecall(recall, lot)]),
        );
      } catch (error) {
        result.replaceChildren(
          createElement("p", { role: "alert" }, `The lot is not traced: ${describeFailure(error)}.`),
        );
      }
    };
    form.onsubmit = (event) => {
      event.preventDefault();
      showRecall();
    };
    container.append(form, createElement("div"));
    if (selection.item) showRecall();
  });
}

/** @param {Stock} stock */
export function hasExpired({ expires_on: expiresOn }) {
  return (expiresOn ?? "9999") < formatEarliestUtcDate();
}

/** Sends held stock to another site. The hold refuses every claim, so the dispatch is completed. @param {Stock} stock */
export function createReturnButton(stock) {
  const { site, item, lot, quantity } = stock;
  const offer = { type: "handoff.offer", from: site, item, lot, completed: true };
  return createOperationButton(
    "Return",
    { ...offer, ...(stock.protected && { override_escrow: true }) },
    {
      title: `Return ${describeItem(stock)} from ${isolateName(site)}. It stays on hold at its destination.`,
      fields: [{ ...QUANTITY_FIELD, value: quantity }, { name: "to", label: "To site", nameKind: "site" }, NOTE_FIELD],
      generatedField: "handoff",
      expectedReasons: ["lot_held", "lot_expired"],
      findWarning: async (values) => {
        const rows = await getAllItems("/v1/stock", { site, item });
        const onHand = rows.find((row) => row.lot === lot)?.quantity ?? 0;
        if (values.quantity > onHand) throw new InputError(`only ${onHand} are on hand`);
        return undefined;
      },
    },
  );
}

/** @param {Stock} stock @param {string[]} ownSites */
export function createDisposeButton(stock, ownSites) {
  const { site, item, lot, quantity } = stock;
  return createWriteButton("Dispose", {
    title: `Dispose of ${describeItem({ item, lot })} at ${isolateName(site)}`,
    fields: [{ ...QUANTITY_FIELD, value: quantity }, NOTE_FIELD, TIME_FIELD],
    buildRequest: (values) => {
      const body = {
        type: "stock.adjust",
        site,
        item,
        lot,
        delta: -values.quantity,
        // A report counts both as disposals.
        reason: hasExpired(stock) ? "expired" : "damaged",
        note: values.note,
        occurred_at: values.occurred_at,
        completed: ownSites.includes(site),
      };
      return { path: "/v1/operations", body, description: describeOperation(body) };
    },
  });
}

/** @param {boolean} isAdmin @param {import("./api.js").Status["reported_holds"]} reportedHolds Those that the view may lack. */
async function renderHolds(isAdmin, reportedHolds) {
  const holds = await getAllItems("/v1/holds");
  const missingHolds = reportedHolds.filter(({ hold }) => !holds.some((row) => row.hold === hold));
  const rows = [...holds, ...missingHolds].map((row) => {
    const releaseButton = createOperationButton(
      "Release",
      { type: "lot.release", hold: row.hold },
      { title: `Release ${describeItem(row)}`, fields: [NOTE_FIELD] },
    );
    return {
      key: row.hold,
      cells: [
        describeItem(row),
        createActions(
          createButton("Trace", () => openRecall(isAdmin, row)),
          isAdmin ? createButton("Who has it", () => openDelivery(row)) : "",
          isAdmin && holds.includes(row) ? releaseButton : "",
        ),
      ],
    };
  });
  return rows.length > 0 ? [createTable(["On hold at every site", ""], rows, "")] : [];
}

/** @param {number} dayCount */
function createHorizonButton(dayCount) {
  const selectHorizon = () => {
    horizonInDays = dayCount;
    refreshPage();
  };
  return Object.assign(createButton(`${dayCount} days`, selectHorizon), {
    ariaPressed: String(dayCount === horizonInDays),
  });
}

/** @type {PageRenderer} */
export async function renderLots(query, status) {
  const [isAdmin, ownSites] = [canAdminister(status), await listOwnSites(status)];
  const { rows, next } = await readBothViews(
    "/v1/stock",
    { ...query, expires_by: formatUtcDate(horizonInDays) },
    (/** @type {Stock} */ row) => [row.site, row.item, row.lot],
  );
  const tableRows = rows.map(({ key, value, latest, confirmed }) => {
    const isExpired = hasExpired(value);
    const warning = isExpired
      ? "expired"
      : (value.expires_on ?? "9999") < formatUtcDate() && "may have expired: check the clocks";
    const cells = [
      value.site,
      addDetail(describeItem(value), describeProduct({ ...value, expires_on: null })),
      createElement("div", {}, `${value.expires_on} `, warning ? createWarning(warning) : ""),
      createFigure(latest?.quantity ?? 0, confirmed?.quantity ?? 0),
      createActions(
        createButton("Trace", () => openRecall(isAdmin, value)),
        latest?.quantity && isExpired ? createDisposeButton(latest, ownSites) : "",
      ),
    ];
    return { key, cells };
  });
  const expiryButton = createOperationButton(
    "Set an expiry date",
    { type: "lot.set" },
    {
      title: "Set the expiry date of a lot at every site",
      fields: [ITEM_FIELD, { ...LOT_FIELD, isOptional: false }, { ...EXPIRY_FIELD, isOptional: false }],
      findWarning: async ({ item, lot }) =>
        (await listKnownLots(item)).some((name) => isSameName(name, lot))
          ? undefined
          : describeUnknownLot({ item, lot }),
    },
  );
  const elements = [
    createActions(
      createButton("Trace or recall a lot", () => openRecall(isAdmin, {}), "primary"),
      expiryButton,
    ),
    ...(await renderHolds(isAdmin, status.reported_holds)),
    createElement("h2", {}, "Expired, or expiring within"),
    createActions(...HORIZONS_IN_DAYS.map(createHorizonButton)),
    createTable(["Site", "Item", "Expires on", "On hand", ""], tableRows, "No expiring stock matches."),
  ];
  return { elements, next };
}

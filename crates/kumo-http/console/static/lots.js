// The page of expiring lots and of recalls.

import { getAllItems, getJson } from "./api.js";
import { getCurrentNode, isHeld } from "./attempts.js";
import { formatEarliestUtcDate, formatUtcDate } from "./clock.js";
import {
  addDetail,
  createActions,
  createButton,
  createElement,
  createFigure,
  createName,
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
/** @import {FleetMember, Handoff, Reservation, Stock} from "./api.js" */
/** @import {CardLine} from "./history.js" */
/** @import {PageRenderer} from "./pages.js" */
import { formatDate, formatList, formatMessage, formatNumber } from "./i18n.js";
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
  return formatMessage("lots:thisDeviceHasReservedOfTheseGoods", { quantity: reservation.quantity });
}

/** Returns a question if the site has a usable lot that expires before that of `stock`. @param {Stock} stock */
export async function checkExpiryOrder({ site, item, expires_on: expiresOn }) {
  if (!expiresOn) return undefined;
  const earliest = (await listUsableLots(site, item)).find((lot) => lot.quantity > 0 && lot.expires_on < expiresOn);
  return (
    earliest &&
    formatMessage("lots:lotExpiresEarlierOnDate", {
      lot: isolateName(earliest.lot),
      date: formatDate(earliest.expires_on),
    })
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
    throw new InputError(formatMessage("lots:onlyAreUsableOnThisDevice", { quantity: quantity - remainingQuantity }));
  return lots.filter((lot) => lot.quantity > 0);
}

/** Returns the lots of `item` that have a stock row or a date. @param {string} item @returns {Promise<string[]>} */
async function listKnownLots(item) {
  const lists = await Promise.all(["/v1/stock", "/v1/lots"].map((path) => getAllItems(path, { item })));
  return [...new Set(lists.flat().flatMap((row) => (row.site || row.expires_on ? row.lot : [])))];
}

/** @param {{item: string, lot: string}} goods */
function describeUnknownLot({ item, lot }) {
  return lot
    ? formatMessage("lots:thisDeviceKnowsNoLotOfItem", { lot: isolateName(lot), item: isolateName(item) })
    : formatMessage("lots:thisDeviceKnowsNoStockWithoutLot", { item: isolateName(item) });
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
    if (other) return formatMessage("lots:itemIsNew", { item: describeItem({ item, lot }), other: isolateName(other) });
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
    isSameName(lot, tracedLot) ? "" : formatMessage("lots:recordedAsLot", { lot: isolateName(lot) });
  const locations = [
    ...stock.map(({ site, lot, quantity }) => [
      addDetail(createName(site), describeSpelling(lot)),
      formatNumber(quantity),
    ]),
    ...handoffs.map(({ handoff, from, to, lot, quantity }) => [
      addDetail(
        formatMessage("lots:inTransitFromToWaybill", {
          from: isolateName(from),
          to: isolateName(to),
          handoff: isolateName(handoff),
        }),
        describeSpelling(lot),
      ),
      formatNumber(quantity),
    ]),
  ];
  const recipients = outflows.map((line) => [
    addDetail(createName(line.site), describeSpelling(line.lot)),
    addDetail(
      line.other_site
        ? formatMessage("lots:sentToOtherSite", { otherSite: isolateName(line.other_site) })
        : formatMessage("lots:issued"),
      describeNotes(line),
    ),
    createElement(
      "div",
      {},
      `${formatNumber(-line.change)} `,
      line.status === "rejected" ? createWarning(formatMessage("lots:openConflict")) : "",
    ),
    createName(line.writer),
    line.time && describeTime(line.time),
  ]);
  return [
    createElement("h3", {}, formatMessage("lots:whereItIs")),
    createTable(
      [formatMessage("lots:location"), formatMessage("common:quantity")],
      locations.map((cells, key) => ({ key, cells })),
      formatMessage("lots:noSiteHasThisLot"),
    ),
    createElement("h3", {}, formatMessage("lots:whoGotIt")),
    createElement("p", { role: "alert" }, hasAllOutflows ? "" : formatMessage("lots:thisListIsIncomplete")),
    createTable(
      [
        formatMessage("common:site"),
        formatMessage("lots:recipient"),
        formatMessage("common:quantity"),
        formatMessage("common:device"),
        formatMessage("common:time"),
      ],
      recipients.map((cells, key) => ({ key, cells })),
      hasAllOutflows ? formatMessage("lots:nothingWasIssuedOrSent") : "",
    ),
  ];
}

/** @typedef {{site: string | null, member_count: number, received_count: number, missing_members: string[], seconds_since_contact: number | null}} MissingSite */

/** Lists the sites whose devices may still issue the lot of `hold`. @param {{hold: string, item: string, lot: string}} hold */
function openDelivery(hold) {
  return openListDialog(
    formatMessage("lots:whoHasReceivedHoldOfItem", { item: describeItem(hold) }),
    formatMessage("lots:listIsNotAvailable"),
    async (container, signal) => {
      /** @type {{confirmed: boolean, unanswered_hubs: string[], missing_sites: MissingSite[]}} */
      const delivery = await getJson(`/v1/holds/${encodeURIComponent(hold.hold)}/delivery`, {}, signal);
      const rows = delivery.missing_sites.map((row) => ({
        key: row.site ?? "",
        cells: [
          createName(row.site ?? "") || formatMessage("lots:unknownSite"),
          formatMessage("lots:receivedCountOfMemberCount", {
            receivedCount: row.received_count,
            memberCount: row.member_count,
          }),
          formatList(row.missing_members.map(isolateName)),
          row.seconds_since_contact === null ? formatMessage("lots:never") : describeAge(row.seconds_since_contact),
        ],
      }));
      const hubs = formatList(delivery.unanswered_hubs.map(isolateName));
      const warning = delivery.confirmed
        ? hubs && formatMessage("lots:theseHubsHaveNotAnswered", { hubs })
        : formatMessage("lots:noHubReportsHoldYet");
      container.append(
        createElement("p", { role: "alert" }, warning),
        createTable(
          [
            formatMessage("common:site"),
            formatMessage("lots:receivedBy"),
            formatMessage("lots:notYetReceivedBy"),
            formatMessage("common:lastContact"),
          ],
          rows,
          formatMessage("lots:everyDeviceHasReceivedIt"),
        ),
      );
    },
  );
}

/** @param {boolean} isAdmin @param {{item?: string, lot?: string}} selection */
function openRecall(isAdmin, selection) {
  return openListDialog(formatMessage("lots:traceOrRecallLot"), "", async (container, signal) => {
    const fields = [
      { ...ITEM_FIELD, value: selection.item },
      { ...LOT_FIELD, value: selection.lot },
    ];
    const form = createElement(
      "form",
      { className: "fields" },
      ...fields.map(createField),
      createElement("button", {}, formatMessage("lots:trace")),
    );
    const createSuggestion = (/** @type {{item: string, lot: string}} */ goods) =>
      createButton(formatMessage("lots:traceItem", { item: describeItem(goods) }), () => {
        /** @type {HTMLInputElement} */ for (const [name, value] of Object.entries(goods)) {
          const input = /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
          input.value = value;
        }
        form.requestSubmit();
      });
    const showRecall = async () => {
      const result = createElement("div", {}, formatMessage("lots:searching"));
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
          formatMessage("lots:holdAtEverySite"),
          { type: "lot.hold", item, lot },
          {
            title: formatMessage("lots:holdOfflineDeviceLearnsOfItAsSoon", { item: describeItem({ item, lot }) }),
            fields: [NOTE_FIELD],
            generatedField: "hold",
            className: suggestions ? "" : "primary",
            findWarning: async () => warning && formatMessage("lots:holdStopsOnlyGoodsThatAreRecorded", { warning }),
            onSaved: showRecall,
          },
        );
        const action = isAdmin ? holdButton : formatMessage("lots:adminCanPutThisLotOnHold");
        const holdState = suggestions
          ? formatMessage("lots:thisNameHasHold")
          : createWarning(formatMessage("common:onHold"));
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
                createElement("p", { role: "alert" }, formatMessage("lots:warningCheckSpelling", { warning })),
                createActions(...suggestions.map(createSuggestion)),
                ...missingWork,
                hold,
              ]
            : [hold, ...missingWork, ...renderRecall(recall, lot)]),
        );
      } catch (error) {
        result.replaceChildren(
          createElement(
            "p",
            { role: "alert" },
            formatMessage("lots:lotIsNotTraced", { cause: describeFailure(error) }),
          ),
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
    formatMessage("lots:return"),
    { ...offer, ...(stock.protected && { override_escrow: true }) },
    {
      title: formatMessage("lots:returnItemFromSite", { item: describeItem(stock), site: isolateName(site) }),
      fields: [
        { ...QUANTITY_FIELD, value: quantity },
        { name: "to", label: formatMessage("common:toSite"), nameKind: "site" },
        NOTE_FIELD,
      ],
      generatedField: "handoff",
      expectedReasons: ["lot_held", "lot_expired"],
      findWarning: async (values) => {
        const rows = await getAllItems("/v1/stock", { site, item });
        const onHand = rows.find((row) => row.lot === lot)?.quantity ?? 0;
        if (values.quantity > onHand) throw new InputError(formatMessage("lots:onlyOnHandAreOnHand", { onHand }));
        return undefined;
      },
    },
  );
}

/** @param {Stock} stock @param {string[]} ownSites */
export function createDisposeButton(stock, ownSites) {
  const { site, item, lot, quantity } = stock;
  return createWriteButton(formatMessage("lots:dispose"), {
    title: formatMessage("lots:disposeOfItemAtSite", { item: describeItem({ item, lot }), site: isolateName(site) }),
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
      formatMessage("lots:release"),
      { type: "lot.release", hold: row.hold },
      { title: formatMessage("lots:releaseItem", { item: describeItem(row) }), fields: [NOTE_FIELD] },
    );
    return {
      key: row.hold,
      cells: [
        describeItem(row),
        createActions(
          createButton(formatMessage("lots:trace"), () => openRecall(isAdmin, row)),
          isAdmin ? createButton(formatMessage("lots:whoHasIt"), () => openDelivery(row)) : "",
          isAdmin && holds.includes(row) ? releaseButton : "",
        ),
      ],
    };
  });
  return rows.length > 0 ? [createTable([formatMessage("lots:onHoldAtEverySite"), ""], rows, "")] : [];
}

/** @param {number} dayCount */
function createHorizonButton(dayCount) {
  const selectHorizon = () => {
    horizonInDays = dayCount;
    refreshPage();
  };
  return Object.assign(createButton(formatMessage("lots:dayCount", { count: dayCount }), selectHorizon), {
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
      ? formatMessage("lots:expired")
      : (value.expires_on ?? "9999") < formatUtcDate() && formatMessage("lots:mayHaveExpired");
    const cells = [
      createName(value.site),
      addDetail(describeItem(value), describeProduct({ ...value, expires_on: null })),
      createElement("div", {}, `${formatDate(value.expires_on)} `, warning ? createWarning(warning) : ""),
      createFigure(latest?.quantity ?? 0, confirmed?.quantity ?? 0),
      createActions(
        createButton(formatMessage("lots:trace"), () => openRecall(isAdmin, value)),
        latest?.quantity && isExpired ? createDisposeButton(latest, ownSites) : "",
      ),
    ];
    return { key, cells };
  });
  const expiryButton = createOperationButton(
    formatMessage("lots:setExpiryDate"),
    { type: "lot.set" },
    {
      title: formatMessage("lots:setExpiryDateOfLotAtEvery"),
      fields: [ITEM_FIELD, { ...LOT_FIELD, isOptional: false }, { ...EXPIRY_FIELD, isOptional: false }],
      findWarning: async ({ item, lot }) =>
        (await listKnownLots(item)).some((name) => isSameName(name, lot))
          ? undefined
          : describeUnknownLot({ item, lot }),
    },
  );
  const elements = [
    createActions(
      createButton(formatMessage("lots:traceOrRecallLot"), () => openRecall(isAdmin, {}), "primary"),
      expiryButton,
    ),
    ...(await renderHolds(isAdmin, status.reported_holds)),
    createElement("h2", {}, formatMessage("lots:expiredOrExpiringWithin")),
    createActions(...HORIZONS_IN_DAYS.map(createHorizonButton)),
    createTable(
      [
        formatMessage("common:site"),
        formatMessage("common:item"),
        formatMessage("common:expiresOn"),
        formatMessage("common:onHand"),
        "",
      ],
      tableRows,
      formatMessage("lots:noExpiringStockMatches"),
    ),
  ];
  return { elements, next };
}

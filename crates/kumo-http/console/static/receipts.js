// The list of this tab's recent writes.

import { getJson, MAX_PAGE_LIMIT } from "./api.js";
import { getCurrentNode } from "./attempts.js";
import { addDetail, createBadge, createElement, createTable } from "./dom.js";
/** @import {HistoryItem, Receipt} from "./api.js" */
import { formatMessage } from "./i18n.js";
import { describeReason } from "./text.js";

const MAX_RECENT_WRITES = 5;
/** The decisions of a larger write are not read one by one, so it is shown as tentative until it is confirmed. */
const MAX_DECIDED_ENTRIES = 50;
const STORAGE_KEY = "kumo.writes";

/**
 * @typedef {object} RecentWrite
 * @property {string} description
 * @property {Receipt} receipt That of its last entry, with the reason of the first rejected one.
 * @property {string[]} [earlierIds] Its other entries, in order.
 * @property {number} [rejectedCount]
 * @property {object} [operation]
 */

/** @type {RecentWrite[]} */
const recentWrites = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]");

/** @param {Receipt} receipt @param {{reason: string | null}[]} entries All entries of its write. */
function combineOutcomes(receipt, entries) {
  const rejections = entries.filter(({ reason }) => reason && reason !== "duplicate");
  const { reason = null } = rejections[0] ?? entries.find((entry) => entry.reason) ?? {};
  return { receipt: { ...receipt, reason }, rejectedCount: rejections.length };
}

/** @param {string} description @param {Receipt[]} allReceipts One for each entry of `operation`. @param {Record<string, any>} operation */
export function recordWrite(description, allReceipts, operation) {
  // An expiry date that accompanies goods does not decide whether they are saved. Its rejection is a conflict of its own.
  const mainReceipts = allReceipts.filter((_, index) => operation.entries?.[index]?.type !== "lot.set");
  const receipts = mainReceipts.length > 0 ? mainReceipts : allReceipts;
  const receipt = receipts[receipts.length - 1];
  if (recentWrites.some((write) => write.receipt.id === receipt.id)) return;
  const earlierIds = receipts.slice(0, -1).map(({ id }) => id);
  recentWrites.unshift({ description, ...combineOutcomes(receipt, receipts), earlierIds, operation });
  recentWrites.splice(MAX_RECENT_WRITES);
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(recentWrites));
}

/** @param {string | null} reason @param {object} [operation] */
export function createOutcome(reason, operation) {
  if (reason === "duplicate") return formatMessage("forms:savedOnceByEarlierAttempt");
  return reason
    ? createElement("span", {}, createBadge("rejected"), ` ${describeReason(reason, operation)}`)
    : formatMessage("forms:applied");
}

/** Reads the entries `ids` of this node from history. @param {string[]} ids In the order of their log. */
async function readEntries(ids) {
  const missingIds = new Set(ids);
  /** @type {HistoryItem[]} */
  const entries = [];
  const writer = getCurrentNode()?.name ?? "";
  for (let from = ids.length > 0 && (await getJson(`/v1/operations/${ids[0]}`)).position; missingIds.size > 0;) {
    /** @type {{items: HistoryItem[]}} */
    const { items } = await getJson("/v1/history", { from, writer, limit: Math.min(ids.length, MAX_PAGE_LIMIT) });
    if (items.length === 0) throw new Error("history lacks entries of the write");
    entries.push(...items.filter(({ id }) => missingIds.delete(id)));
    from = items[items.length - 1].position + 1;
  }
  return entries;
}

/** Returns the decisions of the entries `ids`, if all have one. @param {string[]} ids */
async function readDecisions(ids) {
  /** @type {Receipt[]} */
  const receipts = await Promise.all(ids.map((id) => getJson(`/v1/operations/${id}`)));
  const decisions = receipts.flatMap(({ decision }) => decision ?? []);
  return decisions.length === ids.length ? decisions : undefined;
}

/** A write of many entries is read whole only once, when its last entry is confirmed. @param {RecentWrite} write */
async function refreshWrite(write) {
  const { receipt: previousReceipt, earlierIds = [] } = write;
  /** @type {Receipt} */
  const receipt = await getJson(`/v1/operations/${previousReceipt.id}`);
  if (receipt.status !== "confirmed" && receipt.decision && earlierIds.length < MAX_DECIDED_ENTRIES) {
    const decisions = await readDecisions(earlierIds);
    if (decisions)
      Object.assign(write, combineOutcomes({ ...receipt, status: "decided" }, [...decisions, receipt.decision]));
  } else if (earlierIds.length === 0 || receipt.status === "confirmed")
    Object.assign(write, combineOutcomes(receipt, [...(await readEntries(earlierIds)), receipt]));
}

/** Refreshes the receipts that are still tentative, and returns the list. */
export async function renderRecentWrites() {
  for (const write of recentWrites.filter(({ receipt }) => receipt.status !== "confirmed")) {
    // After a restore from backup, the node may not have the entry yet.
    await refreshWrite(write).catch(() => {});
  }
  const rows = recentWrites.map(({ description, receipt, earlierIds = [], rejectedCount, operation }) => {
    const state = receipt.guaranteed && receipt.status === "tentative" ? "guaranteed" : receipt.status;
    const extent =
      rejectedCount && earlierIds.length > 0
        ? formatMessage("forms:rejectedCountOfEntryCountEntries", { rejectedCount, entryCount: earlierIds.length + 1 })
        : "";
    const outcome = addDetail(createOutcome(receipt.reason, operation), extent);
    return { key: receipt.id, cells: [description, createBadge(state), outcome] };
  });
  return rows.length > 0
    ? [
        createElement("h2", {}, formatMessage("forms:yourRecentWrites")),
        createTable(
          [formatMessage("forms:write"), formatMessage("common:state"), formatMessage("common:outcome")],
          rows,
          "",
        ),
      ]
    : [];
}

// The list of this tab's recent writes.

/** @import {Receipt} from "./api.js" */
import { getJson } from "./api.js";
import { createBadge, createElement, createTable } from "./dom.js";
import { describeReason } from "./text.js";

const MAX_RECENT_WRITES = 5;
const STORAGE_KEY = "kumo.writes";

/** @type {{description: string, receipt: Receipt, operation?: object}[]} */
const recentWrites = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]");

/** @param {string} description @param {Receipt} receipt @param {object} operation */
export function recordWrite(description, receipt, operation) {
  if (recentWrites.some((write) => write.receipt.id === receipt.id)) return;
  recentWrites.unshift({ description, receipt, operation });
  recentWrites.splice(MAX_RECENT_WRITES);
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(recentWrites));
}

/** @param {string | null} reason @param {object} [operation] */
export function createOutcome(reason, operation) {
  if (reason === "duplicate") return "saved once, by an earlier attempt";
  return reason
    ? createElement("span", {}, createBadge("rejected"), ` ${describeReason(reason, operation)}`)
    : "applied";
}

/** Refreshes the receipts that are still tentative, and returns the list. */
export async function renderRecentWrites() {
  for (const write of recentWrites.filter(({ receipt }) => receipt.status !== "confirmed")) {
    // After a restore from backup, the node may not have the entry yet.
    write.receipt = await getJson(`/v1/operations/${write.receipt.id}`).catch(() => write.receipt);
  }
  const rows = recentWrites.map(({ description, receipt, operation }) => {
    const state = receipt.guaranteed && receipt.status !== "confirmed" ? "guaranteed" : receipt.status;
    return { key: receipt.id, cells: [description, createBadge(state), createOutcome(receipt.reason, operation)] };
  });
  return rows.length > 0
    ? [createElement("h2", {}, "Your recent writes"), createTable(["Write", "State", "Outcome"], rows, "")]
    : [];
}

// Typed access to the node's HTTP API.

import { saveFile, tokenStorage } from "./app.js";

/**
 * @typedef {{type: string, [field: string]: any}} Operation
 * @typedef {{id: string, status: string, outcome: string, reason: string | null, guaranteed: boolean, decision?: {reason: string | null} | null}} Receipt
 * @typedef {object} Stock
 * @property {string} site
 * @property {string} item
 * @property {string} lot
 * @property {number} quantity
 * @property {number} reserved
 * @property {boolean} [needs_recount]
 * @property {{code: string, message: string}[]} [recount_reasons]
 * @property {string} [flagged_by]
 * @property {number} [shortfall]
 * @property {string} [counted_at]
 * @property {[number, number]} [included_changes]
 * @property {number} [count_variance]
 * @property {number} [early_receipt_count]
 * @property {boolean} [held]
 * @property {string} [expires_on]
 * @property {string} [name]
 * @property {string} [unit]
 * @property {string} [barcode]
 * @property {boolean} [protected]
 * @property {number} [instance]
 * @typedef {{item: string, name: string | null, unit: string | null, barcode: string | null, protected: boolean}} CatalogueItem
 * @typedef {{shipment: string, from: string, to: string, waybill?: string, dispatched_on?: string, lines: {item: string, lot: string, quantity: number}[]}} Shipment
 * @typedef {{task: string, site: string, title: string, owner: string | null, instance: number}} Task
 * @typedef {{handoff: string, from: string, to: string, item: string, lot: string, quantity: number, instance?: number, waybill?: string, namedShipments?: string[]}} Handoff The console adds the last two.
 * @typedef {{reservation: string, holder: string, site: string, item: string, lot: string, quantity: number, shortfall?: number, instance: number}} Reservation
 * @typedef {object} Conflict
 * @property {string} id
 * @property {string} writer
 * @property {Operation} operation
 * @property {string} reason
 * @property {{type: string, from: string | null, to: string | null, item: string, lot: string, quantity: number}[]} goods
 * @property {{task: string, title: string | null}[]} tasks
 * @typedef {object} StockChange
 * @property {string} site
 * @property {string} item
 * @property {string} lot
 * @property {number} quantity_before
 * @property {number} quantity_after
 * @property {number} shortfall
 * @property {number} reservation_shortfall
 * @property {boolean} needs_recount
 * @typedef {{kind: "handoff" | "loss" | "reservation", name: string | null, site: string, to: string | null, item: string, lot: string, quantity_before: number, quantity_after: number}} OtherChange
 * @typedef {{id: string, instance: number, cause: Conflict, conflict_count: number, conflicts: Conflict[], changes: StockChange[], other_changes?: OtherChange[], omitted_change_count?: number, needs_hub?: boolean}} ConflictGroup
 * @typedef {object} HistoryItem
 * @property {number} position
 * @property {string} id
 * @property {string} kind
 * @property {string} writer
 * @property {string} [writer_key]
 * @property {number} timestamp_ms
 * @property {Operation} operation
 * @property {string | null} reason
 * @typedef {Record<string, string | number>} Query
 * @typedef {{name: string, pin: string}} Approval That of a supervisor.
 * @typedef {{unit: string, completed_count: number, total_count: number}} Transfer
 * @typedef {{upload: Transfer | null, download: Transfer | null, seconds_left: number | null}} Merge
 * @typedef {Merge & {name: string | null, site: string | null}} SiteMerge
 * @typedef {object} FleetMember
 * @property {string} name
 * @property {string[]} roles
 * @property {string | null} site
 * @property {string | null} version
 * @property {boolean} needs_upgrade
 * @property {boolean | null} connected
 * @property {number | null} last_contact_ms
 * @property {number | null} seconds_since_contact
 * @property {number | null} unconfirmed_count
 * @property {Merge | null} merge
 * @property {{days: {date: string, byte_count: number}[], budget_bytes_per_day: number | null} | null} uplink
 * @typedef {object} Status
 * @property {string} public_key
 * @property {string} run_id
 * @property {string | null} name
 * @property {string[]} roles
 * @property {string | null} site
 * @property {number | null} rules_version
 * @property {string | null} leader
 * @property {string} state
 * @property {boolean} quorum
 * @property {number} length
 * @property {number} confirmed_length
 * @property {number} entries_applied
 * @property {number} own_unconfirmed_count
 * @property {number} lag_entry_count
 * @property {number} decided_entry_count
 * @property {{hold: string, item: string, lot: string}[]} reported_holds
 * @property {number | null} seconds_since_hub_contact
 * @property {number} time_ms
 * @property {number} hub_time_ms
 * @property {string | null} confirmation_wait
 * @property {string[]} resumable_hubs
 * @property {SiteMerge[]} merges
 * @property {string[]} problems
 * @property {string[]} notices
 * @property {string[]} warnings
 */

const TOKEN_KEY = "kumo.token";
const CLERK_KEY = "kumo.clerk";
const CODE_TIMEOUT_MS = 2000;
const DRAFT_TIMEOUT_MS = 120_000;
export const MAX_PAGE_LIMIT = 10_000;
const READ_TIMEOUT_MS = 30_000;
export const WRITE_TIMEOUT_MS = 10_000;

/** An error response of the API. */
export class ApiError extends Error {
  /** @param {number} status @param {{code: string, message: string, line?: number, possibly_saved?: boolean}} detail */
  constructor(status, detail) {
    super(detail.message);
    this.status = status;
    this.code = detail.code;
    this.line = detail.line;
    this.isPossiblySaved = detail.possibly_saved === true;
  }
}

/** Ignores a blank `token`, which selects the owner's in the Android app. @param {string} token */
export function saveToken(token) {
  if (token.trim() !== "") tokenStorage.setItem(TOKEN_KEY, token.trim());
}

/** Saves `token`, unless it would replace another and the node refuses it. @param {string} token */
export async function saveTokenIfAccepted(token) {
  if (hasToken()) {
    const headers = { authorization: formatAuthorization(token.trim()) };
    const response = await fetch("/v1/accounts", { headers, signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
    if (response.status === 401) return;
  }
  saveToken(token);
}

/** `fetch` throws on a header value outside Latin-1. With the replacement, such a token gets a 401. @param {string | null} token */
function formatAuthorization(token) {
  return `Bearer ${token?.replace(/[^ -~]/g, "?")}`;
}

export function hasToken() {
  return tokenStorage.getItem(TOKEN_KEY) !== null;
}

/** Returns a name that no other device will choose. `randomUUID` is missing on plain HTTP. */
export function generateName() {
  const bytes = crypto.getRandomValues(new Uint8Array(8));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Returns a shipment code. A random name is as unique, so it serves if the node does not answer. @returns {Promise<string>} */
export function generateShipmentCode() {
  return postJson("/v1/shipment-codes", {}, undefined, CODE_TIMEOUT_MS).then(({ shipment }) => shipment, generateName);
}

/** The clerk who is signed in. `token` is missing once the session has ended. @returns {{name: string, token?: string} | null} */
export function getClerk() {
  return JSON.parse(tokenStorage.getItem(CLERK_KEY) ?? "null");
}

/** @param {ReturnType<typeof getClerk>} clerk */
export function saveClerk(clerk) {
  tokenStorage.setItem(CLERK_KEY, JSON.stringify(clerk));
}

/**
 * @param {string} path
 * @param {{signal: AbortSignal, method?: string, body?: BodyInit, headers?: Record<string, string>}} options
 * @returns {Promise<Response>}
 */
async function fetchResponse(path, options) {
  const clerk = getClerk();
  const token = clerk?.token ?? tokenStorage.getItem(TOKEN_KEY);
  const response = await fetch(path, {
    ...options,
    headers: { authorization: formatAuthorization(token), ...options.headers },
  });
  if (response.status === 401 && clerk?.token) {
    if (getClerk()?.token === token) saveClerk({ name: clerk.name });
    if (!options.method || path.startsWith("/v1/drafts/")) return fetchResponse(path, options);
    throw new ApiError(401, {
      code: "unauthorized",
      message: /*N*/ "your session has ended; try again, and enter your PIN",
    });
  }
  if (!response.ok) throw new ApiError(response.status, (await response.json()).error);
  return response;
}

/** @param {Parameters<typeof fetchResponse>} request @returns {Promise<any>} */
async function sendRequest(...request) {
  return (await fetchResponse(...request)).json();
}

/** Empty parameters are left out. @param {string} path @param {Query} query */
function formatUrl(path, query) {
  const pairs = Object.entries(query).filter(([, value]) => value !== "");
  return `${path}?${new URLSearchParams(pairs.map(([name, value]) => [name, String(value)]))}`;
}

/** @param {string} path @param {Query} query */
export function getJson(path, query = {}, signal = AbortSignal.timeout(READ_TIMEOUT_MS)) {
  return sendRequest(formatUrl(path, query), { signal });
}

/** Has the node convert the document `body`. Nothing is saved. @param {string} route @param {BodyInit} body @param {Query} query */
export function postDraft(route, body, query = {}) {
  return sendRequest(formatUrl(`/v1/drafts/${route}`, query), {
    method: "POST",
    body,
    signal: AbortSignal.timeout(DRAFT_TIMEOUT_MS),
  });
}

/** @param {string} path @param {object} body */
export function putJson(path, body) {
  return sendRequest(path, {
    method: "PUT",
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(WRITE_TIMEOUT_MS),
  });
}

/** @param {string} path @param {Blob} body */
export function postBytes(path, body) {
  return sendRequest(path, { method: "POST", body, signal: AbortSignal.timeout(DRAFT_TIMEOUT_MS) });
}

/** @param {string} path */
export function deleteResource(path) {
  return sendRequest(path, { method: "DELETE", signal: AbortSignal.timeout(WRITE_TIMEOUT_MS) });
}

/** A link cannot carry the token, so the response passes through a blob. @param {string} path @param {Query} query @param {string} fileName */
export async function downloadFile(path, query, fileName) {
  const response = await fetchResponse(formatUrl(path, query), { signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
  saveFile(await response.blob(), fileName);
}

/** Reads every page of a list. @param {string} path @param {Query} query @param {AbortSignal} [signal] */
export async function getAllItems(path, query = {}, signal) {
  const items = [];
  for (let after = ""; after !== null;) {
    const page = await getJson(path, { ...query, after, limit: MAX_PAGE_LIMIT }, signal);
    items.push(...page.items);
    after = page.next;
  }
  return items;
}

/** Returns the operation of the entry `id`. @param {string} id @returns {Promise<Operation>} */
export async function readOperation(id) {
  const { position } = await getJson(`/v1/operations/${id}`);
  return (await getJson("/v1/history", { from: position, limit: 1 })).items[0].operation;
}

/** The operations in `body.entries` are sent as NDJSON, one entry each. @param {string} path @param {Record<string, any>} body @param {string} [idempotencyKey] @param {number} [timeoutMs] @param {Approval} [approval] */
export function postJson(path, body, idempotencyKey, timeoutMs = WRITE_TIMEOUT_MS, approval = undefined) {
  const headers = {
    "content-type": body.entries ? "application/x-ndjson" : "application/json",
    ...(idempotencyKey && { "idempotency-key": idempotencyKey }),
    // A header value outside Latin-1 would throw, and no PIN has such a character.
    ...(approval && { "supervisor-pin": approval.pin.replace(/\D/g, "?") }),
  };
  const url = approval
    ? `${path}${path.includes("?") ? "&" : "?"}${new URLSearchParams({ supervisor: approval.name })}`
    : path;
  const operator = /^\/v1\/(operations|idempotency-keys|conflict-groups)/.test(path) ? getClerk()?.name : undefined;
  const lines = (body.entries ?? [body]).map((/** @type {object} */ entry) => JSON.stringify({ ...entry, operator }));
  return sendRequest(url, { method: "POST", headers, body: lines.join("\n"), signal: AbortSignal.timeout(timeoutMs) });
}

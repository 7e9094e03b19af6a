// Typed access to the node's HTTP API.

/**
 * @typedef {{type: string, [field: string]: any}} Operation
 * @typedef {{id: string, status: string, outcome: string, reason: string | null, guaranteed: boolean}} Receipt
 * @typedef {{site: string, item: string, lot: string, quantity: number, reserved: number}} Stock
 * @typedef {{task: string, site: string, title: string, owner: string | null}} Task
 * @typedef {{handoff: string, from: string, to: string, item: string, lot: string, quantity: number}} Handoff
 * @typedef {{reservation: string, holder: string, site: string, item: string, lot: string, quantity: number}} Reservation
 * @typedef {{id: string, writer: string, operation: Operation, reason: string}} Conflict
 * @typedef {{position: number, writer: string, timestamp_ms: number, operation: Operation}} HistoryItem
 * @typedef {Record<string, string | number>} Query
 * @typedef {object} Status
 * @property {string | null} name
 * @property {string[]} roles
 * @property {string} state
 * @property {boolean} quorum
 * @property {number} length
 * @property {number} confirmed_length
 * @property {number} own_unconfirmed_count
 * @property {number | null} seconds_since_hub_contact
 * @property {string | null} confirmation_wait
 * @property {string[]} problems
 */

const TOKEN_KEY = "kumo.token";
const MAX_PAGE_LIMIT = 10_000;

/** An error response of the API. */
export class ApiError extends Error {
  /** @param {number} status @param {{code: string, message: string}} detail */
  constructor(status, detail) {
    super(detail.message);
    this.status = status;
    this.code = detail.code;
  }
}

/** @param {string} token */
export function saveToken(token) {
  localStorage.setItem(TOKEN_KEY, token.trim());
}

/** Returns a name that no other device will choose. `randomUUID` is missing on plain HTTP. */
export function generateName() {
  const bytes = crypto.getRandomValues(new Uint8Array(8));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * @param {string} path
 * @param {{method?: string, body?: string, headers?: Record<string, string>}} options
 * @returns {Promise<any>}
 */
async function sendRequest(path, options = {}) {
  const headers = { authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}`, ...options.headers };
  const response = await fetch(path, { ...options, headers });
  const body = await response.json();
  if (!response.ok) throw new ApiError(response.status, body.error);
  return body;
}

/** Empty parameters are left out. @param {string} path @param {Query} query */
export function getJson(path, query = {}) {
  const pairs = Object.entries(query).filter(([, value]) => value !== "");
  return sendRequest(`${path}?${new URLSearchParams(pairs.map(([name, value]) => [name, String(value)]))}`);
}

/** @param {Operation} operation @param {string} idempotencyKey @returns {Promise<Receipt>} */
export function postOperation(operation, idempotencyKey) {
  const headers = { "content-type": "application/json", "idempotency-key": idempotencyKey };
  return sendRequest("/v1/operations", { method: "POST", headers, body: JSON.stringify(operation) });
}

/**
 * Reads up to `limit` rows of the latest view, each with its counterpart in the confirmed view.
 *
 * @template Row
 * @param {string} path
 * @param {Query} query
 * @param {number} limit
 * @param {(row: Row) => unknown} getKey
 * @returns {Promise<{rows: {latest: Row, confirmed: Row | undefined}[], hasMore: boolean}>}
 */
export async function readBothViews(path, query, limit, getKey) {
  /** @type {{items: Row[], next: string | null, length: number, confirmed_length: number}} */
  const latest = await getJson(path, { ...query, limit: Math.min(limit, MAX_PAGE_LIMIT) });
  // The confirmed list is longer by the rows that unconfirmed entries have removed.
  const confirmedQuery = { ...query, view: "confirmed", limit: Math.min(limit * 4, MAX_PAGE_LIMIT) };
  /** @type {{items: Row[]}} */
  const confirmed = latest.length === latest.confirmed_length ? latest : await getJson(path, confirmedQuery);
  const confirmedRows = new Map(confirmed.items.map((row) => [JSON.stringify(getKey(row)), row]));
  const rows = latest.items.map((row) => ({ latest: row, confirmed: confirmedRows.get(JSON.stringify(getKey(row))) }));
  return { rows, hasMore: latest.next !== null };
}

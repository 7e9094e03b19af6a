// Sends writes, and stores each attempt until its result is known.
//
// While an attempt's result is unknown, the next write reuses its idempotency key, from any dialog or tab.
// The node saves one request per key, so that write's response also decides the result of the attempt.
// A key has no effect on another member, and a wiped or restored node has only its history.

import { ApiError, generateName, getClerk, getJson, MAX_PAGE_LIMIT, postJson, WRITE_TIMEOUT_MS } from "./api.js";
import { getNodeTime, recordClocks } from "./clock.js";
import { dateMovements, isCountedSince, MAX_UNDATED_AGE_MS } from "./counts.js";
import { discardFigures } from "./figures.js";
/** @import {Approval, HistoryItem, Receipt, Status} from "./api.js" */
import { formatMessage } from "./i18n.js";
import { recordWrite } from "./receipts.js";
import {
  addLateAttempt,
  addResult,
  addUnseenReceipt,
  addUnseenResult,
  describeAttempt,
  listLateAttempts,
  removeResults,
} from "./results.js";

/**
 * @typedef {{path: string, body: Record<string, any>, description: string, row?: object, figureSet?: import("./figures.js").FigureSet}} WriteRequest `row` is what `body` acts on. `figureSet` is discarded once `body` is saved.
 * @typedef {Pick<Status, "public_key" | "run_id" | "name" | "length" | "rules_version"> & {clerk?: string}} NodeState
 * @typedef {object} WriteKey
 * @property {string} key
 * @property {string} [issuedBody] The JSON for which the node has issued the key.
 * @property {boolean} [isNodeDown] The request for the key found no node.
 * @property {string} [generatedName] The name of a task, handoff or reservation that the user has not named.
 * @typedef {{source: string, values?: object}} Derivation The values that a dialog read from the view for its input `source`.
 * @typedef {WriteRequest & WriteKey & {dialogId: string, node?: NodeState, skipsPrecheck?: boolean, derivation?: Derivation, ownKey?: string, time?: number, isDated?: boolean, savedMessage?: string}} Attempt `node` and `time` precede the first request. `ownKey` is sent instead of `key`. With `isDated`, its movements are sent with `time`. `savedMessage` is the banner's report that it is saved.
 */

const ATTEMPTS_KEY = "kumo.attempts";
const KEY_TIMEOUT_MS = 1000;

/** From the last status response. @type {NodeState | undefined} */
let currentNode;
/** From the same response. @type {Status["reported_holds"]} */
let reportedHolds = [];

/** Returns whether another member has answered than before. @param {Status} status @param {number} requestedAt */
export function recordStatus(status, requestedAt) {
  const { public_key, run_id, name, length, rules_version } = status;
  recordClocks(status, requestedAt);
  const isOtherMember = public_key !== currentNode?.public_key;
  currentNode = { public_key, run_id, name, length, rules_version };
  reportedHolds = status.reported_holds;
  return isOtherMember;
}

/** Whether the view or a bulletin has a hold on the lot of `stock`. @param {{item: string, lot: string, held?: boolean}} stock */
export function isHeld({ item, lot, held }) {
  return Boolean(held) || reportedHolds.some((hold) => hold.item === item && hold.lot === lot);
}

export function getCurrentNode() {
  return currentNode && { ...currentNode, clerk: getClerk()?.name };
}

export async function refreshCurrentNode() {
  const requestedAt = Date.now();
  recordStatus(await getJson("/v1/status", {}, AbortSignal.timeout(WRITE_TIMEOUT_MS)), requestedAt);
}

/** A request names its clerk, so another clerk cannot repeat it. @param {Attempt} attempt */
export function isOfCurrentNode(attempt) {
  return attempt.node?.public_key === currentNode?.public_key && attempt.node?.clerk === getClerk()?.name;
}

/** Another request has the idempotency key, so this one is not saved. */
export class SupersededError extends Error {
  /** @param {Attempt | undefined} savedAttempt */
  constructor(savedAttempt) {
    super("another request was saved with the idempotency key");
    this.savedAttempt = savedAttempt;
  }
}

/** A retry is not saved, but an earlier request of its attempt may be. The message is for the user. */
export class UnknownResultError extends Error {
  /** @param {string} message @param {Attempt} firstAttempt @param {ApiError | SupersededError} cause */
  constructor(message, firstAttempt, cause) {
    super(message, { cause });
    this.firstAttempt = firstAttempt;
  }
}

/** Returns the attempts whose result is unknown. @returns {Attempt[]} */
export function listAttempts() {
  return JSON.parse(localStorage.getItem(ATTEMPTS_KEY) ?? "[]");
}

/**
 * Returns a key that the node issues. A random one is as safe and only makes the entry larger, so it serves for other
 * routes, and for a node that does not answer.
 *
 * @param {(generatedName: string) => WriteRequest} buildRequest
 * @returns {Promise<WriteKey>}
 */
export async function createKey(buildRequest, generatedName = generateName()) {
  const { path, body } = buildRequest(generatedName);
  const randomKey = { key: generateName(), generatedName };
  if (path !== "/v1/operations") return randomKey;
  return postJson("/v1/idempotency-keys", body, undefined, KEY_TIMEOUT_MS).then(
    ({ key }) => ({ key, issuedBody: JSON.stringify(body), generatedName }),
    (error) => ({ ...randomKey, isNodeDown: error instanceof TypeError }),
  );
}

/** @param {(attempt: Attempt) => boolean} predicate */
function removeAttempts(predicate) {
  localStorage.setItem(ATTEMPTS_KEY, JSON.stringify(listAttempts().filter((attempt) => !predicate(attempt))));
}

/** Returns JSON that does not depend on the order of members, as the node's hash of a body does not. @param {unknown} body */
function formatBody(body) {
  return JSON.stringify(body, (_, value) =>
    value?.constructor === Object
      ? Object.fromEntries(Object.entries(value).sort(([first], [second]) => (first < second ? -1 : 1)))
      : value,
  );
}

/** @param {Attempt} first @param {Attempt} second */
export function isSameRequest(first, second) {
  return first.key === second.key && first.path === second.path && formatBody(first.body) === formatBody(second.body);
}

/** @param {Attempt} attempt */
export function discardAttempt(attempt) {
  removeAttempts((other) => isSameRequest(other, attempt));
}

/** @param {Attempt} attempt */
function discardUnsavedAttempt(attempt) {
  if (attempt.dialogId)
    addUnseenResult(attempt.dialogId, formatMessage("common:notSaved", { write: describeAttempt(attempt) }));
  discardAttempt(attempt);
}

/** Ignores what the node may normalize in a name. @param {Attempt} attempt @param {HistoryItem} entry */
function mayBeEntryOf({ body }, { operation }) {
  if (body.entries) return operation?.type === body.entries[0].type;
  if (!body.type) return operation?.operations?.[0]?.type.startsWith("conflict.");
  const foldValue = (/** @type {unknown} */ value) =>
    String(value ?? "")
      .normalize("NFKD")
      .replace(/[^\p{L}\p{N}]/gu, "")
      .toLowerCase();
  return ["type", "site", "from", "to", "item", "quantity", "counted", "task", "handoff"].every(
    (name) => !(name in body) || foldValue(body[name]) === foldValue(operation?.[name]),
  );
}

/**
 * Whether history may have `attempt`, although the node has saved `receipt` under its key.
 *
 * @param {Attempt} attempt
 * @param {Receipt} [receipt] Its log is of one process, which has lost no key.
 */
async function mayBeInHistory(attempt, receipt) {
  if (!attempt.node?.name) return true;
  // An entry follows the whole view that it was written on.
  const query = { writer: attempt.node.name, from: attempt.node.length, limit: MAX_PAGE_LIMIT };
  const isCandidate = (/** @type {HistoryItem} */ entry) =>
    entry.id.split(":")[0] !== receipt?.id.split(":")[0] && mayBeEntryOf(attempt, entry);
  return getJson("/v1/history", query, AbortSignal.timeout(WRITE_TIMEOUT_MS)).then(
    ({ items, next }) => next !== null || items.some(isCandidate),
    () => true,
  );
}

/**
 * Returns a message unless it is certain that `attempt`, which the node does not have under its key, is not saved.
 *
 * Only the run that was sent the request knows that. A later one may have started on a restored disk image.
 *
 * @param {Attempt} attempt
 * @param {Receipt} [receipt] That of another request with its key.
 */
async function describeDoubt(attempt, receipt) {
  if (await mayBeInHistory(attempt, receipt)) {
    return formatMessage("forms:possiblySaved", { write: describeAttempt(attempt) });
  }
  const runId = attempt.node?.run_id;
  const status = await getJson("/v1/status", {}, AbortSignal.timeout(WRITE_TIMEOUT_MS)).catch(() => undefined);
  if (runId && runId === status?.run_id) return undefined;
  return describeMissingRecord(attempt);
}

/** @param {Attempt} attempt */
function describeMissingRecord(attempt) {
  return formatMessage("forms:noRecordIfThisDeviceWasWipedOrRestoredMeanwhile", { write: describeAttempt(attempt) });
}

/** Whether `error` proves that its own request was not saved. @param {unknown} error @returns {error is ApiError} */
export function isRefusal(error) {
  return error instanceof ApiError && error.status < 500 && !error.isPossiblySaved;
}

/** Whether `error` also proves that for equal earlier requests: it follows the lookup of the key, or depends only on the body. @param {ApiError} error */
export function isFinalRefusal(error) {
  return [400, 409, 413].includes(error.status) || error.code === "not_writer";
}

/** Whether the movements of `attempt` need a time. @param {Attempt} attempt */
function isOldAttempt({ time, node }) {
  return Boolean(time && getNodeTime() - time > MAX_UNDATED_AGE_MS && (node?.rules_version ?? 0) >= 5);
}

/**
 * Dates the stored `attempt` if it is old, so that a count after its first request does not lose its goods again.
 *
 * Before rules 6, a wiped or restored node recognizes a random key only with the same body. Unless such an attempt was
 * dated from the start, it is therefore dated only if a count is known, and the second entry would then not change that row.
 *
 * @param {Attempt} attempt
 */
async function dateOldAttempt(attempt) {
  const { body, time = 0, node, row } = attempt;
  if (!isOldAttempt(attempt) || attempt.isDated || !dateMovements(body, time)) return;
  await refreshCurrentNode();
  const isKeyKnown =
    (node?.rules_version ?? 0) >= 6 || (attempt.issuedBody && !attempt.ownKey) || node?.run_id === currentNode?.run_id;
  // A second entry of a count states the same shelf.
  if (!isKeyKnown && body.type !== "stock.count" && !(await isCountedSince(body, time, row))) return;
  const attempts = listAttempts().map((other) => (isSameRequest(other, attempt) ? { ...other, isDated: true } : other));
  localStorage.setItem(ATTEMPTS_KEY, JSON.stringify(attempts));
}

/** @param {unknown} error */
function isKeyMismatch(error) {
  return error instanceof ApiError && error.code === "idempotency_mismatch";
}

/** Sends `attempt`, and returns false if another request has its key. @param {Attempt} attempt @param {string} dialogId The dialog that reports its own results. @param {Approval} [approval] @returns {Promise<boolean>} */
async function postAttempt(attempt, dialogId, approval, isFirstRequest = false) {
  const { body, key, issuedBody } = attempt;
  const { ownKey, time = 0, isDated } = listAttempts().find((other) => isSameRequest(other, attempt)) ?? attempt;
  const isEdited = (/** @type {object} */ sentBody) =>
    issuedBody && formatBody(JSON.parse(issuedBody)) !== formatBody(sentBody);
  const isSuperseding = isEdited(body);
  const datedBody = (isDated || isOldAttempt({ ...attempt, time })) && dateMovements(body, time);
  const [firstBody, secondBody] = isDated && datedBody ? [datedBody, body] : [body, datedBody];
  let response;
  try {
    const parameters = [attempt.skipsPrecheck && "precheck=false", body.entries && "bulk=true"];
    const path = [attempt.path, parameters.filter(Boolean).join("&")].filter(Boolean).join("?");
    const postBody = (/** @type {object} */ sentBody) =>
      postJson(path, sentBody, ownKey ?? (isEdited(sentBody) ? `${key};supersede` : key), WRITE_TIMEOUT_MS, approval);
    // After a mismatch the key is in use, so the other form saves nothing. It gets a receipt if it is the saved one.
    response = await postBody(firstBody).catch((error) =>
      secondBody && isKeyMismatch(error) ? postBody(secondBody) : Promise.reject(error),
    );
  } catch (error) {
    if (isKeyMismatch(error)) return false;
    // A node that may have lost the earlier attempt must still take new writes. The banner then reports that doubt.
    if (error instanceof ApiError && error.code === "retry_undecidable" && isSuperseding && isFirstRequest) {
      discardAttempt(attempt);
      localStorage.setItem(ATTEMPTS_KEY, JSON.stringify([...listAttempts(), { ...attempt, ownKey: generateName() }]));
      return postAttempt(attempt, dialogId, approval);
    }
    throw error;
  }
  /** @type {Receipt[]} */
  const receipts = response.items ?? [response];
  const [receipt] = receipts;
  if (!receipt) throw new ApiError(409, { code: "already_closed", message: "the conflict is already closed" });
  recordWrite(attempt.description, receipts, attempt.body);
  if (attempt.figureSet) discardFigures(attempt.figureSet);
  removeResults(formatMessage("common:notSaved", { write: describeAttempt(attempt) }));
  removeResults(describeMissingRecord(attempt));
  let savedMessage;
  for (const other of listAttempts()) {
    if (other.key !== attempt.key) continue;
    const [saved, earlier] = [attempt, other].map(describeAttempt);
    if (!isSameRequest(other, attempt)) {
      const doubt = await describeDoubt(other, receipt);
      if (doubt) {
        savedMessage = formatMessage("forms:saved", { write: saved });
        [savedMessage, doubt].forEach(addResult);
      } else if (other.dialogId === dialogId) continue;
      else if (other.description !== attempt.description)
        addResult(formatMessage("common:notSaved", { write: earlier }));
      else {
        savedMessage = formatMessage("forms:savedOnceItReplacesInterruptedAttempt", { write: saved, earlier });
        addResult(savedMessage);
      }
    } else if (other.dialogId !== dialogId) addLateAttempt(other);
  }
  // A second message about the same write would read like a second write.
  if (dialogId) addUnseenReceipt(dialogId, { ...attempt, savedMessage });
  removeAttempts(({ key }) => key === attempt.key);
  return true;
}

/**
 * Saves `attempt`, and adds it to the recent writes.
 *
 * @param {Attempt} attempt
 * @param {Attempt[]} ownAttempts The earlier attempts of its dialog, which another tab may have removed from storage.
 * @param {Approval} [approval]
 */
export async function sendAttempt(attempt, ownAttempts = [], approval = undefined) {
  const firstAttempt = [...listAttempts(), ...ownAttempts].find((other) => isSameRequest(other, attempt));
  const datedAttempt = firstAttempt ?? listLateAttempts().find((other) => isSameRequest(other, attempt));
  if (datedAttempt) Object.assign(attempt, { time: datedAttempt.time, isDated: datedAttempt.isDated });
  try {
    await storeAndPostAttempt(attempt, ownAttempts, approval);
  } catch (error) {
    const isFinal = error instanceof SupersededError || (isRefusal(error) && isFinalRefusal(error));
    // A node that has lost a key never rules out its first attempt, so no further retry would end the doubt.
    const isInconclusive =
      error instanceof ApiError && error.isPossiblySaved && isFinalRefusal(error) && attempt.path === "/v1/operations";
    if (!firstAttempt || !(isFinal || (isInconclusive && (await mayBeInHistory(firstAttempt))))) throw error;
    const doubt = await describeDoubt(firstAttempt);
    if (doubt) {
      addResult(doubt);
      discardAttempt(attempt);
    } else discardUnsavedAttempt(attempt);
    throw doubt ? new UnknownResultError(doubt, firstAttempt, error) : error;
  }
}

/** Leaves a failed retry in storage. @param {Attempt} attempt @param {Attempt[]} ownAttempts @param {Approval} [approval] */
async function storeAndPostAttempt(attempt, ownAttempts, approval) {
  const storedAttempts = listAttempts();
  const storedAttempt = storedAttempts.find((other) => isSameRequest(other, attempt));
  const isRetry = storedAttempt !== undefined;
  if (isRetry) await dateOldAttempt(storedAttempt);
  else localStorage.setItem(ATTEMPTS_KEY, JSON.stringify([...storedAttempts, attempt]));
  try {
    if (await postAttempt(attempt, attempt.dialogId, approval, !isRetry)) return;
  } catch (error) {
    if (isRefusal(error) && !isRetry) discardUnsavedAttempt(attempt);
    throw error;
  }
  if (!isRetry) discardUnsavedAttempt(attempt);
  // The key is in use, so these requests save nothing. Only the saved one gets a receipt.
  for (const other of [...ownAttempts, ...storedAttempts]) {
    if (other.key === attempt.key && (await postAttempt(other, attempt.dialogId))) throw new SupersededError(other);
  }
  throw new SupersededError(undefined);
}

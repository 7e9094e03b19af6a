// Sends writes, and stores each attempt until its result is known.
//
// While an attempt's result is unknown, the next write reuses its idempotency key, from any dialog or tab.
// The node saves one request per key, so that write's response also decides the result of the attempt.

/** @import {Receipt} from "./api.js" */
import { ApiError, generateName, postJson } from "./api.js";
import { recordWrite } from "./receipts.js";
import { describeNotes } from "./text.js";

/**
 * @typedef {{path: string, body: Record<string, any>, description: string}} WriteRequest
 * @typedef {WriteRequest & {key: string, dialogId: string}} Attempt
 */

const ATTEMPTS_KEY = "kumo.attempts";
const RESULTS_KEY = "kumo.results";

/** Another request has the idempotency key, so this one is not saved. */
export class SupersededError extends Error {
  /** @param {Attempt | undefined} savedAttempt */
  constructor(savedAttempt) {
    super("another request was saved with the idempotency key");
    this.savedAttempt = savedAttempt;
  }
}

/** Returns the attempts whose result is unknown. @returns {Attempt[]} */
export function listAttempts() {
  return JSON.parse(localStorage.getItem(ATTEMPTS_KEY) ?? "[]");
}

/** Returns the messages about attempts whose result was decided outside their dialog. @returns {string[]} */
export function listResults() {
  return JSON.parse(localStorage.getItem(RESULTS_KEY) ?? "[]");
}

/** @param {string} message */
export function addResult(message) {
  localStorage.setItem(RESULTS_KEY, JSON.stringify([...new Set([...listResults(), message])]));
}

/** @param {string} message */
function removeResult(message) {
  localStorage.setItem(RESULTS_KEY, JSON.stringify(listResults().filter((other) => other !== message)));
}

/** Includes the notes, which may be all that distinguishes two attempts. @param {Attempt} attempt */
export function describeAttempt({ description, body }) {
  const notes = describeNotes(body);
  return notes ? `${description} (${notes})` : description;
}

export function clearResults() {
  localStorage.removeItem(RESULTS_KEY);
}

export function selectIdempotencyKey() {
  return listAttempts()[0]?.key ?? generateName();
}

/** @param {(attempt: Attempt) => boolean} predicate */
function removeAttempts(predicate) {
  localStorage.setItem(ATTEMPTS_KEY, JSON.stringify(listAttempts().filter((attempt) => !predicate(attempt))));
}

/** @param {Attempt} first @param {Attempt} second */
function isSameRequest(first, second) {
  return (
    first.key === second.key && first.path === second.path && JSON.stringify(first.body) === JSON.stringify(second.body)
  );
}

/** Whether `attempt` equals one of another dialog whose result is unknown. @param {Attempt} attempt */
export function isRetryOfOtherDialog(attempt) {
  return listAttempts().some((other) => other.dialogId !== attempt.dialogId && isSameRequest(other, attempt));
}

/** Whether `error` proves that its own request was not saved. @param {unknown} error @returns {error is ApiError} */
export function isRefusal(error) {
  return error instanceof ApiError && error.status < 500 && !error.isPossiblySaved;
}

/** Whether `error` also proves that for equal earlier requests: it follows the lookup of the key, or depends only on the body. @param {ApiError} error */
export function isFinalRefusal(error) {
  return [400, 409, 413].includes(error.status) || error.code === "not_writer";
}

/** Sends `attempt`, and returns false if another request has its key. @param {Attempt} attempt @param {string} dialogId The dialog that reports its own results. */
async function postAttempt(attempt, dialogId) {
  let response;
  try {
    response = await postJson(attempt.path, attempt.body, attempt.key);
  } catch (error) {
    if (error instanceof ApiError && error.code === "idempotency_mismatch") return false;
    throw error;
  }
  /** @type {Receipt[]} */
  const receipts = response.items ?? [response];
  const receipt = receipts.find(({ reason }) => reason) ?? receipts.at(-1);
  if (!receipt) throw new ApiError(409, { code: "already_closed", message: "the conflict is already closed" });
  recordWrite(attempt.description, receipt, attempt.body);
  removeResult(`Not saved: ${describeAttempt(attempt)}.`);
  for (const other of listAttempts()) {
    if (other.key !== attempt.key || other.dialogId === dialogId) continue;
    const [saved, earlier] = [attempt, other].map(describeAttempt);
    if (isSameRequest(other, attempt)) addResult(`Saved once: ${earlier}.`);
    else if (other.description !== attempt.description) addResult(`Not saved: ${earlier}.`);
    else addResult(`Saved once: ${saved}. It replaces the interrupted attempt: ${earlier}.`);
  }
  removeAttempts(({ key }) => key === attempt.key);
  return true;
}

/**
 * Saves `attempt`, and adds it to the recent writes.
 *
 * @param {Attempt} attempt
 * @param {Attempt[]} ownAttempts The earlier attempts of its dialog, which another tab may have removed from storage.
 */
export async function sendAttempt(attempt, ownAttempts = []) {
  const storedAttempts = listAttempts();
  const isEqual = (/** @type {Attempt} */ other) => isSameRequest(other, attempt);
  const isRetry = storedAttempts.some(isEqual);
  if (!isRetry) localStorage.setItem(ATTEMPTS_KEY, JSON.stringify([...storedAttempts, attempt]));
  try {
    if (await postAttempt(attempt, attempt.dialogId)) return;
  } catch (error) {
    if (isRefusal(error) && (!isRetry || isFinalRefusal(error))) removeAttempts(isEqual);
    throw error;
  }
  removeAttempts(isEqual);
  // The key is in use, so these requests save nothing. Only the saved one gets a receipt.
  for (const other of [...ownAttempts, ...storedAttempts]) {
    if (other.key === attempt.key && (await postAttempt(other, attempt.dialogId))) throw new SupersededError(other);
  }
  throw new SupersededError(undefined);
}

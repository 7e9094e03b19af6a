// Stores the results of writes until the user has seen them.
//
// A page can end at any time, also just after it has displayed a result. Only the user's next action on that page shows
// that it was visible. Until then the result is unseen, and any other page moves it to the banner.

import { generateName } from "./api.js";
/** @import {Attempt} from "./attempts.js" */
import { formatMessage } from "./i18n.js";
import { describeNotes } from "./text.js";

/** @typedef {{pageId: string, dialogId: string, message: string, savedAttempt?: Attempt}} UnseenResult */

const RESULTS_KEY = "kumo.results";
const LATE_ATTEMPTS_KEY = "kumo.lateAttempts";
const UNSEEN_RESULTS_KEY = "kumo.unseenResults";
const UNSENT_WRITES_KEY = "kumo.unsentWrites";
const PAGE_ID = generateName();

/** The dialogs whose results this page has displayed since the user's last action. @type {Set<string>} */
const displayedDialogIds = new Set();

/** @param {string} storageKey @returns {any[]} */
function readList(storageKey) {
  return JSON.parse(localStorage.getItem(storageKey) ?? "[]");
}

/** @param {string} storageKey @param {unknown} item */
function appendToList(storageKey, item) {
  localStorage.setItem(storageKey, JSON.stringify([...readList(storageKey), item]));
}

/** @param {string} storageKey @param {(item: any) => boolean} predicate */
function removeFromList(storageKey, predicate) {
  const items = readList(storageKey);
  if (items.some(predicate)) localStorage.setItem(storageKey, JSON.stringify(items.filter((item) => !predicate(item))));
}

/** Includes the notes, which may be all that distinguishes two attempts. @param {Attempt} attempt */
export function describeAttempt({ description, body }) {
  const notes = describeNotes(body);
  return notes ? `${description} (${notes})` : description;
}

/** @param {Attempt} attempt */
function describeSavedAttempt(attempt) {
  return attempt.savedMessage ?? formatMessage("forms:savedOnce", { write: describeAttempt(attempt) });
}

/** Returns the banner's messages. @returns {string[]} */
export function listResults() {
  return readList(RESULTS_KEY);
}

/** @param {string} message */
export function addResult(message) {
  if (!listResults().includes(message)) appendToList(RESULTS_KEY, message);
}

/** @param {string} prefix */
export function removeResults(prefix) {
  removeFromList(RESULTS_KEY, (message) => message.startsWith(prefix));
  removeFromList(UNSEEN_RESULTS_KEY, ({ message }) => message.startsWith(prefix));
}

/** Keeps the results that have arrived since the banner was drawn. @param {string[]} displayedMessages */
export function dismissResults(displayedMessages) {
  removeFromList(RESULTS_KEY, (message) => displayedMessages.includes(message));
  removeFromList(LATE_ATTEMPTS_KEY, (attempt) => !listResults().includes(describeSavedAttempt(attempt)));
}

/** Returns the saved attempts that only the banner has reported. The user may have missed that. @returns {Attempt[]} */
export function listLateAttempts() {
  return readList(LATE_ATTEMPTS_KEY);
}

/** Reports that `attempt`, whose dialog is closed, is saved. @param {Attempt} attempt */
export function addLateAttempt(attempt) {
  addResult(describeSavedAttempt(attempt));
  appendToList(LATE_ATTEMPTS_KEY, attempt);
}

/** @param {Attempt} attempt */
export function removeLateAttempt(attempt) {
  removeFromList(LATE_ATTEMPTS_KEY, ({ key }) => key === attempt.key);
}

/** Withdraws "Saved once" for an earlier write that equals the new write `attempt`. @param {Attempt} attempt */
export function removeSavedOnceResult(attempt) {
  removeFromList(RESULTS_KEY, (message) => message === describeSavedAttempt(attempt));
  removeFromList(LATE_ATTEMPTS_KEY, (other) => describeAttempt(other) === describeAttempt(attempt));
}

/** Stores the result of the dialog `dialogId` for the case that its page ends now, or without `message` removes it. @param {string} dialogId @param {string} [message] */
export function setUnsentWrite(dialogId, message) {
  const messages = JSON.parse(localStorage.getItem(UNSENT_WRITES_KEY) ?? "{}");
  localStorage.setItem(UNSENT_WRITES_KEY, JSON.stringify({ ...messages, [dialogId]: message }));
}

/** Moves the writes that an earlier page has not sent to the results. A dialog that still sends one withdraws that. */
export function reportUnsentWrites() {
  Object.values(JSON.parse(localStorage.getItem(UNSENT_WRITES_KEY) ?? "{}")).forEach(addResult);
  localStorage.removeItem(UNSENT_WRITES_KEY);
}

/** Stores a result that the dialog `dialogId` is about to display. @param {string} dialogId @param {string} message @param {Attempt} [savedAttempt] */
export function addUnseenResult(dialogId, message, savedAttempt) {
  appendToList(UNSEEN_RESULTS_KEY, { pageId: PAGE_ID, dialogId, message, savedAttempt });
}

/** @param {string} dialogId @param {Attempt} savedAttempt */
export function addUnseenReceipt(dialogId, savedAttempt) {
  addUnseenResult(dialogId, describeSavedAttempt(savedAttempt), savedAttempt);
}

/** Lets the user's next action remove the results of the dialog `dialogId`. @param {string} dialogId */
export function markResultsDisplayed(dialogId) {
  displayedDialogIds.add(dialogId);
}

/** Moves the unseen results of other pages, and of this page's dialog `dialogId`, to the banner. @param {string} [dialogId] */
export function reportUnseenResults(dialogId) {
  const isReported = (/** @type {UnseenResult} */ result) => result.pageId !== PAGE_ID || result.dialogId === dialogId;
  for (const { message, savedAttempt } of readList(UNSEEN_RESULTS_KEY).filter(isReported)) {
    if (savedAttempt) addLateAttempt(savedAttempt);
    else addResult(message);
  }
  removeFromList(UNSEEN_RESULTS_KEY, isReported);
}

/** A click on a suspended button does not reach this listener. @param {MouseEvent} event */
function acknowledgeResults({ target }) {
  if (!(target instanceof Element && target.closest("a, button"))) return;
  removeFromList(UNSEEN_RESULTS_KEY, ({ dialogId }) => displayedDialogIds.has(dialogId));
  displayedDialogIds.clear();
}

document.addEventListener("click", acknowledgeResults, { capture: true });

// A supervisor's approval of a clerk's write, with a PIN on the clerk's own screen.
//
// The PIN accompanies the request that it approves. It is never stored.

/** @import {Approval} from "./api.js" */
import { ApiError } from "./api.js";
import { formatMessage } from "./i18n.js";
import { getAccounts, openPinDialog } from "./signin.js";
import { describeFailure } from "./text.js";

const APPROVAL_ERROR_CODES = ["supervisor_required", "wrong_pin", "locked_out"];

/** Whether a write that failed with `error` lacks a valid approval. @param {unknown} error */
export function needsApproval(error) {
  return error instanceof ApiError && APPROVAL_ERROR_CODES.includes(error.code);
}

/** Resolves to undefined if the dialog is cancelled. @param {string} subject Describes the write. @param {unknown} refusal @returns {Promise<Approval | undefined>} */
export async function askApproval(subject, refusal) {
  /** @type {Approval | undefined} */
  let approval;
  await openPinDialog({
    title: formatMessage("people:approvalTitle"),
    paragraphs: [subject, formatMessage("people:approvalCause", { cause: describeFailure(refusal) })],
    nameLabel: formatMessage("people:supervisor"),
    names: getAccounts().items.flatMap(({ name, scope }) => (scope === "supervisor" ? name : [])),
    emptyText: formatMessage("people:noSupervisor"),
    submitLabel: formatMessage("people:approve"),
    submitPin: async (name, pin) => {
      approval = { name, pin };
    },
  });
  return approval;
}

/** Repeats `sendWrite` with an approval for as long as it needs one and the user enters one. @template T @param {string} subject @param {(approval?: Approval) => Promise<T>} sendWrite */
export async function sendWithApproval(subject, sendWrite) {
  for (let approval; ;) {
    try {
      return await sendWrite(approval);
    } catch (error) {
      approval = needsApproval(error) ? await askApproval(subject, error) : undefined;
      if (!approval) throw error;
    }
  }
}

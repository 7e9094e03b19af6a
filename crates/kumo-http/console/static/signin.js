// A clerk's sign-in with a PIN.

import { deleteResource, getClerk, getJson, postJson, saveClerk } from "./api.js";
import { OWNER_ACCESS } from "./app.js";
import { createActions, createButton, createDialog, createElement, getElement } from "./dom.js";
/** @import {Status} from "./api.js" */
import { formatMessage } from "./i18n.js";
import { normalizeDigits } from "./numbers.js";
import { patchChildren } from "./redraw.js";
import { describeFailure, isolateName } from "./text.js";

/** @typedef {{name: string, scope: "owner" | "read" | "shared" | "clerk" | "supervisor"}} Account */

/** From the last response. @type {{items: Account[], current?: Account, writeOffLimit?: number}} */
let accounts = { items: [] };

/** Includes the supervisors, who sign in like any clerk. */
export function listClerks() {
  return accounts.items.filter(({ scope }) => scope === "clerk" || scope === "supervisor");
}

export function getAccounts() {
  return accounts;
}

/** Whether the console may write policies. @param {Status} status */
export function canAdminister(status) {
  return status.roles.includes("admin") && accounts.current?.scope === "owner";
}

/** Reads the accounts, and updates the button in the header. */
export async function refreshAccounts() {
  const { items, current, write_off_limit: writeOffLimit } = await getJson("/v1/accounts");
  accounts = { items, current, writeOffLimit };
  const clerk = getClerk();
  const buttons = clerk?.token
    ? [createButton(formatMessage("people:signOutName", { name: isolateName(clerk.name) }), signOut)]
    : [
        ...(listClerks().length > 0 ? [createButton(formatMessage("people:signIn"), openSignIn)] : []),
        // After a session has ended, a write asks for a PIN until this is pressed.
        ...(clerk && current.scope === "owner" ? [createButton(formatMessage("people:continueAsOwner"), signOut)] : []),
      ];
  patchChildren(getElement("clerk"), buttons);
}

async function signOut() {
  // A session that the node does not end now expires by itself.
  if (getClerk()?.token) await deleteResource("/v1/session").catch(() => {});
  saveClerk(null);
  await refreshAccounts().catch(() => {});
}

/**
 * Asks for one of `names` and a PIN. Resolves to whether `submitPin` has accepted them.
 *
 * @param {object} options
 * @param {string} options.title
 * @param {string[]} [options.paragraphs]
 * @param {string} options.nameLabel
 * @param {string[]} options.names
 * @param {string} options.emptyText It is shown if there are no names.
 * @param {string} options.submitLabel
 * @param {(name: string, pin: string) => Promise<void>} options.submitPin
 * @returns {Promise<boolean>}
 */
export function openPinDialog({ title, paragraphs = [], nameLabel, names, emptyText, submitLabel, submitPin }) {
  const options = names.map((name) =>
    createElement("option", { value: name, selected: name === getClerk()?.name }, name),
  );
  const nameInput = createElement("select", { name: "clerk" }, ...options);
  const alert = createElement("p", { role: "alert" }, names.length > 0 ? "" : emptyText);
  const pinInput = createElement("input", {
    name: "pin",
    type: "password",
    inputMode: "numeric",
    required: true,
    autocomplete: "off",
  });
  const form = createElement(
    "form",
    {},
    createElement("h2", {}, title),
    ...paragraphs.map((text) => createElement("p", {}, text)),
    createElement("label", { hidden: names.length === 0 }, nameLabel, nameInput),
    createElement("label", { hidden: names.length === 0 }, formatMessage("people:pin"), pinInput),
    alert,
    createActions(
      names.length > 0 ? createElement("button", { className: "primary" }, submitLabel) : "",
      createButton(formatMessage("common:cancel"), () => dialog.close()),
    ),
  );
  const dialog = createDialog(form);
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      await submitPin(nameInput.value, normalizeDigits(pinInput.value));
      dialog.close("accepted");
    } catch (error) {
      alert.textContent = formatMessage("people:notSignedIn", { cause: describeFailure(error) });
      pinInput.value = "";
    }
  };
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(dialog.returnValue !== "")));
}

/** Resolves to whether a clerk has signed in. */
function openSignIn() {
  const advice =
    accounts.current?.scope === "owner"
      ? formatMessage("people:pressContinueAsOwner")
      : formatMessage("people:openOwnerAccess", { ownerAccess: OWNER_ACCESS });
  return openPinDialog({
    title: formatMessage("people:signIn"),
    nameLabel: formatMessage("people:clerk"),
    names: listClerks().map(({ name }) => name),
    emptyText: formatMessage("people:thisDeviceHasNoClerk", { advice }),
    submitLabel: formatMessage("people:continue"),
    submitPin: async (name, pin) => {
      saveClerk(await postJson("/v1/session", { name, pin }));
      await refreshAccounts();
    },
  });
}

/** Asks for a PIN on a shared device, or after a session has ended. Resolves to whether the write may go on. */
export async function requireSignIn() {
  const clerk = getClerk();
  const needsPin = clerk ? !clerk.token : accounts.current?.scope === "shared";
  return !needsPin || openSignIn();
}

// A clerk's sign-in with a PIN.

import { deleteResource, getClerk, getJson, postJson, saveClerk } from "./api.js";
import { OWNER_ACCESS } from "./app.js";
import { createActions, createButton, createDialog, createElement, getElement, readForm } from "./dom.js";
/** @import {Status} from "./api.js" */
import { formatMessage } from "./i18n.js";
import { normalizeDigits } from "./numbers.js";
import { patchChildren } from "./redraw.js";
import { describeFailure, isolateName } from "./text.js";

/** @typedef {{name: string, scope: "owner" | "read" | "shared" | "clerk"}} Account */

/** From the last response. @type {{items: Account[], current?: Account}} */
let accounts = { items: [] };

export function listClerks() {
  return accounts.items.filter(({ scope }) => scope === "clerk");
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
  const { items, current } = await getJson("/v1/accounts");
  accounts = { items, current };
  const clerk = getClerk();
  const buttons = clerk?.token
    ? [createButton(formatMessage("people:signOut", { name: isolateName(clerk.name) }), signOut)]
    : [
        ...(listClerks().length > 0 ? [createButton(formatMessage("people:sign"), openSignIn)] : []),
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

/** Resolves to whether a clerk has signed in. @returns {Promise<boolean>} */
function openSignIn() {
  const options = listClerks().map(({ name }) =>
    createElement("option", { value: name, selected: name === getClerk()?.name }, name),
  );
  const [nameInput, alert] = [
    createElement("select", { name: "clerk" }, ...options),
    createElement("p", { role: "alert" }),
  ];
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
    createElement("h2", {}, formatMessage("people:sign")),
    createElement("label", {}, formatMessage("people:clerk"), nameInput),
    createElement("label", {}, formatMessage("people:pin"), pinInput),
    alert,
    createActions(
      createElement("button", { className: "primary" }, formatMessage("people:continue")),
      createButton(formatMessage("common:cancel"), () => dialog.close()),
    ),
  );
  const dialog = createDialog(form);
  if (options.length === 0) {
    const advice =
      accounts.current?.scope === "owner"
        ? formatMessage("people:pressContinueAsOwner")
        : formatMessage("people:openOwnerAccess", { ownerAccess: OWNER_ACCESS });
    alert.textContent = formatMessage("people:deviceNoClerkWrite", { advice });
  }
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      saveClerk(await postJson("/v1/session", { name: nameInput.value, pin: normalizeDigits(readForm(form).pin) }));
      await refreshAccounts();
      dialog.close("signed-in");
    } catch (error) {
      alert.textContent = formatMessage("people:notSigned", { cause: describeFailure(error) });
      pinInput.value = "";
    }
  };
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(dialog.returnValue !== "")));
}

/** Asks for a PIN on a shared device, or after a session has ended. Resolves to whether the write may go on. */
export async function requireSignIn() {
  const clerk = getClerk();
  const needsPin = clerk ? !clerk.token : accounts.current?.scope === "shared";
  return !needsPin || openSignIn();
}

// The page of this device's clerks and tokens.

/** @import {Field} from "./fields.js" */
/** @import {PageRenderer} from "./pages.js" */
import { deleteResource, generateName, postJson, saveToken } from "./api.js";
import { OWNER_ACCESS } from "./app.js";
import { createActions, createButton, createElement, createTable } from "./dom.js";
import { createField, InputError, readFields } from "./fields.js";
import { openListDialog } from "./history.js";
import { createInvitation } from "./invitations.js";
import { getAccounts, listClerks, refreshAccounts } from "./signin.js";
import { describeFailure, isolateName } from "./text.js";
import { refreshPage } from "./writes.js";

const SCOPE_LABELS = { owner: "Owner", clerk: "Clerk with a PIN", read: "Read-only token", shared: "Shared browser" };
const NAME_FIELD = { name: "name", label: "Name" };

/**
 * @param {string} label
 * @param {string} hint
 * @param {Field[]} fields
 * @param {(values: Record<string, string>) => Promise<string | HTMLElement>} changeAccount Returns the result for the user.
 */
function createAccountButton(label, hint, fields, changeAccount) {
  return createButton(label, () =>
    openListDialog(label, "", async (container) => {
      const [alert, saveButton] = [
        createElement("p", { role: "alert" }),
        createElement("button", { className: "primary" }, "Save"),
      ];
      const form = createElement(
        "form",
        {},
        createElement("p", {}, hint),
        ...fields.map(createField),
        alert,
        createActions(saveButton),
      );
      form.onsubmit = async (event) => {
        event.preventDefault();
        saveButton.disabled = true;
        try {
          const result = await changeAccount(readFields(form, fields));
          form.replaceWith(typeof result === "string" ? createElement("p", { role: "status" }, result) : result);
          await refreshPage();
        } catch (error) {
          alert.textContent = `The change failed: ${describeFailure(error)}.`;
          saveButton.disabled = false;
        }
      };
      container.append(form);
    }),
  );
}

function createInviteButton() {
  return createAccountButton(
    "Invite a device",
    "The device joins as a writer of that site only. A tablet scans the invitation with its camera app.",
    [NAME_FIELD, { name: "device_site", label: "Site of the device", nameKind: "site" }],
    createInvitation,
  );
}

/** @param {boolean} isAdmin */
function createOwnerButtons(isAdmin) {
  return createActions(
    createAccountButton(
      "Add a clerk",
      "History names the clerk who is signed in. An existing name gets the new PIN.",
      [NAME_FIELD, { name: "pin", label: "PIN of 4 or more digits", type: "password" }],
      (values) =>
        postJson("/v1/accounts", { ...values, scope: "clerk" }).then(() => "The clerk can now sign in on this device."),
    ),
    createAccountButton(
      "Add a read-only token",
      "A program or browser with this token can read everything, and write nothing.",
      [NAME_FIELD],
      (values) =>
        postJson("/v1/accounts", { ...values, scope: "read" }).then(({ token }) => `Copy the token now: ${token}`),
    ),
    createAccountButton(
      "Require a PIN in this browser",
      `This browser forgets the owner's token, every earlier link to this console ends, and it writes only after a clerk signs in. To undo that, open ${OWNER_ACCESS}.`,
      [],
      async () => {
        await refreshAccounts();
        if (listClerks().length === 0) throw new InputError("nobody could write in this browser; add a clerk first");
        saveToken((await postJson("/v1/accounts", { name: `browser-${generateName()}`, scope: "shared" })).token);
        return "This browser now needs a PIN to write.";
      },
    ),
    isAdmin ? createInviteButton() : "",
  );
}

/** @type {PageRenderer} */
export async function renderPeople(_query, status) {
  const { items, current } = getAccounts();
  const isOwner = current?.scope === "owner";
  const rows = items.map(({ name, scope }) => {
    const removeButton = createAccountButton("Remove", `${isolateName(name)} loses access to this device.`, [], () =>
      deleteResource(`/v1/accounts/${encodeURIComponent(name)}`).then(() => "The account is removed."),
    );
    return { key: name, cells: [name, SCOPE_LABELS[scope], isOwner ? removeButton : ""] };
  });
  const elements = [
    isOwner
      ? createOwnerButtons(status.roles.includes("admin"))
      : createElement("p", {}, `To change this list, sign out and open ${OWNER_ACCESS}.`),
    createTable(["Name", "Account", ""], rows, "This device has no clerks or tokens."),
  ];
  return { elements, next: null };
}

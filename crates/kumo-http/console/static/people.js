// The page of this device's clerks and tokens.

import { deleteResource, generateName, postJson, saveToken } from "./api.js";
import { OWNER_ACCESS } from "./app.js";
import { createActions, createButton, createElement, createName, createTable } from "./dom.js";
import { createField, InputError, readFields } from "./fields.js";
import { openListDialog } from "./history.js";
/** @import {Field} from "./fields.js" */
/** @import {PageRenderer} from "./pages.js" */
import { formatMessage } from "./i18n.js";
import { createInvitation } from "./invitations.js";
import { normalizeDigits } from "./numbers.js";
import { getAccounts, listClerks, refreshAccounts } from "./signin.js";
import { describeFailure, isolateName } from "./text.js";
import { refreshPage } from "./writes.js";

const SCOPE_LABELS = {
  owner: formatMessage("people:owner"),
  clerk: formatMessage("people:clerkWithPin"),
  read: formatMessage("people:readOnlyToken"),
  shared: formatMessage("people:sharedBrowser"),
};
const NAME_FIELD = { name: "name", label: formatMessage("common:name") };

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
        createElement("button", { className: "primary" }, formatMessage("common:save")),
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
          alert.textContent = formatMessage("people:changeFailed", { cause: describeFailure(error) });
          saveButton.disabled = false;
        }
      };
      container.append(form);
    }),
  );
}

function createInviteButton() {
  return createAccountButton(
    formatMessage("people:inviteDevice"),
    formatMessage("people:deviceJoinsAsWriter"),
    [NAME_FIELD, { name: "device_site", label: formatMessage("people:siteDevice"), nameKind: "site" }],
    createInvitation,
  );
}

/** @param {boolean} isAdmin */
function createOwnerButtons(isAdmin) {
  return createActions(
    createAccountButton(
      formatMessage("people:addClerk"),
      formatMessage("people:historyNamesClerkWho"),
      [NAME_FIELD, { name: "pin", label: formatMessage("people:pinOrMoreDigits"), type: "password" }],
      (values) =>
        postJson("/v1/accounts", { ...values, pin: normalizeDigits(values.pin), scope: "clerk" }).then(() =>
          formatMessage("people:clerkCanNowSign"),
        ),
    ),
    createAccountButton(
      formatMessage("people:addReadOnlyToken"),
      formatMessage("people:programOrBrowserWith"),
      [NAME_FIELD],
      (values) =>
        postJson("/v1/accounts", { ...values, scope: "read" }).then(({ token }) =>
          formatMessage("people:copyTokenNow", { token: isolateName(token) }),
        ),
    ),
    createAccountButton(
      formatMessage("people:requirePinBrowser"),
      formatMessage("people:browserForgetsOwnerToken", { ownerAccess: OWNER_ACCESS }),
      [],
      async () => {
        await refreshAccounts();
        if (listClerks().length === 0) throw new InputError(formatMessage("people:nobodyCouldWriteBrowser"));
        saveToken((await postJson("/v1/accounts", { name: `browser-${generateName()}`, scope: "shared" })).token);
        return formatMessage("people:browserNowNeedsPin");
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
    const removeButton = createAccountButton(
      formatMessage("people:remove"),
      formatMessage("people:losesAccessDevice", { name: isolateName(name) }),
      [],
      () =>
        deleteResource(`/v1/accounts/${encodeURIComponent(name)}`).then(() => formatMessage("people:accountRemoved")),
    );
    return { key: name, cells: [createName(name), SCOPE_LABELS[scope], isOwner ? removeButton : ""] };
  });
  const elements = [
    isOwner
      ? createOwnerButtons(status.roles.includes("admin"))
      : createElement("p", {}, formatMessage("people:changeListSignOut", { ownerAccess: OWNER_ACCESS })),
    createTable(
      [formatMessage("common:name"), formatMessage("people:account"), ""],
      rows,
      formatMessage("people:deviceNoClerksOr"),
    ),
  ];
  return { elements, next: null };
}

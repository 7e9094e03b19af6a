// Shows the key of an encrypted backup, on a device that has no command line.

import { postBytes } from "./api.js";
import { createButton, createElement } from "./dom.js";
import { openListDialog } from "./history.js";
import { formatMessage } from "./i18n.js";
import { describeFailure } from "./text.js";

/** No bundle has a longer header. */
const MAX_HEADER_BYTES = 21 << 20;

/** @param {File} file */
async function renderKey(file) {
  try {
    const { key } = await postBytes("/v1/bundle-key", file.slice(0, MAX_HEADER_BYTES));
    return createElement("p", { role: "status" }, createElement("code", { dir: "ltr" }, key));
  } catch (error) {
    return createElement(
      "p",
      { role: "alert" },
      formatMessage("enrolment:backupKey.failure", { cause: describeFailure(error) }),
    );
  }
}

export function createBackupKeyButton() {
  const title = formatMessage("enrolment:backupKey.title");
  const fillContainer = async (/** @type {HTMLElement} */ container) => {
    const [input, result] = [createElement("input", { type: "file", ariaLabel: title }), createElement("div")];
    input.onchange = async () => input.files?.length && result.replaceChildren(await renderKey(input.files[0]));
    container.append(createElement("p", {}, formatMessage("enrolment:backupKey.hint")), input, result);
  };
  return createButton(title, () => openListDialog(title, "", fillContainer));
}

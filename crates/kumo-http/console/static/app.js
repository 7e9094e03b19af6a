// What differs between a browser and the Android app, whose WebView ignores blob links and `print`.

import { formatMessage } from "./i18n.js";

/** @typedef {Pick<Storage, "getItem" | "setItem">} TokenStorage */

/** @type {(TokenStorage & {saveFile(fileName: string, base64: string): void, print(): void}) | undefined} */
const app = Reflect.get(window, "kumoApp");

/** The app stores no token in plain text. @type {TokenStorage} */
export const tokenStorage = app ?? localStorage;

/** How a user gets the owner's token back. */
export const OWNER_ACCESS = app
  ? formatMessage("shell:signInAsOwnerInAppMenu")
  : formatMessage("shell:linkFromKumoConsole");

/** How long a browser may take to start a download. */
const LINK_LIFETIME_MS = 60_000;

/** @param {Blob} content @param {string} fileName */
export function saveFile(content, fileName) {
  if (app) {
    const reader = new FileReader();
    reader.onload = () => app.saveFile(fileName, String(reader.result).split(";base64,")[1] ?? "");
    reader.readAsDataURL(content);
    return;
  }
  const href = URL.createObjectURL(content);
  Object.assign(document.createElement("a"), { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), LINK_LIFETIME_MS);
}

export function printPage() {
  (app ?? window).print();
}

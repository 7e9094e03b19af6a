// Reads the translation files.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { basename, join } from "node:path";
import { fileURLToPath } from "node:url";

export const STATIC_DIRECTORY = fileURLToPath(new URL("../static", import.meta.url));

/** Returns the messages of `language` by area, as the node serves them. @param {string} language @returns {Record<string, Record<string, any>>} */
export function readAreas(language) {
  const directory = join(STATIC_DIRECTORY, "locales", language);
  const readArea = (/** @type {string} */ file) => JSON.parse(readFileSync(join(directory, file), "utf8"));
  return Object.fromEntries(readdirSync(directory).map((file) => [basename(file, ".json"), readArea(file)]));
}

/** Returns the messages of `language` by key. @param {string} language @returns {Map<string, any>} */
export function readMessages(language) {
  return new Map(
    Object.entries(readAreas(language)).flatMap(([area, messages]) =>
      Object.entries(messages).flatMap(([name, message]) =>
        name === "$comment" ? [] : [[`${area}:${name}`, message]],
      ),
    ),
  );
}

/** Returns a function that looks up the messages of `language`. */
export function createTranslator(language = "en") {
  const messages = readMessages(language);
  /** @param {string} key @returns {string} */
  return (key) => messages.get(key) ?? assert.fail(`${language} has no message ${key}`);
}

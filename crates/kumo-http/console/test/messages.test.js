// Compares the translation files with each other and with the sources. It needs no browser and no build.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { readAreas, readMessages, STATIC_DIRECTORY } from "./messages.js";

const CRATES_DIRECTORY = join(STATIC_DIRECTORY, "../../..");
const LANGUAGES = readdirSync(join(STATIC_DIRECTORY, "locales"));
const AREAS = Object.keys(readAreas("en"));
const ENGLISH_MESSAGES = readMessages("en");
/** The scripts, the static page, and the printed pages. */
const SOURCE = [
  readSources(STATIC_DIRECTORY, /\.(js|html)$/),
  readSources(join(CRATES_DIRECTORY, "kumo-documents/src"), /\.rs$/),
].join("\n");

/** @param {string} directory @param {RegExp} filePattern */
function readSources(directory, filePattern) {
  return readdirSync(directory, { recursive: true, encoding: "utf8" })
    .filter((file) => filePattern.test(file))
    .map((file) => readFileSync(join(directory, file), "utf8"))
    .join("\n");
}

/** @param {string} text */
function listPlaceholders(text) {
  return [...new Set([...text.matchAll(/\{(\w+)\}/g)].map(([, name]) => name))].sort();
}

/** The placeholders whose values `message` needs. @param {any} message */
function listParameters(message) {
  return listPlaceholders(typeof message === "string" ? message : `{count}${message.other}`);
}

/** Returns the rest of the call whose argument list includes the index `start` of `SOURCE`. @param {number} start */
function readArguments(start) {
  let end = start;
  for (let depth = 1; depth > 0; end++) depth += { "(": 1, ")": -1 }[SOURCE[end]] ?? 0;
  return SOURCE.slice(start, end);
}

for (const language of LANGUAGES) {
  const messages = readMessages(language);

  test(`${language} has exactly the English keys`, () => {
    const missingKeys = [...ENGLISH_MESSAGES.keys()].filter((key) => !messages.has(key));
    const extraKeys = [...messages.keys()].filter((key) => !ENGLISH_MESSAGES.has(key));
    assert.deepEqual({ missingKeys, extraKeys }, { missingKeys: [], extraKeys: [] });
  });

  test(`each message in ${language} has the English placeholders, and each plural form`, () => {
    const rules = new Intl.PluralRules(language);
    // A category that only millions have falls back to `other`.
    const categories = [...new Set(Array.from({ length: 1000 }, (_, count) => rules.select(count)))].sort();
    for (const [key, message] of messages) {
      const expected = listParameters(ENGLISH_MESSAGES.get(key) ?? message);
      assert.deepEqual(listParameters(message), expected, key);
      assert.notEqual(message, "", key);
      if (typeof message === "string") continue;
      assert.deepEqual(Object.keys(message).sort(), categories, key);
      // A form may spell out its number.
      for (const form of Object.values(message)) assert.deepEqual(listPlaceholders(`{count}${form}`), expected, key);
    }
  });

  if (language !== "en")
    test(`each file in ${language} says who translated it`, () => {
      for (const [area, { $comment }] of Object.entries(readAreas(language)))
        assert.match($comment ?? "", /translated/i, area);
    });
}

test("the sources use each message, and only messages that exist", () => {
  const keyPattern = new RegExp(`["\`]((?:${AREAS.join("|")}):[\\w.]*)(["\`]|\\$\\{)`, "g");
  const usedKeys = new Set();
  for (const [, text, end] of SOURCE.matchAll(keyPattern)) {
    // A template such as `area:state.${state}` uses each key with its prefix.
    const keys = [...ENGLISH_MESSAGES.keys()].filter((key) => (end === "${" ? key.startsWith(text) : key === text));
    assert.ok(keys.length > 0, `no message has the key ${text}`);
    for (const key of keys) usedKeys.add(key);
  }
  assert.deepEqual(
    [...ENGLISH_MESSAGES.keys()].filter((key) => !usedKeys.has(key)),
    [],
  );
});

test("each call has a value for each placeholder", () => {
  for (const match of SOURCE.matchAll(/formatMessage\(\s*"([^"]*)"/g)) {
    const [call, key] = match;
    assert.ok(ENGLISH_MESSAGES.has(key), `no message has the key ${key}`);
    const text = readArguments(match.index + call.length);
    // `formatMessage` itself checks the values of a variable.
    if (/^,\s*\w|\.\.\./.test(text)) continue;
    for (const name of listParameters(ENGLISH_MESSAGES.get(key)))
      assert.match(text, new RegExp(`[{,]\\s*${name}\\s*[:,}]`), `${key} lacks a value for ${name}`);
  }
});

test("the binary embeds each area, and the console offers each language", () => {
  const [server, script] = [join(CRATES_DIRECTORY, "kumo-http/src/console.rs"), join(STATIC_DIRECTORY, "i18n.js")].map(
    (path) => readFileSync(path, "utf8"),
  );
  for (const area of AREAS) assert.ok(server.includes(`"${area}"`), `console.rs lacks the area ${area}`);
  for (const language of LANGUAGES) {
    assert.ok(server.includes(`embed_messages!("${language}")`), `console.rs lacks the language ${language}`);
    assert.ok(script.includes(`  ${language}: { name:`), `i18n.js lacks the language ${language}`);
  }
});

test("each pattern of a node's message occurs in the sources", () => {
  const directories = ["confirm", "documents", "http", "ledger", "replica"].map((name) => `kumo-${name}/src`);
  const sources = directories.map((directory) => readSources(join(CRATES_DIRECTORY, directory), /\.rs$/));
  const removeQuotes = (/** @type {string} */ text) => text.replace(/\\?["`“”]/g, "");
  // Rust continues a string after a backslash and a line break.
  const text = removeQuotes([...sources, SOURCE].join("\n").replace(/\\\n\s*/g, ""));
  for (const [name, pattern] of Object.entries(readAreas("en").node)) {
    for (const fragment of removeQuotes(pattern).split(/\{\w+\}|[,:] /))
      assert.ok(text.includes(fragment.trim()), `node:${name} has “${fragment}”, which no source has`);
  }
});

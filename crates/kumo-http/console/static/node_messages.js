// Prepares the node's messages, which are in English and written for programs too, for a user.
//
// The English messages of the area `node` are patterns. A clause that matches one is replaced by its translation.

import {
  formatDate,
  formatList,
  formatMessage,
  formatTime,
  hasMessage,
  isolateName,
  language,
  loadMessages,
  PLACEHOLDER_PATTERN,
} from "./i18n.js";

/** What a placeholder matches, by the start of its name. Any other matches a name. */
const VALUE_PATTERNS = {
  quantity: "-?\\d+",
  date: "\\d{4}-\\d\\d-\\d\\d",
  time: "\\d{4}-\\S+Z",
  clause: ".+?",
  list: ".+",
  names: ".+",
};
const NAME_PATTERN = '"(?:[^"\\\\]|\\\\.)*"|“[^”]*”|[^ ]+';
const TIME_PATTERN = /\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z/g;

/** @param {string} placeholder */
function findValueKind(placeholder) {
  return Object.entries(VALUE_PATTERNS).find(([prefix]) => placeholder.startsWith(prefix));
}

/** @param {string} template */
function compileTemplate(template) {
  const source = template
    .replace(/[.*+?^$()|[\]\\]/g, "\\$&")
    .replace(PLACEHOLDER_PATTERN, (_, name) => `(?<${name}>${findValueKind(name)?.[1] ?? NAME_PATTERN})`);
  return new RegExp(`^${source}$`);
}

const patterns = Object.entries(language === "en" ? {} : (await loadMessages("en")).node).map(([name, template]) => ({
  key: `node:${name}`,
  pattern: compileTemplate(String(template)),
}));

/** Returns undefined if `text` has a clause that no pattern matches. @param {string} placeholder @param {string} text */
function translateValue(placeholder, text) {
  switch (findValueKind(placeholder)?.[0]) {
    case "quantity":
      return Number(text);
    case "date":
      return formatDate(text);
    case "time":
      return formatTime(text);
    case "clause":
      return translateClause(text);
    case "list": {
      const items = splitUnquoted(text, ", ").map(translateClause);
      return items.includes(undefined) ? undefined : formatList(/** @type {string[]} */ (items));
    }
    default:
      return isolateName(text.replace(/^["“](.*)["”]$/, "$1"));
  }
}

/** @param {string} clause @returns {string | undefined} */
function translateClause(clause) {
  for (const { key, pattern } of patterns) {
    const match = pattern.exec(clause);
    const values = Object.entries(match?.groups ?? {}).map(([name, text]) => [name, translateValue(name, text)]);
    if (match && values.every(([, value]) => value !== undefined))
      return formatMessage(key, Object.fromEntries(values));
  }
  return undefined;
}

/** @param {string} text */
function quoteNames(text) {
  return text.replace(/`([^`]*)`/g, "“$1”");
}

/** Splits `text` at each `separator` outside a quoted name. @param {string} text @param {string} separator */
function splitUnquoted(text, separator) {
  const parts = [""];
  for (const [token] of text.matchAll(/"(?:[^"\\]|\\.)*"|“[^”]*”|[,;] |./gs)) {
    if (token === separator) parts.push("");
    else parts[parts.length - 1] += token;
  }
  return parts;
}

/**
 * Translates `message`, and shows its times in the local time zone. A clause without a pattern stays in English, after a
 * summary of the error `code`.
 *
 * @param {string} message
 */
export function translateMessage(message, code = "") {
  const localizeTimes = (/** @type {string} */ text) => text.replace(TIME_PATTERN, (time) => formatTime(time));
  if (language === "en") return localizeTimes(message);
  // Only an admin can use the failures of connection attempts, and `kumo status` has them too.
  const clauses = splitUnquoted(quoteNames(message).replace(/ \(last errors: .*\)$/s, ""), "; ").map((clause) => ({
    clause,
    translation: translateClause(clause),
  }));
  const separator = formatMessage("common:clauseSeparator");
  const text = clauses.flatMap(({ translation }) => translation ?? []).join(separator);
  const detail = clauses.flatMap(({ clause, translation }) => (translation ? [] : clause)).join("; ");
  if (detail === "") return text;
  const summaryKey = [`reasons:${code}`, `errors:${code}`].find(hasMessage) ?? "errors:other";
  const summary = text || formatMessage(summaryKey);
  if (detail === code) return summary;
  return formatMessage("common:untranslatedDetail", { summary, detail: isolateName(localizeTimes(detail)) });
}

/** Removes from `message` what is meant for programs. The caller says whether a write is saved. @param {string} message */
export function cleanMessage(message) {
  const describeList = (/** @type {string} */ list) => list.slice(1, -1).replace(/"((?:[^"\\]|\\.)*)"/g, "“$1”");
  const text = message
    .replace("nothing was saved: ", "")
    .replace(/; [^;]*`precheck=false`[^;]*/, "")
    .replace(/, or set `(additional|override_escrow)`[^;]*/g, "")
    .replace(/ (with|for) `(stock\.count|(item|site|lot)\.set|member\.set_sites)`(, which ensures a share)?/g, "")
    .replace("give `occurred_at`", "give the time")
    .replace(/`stock\.adjust` disposes of it/g, "dispose of it on the Lots page")
    .replace(/\[("(?:[^"\\]|\\.)*"(, )?)+\]/g, describeList);
  return quoteNames(text);
}

/** @param {string} message @param {string} [code] That of the error. */
export function describeMessage(message, code) {
  return translateMessage(cleanMessage(message), code);
}

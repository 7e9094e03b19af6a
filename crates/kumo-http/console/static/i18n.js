// The selected language, its messages, and its formats of numbers, lists and dates.

/** @typedef {string | Partial<Record<Intl.LDMLPluralRule, string>>} Message An object has a form for each plural category of `count`. */

/** The languages that have a directory in `locales`. The first is the default. @type {Record<string, {name: string, direction: "ltr" | "rtl"}>} */
export const LANGUAGES = {
  en: { name: "English", direction: "ltr" },
  fr: { name: "Français", direction: "ltr" },
  ar: { name: "العربية", direction: "rtl" },
};
const STORAGE_KEY = "kumo.language";
export const PLACEHOLDER_PATTERN = /\{(\w+)\}/g;
const BIDIRECTIONAL_PATTERN = /[\u0590-\u08ff\ufb1d-\ufefc\u{1e800}-\u{1efff}\p{Bidi_Control}]/u;

/** @param {string} tag */
function getPrimaryLanguage(tag) {
  return tag.split("-")[0].toLowerCase();
}

export const language =
  [localStorage.getItem(STORAGE_KEY) ?? "", ...navigator.languages]
    .map(getPrimaryLanguage)
    .find((code) => Object.hasOwn(LANGUAGES, code)) ?? Object.keys(LANGUAGES)[0];
export const { direction } = LANGUAGES[language];
/** The browser's regional variant of `language`, which selects the digits and the order of a date. */
export const locale = navigator.languages.find((tag) => getPrimaryLanguage(tag) === language) ?? language;

const pluralRules = new Intl.PluralRules(locale);
const numberFormat = new Intl.NumberFormat(locale);
// Packages and waybills have Gregorian dates, whatever the calendar of the locale.
const dateFormat = new Intl.DateTimeFormat(locale, { dateStyle: "medium", calendar: "gregory", timeZone: "UTC" });
const listFormats = {
  conjunction: new Intl.ListFormat(locale, { type: "conjunction" }),
  disjunction: new Intl.ListFormat(locale, { type: "disjunction" }),
  enumeration: new Intl.ListFormat(locale, { style: "narrow" }),
};
const timeFormat = new Intl.DateTimeFormat(locale, { dateStyle: "medium", timeStyle: "short", calendar: "gregory" });

/** Returns the messages of the language `code`, by area and name. @param {string} code @returns {Promise<Record<string, Record<string, Message>>>} */
export async function loadMessages(code) {
  return (await fetch(`/console/locales/${code}.json`)).json();
}

const messages = await loadMessages(language);

/** @param {string} key @returns {Message | undefined} */
function findMessage(key) {
  const [area, name] = key.split(":");
  return Object.hasOwn(messages[area] ?? {}, name) ? messages[area][name] : undefined;
}

/** @param {string} key */
export function hasMessage(key) {
  return findMessage(key) !== undefined;
}

/**
 * Returns the message `key` as plain text.
 *
 * @param {string} key The name of a file in `locales/en`, a colon, and the name of a message in that file.
 * @param {Record<string, string | number | null | undefined>} values One for each placeholder. A number is formatted, and
 *   `count` selects the plural form. Pass a user's text through `isolateName`.
 */
export function formatMessage(key, values = {}) {
  const message = findMessage(key);
  if (message === undefined) throw new Error(`language ${language} has no message ${key}`);
  const text =
    typeof message === "string" ? message : (message[pluralRules.select(Number(values.count))] ?? message.other ?? "");
  return text.replace(PLACEHOLDER_PATTERN, (_, name) => {
    if (!(name in values)) throw new Error(`message ${key} has no value for placeholder ${name}`);
    const value = values[name];
    return typeof value === "number" ? formatNumber(value) : (value ?? "");
  });
}

/** Separates the facts of one line. In Arabic, a middle dot would read as the digit zero. */
export const DETAIL_SEPARATOR = formatMessage("common:detailSeparator");

/** Like a `bdi` element, within plain text: `name` and the words around it cannot reorder each other. @param {string} name */
export function isolateName(name = "") {
  if (!name || (direction === "ltr" && !BIDIRECTIONAL_PATTERN.test(name))) return name;
  return `\u2068${name.replace(/[\u2066-\u2069]/g, "")}\u2069`;
}

/** @param {number} value @param {Intl.NumberFormatOptions} [options] */
export function formatNumber(value, options) {
  return (options ? new Intl.NumberFormat(locale, options) : numberFormat).format(value);
}

/** @param {string[]} texts @param {keyof typeof listFormats} type In English, they join with "and", with "or", and with commas only. */
export function formatList(texts, type = "enumeration") {
  return listFormats[type].format(texts);
}

/** @param {string | undefined} date A day as `YYYY-MM-DD`. Other text is returned as it is. */
export function formatDate(date = "") {
  const time = Date.parse(`${date}T00:00Z`);
  return Number.isNaN(time) ? date : dateFormat.format(time);
}

/** @param {number | string} time Milliseconds since the epoch, or an ISO 8601 string. */
export function formatTime(time) {
  const date = new Date(time);
  return Number.isNaN(date.getTime()) ? String(time) : timeFormat.format(date);
}

/**
 * Translates markup that no script has built: the text of `data-message`, the `aria-label` of `data-label-message`, the
 * number of `data`, and the day or time of `time`. An element's other `data-` attributes are the numbers of its message.
 *
 * @param {ParentNode} root
 */
export function translateElements(root) {
  for (const element of /** @type {NodeListOf<HTMLElement>} */ (root.querySelectorAll("[data-message]"))) {
    const { message = "", ...numbers } = element.dataset;
    const values = Object.entries(numbers).map(([name, text]) => [name, Number(text)]);
    element.textContent = formatMessage(message, Object.fromEntries(values));
  }
  for (const element of root.querySelectorAll("[data-label-message]"))
    element.ariaLabel = formatMessage(element.getAttribute("data-label-message") ?? "");
  for (const element of root.querySelectorAll("data")) element.textContent = formatNumber(Number(element.value));
  for (const element of root.querySelectorAll("time"))
    element.textContent = (element.dateTime.includes("T") ? formatTime : formatDate)(element.dateTime);
}

/** Translates the static page, and offers the languages in `selector`. Selecting one reloads the page. @param {HTMLSelectElement} selector */
export function applyLanguage(selector) {
  Object.assign(document.documentElement, { lang: locale, dir: direction });
  translateElements(document);
  for (const [code, { name }] of Object.entries(LANGUAGES))
    selector.add(Object.assign(new Option(name, code, false, code === language), { lang: code }));
  selector.onchange = () => {
    localStorage.setItem(STORAGE_KEY, selector.value);
    location.reload();
  };
}

// Opens every page and dialog in Arabic and French, at a tablet's size. The data is in Arabic, so a Latin word is English.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { createTranslator, readMessages } from "./messages.js";
import {
  buildIssue,
  buildReceive,
  device,
  findButton,
  hub,
  openLink,
  page,
  RULES_VERSION,
  saveScreenshot,
  startFixture,
  stopFixture,
  switchConsole,
  waitForConvergence,
  writeConcurrently,
} from "./support.js";

const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 7 };
const [CAMP, DEPOT, RICE, INSULIN, SOAP] = ["المخيم", "المستودع", "أرز", "إنسولين", "صابون"];
const DAY_MS = 86_400_000;
/** The fixture's members, the product, generated codes, versions and addresses. */
const DATA_PATTERN = /\b(hub|truck-1|kumo|KS(-\w{4}){3}|[0-9a-f]{8,}|\d+(\.\d+){2,3}(:\d+)?)\b/g;
/** Commands, file formats and column headers, which an Arabic message quotes as they are typed. */
const QUOTED_LITERALS = [...readMessages("ar").values()].flatMap(
  (text) => JSON.stringify(text).match(/«[ -z]+»/g) ?? [],
);

afterEach(stopFixture);

/** @param {string} locale */
async function startCamp(locale) {
  await startFixture({ locale });
  await device.stop();
  device.site = CAMP;
  await device.start("--peer", hub.listenAddress);
  const buildLot = (/** @type {string} */ lot, /** @type {number} */ dayCount) => [
    { ...buildReceive(CAMP, INSULIN, 1200), lot },
    { type: "lot.set", item: INSULIN, lot, expires_on: new Date(Date.now() + dayCount * DAY_MS).toJSON().slice(0, 10) },
  ];
  const route = { from: DEPOT, to: CAMP };
  hub.writeConfirmed([
    ...[RICE, INSULIN, SOAP].map((item) => ({ type: "item.set", item, name: item, unit: "علبة" })),
    buildReceive(DEPOT, RICE, 90_000),
    buildReceive(CAMP, RICE, 4000),
    buildReceive(CAMP, SOAP, 10),
    { ...buildIssue(CAMP, RICE, 1500), note: "توزيع", operator: "أمينة; approved by عمر" },
    ...buildLot("أ", -3),
    ...buildLot("ب", 20),
    ...buildLot("ج", 60),
    { type: "lot.hold", hold: "سحب", item: INSULIN, lot: "ج" },
    { type: "stock.reserve", reservation: "حجز", site: CAMP, item: RICE, quantity: 5, holder: device.name },
    { type: "task.create", task: "ثلاجة", site: CAMP, title: "إصلاح الثلاجة" },
    ...["الأولى", "الثانية"].map((shipment) => ({
      type: "shipment.dispatch",
      shipment,
      ...route,
      lines: [{ item: RICE, quantity: 2000 }],
    })),
    {
      type: "shipment.receive",
      shipment: "الأولى",
      ...route,
      site: CAMP,
      lines: [{ item: RICE, expected: 2000, quantity: 1900 }],
    },
    {
      type: "shipment.receive",
      shipment: "الثالثة",
      ...route,
      site: CAMP,
      lines: [{ item: SOAP, expected: 5, quantity: 5 }],
    },
    { type: "order.create", order: "طلبية", site: CAMP, from: DEPOT, lines: [{ item: RICE, quantity: 3000 }] },
  ]);
  await waitForConvergence();
  await writeConcurrently(
    [buildIssue(CAMP, SOAP, 15), buildIssue(CAMP, RICE, 1)],
    [
      buildIssue(CAMP, SOAP, 15),
      { type: "stock.count", site: CAMP, item: INSULIN, lot: "ب", counted: 1100, observed_quantity: 1150 },
    ],
  );
  for (const node of [hub, device]) node.runCommand(["account", "add", "عمر", "--scope", "clerk"], "4711");
}

/** Runs in the page. Returns each text that is shown or read aloud, without the names of the languages. */
function listTexts() {
  const texts = [document.title];
  const addTexts = (/** @type {Element} */ root) => {
    for (const element of root.querySelectorAll(":not(script, style, #language option, datalist option)")) {
      const attributes = ["aria-label", "placeholder", "alt", "title", "data-heading"];
      texts.push(...attributes.map((name) => element.getAttribute(name) ?? ""));
      texts.push([...element.childNodes].map((node) => (node instanceof Text ? node.data : " ")).join(""));
      const svg = element instanceof HTMLImageElement && decodeURIComponent(element.src.replace(/^.*?,/, ""));
      if (svg) addTexts(new DOMParser().parseFromString(svg, "image/svg+xml").documentElement);
    }
  };
  addTexts(document.body);
  return texts;
}

/** Returns the texts with a Latin word, or with a digit that Egypt's Arabic does not use. */
async function listEnglishTexts() {
  const removeLiterals = (/** @type {string} */ text) =>
    QUOTED_LITERALS.reduce((rest, literal) => rest.replaceAll(literal, ""), text).replace(DATA_PATTERN, "");
  return (await page.evaluate(listTexts)).filter((text) => /[A-Za-z]{2}|\d/.test(removeLiterals(text)));
}

/** The network's table of weeks scrolls by itself. */
function listOverflowingTexts() {
  return page.locator("body :is(a, button, input, td, h2, p, span):not(.heat-map *)").evaluateAll((elements) =>
    elements.flatMap((element) => {
      const { left, right } = element.getBoundingClientRect();
      return left < 0 || right > document.documentElement.clientWidth ? `${element.textContent}` : [];
    }),
  );
}

/** Calls `inspect` on each page, and in the dialog of each of its buttons. @param {string} language @param {(name: string) => Promise<void>} inspect */
async function visitPages(language, inspect) {
  const translate = createTranslator(language);
  const progressTexts = ["history:loading", "common:reading", "lots:searching"].map(translate);
  const waitForContent = async () => {
    for (const text of progressTexts) await page.getByText(text).waitFor({ state: "detached" });
  };
  await page.locator("nav [href='#people']").waitFor();
  const hashes = await page
    .locator("nav a")
    .evaluateAll((links) => links.map((link) => `${link.getAttribute("href")}`));
  assert.ok(hashes.length >= 16);
  let dialogCount = 0;
  for (const hash of hashes) {
    await page.evaluate((hash) => location.replace(hash), hash);
    await page.locator(`nav [aria-current][href='${hash}']`).waitFor();
    await inspect(hash.slice(1));
    // The buttons of a task or a conflict save at once, so some disappear.
    for (const [index, label] of [...new Set(await page.locator("main button").allTextContents())].entries()) {
      // A call of the handler does not wait for the guard against double taps.
      await page.locator("main button").evaluateAll((buttons, label) => {
        const button = buttons.find(({ textContent }) => textContent === label);
        if (button && !button.ariaPressed) button.onclick?.(new PointerEvent("click"));
      }, label);
      await waitForContent();
      if ((await page.locator("dialog[open]").count()) === 0) continue;
      dialogCount++;
      await inspect(`${hash.slice(1)} ${index}`);
      await page.locator("dialog").evaluateAll((dialogs) => {
        for (const dialog of dialogs) dialog.remove();
      });
    }
  }
  assert.ok(dialogCount >= 30, `only ${dialogCount} dialogs have opened`);
}

/** @param {string} name */
async function inspectArabicPage(name) {
  await saveScreenshot(`ar ${name}`);
  assert.deepEqual({ name, texts: await listEnglishTexts() }, { name, texts: [] });
  assert.deepEqual(await listOverflowingTexts(), [], name);
}

test("no page or dialog of a device has English text in Arabic", NEWEST_RULES_ONLY, async () => {
  await startCamp("ar-EG");
  await page.goto(`http://${device.apiAddress}/`);
  await page.locator("#login").waitFor();
  await inspectArabicPage("login");
  await openLink(device.runCommand(["console"]).url);
  await visitPages("ar", inspectArabicPage);
});

test("no page or dialog of an admin's hub has English text in Arabic", NEWEST_RULES_ONLY, async () => {
  await startCamp("ar-EG");
  await page.setViewportSize({ width: 768, height: 1024 });
  await switchConsole(hub);
  await page.locator("#filter [name=site]").fill(CAMP);
  await visitPages("ar", (name) => inspectArabicPage(`hub ${name}`));
});

test("every page and dialog fits a tablet in French", NEWEST_RULES_ONLY, async () => {
  await startCamp("fr-FR");
  await openLink(device.runCommand(["console"]).url);
  await visitPages("fr", async (name) => {
    await saveScreenshot(`fr ${name}`);
    assert.deepEqual(await listOverflowingTexts(), [], name);
  });
});

test("an offline device's notices, refusals and printed pages are in Arabic", NEWEST_RULES_ONLY, async () => {
  await startCamp("ar-EG");
  const translate = createTranslator("ar");
  const dialog = page.locator("dialog").last();
  await openLink(device.runCommand(["console"]).url);
  await hub.stop();
  for (const [rowText, quantity, expected] of [
    [RICE, "٩٠٠٠", translate("reasons:insufficient_stock")],
    ["\u2068أ\u2069", "١", /انتهت صلاحية .* أتلفه من صفحة الدفعات/],
    ["\u2068ج\u2069", "١", translate("reasons:lot_held")],
  ]) {
    await findButton(page.locator("main tr", { hasText: rowText }), translate("stock:issue")).tap();
    await dialog.locator("[name=quantity]").fill(String(quantity));
    await findButton(dialog, translate("common:save")).tap();
    if (rowText !== "\u2068أ\u2069") await findButton(dialog, translate("forms:continueAnyway")).tap();
    await dialog.getByRole("alert").filter({ hasText: expected }).waitFor();
    await inspectArabicPage("refusal");
    await findButton(dialog, translate("common:cancel")).tap();
  }
  device.writeTentative([buildIssue(CAMP, RICE, 1)]);
  await page.locator("#notice", { hasText: translate("node:noPeer") }).waitFor();
  await page.getByRole("link", { name: translate("shell:waybills") }).tap();
  await findButton(page, translate("waybills:sendWaybill")).tap();
  await dialog.locator("[name=to]").fill(DEPOT);
  await dialog.getByLabel(RICE).fill("٩٠٠٠");
  await findButton(dialog, translate("common:save")).tap();
  await dialog
    .getByRole("alert")
    .filter({ hasText: /المطلوب ٩٬٠٠٠ من \u2068أرز\u2069 في \u2068المخيم\u2069/ })
    .waitFor();
  await inspectArabicPage("refused waybill");
  await findButton(dialog, translate("common:cancel")).tap();
  await page.getByRole("button", { name: CAMP }).tap();
  await findButton(dialog.locator("tr", { hasText: "الأولى" }), translate("waybills:deliveryNote")).tap();
  await dialog.locator(".waybill", { hasText: "١٬٩٠٠" }).waitFor();
  await inspectArabicPage("delivery note");
  await page.evaluate(() => Object.assign(window, { print() {} }));
  await findButton(dialog, translate("common:print")).tap();
  assert.match(`${await page.locator("#printout").textContent()}`, /^إشعار التسليم الأولى/);
  const warning = await page.evaluate(async ({ path, message }) => (await import(path)).translateMessage(message), {
    path: "/console/node_messages.js",
    message:
      'only 2 of 3 hubs can vote (unreachable: "hub"), and the loss of one more stops confirmation; a new clause',
  });
  assert.match(warning, /^الخوادم .* ٢ من ٣ .*يوقف التأكيد \(التفاصيل بالإنجليزية: \u2068a new clause\u2069\)$/);
  await device.stop();
  await page.locator("#notice", { hasText: translate("shell:kumoNodeDoesNotAnswer") }).waitFor();
  await inspectArabicPage("stopped node");
});

// The choice of a language, and numbers and names in each direction of writing.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { createTranslator } from "./messages.js";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  openLink,
  page,
  startFixture,
  stopFixture,
  waitForConvergence,
} from "./support.js";

const MARKUP = "<b>5 kg</b> (x)";

afterEach(stopFixture);

/** @param {string} locale */
async function openStock(locale) {
  await startFixture({ locale });
  hub.writeConfirmed([buildReceive("north", "rice", 90_000), buildReceive(MARKUP, `${MARKUP}\u202e`, 7)]);
  await waitForConvergence();
  await openLink(device.runCommand(["console"]).url);
  await findRow("rice").waitFor();
}

function readLanguage() {
  return page.evaluate(() => `${document.documentElement.lang} ${document.dir}`);
}

test("a browser without a supported language gets English, and a choice lasts while the hub is down", async () => {
  await openStock("de-DE");
  assert.equal(await readLanguage(), "en ltr");
  await hub.stop();
  await page.getByLabel("Language").selectOption("Français");
  await findRow("rice", /90\s000 confirmé/).waitFor();
  await page.getByLabel("Langue").selectOption("العربية");
  await findRow("rice", "مؤكَّد").waitFor();
  await page.reload();
  await findRow("rice", "مؤكَّد").waitFor();
  assert.equal(await readLanguage(), "ar rtl");
});

test("Arabic runs from right to left, and a Latin name keeps its order and stays text", async () => {
  await openStock("ar-EG");
  await findRow("rice", "٩٠٬٠٠٠").waitFor();
  const [first, second] = await Promise.all([0, 1].map((index) => page.locator("nav a").nth(index).boundingBox()));
  assert.ok(first && second && first.x > second.x);
  await findButton(findRow(MARKUP), createTranslator("ar")("stock:issue")).tap();
  for (const selector of ["main td bdi", "dialog h2"]) {
    // Without isolation, the name's last character would be drawn left of its first one.
    const [firstX, lastX] = await page.locator(selector, { hasText: MARKUP }).evaluate((element, name) => {
      const text = /** @type {Text} */ (element.firstChild);
      return [0, name.length - 1].map((offset) => {
        const range = new Range();
        range.setStart(text, text.data.lastIndexOf(name) + offset);
        range.setEnd(text, range.startOffset + 1);
        return range.getBoundingClientRect().x;
      });
    }, MARKUP);
    assert.ok(firstX < lastX, selector);
  }
  assert.equal(await page.locator("b").count(), 0);
});

for (const [locale, acceptedTexts] of Object.entries({
  "en-GB": ["1500", "۱۵۰۰"],
  "fr-FR": ["1 500", "1\u202f500"],
  "ar-EG": ["١٥٠٠", "١٬٥٠٠", "1500"],
})) {
  test(`a quantity in ${locale} is read as one number, or refused`, async () => {
    await openStock(locale);
    const translate = createTranslator(locale.slice(0, 2));
    const [input, saveButton] = [page.locator("dialog [name=quantity]"), findButton(page, translate("common:save"))];
    const readProblem = async (/** @type {string} */ text) => {
      await input.fill(text);
      await saveButton.tap();
      return input.evaluate((element) => /** @type {HTMLInputElement} */ (element).validationMessage);
    };
    const openIssue = () => findButton(findRow("rice"), translate("stock:issue")).tap();
    await openIssue();
    for (const text of ["1,500", "1.500", "1,5", "١٫٥٠٠", "١،٥٠٠", "1 500,0"])
      assert.equal(await readProblem(text), translate("forms:ambiguousSeparator"), text);
    for (const text of ["15 00", "١٥٬٠٠", "1e3", "-15", ...(locale === "fr-FR" ? [] : ["1 500"])])
      assert.notEqual(await readProblem(text), "", text);
    for (const [index, text] of acceptedTexts.entries()) {
      if (index > 0) await openIssue();
      await input.fill(text);
      await saveButton.tap();
      await page.locator("#writes tbody tr").nth(index).waitFor();
    }
    assert.ok(device.listStock().includes(`north/rice: ${90_000 - 1500 * acceptedTexts.length}`));
  });
}

test("a sheet refuses an ambiguous separator, and a PIN may have Arabic-Indic digits", async () => {
  await openStock("ar-EG");
  const translate = createTranslator("ar");
  device.runCommand(["account", "add", "omar", "--scope", "clerk"], "4711");
  await findButton(page, translate("people:signIn")).tap();
  await page.getByLabel(translate("people:pin")).fill("٤٧١١");
  await findButton(page, translate("people:continue")).tap();
  await page.locator("#clerk", { hasText: "omar" }).waitFor();
  await page.getByRole("link", { name: translate("shell:stocktake"), exact: true }).tap();
  await page.locator("#filter [name=site]").fill("north");
  await findButton(page, translate("stocktake:countOnThisScreen")).tap();
  await page.locator("dialog td input").fill("٨٩.٩٩٠");
  await page.locator("dialog td", { hasText: translate("forms:ambiguousSeparator") }).waitFor();
  await findButton(page, translate("stocktake:review")).tap();
  await page.getByRole("alert").filter({ hasText: "ليس عددًا صحيحًا" }).waitFor();
  await page.locator("dialog td input").fill("٨٩٩٩٠");
  await findButton(page, translate("stocktake:review")).tap();
  await findButton(page, translate("common:save")).tap();
  await page.locator("#writes tbody tr").waitFor();
  assert.ok(device.listStock().includes("north/rice: 89990"));
});

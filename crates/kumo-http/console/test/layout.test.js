// Layout, search and history on a view of 100,000 stock rows, at phone and tablet sizes.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  buildIssue,
  buildReceive,
  device,
  findButton,
  findRow,
  openConsole,
  openTab,
  page,
  saveScreenshot,
  startFixture,
  stopFixture,
  submitDialog,
  typeValues,
  writeConcurrently,
} from "./support.js";

const VIEWPORTS = {
  "small phone": { width: 320, height: 568 },
  phone: { width: 390, height: 844 },
  "portrait tablet": { width: 768, height: 1024 },
  tablet: { width: 1024, height: 768 },
};
const TABS = ["Reservations", "Handoffs", "Tasks", "Conflicts", "Losses", "History", "Stock"];
const LONG_NAME = `A${"W".repeat(127)}`;
const MARKUP = "<img src=x onerror=alert(1)>";
const INSULIN = "Insulin 100 IU/ml";

/** Returns a batch that creates 1,000 stock rows at one site. @param {number} siteIndex */
function buildSiteBatch(siteIndex) {
  const buildRow = (/** @type {number} */ index) =>
    buildReceive(`Camp ${siteIndex}`, `Article ${String(siteIndex * 1000 + index).padStart(5, "0")}`, index + 1);
  return { type: "batch", operations: Array.from({ length: 1000 }, (_, index) => buildRow(index)) };
}

before(async () => {
  await startFixture();
  const goods = { item: LONG_NAME, lot: LONG_NAME, quantity: 1 };
  const offer = { type: "handoff.offer", handoff: LONG_NAME, from: LONG_NAME, to: MARKUP, ...goods };
  await openConsole([
    ...Array.from({ length: 100 }, (_, index) => buildSiteBatch(index)),
    { type: "stock.receive", site: LONG_NAME, ...goods, quantity: Number.MAX_SAFE_INTEGER, note: MARKUP },
    { type: "stock.reserve", reservation: "r", site: LONG_NAME, ...goods, holder: device.name },
    offer,
    { type: "handoff.accept", handoff: LONG_NAME, quantity: 0, note: LONG_NAME.repeat(8) },
    offer,
    { type: "task.create", task: "long", site: LONG_NAME, title: LONG_NAME + MARKUP },
    { type: "task.create", task: "fridge", site: "Camp 7", title: "Repair the fridge" },
    { ...buildReceive("Camp 7", INSULIN, 50), note: `Cold chain intact ${MARKUP}`, operator: "Amina" },
    { type: "handoff.offer", handoff: "WB-1", from: "Camp 7", to: "Camp 8", item: INSULIN, quantity: 10 },
    { type: "handoff.accept", handoff: "WB-1", quantity: 7, note: "Three vials broken" },
  ]);
  const issue = { ...buildIssue("Camp 1", "Article 01000", 1), note: LONG_NAME + MARKUP };
  await writeConcurrently([issue], [issue]);
});
after(stopFixture);

/** Returns the text of each element in `selector` that extends beyond the viewport's width. @param {string} selector */
function listOverflowingElements(selector) {
  return page
    .locator(`${selector} :is(a, button, input, td, h2, p, span)`)
    .evaluateAll((elements) =>
      elements
        .filter(
          (element) =>
            element.getBoundingClientRect().left < 0 ||
            element.getBoundingClientRect().right > document.documentElement.clientWidth,
        )
        .map((element) => element.textContent),
    );
}

for (const [name, viewport] of Object.entries(VIEWPORTS)) {
  test(`every page and dialog fits the width of a ${name}, and shows markup as text`, async () => {
    await page.setViewportSize(viewport);
    for (const tab of TABS) {
      await openTab(tab);
      await page.locator("main").getByText(LONG_NAME).first().waitFor();
      await saveScreenshot(`${name} ${tab}`);
      assert.deepEqual(await listOverflowingElements("body"), [], tab);
      assert.equal(await page.locator("img").count(), 0, tab);
    }
    for (const label of ["Send", "Card"]) {
      await findButton(findRow(LONG_NAME), label).tap();
      await page.locator("dialog :is(input, td)").first().waitFor();
      await saveScreenshot(`${name} ${label}`);
      assert.deepEqual(await listOverflowingElements("dialog"), [], label);
      assert.equal(await page.locator("img").count(), 0, label);
      await page.keyboard.press("Escape");
    }
  });
}

test("finds rows by part of a name, at any position in the list", async () => {
  await page.setViewportSize(VIEWPORTS.phone);
  await openTab("Tasks");
  await typeValues("#filter", { item: "FRIDGE" });
  await findRow(LONG_NAME).waitFor({ state: "detached" });
  await findRow("Repair the fridge").waitFor();
  await openTab("Stock");
  await typeValues("#filter", { item: "99999" });
  await submitDialog(findRow("Article 99999"), "Issue", { quantity: "1" });
  await findRow("Article 99999", /999 confirmed$|999 confirmedIssue/).waitFor();
  await typeValues("#filter", { site: "camp 7", item: "insulin" });
  await findButton(page, "Show site “Camp 7”").tap();
  await findRow(INSULIN, "40 confirmed").waitFor();
  assert.equal(await page.locator("main tbody tr").count(), 1);
  await saveScreenshot("search");
});

test("shows a row's stock card, losses and notes", async () => {
  await findButton(findRow(INSULIN), "Card").tap();
  await page.locator("dialog table").waitFor();
  const [newest, oldest] = await page.locator("dialog tbody tr").allTextContents();
  assert.match(newest, /^Sent to Camp 8Waybill WB-1-1040 confirmedhub/);
  assert.match(oldest, /^ReceivedCold chain intact <img.*Operator: Amina\+5050 confirmedhub/);
  await saveScreenshot("card");
  await findButton(page, "Close").tap();
  await typeValues("#filter", { site: "" });
  await openTab("Losses");
  await findRow("Camp 8", INSULIN, "3 confirmed").waitFor();
  await openTab("History");
  await findRow("Accept handoff", "Three vials broken").waitFor();
});

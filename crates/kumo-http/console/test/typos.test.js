// Mistyped, misplaced and unfinished input, which the console must neither save nor drop silently.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { waitForAlert } from "./interruptions.js";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  openConsole,
  openTab,
  page,
  RULES_VERSION,
  startFixture,
  stopFixture,
  switchConsole,
  waitForConvergence,
  waitForWrite,
} from "./support.js";

const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 5 };
const BARCODE = "4006381333931";
const ROUTE = { from: "north", to: "south" };

beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "rice", 100), buildReceive("north", "oil", 100)]);
});
afterEach(stopFixture);

/** @param {object[]} operations */
function confirmOperations(operations) {
  hub.writeConfirmed(operations);
  return waitForConvergence();
}

/** @param {string} shipment @param {number} quantity */
function buildDispatch(shipment, quantity, lot = "") {
  return { type: "shipment.dispatch", shipment, ...ROUTE, lines: [{ item: "rice", lot, quantity }] };
}

/** @param {string} label @param {Record<string, string>} values */
async function fillAndSave(label, values) {
  await findButton(page, label).tap();
  for (const [name, value] of Object.entries(values)) await page.locator(`dialog [name=${name}]`).fill(value);
  await findButton(page, "Save").tap();
}

async function openSheet(tab = page) {
  await tab.getByRole("link", { name: "Stocktake" }).first().tap();
  await tab.locator("#filter [name=site]").fill("north");
  await findButton(tab, "Count on this screen").tap();
  await tab.getByLabel("Counted: rice").waitFor();
}

async function openReceipt() {
  await confirmOperations([buildDispatch("WB-1", 50)]);
  await openTab("Waybills");
  await findButton(findRow("WB-1"), "Receive").tap();
  await page.getByLabel("Arrived: rice").waitFor();
  await page.locator("dialog [name=new_item]").fill("oil");
}

function addBarcode() {
  return confirmOperations([
    { type: "item.set", item: "rice", name: "Rice" },
    { type: "item.set", item: "oil", name: "Oil", barcode: BARCODE },
  ]);
}

test("a match on the Waybills page shows the shipment before it saves", NEWEST_RULES_ONLY, async () => {
  await confirmOperations([
    buildDispatch("WB-4500", 80),
    { type: "handoff.accept", handoff: "WB-3010", ...ROUTE, item: "rice", quantity: 50 },
  ]);
  await openTab("Waybills");
  await findButton(page, "Match with WB-3010").tap();
  await page.locator("dialog h2", { hasText: "WB-4500, which has 80 × rice" }).waitFor();
  assert.equal(device.runCommand(["early-receipts"]).items.length, 1);
});

test("a receipt warns of an acceptance whose waybill and lot are both mistyped", NEWEST_RULES_ONLY, async () => {
  await confirmOperations([
    { ...buildReceive("north", "rice", 15), lot: "L14" },
    buildDispatch("WB-3001", 15, "L14"),
    { type: "handoff.accept", handoff: "WB-3010", ...ROUTE, item: "rice", lot: "l14", quantity: 15 },
  ]);
  await openTab("Waybills");
  await findButton(findRow("WB-3001"), "Receive").tap();
  await page.getByLabel("Arrived: rice").waitFor();
  await findButton(page, "Save").tap();
  await waitForAlert("is already accepted");
});

test("a receipt refuses a barcode as the quantity of an added line", NEWEST_RULES_ONLY, async () => {
  await addBarcode();
  await openReceipt();
  await findButton(page, "Add the line").tap();
  await page.getByLabel("Arrived: oil").fill(BARCODE);
  await findButton(page, "Save").tap();
  await waitForAlert("the quantity of oil is an item's barcode");
});

test("a stocktake refuses a barcode as a figure", NEWEST_RULES_ONLY, async () => {
  await addBarcode();
  await openSheet();
  await page.getByLabel("Counted: oil").fill(BARCODE);
  await findButton(page, "Review").tap();
  await page.getByText("the quantity of oil is an item's barcode").waitFor();
});

test("a receipt is not saved while a line is typed but not added", NEWEST_RULES_ONLY, async () => {
  await openReceipt();
  await findButton(page, "Save").tap();
  await waitForAlert("“oil” is not added");
});

test("a stocktake keeps the figures of another tab", NEWEST_RULES_ONLY, async () => {
  const [otherTab] = await Promise.all([
    page.waitForEvent("popup"),
    page.evaluate((url) => void window.open(url), device.runCommand(["console"]).url),
  ]);
  await otherTab.getByRole("link", { name: "All pages" }).tap();
  await openSheet(otherTab);
  await openSheet();
  await otherTab.getByLabel("Counted: oil").fill("70");
  await page.waitForFunction(() => localStorage.getItem("kumo.stocktake.north"));
  await otherTab.close();
  await page.getByLabel("Counted: rice").fill("90");
  await findButton(page, "Review").tap();
  await findButton(page, "Save").tap();
  await waitForWrite("Count 1 lot");
  await page.reload();
  await openSheet();
  assert.equal(await page.getByLabel("Counted: oil").inputValue(), "70");
  assert.equal(await page.getByLabel("Counted: rice").inputValue(), "");
});

test("a mistyped shipment code is reported as such, without a repeated prefix", NEWEST_RULES_ONLY, async () => {
  await confirmOperations([buildReceive("south", "rice", 1)]);
  await openTab("Handoffs");
  await fillAndSave("Accept an unlisted waybill", {
    handoff: await page.evaluate(async () => {
      const code = await (await import(`${location.origin}/console/api.js`)).generateShipmentCode();
      return `${code.slice(0, 8)}${code[8] === "2" ? "3" : "2"}${code.slice(9)}`;
    }),
    ...ROUTE,
    item: "rice",
    quantity: "3",
  });
  await waitForAlert("has wrong check digits");
  assert.doesNotMatch(await page.locator("dialog").innerText(), /nothing was saved|precheck/);
});

test("a report tells an unknown site from one without stock", NEWEST_RULES_ONLY, async () => {
  await confirmOperations([{ type: "site.set", site: "north", name: "Main warehouse" }]);
  await switchConsole(hub);
  await openTab("Reports");
  await page.locator("#filter [name=site]").fill("Main warehouse");
  await page.getByText("Enter the code of Main warehouse, which is “north”").waitFor();
  await page.locator("#filter [name=site]").fill("nort");
  await page.getByText("This device knows no site named “nort”").waitFor();
});

test("a time with a five-digit year is invalid", NEWEST_RULES_ONLY, async () => {
  await findButton(findRow("rice"), "Issue").tap();
  const input = page.locator("dialog [name=occurred_at]");
  await input.fill("20270-01-31T12:00");
  assert.match(await input.evaluate((/** @type {HTMLInputElement} */ element) => element.validationMessage), /future/);
});

// A figure or a movement gets the time at which it happened.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import {
  advanceClocks,
  buildIssue,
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
  waitForConvergence,
  waitForWrite,
  waitUntil,
} from "./support.js";

const skip = RULES_VERSION < 6;
const OIL_BARCODE = "4006381333931";
const HOUR_SECONDS = 3600;

beforeEach(startFixture);
afterEach(stopFixture);

/** Returns the confirmed quantity of `item` at the device's site, once its row has no flag. @param {string} item */
async function readUnflaggedQuantity(item) {
  const findStock = () => hub.runCommand(["stock", "--site", device.site, "--item", item]).items[0];
  await waitForConvergence();
  await waitUntil(() => !findStock().needs_recount);
  return findStock().quantity;
}

for (const pressesEnter of [false, true]) {
  const focus = pressesEnter ? "the search field" : "its field";
  test(`a figure keeps its time if a later scan starts in ${focus}`, { skip }, async () => {
    await openConsole([
      { type: "item.set", item: "rice", name: "Rice" },
      { type: "item.set", item: "oil", name: "Oil", barcode: OIL_BARCODE },
      buildReceive(device.site, "rice", 100),
      buildReceive(device.site, "oil", 50),
    ]);
    await advanceClocks(HOUR_SECONDS);
    await openTab("Stocktake");
    await findButton(page, "Count on this screen").tap();
    await page.getByLabel("Counted: rice").pressSequentially("100");
    if (pressesEnter) await page.keyboard.press("Enter");
    await advanceClocks(HOUR_SECONDS / 2);
    hub.writeConfirmed([buildIssue(device.site, "rice", 30)]);
    await waitForConvergence();
    await advanceClocks(HOUR_SECONDS / 2);
    await page.keyboard.type(`${OIL_BARCODE}\n50`);
    await findButton(page, "Review").tap();
    await findButton(page, "Save").tap();
    await waitForWrite("Count 2 lots");
    assert.equal(await readUnflaggedQuantity("rice"), 70);
  });
}

/** Each movement has the quantity 20. `change` is its effect on the shelf. */
const PAPER_RECORDS = [
  { tab: "Waybills", rowText: "WB-1", label: "Receive", change: 20 },
  { tab: "Handoffs", rowText: "WB-1", label: "Accept", change: 20 },
  { tab: "Waybills", rowText: "WB-2", label: "Return", change: 20 },
  { tab: "Handoffs", rowText: "WB-2", label: "Cancel handoff", change: 20 },
  { tab: "Stock", rowText: "on hold", label: "Dispose", change: -20 },
  { tab: "Stock", rowText: "on hold", label: "Return", change: -20 },
];

for (const { tab, rowText, label, change } of PAPER_RECORDS) {
  test(`${label} on the ${tab} page records a movement that a count includes`, { skip }, async () => {
    const goods = { item: "rice", lot: "A" };
    const offer = { type: "handoff.offer", ...goods, quantity: 20 };
    await openConsole([
      { ...buildReceive(device.site, "rice", 120), ...goods },
      { ...buildReceive("north", "rice", 100), ...goods },
      { ...offer, handoff: "WB-1", from: "north", to: device.site },
      { ...offer, handoff: "WB-2", from: device.site, to: "north" },
      { type: "lot.hold", hold: "recall", ...goods },
    ]);
    await advanceClocks(HOUR_SECONDS);
    const movementTime = await page.evaluate(() => new Date().toLocaleString("sv").replace(" ", "T").slice(0, 16));
    await advanceClocks(HOUR_SECONDS);
    // One unit is missing, so the count's variance does not equal the movement.
    const counted = 100 + change - 1;
    device.writeConfirmed([{ type: "stock.count", site: device.site, ...goods, counted }]);
    await advanceClocks(HOUR_SECONDS);
    await openTab(tab);
    await findButton(findRow(rowText), label).tap();
    await page.locator("dialog [name=note]").waitFor();
    if (label === "Receive") await page.getByLabel("Arrived: rice").waitFor();
    for (const [name, value] of Object.entries({ quantity: "20", to: "north", occurred_at: movementTime })) {
      const input = page.locator(`dialog [name=${name}]`);
      if ((await input.count()) > 0) await input.fill(value);
    }
    await findButton(page, "Save").tap();
    await waitForWrite("rice");
    assert.equal(await readUnflaggedQuantity("rice"), counted);
  });
}

for (const label of ["Accept", "Cancel handoff"]) {
  test(`${label} asks whether a recent count includes its goods`, { skip }, async () => {
    const [from, to] = label === "Accept" ? ["north", device.site] : [device.site, "north"];
    await openConsole([
      buildReceive(device.site, "rice", 100),
      buildReceive(from, "rice", 20),
      { type: "handoff.offer", handoff: "WB-1", from, to, item: "rice", quantity: 20 },
    ]);
    device.writeConfirmed([{ type: "stock.count", site: device.site, item: "rice", counted: 120 }]);
    await openTab("Handoffs");
    await findButton(findRow("WB-1"), label).tap();
    await findButton(page, "Save").tap();
    await findButton(page, "Before the count").tap();
    await waitForWrite("rice");
    assert.equal(await readUnflaggedQuantity("rice"), 120);
  });
}

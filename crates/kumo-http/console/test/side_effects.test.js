// The console names the side effects and the near-duplicates of an action before it is saved.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { waitForAlert } from "./interruptions.js";
import {
  buildReceive,
  device,
  fillAndSave,
  findButton,
  findRow,
  hub,
  openConsole,
  openTab,
  page,
  RULES_VERSION,
  startFixture,
  stopFixture,
  waitForWrite,
} from "./support.js";

const skip = RULES_VERSION < 6;

beforeEach(startFixture);
afterEach(stopFixture);

test("an early receipt is offered only to the shipment with its paper number", { skip }, async () => {
  const route = { from: "north", to: device.site };
  const operations = [];
  for (const [waybill, quantity] of [
    ["WB-1", 15],
    ["WB-2", 10],
  ]) {
    const { shipment } = await hub.sendRequest("POST", "/v1/shipment-codes");
    operations.push({ type: "shipment.dispatch", shipment, waybill, ...route, lines: [{ item: "rice", quantity }] });
  }
  const receipt = { type: "handoff.accept", handoff: "WB-1", ...route, item: "rice", quantity: 15 };
  await openConsole([buildReceive("north", "rice", 100), receipt, ...operations]);
  for (const tab of ["Waybills", "Handoffs"]) {
    await openTab(tab);
    assert.equal(await findButton(page, "Match with WB-1").count(), 1);
    assert.equal(await findButton(findRow("WB-2"), "Match with WB-1").count(), 0);
  }
});

for (const isReceived of [true, false]) {
  test(`the reversal of a dispatch ${isReceived ? "asks if it is received" : "in transit does not ask"}`, {
    skip,
  }, async () => {
    await openConsole([
      buildReceive(device.site, "rice", 100),
      { type: "handoff.offer", handoff: "WB-1", from: device.site, to: "north", item: "rice", quantity: 15 },
      ...(isReceived ? [{ type: "handoff.accept", handoff: "WB-1" }] : []),
    ]);
    await findButton(findRow("rice"), "Card").tap();
    await fillAndSave(page.locator("dialog tr", { hasText: "north" }), "Reverse", {});
    await (isReceived ? waitForAlert("not all in transit") : waitForWrite("Reverse"));
  });
}

test("a trace includes the other spellings of its lot", { skip }, async () => {
  await openConsole(["L14", "l14", "L 14", "L15"].map((lot) => ({ ...buildReceive(device.site, "rice", 10), lot })));
  await openTab("Lots");
  await findButton(page, "Trace or recall a lot").tap();
  await page.locator("dialog [name=item]").fill("rice");
  await page.locator("dialog [name=lot]").fill("L14");
  await findButton(page.locator("dialog"), "Trace").tap();
  await page.getByText("Where it is").waitFor();
  const spellings = await page.getByText("Recorded as lot").allInnerTexts();
  assert.deepEqual(spellings.sort(), ["Recorded as lot “L 14”", "Recorded as lot “l14”"]);
});

test("the release of a share asks first, and a refused reservation names the protection", { skip }, async () => {
  await openConsole([
    buildReceive(device.site, "rice", 100),
    { type: "member.set_sites", member: device.name, sites: [device.site] },
    { type: "site.set", site: device.site, escrow_owner: hub.name },
    { type: "item.set", item: "rice", protected: true },
  ]);
  await openTab("Reservations");
  await findButton(findRow("rice"), "Release").waitFor();
  await openTab("Stock");
  await fillAndSave(findRow("rice"), "Reserve", { quantity: "1" });
  await waitForAlert("escrow owner");
  await findButton(page, "Cancel").tap();
  await openTab("Reservations");
  await findButton(findRow("rice"), "Release").tap();
  // A button that has just moved opens the dialog instead of saving.
  await waitForAlert(/share of protected stock|has just changed/);
  await findButton(page, "Save").tap();
  await waitForAlert("share of protected stock");
});

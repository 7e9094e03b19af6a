// A count, a correction or an acceptance applies to the state that the page showed.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import {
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
  submitDialog,
  typeValues,
  waitForConvergence,
  waitForWrite,
  writeConcurrently,
} from "./support.js";

const OFFER = { type: "handoff.offer", handoff: "WB-1", from: "north", to: "south", item: "rice", quantity: 30 };

beforeEach(startFixture);
afterEach(stopFixture);

test("movements that cancel out while a count's dialog is open need a recount", async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  await findButton(findRow("rice"), "Count").tap();
  await typeValues("dialog", { counted: "70" });
  hub.writeConfirmed([buildIssue("north", "rice", 30), buildReceive("north", "rice", 30)]);
  await waitForConvergence();
  await findButton(page, "Save").tap();
  await waitForWrite(/Count 70.*confirmed/);
  assert.equal(device.runCommand(["stock"]).items[0].needs_recount, true);
});

for (const label of ["Record the movement", "Close without a change"]) {
  test(`“${label}” does not act on a conflict that the page did not show`, async () => {
    await openConsole([buildReceive("north", "rice", 10)]);
    await writeConcurrently([buildIssue("north", "rice", 1)], [buildIssue("north", "rice", 10)]);
    await openTab("Conflicts (1)");
    // A constant status prevents redraws.
    const json = device.runCommand(["status"]);
    await page.route("**/v1/status?*", (route) => route.fulfill({ json }));
    await page.reload();
    await findButton(page, label).waitFor();
    await writeConcurrently([buildIssue("north", "rice", 1)], [buildIssue("north", "rice", 9)]);
    await findButton(page, label).tap();
    await page.getByText(/Not saved: the group's conflicts have changed/).waitFor();
    assert.equal(device.runCommand(["conflicts"]).items.length, 2);
  });
}

test("a correction that only opens a handoff is previewed and offered", async () => {
  await openConsole([buildReceive("north", "rice", 40)]);
  await writeConcurrently([buildIssue("north", "rice", 20)], [OFFER]);
  device.writeConfirmed([{ type: "stock.count", site: "north", item: "rice", counted: 5 }]);
  await openTab("Conflicts (1)");
  await page.reload();
  await findRow(/In transit to south, waybill WB-1030$/).waitFor();
  await findButton(page, "Record the movement").tap();
  await waitForWrite("Record the movement");
  assert.equal(device.runCommand(["handoffs"]).items[0].quantity, 30);
});

test("a winner behind many nearer entries can be found", async () => {
  await openConsole([buildReceive("north", "rice", 40), buildReceive("south", "rice", 40)]);
  await writeConcurrently(
    [buildIssue("north", "rice", 20), ...Array(8).fill(buildIssue("south", "rice", 1))],
    [{ type: "stock.move", from: "north", to: "south", item: "rice", quantity: 30 }],
  );
  await openTab("Conflicts (1)");
  await findButton(page, "Search older entries").tap();
  await page.locator("dialog tr", { hasText: "Issue 20 × rice at north" }).waitFor();
});

test("an acceptance that differs from a shipment only in its lot needs a confirmation", async () => {
  await openConsole([
    { ...buildReceive("north", "rice", 100), lot: "L7" },
    { ...OFFER, lot: "L7" },
  ]);
  await openTab("Handoffs");
  await submitDialog(page, "Accept an unlisted waybill", {
    handoff: "WB-1",
    from: "north",
    to: "south",
    item: "rice",
    quantity: "30",
  });
  await page.getByText(/lot L7.*is in the list/).waitFor();
  await findButton(page, "Continue anyway").tap();
  await submitDialog(findRow("L7", "may be accepted already"), "Accept", {});
  await page.getByText(/Waybill WB-1.*is already accepted/).waitFor();
  const flaggedSource = RULES_VERSION < 5 ? [] : ["north/rice: 0"];
  assert.deepEqual(device.listStock(), [...flaggedSource, "north/rice: 70", "south/rice: 30"]);
});

test("a mistyped waybill with a loss needs a confirmation", async () => {
  await openConsole([
    buildReceive("north", "rice", 100),
    OFFER,
    { ...OFFER, type: "handoff.accept", handoff: "VB1", quantity: 29 },
  ]);
  await openTab("Handoffs");
  await submitDialog(findRow("WB-1", "may be accepted already"), "Accept", { quantity: "29" });
  await page.getByText(/Waybill VB1.*is already accepted/).waitFor();
  assert.deepEqual(device.listStock(), ["north/rice: 70", "south/rice: 29"]);
});

// Counts, conflict groups and early receipts end at what is on the shelf.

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
  saveScreenshot,
  startFixture,
  stopFixture,
  submitDialog,
  typeValues,
  waitForConvergence,
  waitForWrite,
  writeConcurrently,
} from "./support.js";

beforeEach(startFixture);
afterEach(stopFixture);

test("a count carries the balance that was shown, and a movement since then needs a recount", async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  await findButton(findRow("rice"), "Count").tap();
  await typeValues("dialog", { counted: "95" });
  hub.writeConfirmed([buildIssue("north", "rice", 30)]);
  await findRow("rice", "70 confirmed").waitFor();
  await findButton(page, "Save").tap();
  await waitForWrite(/Count 95.*confirmed/);
  const history = device.runCommand(["history"]).items;
  assert.equal(
    history.find((/** @type {any} */ entry) => entry.operation?.counted === 95).operation.observed_quantity,
    100,
  );
  await findRow("rice", "needs a recount").waitFor();
  await openTab("Recounts (1)");
  await submitDialog(findRow("rice"), "Count", { counted: "64" });
  await page.getByText("No row that needs a recount").waitFor();
  assert.deepEqual(device.listStock(), ["north/rice: 64"]);
});

test("a count carries the balance of the last redraw", async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  hub.writeConfirmed([buildIssue("north", "rice", 30)]);
  await submitDialog(findRow("rice", "70 confirmed"), "Count", { counted: "69" });
  await findRow("rice", "69 confirmed").waitFor();
  assert.equal(await findRow("needs a recount").count(), 0);
});

test("one action corrects a conflict and those that it caused", async () => {
  await openConsole([buildReceive("depot", "rice", 100)]);
  const move = { type: "stock.move", from: "depot", to: "north", item: "rice", quantity: 100 };
  await writeConcurrently([buildIssue("depot", "rice", 1)], [move, ...Array(30).fill(buildIssue("north", "rice", 2))]);
  await openTab("Conflicts (31)");
  await page.getByText("Rejected with it: 30 more").waitFor();
  await findRow(/^northrice040/).waitFor();
  await saveScreenshot("group", true);
  await findButton(page, "Record the movement").tap();
  await page.getByText("There is no conflict").waitFor();
  assert.ok(device.listStock().includes("north/rice: 40"));
});

test("conflicts name goods and task titles, and can be searched", async () => {
  await openConsole([
    buildReceive("north", "insulin", 20),
    { type: "handoff.offer", handoff: "h", from: "north", to: "south", item: "insulin", quantity: 20 },
    { type: "task.create", task: "t", site: "north", title: "Repair the fridge" },
  ]);
  const claim = { type: "task.claim", task: "t" };
  await writeConcurrently(
    [{ type: "handoff.cancel", handoff: "h" }, claim],
    [{ type: "handoff.accept", handoff: "h", quantity: 18 }, claim],
  );
  await openTab("Conflicts (2)");
  const claimHeading = page.getByRole("heading", { name: "Claim task “Repair the fridge”" });
  await claimHeading.waitFor();
  await findRow("Claim task “Repair the fridge”", "hub").waitFor();
  await page.getByRole("heading", { name: /Accept handoff of 18 × insulin.* to south/ }).waitFor();
  await findRow("Cancel handoff of 20 × insulin from north to south").waitFor();
  await saveScreenshot("conflicts", true);
  await typeValues("#filter", { item: "Insulin" });
  await claimHeading.waitFor({ state: "detached" });
  if (RULES_VERSION >= 5) {
    await submitDialog(page, "The goods did arrive: reverse the cancellation", {});
    await findRow(/^southinsulin018/).waitFor();
    await waitForWrite(/Reverse an entry.*confirmed/);
    await page.reload();
  }
  await findButton(page, "Record the movement").tap();
  await waitForWrite("Record the movement");
  assert.deepEqual(device.listStock(), ["north/insulin: 0", "south/insulin: 18"]);
  const { items } = device.runCommand(["stock", "--needs-recount"]);
  assert.deepEqual([items.length, items[0].site], [RULES_VERSION < 5 ? 1 : 2, "north"]);
});

test("a reservation whose goods have left is not shown as guaranteed", async () => {
  await openConsole([buildReceive("north", "kit", 10)]);
  const reserve = {
    type: "stock.reserve",
    reservation: "r",
    site: "north",
    item: "kit",
    quantity: 10,
    holder: device.name,
  };
  await writeConcurrently([reserve], [buildIssue("north", "kit", 4)]);
  await openTab("Conflicts (1)");
  await findButton(page, "Record the movement").tap();
  await waitForWrite(/Record the movement.*confirmed/);
  await openTab("Reservations");
  await findRow("kit", "4 missing from the shelf").waitFor();
  assert.equal(await findRow("guaranteed").count(), 0);
});

test("a second delivery of equal goods is recorded once the clerk confirms it", {
  skip: RULES_VERSION < 5,
}, async () => {
  await openConsole([buildReceive("camp", "rice", 1), buildReceive("depot", "nets", 50)]);
  await openTab("Handoffs");
  const values = { handoff: "WB-8", from: "depot", to: "camp", item: "nets", quantity: "20" };
  await submitDialog(page, "Accept an unlisted waybill", values);
  await findRow("WB-8", "20").waitFor();
  await submitDialog(page, "Accept an unlisted waybill", values);
  await findButton(page, "These are further goods: record them").tap();
  await findRow("WB-8", "40").waitFor();
  assert.deepEqual(device.listStock(), ["camp/nets: 40", "camp/rice: 1", "depot/nets: 50"]);
});

test("an expired lot is explained, and is listed whatever was searched before", {
  skip: RULES_VERSION < 5,
}, async () => {
  await openConsole([
    { ...buildReceive("camp", "saline", 5), lot: "OLD" },
    { type: "lot.set", item: "saline", lot: "OLD", expires_on: "2001-01-01" },
  ]);
  await submitDialog(findRow("camp", "saline"), "Issue", { quantity: "1" });
  await page.getByText(/^Not saved: “saline”.*dispose of it on the Lots page/).waitFor();
  await findButton(page, "Cancel").tap();
  await typeValues("#filter", { item: "rice" });
  await openTab("Lots");
  await findRow("saline", "expired").waitFor();
});

test("goods that arrive before their waybill are usable, and count once", async () => {
  await openConsole([buildReceive("depot", "nets", 200), buildReceive("camp", "rice", 1)]);
  await device.stop();
  hub.writeConfirmed([
    { type: "handoff.offer", handoff: "WB-7", from: "depot", to: "camp", item: "nets", quantity: 200 },
  ]);
  await hub.stop();
  await device.start("--peer", hub.listenAddress);
  await openTab("Handoffs");
  await submitDialog(page, "Accept an unlisted waybill", {
    handoff: "WB-7",
    from: "depot",
    to: "camp",
    item: "nets",
    quantity: "200",
  });
  await findRow("WB-7", "200 tentative").waitFor();
  await openTab("Stock");
  await submitDialog(findRow("camp", "nets"), "Issue", { quantity: "50" });
  await waitForWrite("Issue 50");
  await hub.start();
  await waitForConvergence();
  assert.deepEqual(device.listStock(), ["camp/nets: 150", "camp/rice: 1"]);
  assert.deepEqual(device.runCommand(["conflicts"]).items, []);
});

// Flags, cards and history say what happened, and each conflict has its own decision.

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

const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 5 };
const OFFER = { type: "handoff.offer", handoff: "WB-1/02", from: "north", to: "south", item: "rice", quantity: 30 };

beforeEach(startFixture);
afterEach(stopFixture);

test("a row that needs a recount says why, and its card has the counted figure", async () => {
  const staleCount = { type: "stock.count", site: "north", item: "rice", counted: 77, observed_quantity: 90 };
  await openConsole([buildReceive("north", "rice", 100), staleCount]);
  await openTab("Recounts (1)");
  await findRow("rice", /moved while its count|concurrent with a movement/).waitFor();
  assert.equal(await page.locator("main .confirmed").count(), 0);
  await findButton(findRow("rice"), "Card").tap();
  await page
    .locator("dialog tr", { hasText: RULES_VERSION < 5 ? "Counted 77" : /Counted 77.*caused the recount/ })
    .waitFor();
});

test("history has task titles, waybills and the goods of a correction", async () => {
  await openConsole([
    { type: "task.create", task: "8f14e45fceea167a", site: "north", title: "Repair the fridge" },
    ...Array(60).fill(buildReceive("north", "rice", 1)),
    { type: "task.complete", task: "8f14e45fceea167a" },
    OFFER,
  ]);
  await writeConcurrently([buildIssue("north", "rice", 20)], [buildIssue("north", "rice", 17)]);
  device.runCommand(["conflicts", "correct", device.runCommand(["conflicts"]).items[0].id]);
  await openTab("History");
  await findRow("Complete task “Repair the fridge”").waitFor();
  await findRow("Send 30 × rice from north to south, waybill WB-1/02").waitFor();
  await findRow("Record the movement of a conflict: Issue 17 × rice at north").waitFor();
});

test("one conflict of a large group is recorded, and the others are closed", async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  await writeConcurrently(
    [buildIssue("north", "rice", 100)],
    [...Array(25).fill(buildIssue("north", "rice", 2)), buildIssue("north", "rice", 5)],
  );
  hub.writeConfirmed([buildReceive("north", "rice", 100)]);
  await waitForConvergence();
  await openTab("Conflicts (26)");
  await findButton(page, "Show more").tap();
  // The second tap answers the question that a button asks just after it has moved.
  await findButton(findRow("Issue 5"), "Record this one").tap();
  if (await page.locator("dialog[open]").count()) await findButton(page, "Save").tap();
  await waitForWrite("Record this one");
  device.runCommand(["conflicts", "resolve", device.runCommand(["conflicts"]).items[0].id]);
  await page.getByText("There is no conflict").waitFor();
  assert.deepEqual(device.listStock(), ["north/rice: 95"]);
});

test("an issue at the device's own site is completed, and can exceed the books", NEWEST_RULES_ONLY, async () => {
  await openConsole([buildReceive(device.site, "rice", 10), buildReceive("north", "salt", 10)]);
  assert.equal(await page.locator("#filter [name=site]").inputValue(), device.site);
  await typeValues("#filter", { site: "" });
  await submitDialog(findRow("salt"), "Issue", { quantity: "1" });
  await submitDialog(findRow("rice"), "Issue", { quantity: "25" });
  await findButton(page, "The goods have already left: record it").tap();
  await findRow("rice", "The ledger lacked 15").waitFor();
  /** @type {any[]} */
  const entries = device.runCommand(["history", "--writer", device.name]).items;
  const issues = entries.filter(({ operation }) => operation?.type === "stock.issue");
  assert.deepEqual(
    issues.map(({ operation }) => operation.completed),
    [undefined, true],
  );
  assert.match(JSON.stringify(issues[0].request), /issued/i);
});

test("a handoff with a stray receipt asks before it is cancelled, and can be matched", NEWEST_RULES_ONLY, async () => {
  await openConsole([buildReceive("north", "rice", 100), OFFER, { ...OFFER, type: "handoff.accept", handoff: "WB-1" }]);
  await findRow("north", "a receipt has no dispatch yet").waitFor();
  await openTab("Handoffs");
  await submitDialog(findRow("WB-1/02"), "Cancel handoff", {});
  await page.getByText(/Waybill WB-1,.*is already accepted/).waitFor();
  await findButton(page, "Cancel").tap();
  await submitDialog(findRow("WB-1/02"), "Match with WB-1", {});
  await page.getByText("Nothing is in transit").waitFor();
  assert.deepEqual(device.listStock(), ["north/rice: 70", "south/rice: 30"]);
});

test("each line of an unconfirmed shipment is listed once, and accepted by itself", NEWEST_RULES_ONLY, async () => {
  const lines = ["rice", "salt"].map((item) => ({ item, quantity: 4 }));
  await openConsole(lines.map(({ item }) => buildReceive("north", item, 4)));
  await hub.stop();
  device.writeTentative([{ type: "shipment.dispatch", shipment: "S1", from: "north", to: "south", lines }]);
  await openTab("Handoffs");
  await findRow("salt").waitFor();
  assert.equal(await findRow("S1").count(), 2);
  await submitDialog(findRow("salt"), "Accept", {});
  await waitForWrite("Accept");
  assert.deepEqual(device.listStock(), ["south/salt: 4"]);
});

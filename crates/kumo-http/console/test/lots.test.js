// Expiry dates, recalls and movements just after a count, on a device without the admin role.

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
  startFixture,
  stopFixture,
  submitDialog,
  waitForWrite,
  waitUntil,
  writeConcurrently,
} from "./support.js";

beforeEach(startFixture);
afterEach(stopFixture);

test("a clerk receives a lot with its expiry date, and cannot change that date", async () => {
  device.runCommand(["account", "add", "clerk-1", "--scope", "clerk"], "4711");
  await openConsole([buildReceive(device.site, "oil", 1)]);
  await findButton(page, "Sign in").tap();
  await page.getByLabel("PIN").fill("4711");
  await findButton(page, "Continue").tap();
  for (const date of ["2099-01-31", "2098-01-31"]) {
    await findButton(page, "Receive stock").tap();
    for (const [name, value] of Object.entries({ item: "oil", lot: "A", quantity: "5", expires_on: date }))
      await page.locator(`dialog [name=${name}]`).fill(value);
    await findButton(page, "Save").tap();
    await findRow("lot A", "Expires on 31 Jan 2099").waitFor();
  }
  await page.getByText(/Not saved: .*another expiry date/).waitFor();
  assert.deepEqual(device.listStock(), ["truck-1/oil: 1", "truck-1/oil: 5"]);
});

test("a movement asks whether the last count includes it, if the variance can contain it", async () => {
  const items = ["after", "before", "large", "unknown"];
  await openConsole(
    items.flatMap((item) => [
      buildReceive(device.site, item, 100),
      { type: "stock.count", site: device.site, item, counted: 90 },
    ]),
  );
  for (const [item, label] of Object.entries({
    after: "After the count",
    before: "Before the count",
    unknown: "Unknown: ask for a recount",
  })) {
    await submitDialog(findRow(item).first(), "Issue", { quantity: "10" });
    await findButton(page, label).tap();
    await waitForWrite(`Issue 10 × ${item}`);
  }
  await submitDialog(findRow("large"), "Issue", { quantity: "16" });
  await waitForWrite("Issue 16 × large");
  assert.deepEqual(
    device
      .runCommand(["stock"])
      .items.map((/** @type {any} */ row) => `${row.quantity}${row.needs_recount ? " flagged" : ""}`),
    ["80", "90", "74", "80 flagged"],
  );
});

test("a movement between two counts names both, and its answer does not cover only one", async () => {
  const buildCount = (/** @type {string} */ site, /** @type {number} */ counted) => [
    buildReceive(site, "oil", 100),
    { type: "stock.count", site, item: "oil", counted },
  ];
  await openConsole(buildCount(device.site, 90));
  await advanceClocks(240);
  device.writeConfirmed(buildCount("north", 110));
  await submitDialog(findRow("oil", "90").first(), "Move", { to: "north", quantity: "10" });
  await page.getByText(/was counted at .*truck-1.*, and .*was counted at .*north/).waitFor();
  await findButton(page, "After both counts").waitFor();
  await findButton(page, "Before, or unknown: ask for a recount").tap();
  await waitUntil(() => device.runCommand(["stock"]).items.every((/** @type {any} */ row) => row.needs_recount));
});

test("a movement that equals the variance of an old count asks whether that includes it", async () => {
  await openConsole([
    buildReceive(device.site, "oil", 30),
    { type: "stock.count", site: device.site, item: "oil", counted: 25 },
  ]);
  await advanceClocks(3600);
  await submitDialog(findRow("oil").first(), "Issue", { quantity: "5" });
  await findButton(page, "Before the count").tap();
  await waitForWrite("Issue 5 × oil");
  assert.deepEqual(device.listStock(), [`${device.site}/oil: 25`]);
});

test("a recall and a conflict show the issue that a hold has rejected, with the item's name", async () => {
  const goods = { item: "Q1", lot: "A" };
  await openConsole([
    { type: "item.set", item: "Q1", name: "Morphine" },
    { ...buildReceive("camp", "Q1", 9), ...goods },
  ]);
  await writeConcurrently(
    [{ type: "lot.hold", hold: "recall", ...goods }],
    [{ ...buildIssue("camp", "Q1", 7), ...goods, note: "ward 3" }],
  );
  for (const tab of ["Conflicts", "History"]) {
    await openTab(tab);
    await page.locator("main").getByText("Morphine · ward 3").waitFor();
  }
  await openTab("Catalogue");
  await page.locator("#filter [name=item]").fill("Morphine");
  await openTab("Lots");
  assert.equal(await page.locator("#filter [name=item]").inputValue(), "");
  await findButton(page, "Trace").tap();
  await page.locator("dialog tr", { hasText: /ward 3.*7 open conflict/ }).waitFor();
});

test("a protected row names the member that a handover waits for", async () => {
  const publicKey = "c7761e7193795d576cd4dadc629952cb82269fded6744cdb2a9b29dcf6ac7ad4";
  hub.runCommand(["member", "add", publicKey, "--name", "offline-tablet", "--role", "writer"]);
  await openConsole([
    { type: "item.set", item: "oil", protected: true },
    buildReceive("camp", "oil", 9),
    { type: "site.set", site: "camp", escrow_owner: "offline-tablet" },
  ]);
  await waitUntil(() => !hub.runCommand(["sites"]).items[0].previous_escrow_owner);
  hub.writeConfirmed([{ type: "site.set", site: "camp", escrow_owner: device.name }]);
  await findRow("truck-1 takes over the refills once offline-tablet has reached a hub").waitFor();
});

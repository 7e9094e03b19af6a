// Stock, overrides and conflicts that the console must not hide.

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
  switchConsole,
  waitUntil,
  writeConcurrently,
} from "./support.js";

const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 5 };
const PROTECTED_OIL = { type: "item.set", item: "oil", protected: true };

beforeEach(startFixture);
afterEach(stopFixture);

test("Issue stock proposes the lot of which the device has a share", NEWEST_RULES_ONLY, async () => {
  await openConsole([
    PROTECTED_OIL,
    ...["V1", "V2"].flatMap((lot, index) => [
      { ...buildReceive(device.site, "oil", 100), lot },
      { type: "lot.set", item: "oil", lot, expires_on: `209${index}-01-31` },
    ]),
  ]);
  const listShares = () =>
    device.runCommand(["reservations"]).items.filter((/** @type {any} */ row) => row.holder === device.name);
  await waitUntil(() => listShares().length === 2);
  const share = listShares().find((/** @type {any} */ row) => row.lot === "V2");
  // The hub would refill a share of V1 that the test used up.
  await page.route(/\/v1\/reservations\?.*search=/, (route) => route.fulfill({ json: { items: [share], next: null } }));
  await submitDialog(page, "Issue stock", { item: "oil", quantity: "3" });
  await page.getByText("Take 3 × oil (lot V2).").waitFor();
});

test("History shows that an issue overrode a share", NEWEST_RULES_ONLY, async () => {
  await openConsole([PROTECTED_OIL, buildReceive(device.site, "oil", 100)]);
  device.writeTentative([{ ...buildIssue(device.site, "oil", 95), completed: true, override_escrow: true }]);
  await openTab("History");
  await findRow("Issue 95", "Overrides the device's share").waitFor();
});

test("the card of an item that is used up can be opened", NEWEST_RULES_ONLY, async () => {
  await openConsole([buildReceive("north", "rice", 100), buildIssue("north", "rice", 100)]);
  await findButton(page, "Find an item that is used up").tap();
  await page.locator("dialog [name=site]").fill("north");
  await page.locator("dialog [name=item]").fill("rice");
  await findButton(page, "Open").tap();
  await findButton(page.locator("dialog tr", { hasText: "Issued" }), "Amend").waitFor();
});

test("Conflicts says that its filter hides conflicts", async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  await writeConcurrently([buildIssue("north", "rice", 80)], [buildIssue("north", "rice", 70)]);
  await openTab("Conflicts");
  await page.locator("#filter [name=site]").fill("south");
  await page.getByText("The filter hides open conflicts").waitFor();
});

test("a phone shows a whole quantity in a sheet, and a usable Site field in Reports", NEWEST_RULES_ONLY, async () => {
  await openConsole([buildReceive(device.site, "rice", 2000)]);
  await openTab("Waybills");
  await findButton(page, "Send a waybill").tap();
  await page.setViewportSize({ width: 360, height: 740 });
  const input = page.getByLabel("Send: rice");
  await input.fill("1250");
  assert.equal(await input.evaluate((element) => element.scrollWidth - element.clientWidth), 0);
  await page.keyboard.press("Escape");
  await page.evaluate(() => location.assign("#reports"));
  await page.locator("#filter [name=first_day]").waitFor();
  const box = await page.locator("#filter [name=site]").boundingBox();
  assert.ok(box && box.width >= 100, `the Site field has the box ${JSON.stringify(box)}`);
});

test("a trace names the device that is out of contact", NEWEST_RULES_ONLY, async () => {
  await openConsole([{ ...buildReceive("north", "rice", 100), lot: "A" }]);
  await switchConsole(hub);
  await device.stop();
  await waitUntil(
    () => !hub.runCommand(["fleet"]).items.find((/** @type {any} */ row) => row.name === device.name).connected,
  );
  await openTab("Lots");
  await findButton(page, "Trace or recall a lot").tap();
  await page.locator("dialog [name=item]").fill("rice");
  await page.locator("dialog [name=lot]").fill("A");
  await findButton(page, "Trace").tap();
  await page.getByText(`may be missing: ${device.name}`).waitFor();
});

test("a row's Issue points to the device's own reservation", async () => {
  await openConsole([
    buildReceive("north", "rice", 30),
    { type: "stock.reserve", reservation: "r", site: "north", item: "rice", quantity: 24, holder: device.name },
  ]);
  await submitDialog(findRow("rice"), "Issue", { quantity: "10" });
  await page.getByText("This device has reserved 24").waitFor();
});

test("a second code of an item needs a confirmation", NEWEST_RULES_ONLY, async () => {
  await openConsole([{ type: "item.set", item: "AMOX", name: "Amoxicillin" }]);
  await switchConsole(hub);
  await openTab("Catalogue");
  await submitDialog(page, "Add an item", { item: "amox", name: "Amox" });
  await page.getByText("The item AMOX may be the same one").waitFor();
});

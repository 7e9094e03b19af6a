// What a device's console says about other sites, devices and lots.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { waitForAlert } from "./interruptions.js";
import {
  buildIssue,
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
  startHub,
  stopFixture,
  switchConsole,
  waitForWrite,
  waitUntil,
  writeConcurrently,
} from "./support.js";

const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 5 };

beforeEach(startFixture);
afterEach(stopFixture);

test("the device's own site hides no hub, loss or conflict", NEWEST_RULES_ONLY, async () => {
  await openConsole([
    buildReceive(device.site, "rice", 100),
    buildReceive("north", "oil", 100),
    { type: "handoff.offer", handoff: "h", from: device.site, to: "north", item: "rice", quantity: 10 },
    { type: "handoff.accept", handoff: "h", quantity: 7 },
  ]);
  await writeConcurrently([buildIssue("north", "oil", 80)], [buildIssue("north", "oil", 70)]);
  const siteInput = page.locator("#filter [name=site]");
  for (const [tab, text] of Object.entries({ Fleet: "confirmer", Losses: "north", Conflicts: "Issue 80" })) {
    await openTab(tab);
    await findRow(text).waitFor();
  }
  await openTab("Stock");
  assert.equal(await siteInput.inputValue(), device.site);
  await siteInput.fill("north");
  await openTab("Losses");
  assert.equal(await siteInput.inputValue(), "north");
});

test("Recounts says that its filter hides rows", NEWEST_RULES_ONLY, async () => {
  await openConsole([
    buildReceive(device.site, "rice", 1),
    { ...buildReceive("north", "oil", 1), requests_recount: true },
  ]);
  await openTab("Recounts");
  await page.getByText("The filter hides rows that need a recount").waitFor();
});

test("a report and a trace warn of the hubs' work only while the device is offline", NEWEST_RULES_ONLY, async () => {
  const otherHub = await startHub("hub-2");
  hub.runCommand([
    "member",
    "add",
    otherHub.runCommand(["status"]).public_key,
    "--name",
    "hub-2",
    "--role=confirmer",
    "--role=writer",
  ]);
  await startHub("hub-3");
  await openConsole([{ ...buildReceive(device.site, "rice", 100), lot: "A" }]);
  const readWarnings = async () => {
    await openTab("Reports");
    await findRow("rice").waitFor();
    const report = await page.locator("main").innerText();
    await openTab("Lots");
    await findButton(page, "Trace or recall a lot").tap();
    await page.locator("dialog [name=item]").fill("rice");
    await page.locator("dialog [name=lot]").fill("A");
    await findButton(page, "Trace").tap();
    await page.getByText("Who got it").waitFor();
    const trace = await page.locator("dialog").innerText();
    await page.keyboard.press("Escape");
    return [report, trace].map((text) => /may be missing:.*hub/.test(text));
  };
  await waitUntil(() => device.runCommand(["status"]).quorum);
  await page.reload();
  assert.deepEqual(await readWarnings(), [false, false]);
  await Promise.all([hub.stop(), otherHub.stop()]);
  await waitUntil(() => !device.runCommand(["status"]).quorum);
  await page.reload();
  assert.deepEqual(await readWarnings(), [true, true]);
});

test("Issue stock skips a protected lot whose share is used up or in doubt", NEWEST_RULES_ONLY, async () => {
  await openConsole([
    // As the owner, the device would refill its own share.
    { type: "site.set", site: device.site, escrow_owner: hub.name },
    { type: "item.set", item: "oil", protected: true },
    ...["V0", "V1", "V2"].flatMap((lot, index) => [
      { ...buildReceive(device.site, "oil", 100), lot },
      { type: "lot.set", item: "oil", lot, expires_on: `209${index}-01-31` },
    ]),
  ]);
  const listShares = () =>
    device.runCommand(["reservations"]).items.filter((/** @type {any} */ row) => row.holder === device.name);
  await waitUntil(() => listShares().length === 3);
  const stock = { site: device.site, item: "oil", lot: "V0" };
  const count = { type: "stock.count", ...stock, counted: 100 };
  await writeConcurrently([count], [{ ...count, counted: 101 }]);
  await hub.stop();
  const { quantity } = listShares().find((/** @type {any} */ row) => row.lot === "V1");
  device.writeTentative([{ ...buildIssue(device.site, "oil", quantity), lot: "V1" }]);
  await fillAndSave(page, "Issue stock", { item: "oil", quantity: "3" });
  await page.getByText("Take 3 × oil (lot V2).").waitFor();
  await findButton(page, "Issue these lots").tap();
  await waitForWrite(/Issue 3.*applied/);
});

test("a protected row's Issue points to the device's own reservation", NEWEST_RULES_ONLY, async () => {
  await openConsole([
    buildReceive(device.site, "oil", 30),
    { type: "stock.reserve", reservation: "r", site: device.site, item: "oil", quantity: 24, holder: device.name },
    { type: "item.set", item: "oil", protected: true },
  ]);
  await fillAndSave(findRow("oil"), "Issue", { quantity: "10" });
  await waitForAlert(/This device has reserved 24.*Reservations page/);
});

test("an import warns of an item's second code", NEWEST_RULES_ONLY, async () => {
  await openConsole([
    { type: "item.set", item: "AMOX", name: "Amoxicillin" },
    { type: "item.set", item: "Q1", name: "Morphine" },
  ]);
  await switchConsole(hub);
  await openTab("Catalogue");
  await findButton(page, "Import items").tap();
  for (const [rows, text] of [
    ["morphine,", `row 2: "morphine" may be a second code of the item "Q1"`],
    ["AMOX,Amoxicillin\namox,Tablets", `row 3: "amox" may be a second code of the item "AMOX"`],
    ["Z1,Zinc\nZ2,ZINC", `row 3: "Z2" may be a second code of the item "Z1"`],
  ]) {
    await page
      .locator("[type=file]")
      .setInputFiles({ name: "file", mimeType: "", buffer: Buffer.from(`code,name\n${rows}`) });
    await page.getByText(text).waitFor();
  }
  await page.keyboard.press("Escape");
  await fillAndSave(page, "Add an item", { item: "Morphine", name: "Morphine 10 mg" });
  await page.getByText("The item Q1 may be the same one").waitFor();
});

// A camp's tablet orders, and a depot's tablet approves, picks and ships. Only one node runs at a time, and a courier carries bundles.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { afterEach, beforeEach, test } from "node:test";
import { readMessages } from "./messages.js";
import {
  buildIssue,
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  page,
  RULES_VERSION,
  saveScreenshot,
  startFixture,
  startTablet,
  stopFixture,
  switchConsole,
  waitForConvergence,
  waitForWrite,
} from "./support.js";

const skip = RULES_VERSION < 7;
const ORDER = "<b>17";

beforeEach(startFixture);
afterEach(stopFixture);

/** Stops every node, and returns the depot's tablet. The camp issues 10 of rice a day. Of the depot's lots, C has expired and D is held. @param {object[]} operations */
async function prepareSites(operations = []) {
  const depot = await startTablet("depot-1");
  const lots = Object.entries({ A: [2099, 100], B: [2098, 20], C: [2001, 500], D: [2097, 500] });
  hub.writeConfirmed([
    buildReceive(device.site, "rice", 30),
    buildIssue(device.site, "rice", 10),
    buildReceive("depot", "soap", 50),
    ...lots.flatMap(([lot, [year, quantity]]) => [
      { ...buildReceive("depot", "rice", quantity), lot },
      { type: "lot.set", item: "rice", lot, expires_on: `${year}-01-01` },
    ]),
    { type: "lot.hold", hold: "recall", item: "rice", lot: "D" },
    ...operations,
  ]);
  await waitForConvergence(depot);
  await Promise.all([hub, device, depot].map((node) => node.stop()));
  depot.site = "depot";
  return depot;
}

/** Runs `work` on the Orders page of `tablet`, after it has imported the bundle of `sender`. @param {typeof device} tablet @param {typeof device | null} sender @param {() => Promise<unknown>} work */
async function workOffline(tablet, sender, work) {
  await tablet.start();
  if (sender) tablet.runCommand(["bundle", "import", `${sender.dataDirectory}.kumo`]);
  await switchConsole(tablet);
  await page.locator("nav a").first().waitFor();
  await page.evaluate(() => {
    location.hash = "orders";
  });
  await work();
  await page.goto("about:blank");
  rmSync(`${tablet.dataDirectory}.kumo`, { force: true });
  tablet.runCommand(["bundle", "export", `${tablet.dataDirectory}.kumo`]);
  await tablet.stop();
}

/** Waits until the quantity field `label` has `value`. @param {string} label @param {string} value */
async function waitForQuantity(label, value) {
  await page.waitForFunction(
    ([label, value]) =>
      [...document.querySelectorAll("input")].some(
        (input) => input.ariaLabel?.replace(/\p{Cf}/gu, "") === label && input.value === value,
      ),
    [label, value],
  );
}

test("an order is suggested, reduced, picked by expiry and shipped in parts", { skip }, async () => {
  const depot = await prepareSites();
  await workOffline(device, null, async () => {
    await findButton(page, "Order goods").tap();
    await waitForQuantity("Order: rice", "280");
    await page.locator("dialog [name=new_item]").fill("soap");
    await findButton(page, "Add the line").tap();
    await page.getByLabel("Order: soap").fill("4");
    for (const [name, value] of Object.entries({ days: "20", from: "depot", order: ORDER }))
      await page.locator(`dialog [name=${name}]`).fill(value);
    await waitForQuantity("Order: rice", "180");
    await saveScreenshot("order-form");
    await findButton(page, "Save").tap();
    await findRow(ORDER, "requested", /180 × .?rice/, /4 × .?soap/).waitFor();
    assert.equal(await findButton(page, "Approve").count(), 0);
    await findButton(page, "Order goods").tap();
    await page.getByText("300 needed, 20 usable, 0 in transit, 180 on order").waitFor();
    assert.equal(await page.locator("dialog [name=from]").inputValue(), "depot");
  });
  await workOffline(depot, device, async () => {
    await findButton(findRow(ORDER), "Approve").tap();
    await page.getByText("usable stock is short by 60").waitFor();
    await page.getByLabel("Approved: rice").fill("100");
    await saveScreenshot("order-approval");
    await findButton(page, "Save").tap();
    await findButton(findRow(ORDER, "180 ordered, 100 approved"), "Pick list").tap();
    const list = page.locator("dialog .waybill");
    await list.waitFor();
    const readColumn = (/** @type {number} */ number) => list.locator(`td:nth-child(${number})`).allTextContents();
    assert.deepEqual(
      [await readColumn(3), await readColumn(5)],
      [
        ["B", "A", ""],
        ["20", "80", "4"],
      ],
    );
    await saveScreenshot("pick-list");
    await findButton(page, "Close").tap();
    await findButton(findRow(ORDER), "Ship").tap();
    const input = page.getByLabel(/Picked: rice.*A/);
    await input.fill("90");
    await findButton(page, "Save").tap();
    await page.getByText(/more than remains on order of: .?rice/).waitFor();
    await input.fill("40");
    await saveScreenshot("order-shipment");
    await findButton(page, "Save").tap();
    await page.locator("dialog .waybill svg").waitFor();
    await findButton(page, "Close").tap();
    await findRow(ORDER, /40 × .?rice/, "100 approved, 60 sent").waitFor();
    await saveScreenshot("orders");
  });
  await workOffline(device, depot, async () => {
    await findRow(ORDER, /40 × .?rice/, "100 approved, 60 sent").waitFor();
  });
  await workOffline(depot, null, async () => {
    await findButton(findRow(ORDER), "Ship").tap();
    await page.getByLabel(/Picked: rice.*A/).waitFor();
    await findButton(page, "Save").tap();
    await findButton(page, "Close").tap();
    await page.getByText("No order is open.").waitFor();
    await findButton(page, "Ended orders").tap();
    await page.locator("dialog tr", { hasText: /fulfilled.*100 approved, 100 sent/ }).waitFor();
  });
});

test("a depot ships an order that came by radio, and the camp closes the rest", { skip }, async () => {
  const depot = await prepareSites();
  await workOffline(device, null, async () => {
    await findButton(page, "Order goods").tap();
    await page.getByLabel("Order: rice").fill("50");
    for (const [name, value] of Object.entries({ from: "depot", order: ORDER }))
      await page.locator(`dialog [name=${name}]`).fill(value);
    await findButton(page, "Save").tap();
    await waitForWrite("Order 50");
  });
  await workOffline(depot, null, async () => {
    await page.goto(page.url().replace("#orders", "#waybills"));
    await findButton(page, "Send a waybill").tap();
    for (const [name, value] of Object.entries({ to: device.site, order: ORDER }))
      await page.locator(`dialog [name=${name}]`).fill(value);
    await page.getByLabel(/Send: rice.*B/).fill("20");
    await findButton(page, "Save").tap();
    await page.locator("dialog .waybill svg").waitFor();
  });
  await workOffline(device, depot, async () => {
    await findButton(findRow(ORDER, /30 × .?rice/), "Close the order").tap();
    await findButton(page, "Save").tap();
    await page.getByText("No order is open.").waitFor();
  });
});

test("the pick list and the forms are in Arabic, from right to left", { skip }, async () => {
  const lines = [{ item: "rice", quantity: 180 }];
  const depot = await prepareSites([{ type: "order.create", site: device.site, order: "O-17", from: "depot", lines }]);
  const messages = readMessages("ar");
  await page.addInitScript(() => location.host && localStorage.setItem("kumo.language", "ar"));
  await workOffline(depot, null, async () => {
    await findRow("O-17", messages.get("orders:state.requested")).waitFor();
    await saveScreenshot("orders-ar");
    await findButton(page, messages.get("orders:pickList")).tap();
    const list = page.locator("dialog .waybill", { hasText: messages.get("orders:page.title") });
    assert.equal(await list.evaluate((element) => getComputedStyle(element).direction), "rtl");
    assert.doesNotMatch(await list.innerText(), /Pick|Not in stock/);
    await saveScreenshot("pick-list-ar");
  });
  await workOffline(device, null, async () => {
    await findButton(page, messages.get("orders:create")).tap();
    await page.getByText(messages.get("orders:suggestionHint")).waitFor();
    await saveScreenshot("order-form-ar");
  });
});

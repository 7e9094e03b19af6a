// The recent writes and the banner report the result of each write.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { restartDevice, waitForAlert, waitForBanner } from "./interruptions.js";
import {
  buildReceive,
  device,
  fillAndSave,
  findButton,
  findRow,
  hub,
  openConsole,
  openLink,
  openTab,
  page,
  RULES_VERSION,
  startFixture,
  stopFixture,
  waitForConvergence,
  waitForWrite,
} from "./support.js";

const skip = RULES_VERSION < 6;
const GOODS = { item: "rice", lot: "A" };

beforeEach(async () => {
  await startFixture();
  await openConsole([{ ...buildReceive(device.site, "rice", 100), ...GOODS }, buildReceive("north", "oil", 1)]);
});
afterEach(stopFixture);

/** Confirms `operations` before the device's offline writes, and returns the text of the recent write. @param {object[]} operations */
async function mergeAfter(operations) {
  await device.stop();
  await hub.start();
  hub.writeConfirmed(operations);
  await restartDevice();
  await waitForConvergence();
  await waitForWrite("confirmed");
  return page.locator("#writes tbody tr").innerText();
}

for (const hubDate of ["2099-06-01", "2099-06-30"]) {
  test(`a receipt is listed as applied if the hub has dated its lot ${hubDate}`, { skip }, async () => {
    await hub.stop();
    await fillAndSave(page, "Receive stock", { item: "rice", lot: "B", quantity: "50", expires_on: "2099-06-30" });
    await waitForWrite("Receive 50");
    const text = await mergeAfter([{ type: "lot.set", item: "rice", lot: "B", expires_on: hubDate }]);
    assert.ok(device.listStock().includes(`${device.site}/rice: 50`));
    assert.doesNotMatch(text, /rejected/);
  });
}

for (const hasExpiry of [true, false]) {
  const subject = `a waybill ${hasExpiry ? "with" : "without"} an expiry date`;
  test(`the second receipt of ${subject} is listed as rejected`, { skip }, async () => {
    await device.stop();
    const { shipment } = await hub.sendRequest("POST", "/v1/shipment-codes");
    const line = { item: "oil", lot: "B", quantity: 40 };
    hub.writeConfirmed([
      { type: "stock.receive", site: "north", ...line },
      ...(hasExpiry ? [{ type: "lot.set", item: "oil", lot: "B", expires_on: "2099-06-30" }] : []),
      { type: "shipment.dispatch", shipment, from: "north", to: device.site, lines: [line] },
    ]);
    const { codes } = await hub.sendRequest("GET", `/v1/waybill?shipment=${shipment}`);
    await hub.stop();
    await restartDevice();
    await findButton(page, "Receive a waybill").tap();
    await page.locator("dialog [name=code]").fill(codes[0]);
    await page.getByLabel("Arrived: oil").fill("35");
    await findButton(page, "Save").tap();
    await waitForWrite("Receive 35");
    const text = await mergeAfter([{ type: "handoff.accept", handoff: shipment }]);
    assert.equal(hub.runCommand(["conflicts"]).items.length, 1);
    assert.match(text, /rejected/);
  });
}

/** Presses Save in **Issue stock** while the device's process is stopped. */
async function issueOnPausedDevice() {
  await findButton(page, "Issue stock").tap();
  await page.locator("dialog [name=item]").fill("rice");
  await page.locator("dialog [name=quantity]").fill("10");
  device.child?.kill("SIGSTOP");
  await findButton(page, "Save").tap();
  await page.locator("dialog button.primary:disabled").waitFor();
}

for (const closesDialog of [true, false]) {
  const subject = `an issue whose dialog ${closesDialog ? "was closed" : "stayed open"} during its checks`;
  test(`the banner does not deny ${subject}, once it is saved`, { skip }, async () => {
    await issueOnPausedDevice();
    if (closesDialog) {
      await page.keyboard.press("Escape");
      await waitForBanner("Not saved");
    }
    device.child?.kill("SIGCONT");
    await waitForAlert("Take 10");
    await findButton(page, "Issue these lots").tap();
    await findRow("rice", "90 confirmed").waitFor();
    assert.doesNotMatch(await page.locator("#attempts").innerText(), /Not saved/);
  });
}

for (const closesPage of [true, false]) {
  const subject = `an issue whose ${closesPage ? "page" : "dialog"} was closed during its checks`;
  test(`the banner lists ${subject}`, { skip }, async () => {
    const consoleUrl = page.url();
    await findButton(page, "Issue stock").tap();
    await page.locator("dialog [name=item]").fill("oil");
    await page.locator("dialog [name=site]").fill("north");
    await page.locator("dialog [name=quantity]").fill("1");
    device.child?.kill("SIGSTOP");
    await findButton(page, "Save").tap();
    await page.locator("dialog button.primary:disabled").waitFor();
    if (!closesPage) {
      await page.keyboard.press("Escape");
      await waitForBanner("Not saved");
    }
    await page.goto("about:blank");
    device.child?.kill("SIGCONT");
    await openLink(consoleUrl);
    await findRow("rice").waitFor();
    assert.ok(device.listStock().includes("north/oil: 1"));
    assert.match(await page.locator("#attempts").innerText(), /Issue/);
  });
}

test("a stocktake is listed with the rejection of its first count", { skip }, async () => {
  hub.writeConfirmed([buildReceive(device.site, "salt", 5)]);
  await waitForConvergence();
  await hub.stop();
  await openTab("Stocktake");
  await findButton(page, "Count on this screen").tap();
  await page.getByLabel("Counted: rice").fill("90");
  await page.getByLabel("Counted: salt").fill("4");
  await findButton(page, "Review").tap();
  await findButton(page, "Save").tap();
  await waitForWrite("Count 2 lots");
  const text = await mergeAfter([{ type: "stock.count", site: device.site, ...GOODS, counted: 80 }]);
  assert.match(text, /rejected.*1 of 2 entries/s);
});

// An unlisted waybill is accepted under its paper number, and its dispatch is named by a code.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { restartDevice, waitForAlert } from "./interruptions.js";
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
  waitForConvergence,
  waitForWrite,
  writeConcurrently,
} from "./support.js";

const skip = RULES_VERSION < 6;
const PAPER_NUMBER = "WB-3001";

beforeEach(async () => {
  await startFixture();
  await openConsole([{ ...buildReceive("north", "rice", 100), lot: "L14" }, buildReceive(device.site, "oil", 1)]);
});
afterEach(stopFixture);

/** With `hasCode`, the dispatch equals that of **Send a waybill**. @param {boolean} hasCode */
async function dispatchRice(hasCode) {
  const { shipment } = await hub.sendRequest("POST", "/v1/shipment-codes");
  const names = hasCode ? { shipment, waybill: PAPER_NUMBER } : { shipment: PAPER_NUMBER };
  const lines = [{ item: "rice", lot: "L14", quantity: 15 }];
  hub.writeConfirmed([{ type: "shipment.dispatch", ...names, from: "north", to: device.site, lines }]);
}

/** Waits until the dialog has closed or shows a question. */
async function waitForDialogResult() {
  await page.waitForFunction(() => document.querySelector("dialog .sticky [role=alert]")?.textContent !== "");
}

/** @param {string} lot */
async function acceptUnlistedWaybill(lot, handoff = PAPER_NUMBER) {
  await openTab("Handoffs");
  const values = { handoff, from: "north", to: device.site, item: "rice", lot, quantity: "15" };
  await fillAndSave(page, "Accept an unlisted waybill", values);
  await waitForDialogResult();
}

async function receiveWaybill() {
  await openTab("Waybills");
  await findButton(findRow(PAPER_NUMBER), "Receive").tap();
  await page.getByLabel("Arrived: rice").waitFor();
  await findButton(page, "Save").tap();
  await waitForDialogResult();
}

async function assertOneDelivery() {
  await waitForConvergence();
  const rows = hub.listStock().filter((row) => row.startsWith(`${device.site}/rice`));
  assert.deepEqual(rows, [`${device.site}/rice: 15`]);
}

for (const hasCode of [true, false]) {
  const dispatch = hasCode ? "a dispatch with a code" : "a dispatch that is named by its paper number";

  for (const lot of ["L41", ""]) {
    test(`${dispatch} asks about its early receipt with the lot "${lot}"`, { skip }, async () => {
      await device.stop();
      await dispatchRice(hasCode);
      await hub.stop();
      await restartDevice();
      await acceptUnlistedWaybill(lot);
      await hub.start();
      await waitForConvergence();
      await receiveWaybill();
      await assertOneDelivery();
    });
  }

  test(`${dispatch} is not accepted as unlisted after its receipt`, { skip }, async () => {
    await dispatchRice(hasCode);
    await waitForConvergence();
    await receiveWaybill();
    await acceptUnlistedWaybill("L14");
    await assertOneDelivery();
  });
}

test("a waybill that was scanned offline is not accepted again as unlisted", { skip }, async () => {
  await device.stop();
  await dispatchRice(true);
  const [{ shipment }] = (await hub.sendRequest("GET", "/v1/shipments")).items;
  const { codes } = await hub.sendRequest("GET", `/v1/waybill?shipment=${shipment}`);
  await hub.stop();
  await restartDevice();
  await findButton(page, "Receive a waybill").tap();
  await page.locator("dialog [name=code]").fill(codes[0]);
  await page.getByLabel("Arrived: rice").waitFor();
  await findButton(page, "Save").tap();
  await waitForWrite("Receive 15");
  await acceptUnlistedWaybill("L14");
  await waitForAlert("was received on");
});

test("an unlisted waybill with another number is accepted after a receipt of equal goods", { skip }, async () => {
  await dispatchRice(true);
  await waitForConvergence();
  await receiveWaybill();
  await acceptUnlistedWaybill("L14", "WB-3002");
  await waitForWrite("WB-3002");
});

test("a row's Send asks before it reuses the paper number of an open waybill", { skip }, async () => {
  const { shipment } = await hub.sendRequest("POST", "/v1/shipment-codes");
  const lines = [{ item: "rice", quantity: 1 }];
  hub.writeConfirmed([
    buildReceive(device.site, "rice", 1),
    { type: "shipment.dispatch", shipment, waybill: PAPER_NUMBER, from: device.site, to: "north", lines },
  ]);
  await waitForConvergence();
  await fillAndSave(findRow("oil"), "Send", { quantity: "1", to: "north", handoff: PAPER_NUMBER });
  await waitForAlert("is already the number of a waybill");
});

test("a conflict and a card name a receipt by its paper number", { skip }, async () => {
  await dispatchRice(true);
  await waitForConvergence();
  const [{ shipment, from, to, lines }] = (await hub.sendRequest("GET", "/v1/shipments")).items;
  const buildReceipt = (/** @type {string} */ site) => [
    { type: "shipment.receive", shipment, from, to, site, lines: [{ ...lines[0], expected: 15 }] },
  ];
  await writeConcurrently(buildReceipt(from), buildReceipt(to));
  await openTab("Conflicts");
  await page.locator("article h2", { hasText: `waybill ${PAPER_NUMBER}` }).waitFor();
  await page.reload();
  await openTab("Stock");
  await page.locator("#filter [name=site]").fill(from);
  await findButton(findRow("rice", from), "Card").tap();
  for (const label of ["Sent", "Received"])
    await page
      .locator("dialog tr", { hasText: new RegExp(`${label}.*Waybill ${PAPER_NUMBER} · ${shipment}`) })
      .waitFor();
});

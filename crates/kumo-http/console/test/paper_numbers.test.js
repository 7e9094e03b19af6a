// console3: an unlisted waybill is accepted under its paper number, and its dispatch is named by a code.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { restartDevice } from "./interruptions.js";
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
async function acceptUnlistedWaybill(lot) {
  await openTab("Handoffs");
  const values = { handoff: PAPER_NUMBER, from: "north", to: device.site, item: "rice", lot, quantity: "15" };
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
    test(`${dispatch} asks about its early receipt with the lot "${lot}"`, { skip, todo: hasCode }, async () => {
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

  test(`${dispatch} is not accepted as unlisted after its receipt`, { skip, todo: hasCode }, async () => {
    await dispatchRice(hasCode);
    await waitForConvergence();
    await receiveWaybill();
    await acceptUnlistedWaybill("L14");
    await assertOneDelivery();
  });
}

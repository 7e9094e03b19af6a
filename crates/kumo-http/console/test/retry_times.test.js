// A late retry or a step of the browser's clock does not change when a count or a movement took place.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { interruptWrite, restartDevice, waitForAlert, waitForBanner } from "./interruptions.js";
import {
  advanceClocks,
  buildIssue,
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  openConsole,
  page,
  RULES_VERSION,
  startFixture,
  stopFixture,
  waitForConvergence,
  waitForStatusPoll,
  waitForWrite,
  waitUntil,
} from "./support.js";

const skip = RULES_VERSION < 6;
const HOUR_SECONDS = 3600;

beforeEach(startFixture);
afterEach(stopFixture);

function getStockRow() {
  return hub.runCommand(["stock"]).items[0];
}

function getPageTime() {
  return page.evaluate(() => Date.now());
}

/** @param {string} label @param {string} fieldName @param {string} value */
async function fillRowDialog(label, fieldName, value) {
  await findButton(findRow("rice"), label).tap();
  await page.locator(`dialog [name=${fieldName}]`).fill(value);
}

async function saveWhileNodeIsDown() {
  await findButton(page, "Save").tap();
  await waitForAlert("may or may not be saved");
}

/** Kills the device, presses Save, closes the dialog and restarts the device. */
async function saveAfterCrash() {
  await device.stop("SIGKILL");
  await saveWhileNodeIsDown();
  await findButton(page, "Cancel").tap();
  await restartDevice();
}

async function retryWrite() {
  await findButton(page, "Retry").tap();
  await waitForBanner("Saved once");
}

// parts11
for (const isRetried of [true, false]) {
  const subject = `a count that is ${isRetried ? "retried after two hours" : "saved at once"}`;
  test(`${subject} does not include a later issue`, { skip }, async () => {
    await openConsole([buildReceive(device.site, "rice", 100)]);
    await fillRowDialog("Count", "counted", "95");
    if (isRetried) await saveAfterCrash();
    else {
      await findButton(page, "Save").tap();
      await waitForWrite("Count");
    }
    await advanceClocks(HOUR_SECONDS);
    const issue = { ...buildIssue(device.site, "rice", 30), occurred_at: new Date(await getPageTime()).toISOString() };
    await advanceClocks(HOUR_SECONDS);
    if (isRetried) await retryWrite();
    await waitForConvergence();
    hub.writeConfirmed([issue]);
    const row = getStockRow();
    assert.ok(row.quantity === 65 || row.needs_recount, `${row.quantity} instead of 65`);
  });
}

// parts12
for (const stepHours of [3, 0]) {
  const subject = `a step of the browser's clock by ${stepHours} h`;
  test(`${subject} does not date an open count before an earlier issue`, { skip }, async () => {
    await openConsole([buildReceive(device.site, "rice", 100)]);
    await advanceClocks(4 * HOUR_SECONDS);
    hub.writeConfirmed([buildIssue(device.site, "rice", 10)]);
    await advanceClocks(HOUR_SECONDS);
    await findRow("rice", "90").waitFor();
    const time = await getPageTime();
    await page.clock.setSystemTime(time - stepHours * HOUR_SECONDS * 1000);
    await waitForStatusPoll();
    await fillRowDialog("Count", "counted", "89");
    await page.clock.setSystemTime(time);
    await waitForStatusPoll();
    await findButton(page, "Save").tap();
    await waitForWrite("Count");
    await waitForConvergence();
    // The leader's reconcile clears the flag of a dated count.
    await waitUntil(() => !getStockRow().needs_recount);
    assert.equal(getStockRow().quantity, 89);
  });
}

// parts13
for (const isDated of [true, false]) {
  const subject = `entering an issue again after its ${isDated ? "dated" : "undated"} retry`;
  test(`${subject} is reported as that issue`, { skip }, async () => {
    await openConsole([buildReceive(device.site, "rice", 100)]);
    await fillRowDialog("Issue", "quantity", "10");
    if (isDated) await saveAfterCrash();
    else {
      await interruptWrite(() => findButton(page, "Save").tap());
      await findButton(page, "Cancel").tap();
    }
    await retryWrite();
    await findRow("rice", "90").waitFor();
    await fillRowDialog("Issue", "quantity", "10");
    await findButton(page, "Save").tap();
    await waitForAlert(/This equals an interrupted write|This one is not saved/);
    assert.match(await page.locator("dialog [role=alert]").innerText(), /This equals an interrupted write/);
  });
}

// parts14
for (const isEdited of [true, false]) {
  const subject = `an issue that is ${isEdited ? "edited" : "repeated"} while its node is down`;
  test(`${subject} keeps its time`, { skip }, async () => {
    await openConsole([buildReceive(device.site, "rice", 100)]);
    await fillRowDialog("Issue", "quantity", isEdited ? "1" : "10");
    await device.stop("SIGKILL");
    await saveWhileNodeIsDown();
    await page.locator("dialog [name=quantity]").fill("10");
    await saveWhileNodeIsDown();
    await restartDevice();
    await advanceClocks(2 * HOUR_SECONDS);
    await findButton(page, "Save").tap();
    await waitForWrite("Issue 10");
    const { items } = await device.sendRequest("GET", `/v1/stock-card?site=${device.site}&item=rice`);
    const [receiptTime, issueTime] = items.map((/** @type {any} */ line) => Date.parse(line.time));
    assert.ok(issueTime - receiptTime < HOUR_SECONDS * 1000, JSON.stringify(items));
  });
}

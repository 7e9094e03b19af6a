// A supervisor approves a clerk's write on the clerk's screen, without a hub.

import assert from "node:assert/strict";
import { afterEach, beforeEach, describe, test } from "node:test";
import { waitForAlert, waitForBanner } from "./interruptions.js";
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
  saveScreenshot,
  startFixture,
  startTablet,
  stopFixture,
  waitForConvergence,
  waitForStatusPoll,
  waitForWrite,
  waitUntil,
} from "./support.js";

const SUPERVISOR_PIN = "90210";

/** @param {string} label @param {Record<string, string>} values @param {string} result */
async function changeAccounts(label, values, result) {
  await fillAndSave(page, label, values);
  await page.getByText(result).waitFor();
  await page.keyboard.press("Escape");
}

async function signIn() {
  device.runCommand(["account", "add", "Amina", "--scope", "clerk"], "4711");
  await waitForStatusPoll();
  await findButton(page, "Sign in").tap();
  await page.getByLabel("Clerk").selectOption("Amina");
  await page.getByLabel("PIN").fill("4711");
  await page.getByLabel("PIN").press("Enter");
  await findButton(page, "Sign out Amina").waitFor();
}

function addSupervisor() {
  device.runCommand(["account", "add", "Omar", "--scope", "supervisor"], SUPERVISOR_PIN);
}

async function enterApproval(pin = SUPERVISOR_PIN) {
  await page.getByLabel("PIN").fill(pin);
  await findButton(page, "Approve").tap();
}

async function approveForm(pin = SUPERVISOR_PIN) {
  await findButton(page, "Ask a supervisor").tap();
  await enterApproval(pin);
}

describe("supervisors", { skip: RULES_VERSION < 7 }, () => {
  beforeEach(async () => {
    await startFixture();
    await openConsole([buildReceive(device.site, "rice", 4000)]);
  });
  afterEach(stopFixture);

  test("a count beyond the limit keeps its form through a wrong PIN, and history names both people", async () => {
    await hub.stop();
    await openTab("People");
    await changeAccounts("Add a supervisor", { name: "Omar", pin: SUPERVISOR_PIN }, "can now sign in and approve");
    await changeAccounts("Set the write-off limit", { quantity: "10" }, "The limit is saved");
    await page.getByText("each clerk may write off 10 in 24 hours").waitFor();
    await signIn();
    await openTab("Stock");
    await fillAndSave(findRow("rice"), "Count", { counted: "3994" });
    await waitForWrite("Count 3,994");
    await fillAndSave(findRow("rice"), "Count", { counted: "3900", note: "Rats" });
    await waitForAlert("a write-off of 94 needs a supervisor; a clerk may write off 10 in 24 hours, and has 4 left");
    await approveForm("4711");
    await waitForAlert("with that PIN");
    assert.deepEqual(device.listStock(), [`${device.site}/rice: 3994`]);
    await findButton(page, "Ask a supervisor").tap();
    await page.locator("dialog", { hasText: /Count 3,900 × rice.*Rats.*a write-off of 94/ }).waitFor();
    await saveScreenshot("approval");
    await enterApproval();
    await waitForWrite("Count 3,900");
    assert.doesNotMatch(await page.evaluate(() => JSON.stringify([localStorage, sessionStorage])), /\b90210\b/);
    // The approval was for one write, and the clerk is still signed in.
    await fillAndSave(findRow("rice"), "Count", { counted: "0" });
    await waitForAlert("a write-off of 3900 needs a supervisor");
    await findButton(page, "Cancel").tap();
    await openTab("History");
    await findRow("Count 3,900", "Rats · Operator: Amina, approved by Omar").waitFor();
  });

  test("an edit ends the approval of a refused form", async () => {
    addSupervisor();
    device.writeTentative([
      { type: "stock.reserve", reservation: "r", site: device.site, item: "rice", quantity: 3000 },
    ]);
    await signIn();
    await fillAndSave(findRow("rice"), "Count", { counted: "2000" });
    await approveForm();
    await waitForAlert("below the reserved quantity");
    await page.locator("dialog [name=counted]").fill("3000");
    await findButton(page, "Save").tap();
    await waitForAlert("a write-off of 1000 needs a supervisor");
  });

  test("closing a shipment as short needs a supervisor, and the dialog says if there is none", async () => {
    const lines = [{ item: "rice", quantity: 300 }];
    hub.writeConfirmed([
      buildReceive("depot", "rice", 300),
      { type: "shipment.dispatch", shipment: "WB-1", from: "depot", to: device.site, lines },
    ]);
    await waitForConvergence();
    await signIn();
    await openTab("Waybills");
    await findButton(page, "Close as short").tap();
    await page.getByText("will count as lost").waitFor();
    await findButton(page, "Save").tap();
    await findButton(page, "Ask a supervisor").tap();
    await waitForAlert("This device has no supervisor");
    await findButton(page.locator("dialog").last(), "Cancel").tap();
    addSupervisor();
    await waitForStatusPoll();
    await approveForm();
    await waitForWrite("Close as short: 300 × rice");
  });

  test("taking protected stock beyond the device's share needs a supervisor", async () => {
    const tablet = await startTablet("tablet-2");
    hub.writeConfirmed([{ type: "item.set", item: "rice", protected: true }]);
    const countShares = () => device.runCommand(["reservations"]).items.length;
    await waitUntil(() => countShares() === 2);
    await waitForConvergence(tablet);
    await Promise.all([hub.stop(), tablet.stop()]);
    addSupervisor();
    await signIn();
    await fillAndSave(findRow("rice"), "Issue", { quantity: "3000" });
    await page.getByRole("button", { name: "Take it anyway" }).tap();
    await waitForAlert("beyond this device's share needs a supervisor");
    await approveForm();
    await waitForWrite("Issue 3,000");
    await openTab("History");
    await findRow("Issue 3,000", "approved by Omar", "Overrides the device's share").waitFor();
  });

  test("the retry of an approved write that never arrived asks again", async () => {
    addSupervisor();
    await signIn();
    await page.route(/\/v1\/operations\?supervisor/, (route) => route.abort(), { times: 1 });
    await fillAndSave(findRow("rice"), "Count", { counted: "2000" });
    await approveForm();
    await waitForAlert("may or may not be saved");
    assert.doesNotMatch(await page.evaluate(() => JSON.stringify(localStorage)), /\b90210\b/);
    await page.reload();
    await waitForBanner("Result unknown");
    await findButton(page, "Retry").tap();
    await enterApproval();
    await waitForWrite("Count 2,000");
    assert.deepEqual(device.listStock(), [`${device.site}/rice: 2000`]);
  });
});

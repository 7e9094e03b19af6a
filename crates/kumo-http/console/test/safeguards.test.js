// Writes that the console must neither repeat nor drop, and rights that it must not widen.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { interruptWrite, issueRice, restartDevice, waitForAlert, waitForBanner } from "./interruptions.js";
import {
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
  waitForWrite,
} from "./support.js";

const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 5 };

beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "rice", 100)]);
});
afterEach(stopFixture);

async function requirePin() {
  device.runCommand(["account", "add", "clerk-1", "--scope", "clerk"], "4711");
  await openTab("People");
  await submitDialog(page, "Require a PIN in this browser", {});
  await page.getByText("now needs a PIN").waitFor();
  await page.keyboard.press("Escape");
}

async function enterPin() {
  await page.getByLabel("PIN").fill("4711");
  await page.getByLabel("PIN").press("Enter");
}

test("an interrupted write that is entered through another button is saved once", async () => {
  await interruptWrite(() => issueRice("15"));
  await page.keyboard.press("Escape");
  await submitDialog(page, "Issue stock", { site: "north", item: "rice", quantity: "15" });
  await waitForAlert("saved as one");
  assert.deepEqual(device.listStock(), ["north/rice: 85"]);
});

test("a retry asks for the PIN", async () => {
  await requirePin();
  await openTab("Stock");
  await findRow("rice").waitFor();
  await findButton(page, "Sign in").tap();
  await enterPin();
  await page.getByText("Sign out").waitFor();
  await device.stop();
  await issueRice("10");
  await waitForAlert("may or may not be saved");
  await page.keyboard.press("Escape");
  await restartDevice();
  await findButton(page, "Retry").tap();
  await enterPin();
  await waitForWrite("Issue 10");
  assert.deepEqual(device.listStock(), ["north/rice: 90"]);
});

test("a dialog that is closed during its checks reports that nothing is saved", async () => {
  await page.route(/\/v1\/stock\?.*item=rice/, () => {});
  await submitDialog(page, "Issue stock", { site: "north", item: "rice", quantity: "15" });
  await page.keyboard.press("Escape");
  await waitForBanner("Not saved: Issue");
});

test("requiring a PIN ends the link that opened the console", async () => {
  const { url } = device.runCommand(["console"]);
  const readStatus = async (/** @type {string} */ link) =>
    (await fetch(new URL("/v1/accounts", link), { headers: { authorization: `Bearer ${link.split("#token=")[1]}` } }))
      .status;
  assert.equal(await readStatus(url), 200);
  await requirePin();
  assert.equal(await readStatus(url), 401);
  assert.equal(await readStatus(device.runCommand(["console"]).url), 200);
});

test("an invitation limits the device to a site of the catalogue", NEWEST_RULES_ONLY, async () => {
  hub.writeConfirmed([{ type: "site.set", site: "camp-01", name: "Camp 1" }]);
  await switchConsole(hub);
  await openTab("People");
  await submitDialog(page, "Invite a device", { name: "tablet-7", device_site: "camp-10" });
  await waitForAlert("camp-01");
});

test("a receipt does not change the expiry date of its lot", NEWEST_RULES_ONLY, async () => {
  hub.writeConfirmed([{ type: "lot.set", item: "rice", lot: "A", expires_on: "2039-01-31" }]);
  await switchConsole(hub);
  await findButton(page, "Receive stock").tap();
  for (const [name, value] of Object.entries({
    site: "north",
    item: "rice",
    lot: "A",
    quantity: "1",
    expires_on: "2093-01-31",
  }))
    await page.locator(`dialog [name=${name}]`).fill(value);
  await findButton(page.locator("dialog"), "Save").tap();
  await waitForAlert("expires on 31 Jan 2039");
});

test("a move and a dispatch take a time, which is not in the future", NEWEST_RULES_ONLY, async () => {
  for (const label of ["Move", "Send"]) {
    await findButton(findRow("rice"), label).tap();
    const input = page.locator("dialog [name=occurred_at]");
    const isValid = () => input.evaluate((/** @type {HTMLInputElement} */ element) => element.checkValidity());
    await input.fill("2020-01-31T12:00");
    assert.equal(await isValid(), true);
    await input.fill("2999-01-31T12:00");
    assert.equal(await isValid(), false);
    await page.keyboard.press("Escape");
  }
});

test("the trace of a misspelled lot suggests the stored one", NEWEST_RULES_ONLY, async () => {
  hub.writeConfirmed([{ ...buildReceive("north", "rice", 7), lot: "00417" }]);
  await switchConsole(hub);
  await openTab("Lots");
  await findButton(page, "Trace or recall a lot").tap();
  await page.locator("dialog [name=item]").fill("rice");
  await page.locator("dialog [name=lot]").fill("41");
  await page.locator("dialog [name=lot]").press("Enter");
  await page.getByText("This device knows no lot").waitFor();
  await page.locator("dialog").getByRole("button", { name: /00417/ }).tap();
  await page.getByText("Where it is").waitFor();
});

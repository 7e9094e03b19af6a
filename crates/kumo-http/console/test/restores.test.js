// The result of an interrupted write after a wipe or a restore.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { afterEach, beforeEach, test } from "node:test";
import {
  interruptWrite,
  issueRice,
  restartDevice,
  saveAgain,
  waitForAlert,
  waitForBanner,
  waitForResults,
  wipeDevice,
} from "./interruptions.js";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  openConsole,
  page,
  startFixture,
  stopFixture,
  waitForConvergence,
  waitForWrite,
  waitUntil,
} from "./support.js";

beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "rice", 100)]);
});
afterEach(stopFixture);

test("a different write after a wipe does not report the saved one as unsaved", async () => {
  await interruptWrite(() => issueRice("10"));
  await findButton(page, "Cancel").tap();
  await wipeDevice();
  await issueRice("3");
  await waitForAlert("Another write was saved: Issue 10");
  await saveAgain();
  await waitForWrite("Issue 3");
  assert.doesNotMatch(await page.locator("#attempts").innerText(), /Not saved/);
  assert.deepEqual(device.listStock(), ["north/rice: 87"]);
});

test("an edited write after a wipe reports the first attempt", async () => {
  await interruptWrite(() => issueRice("10"));
  await wipeDevice();
  await saveAgain({ quantity: "3" });
  await waitForAlert("An earlier attempt was saved instead: Issue 10");
  assert.deepEqual(device.listStock(), ["north/rice: 90"]);
});

for (const isEdited of [false, true]) {
  test(`${isEdited ? "an edited" : "a different"} write reports an attempt that only history has as possibly saved`, async () => {
    // The node saves the entry without its key, which equals a node that has lost the key.
    await interruptWrite(() => issueRice("10"), ["idempotency-key"]);
    if (isEdited) await saveAgain({ quantity: "3" });
    else
      await findButton(page, "Cancel")
        .tap()
        .then(() => issueRice("3"));
    await waitForResults([
      "Saved: Issue 3 × rice at north.",
      "Possibly saved: Issue 10 × rice at north. Check History before you enter it again.",
    ]);
    assert.deepEqual(device.listStock(), ["north/rice: 87"]);
  });
}

test("a retry that is refused right after a wipe stays in the banner", async () => {
  await interruptWrite(() => issueRice("60"));
  await findButton(page, "Cancel").tap();
  await waitForConvergence();
  hub.runCommand(["member", "add", device.runCommand(["status"]).public_key, "--name", device.name, "--role=reader"]);
  await wipeDevice();
  const refusal = page.waitForResponse((response) => response.status() === 403);
  await findButton(page, "Retry").tap();
  await refusal;
  await waitForBanner(/(Result unknown|Possibly saved): Issue 60/);
  assert.doesNotMatch(await page.locator("body").innerText(), /not saved/i);
});

/** Whether the device, which is no writer, has recovered its earlier writes. Until then a refusal says `possibly_saved`. */
function hasFinalRefusals() {
  try {
    device.runCommand(["write", "--idempotency-key", "probe"], JSON.stringify(buildReceive("north", "rice", 1)));
  } catch (error) {
    return !JSON.parse(/** @type {any} */ (error).stdout).error.possibly_saved;
  }
  assert.fail("a reader has saved a write");
}

for (const isInDialog of [false, true]) {
  test(`a refused retry after a wipe is not reported as unsaved, in the ${isInDialog ? "dialog" : "banner"}`, async () => {
    await interruptWrite(() => issueRice("60"));
    if (!isInDialog) await findButton(page, "Cancel").tap();
    await waitForConvergence();
    hub.runCommand(["member", "add", device.runCommand(["status"]).public_key, "--name", device.name, "--role=reader"]);
    await wipeDevice();
    await waitUntil(hasFinalRefusals);
    await findButton(page, isInDialog ? "Save" : "Retry").tap();
    await waitForBanner("Possibly saved: Issue 60");
    if (isInDialog) await waitForAlert(/The retry is refused.*Possibly saved: Issue 60/);
    assert.doesNotMatch(await page.locator("body").innerText(), /not saved/i);
    assert.deepEqual(device.listStock(), ["north/rice: 40"]);
  });
}

test("a restored device that lacks a confirmed write does not report it as unsaved", async () => {
  const [dataPath, backupPath] = [`${device.dataDirectory}/data`, `${device.dataDirectory}.backup`];
  await device.stop();
  cpSync(dataPath, backupPath, { recursive: true });
  await restartDevice();
  await page.reload();
  await interruptWrite(() => issueRice("10"));
  await findButton(page, "Cancel").tap();
  await waitForConvergence();
  await Promise.all([device.stop(), hub.stop()]);
  rmSync(dataPath, { recursive: true });
  cpSync(backupPath, dataPath, { recursive: true });
  await restartDevice();
  await issueRice("3");
  await waitForBanner("No record: Issue 10");
  assert.doesNotMatch(await page.locator("#attempts").innerText(), /not saved/i);
  await hub.start();
  await findRow("rice", "87 confirmed").waitFor();
});

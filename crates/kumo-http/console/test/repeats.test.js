// A write that is entered again is saved once, whenever the first attempt's response arrives.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  openConsole,
  page,
  startFixture,
  stopFixture,
  submitDialog,
  typeValues,
} from "./support.js";

/** Leaves an issue of 15 pending on the paused device, with its dialog closed. */
beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "rice", 100)]);
  await page.route(
    "**/v1/operations",
    (route) => {
      device.child?.kill("SIGSTOP");
      return route.continue();
    },
    { times: 1 },
  );
  const request = page.waitForRequest("**/v1/operations");
  await submitDialog(findRow("rice"), "Issue", { quantity: "15" });
  await request;
  await page.keyboard.press("Escape");
  await page.locator("#attempts", { hasText: "Result unknown: Issue 15" }).waitFor();
});
afterEach(stopFixture);

/** @param {Record<string, string>} values */
async function enterIssue(values) {
  await findButton(findRow("rice"), "Issue").tap();
  await typeValues("dialog", values);
}

async function resumeDevice() {
  device.child?.kill("SIGCONT");
  await page.locator("#attempts", { hasText: "Saved once: Issue 15" }).waitFor();
}

/** Presses Save, and checks that the dialog shows `hasText` instead of saving. @param {string} hasText */
async function assertSavedOnce(hasText) {
  const response = page.waitForResponse("**/v1/operations");
  await findButton(page, "Save").tap();
  await response;
  assert.deepEqual(device.listStock(), ["north/rice: 85"]);
  await page.getByRole("alert").filter({ hasText }).waitFor();
}

for (const hasRetry of [false, true]) {
  test(`the response ${hasRetry ? "to a Retry " : ""}arrives while the write is entered again`, async () => {
    if (hasRetry) await findButton(page, "Retry").tap();
    await enterIssue({ quantity: "15" });
    await resumeDevice();
    await assertSavedOnce("saved as one");
  });
}

test("the response arrives while the write is entered again with a note", async () => {
  await enterIssue({ quantity: "15", note: "a" });
  await resumeDevice();
  await assertSavedOnce("Another write was saved: Issue 15");
});

test("the response arrives just before the write is entered again", async () => {
  await resumeDevice();
  await enterIssue({ quantity: "15" });
  await assertSavedOnce("saved as one");
  await findButton(page, "Save a second one").tap();
  await findRow("rice", "70 confirmed").waitFor();
  assert.equal(await page.locator("#attempts").innerText(), "");
});

for (const [note, label] of [
  ["", "Save a second one"],
  ["a", "Save"],
]) {
  test(`a second Enter does not press “${label}”`, async () => {
    await enterIssue({ note, quantity: "15" });
    await page.keyboard.press("Enter");
    device.child?.kill("SIGCONT");
    await page.locator("dialog [role=alert]", { hasText: "Issue 15" }).waitFor();
    await findButton(page, label).tap({ trial: true });
    await page.keyboard.press("Enter");
    assert.match(await page.locator("dialog [role=alert]").innerText(), /Issue 15/);
    assert.equal(await page.locator("dialog .primary", { hasText: "second" }).count(), 0);
    assert.deepEqual(device.listStock(), ["north/rice: 85"]);
  });
}

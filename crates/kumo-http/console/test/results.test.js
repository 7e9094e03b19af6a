// The console reports the result of an interrupted write truthfully.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import {
  formatNoRecord,
  interruptWrite,
  issueRice,
  restartDevice,
  saveAgain,
  waitForAlert,
  waitForBanner,
  waitForResults,
} from "./interruptions.js";
import {
  buildIssue,
  buildReceive,
  device,
  findButton,
  findRow,
  openConsole,
  openTab,
  page,
  startFixture,
  stopFixture,
  submitDialog,
  typeValues,
  waitForWrite,
  writeConcurrently,
} from "./support.js";

beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "rice", 100)]);
});
afterEach(stopFixture);

test("a different write reports the result of the interrupted one", async () => {
  await interruptWrite(() => issueRice("10"));
  await page.reload();
  await issueRice("3");
  await waitForAlert(/Another write was saved: Issue 10.*This one is not saved/);
  await saveAgain();
  await waitForWrite("Issue 3");
  await device.stop();
  await issueRice("20");
  await findButton(page, "Cancel").tap();
  await restartDevice();
  await issueRice("4");
  await waitForResults([
    "Saved once: Issue 10 × rice at north.",
    "Saved: Issue 4 × rice at north.",
    formatNoRecord("Issue 20 × rice at north"),
  ]);
  assert.deepEqual(device.listStock(), ["north/rice: 83"]);
});

test("a dialog names the attempt that was saved", async () => {
  await device.stop();
  await issueRice("10");
  await waitForAlert("may or may not be saved");
  await restartDevice();
  await interruptWrite(() => saveAgain({ quantity: "20" }));
  await saveAgain({ quantity: "10" });
  await waitForAlert("saved instead: Issue 20");
  await waitForWrite("Issue 20");
  assert.deepEqual(device.listStock(), ["north/rice: 80"]);
});

test("the retry of an interrupted correction gets its receipt", async () => {
  await writeConcurrently([buildIssue("north", "rice", 70)], [buildIssue("north", "rice", 40)]);
  await openTab("Conflicts (1)");
  await page.reload();
  await interruptWrite(() => findButton(page, "Record the movement").tap());
  await saveAgain();
  await waitForWrite(/Record the movement.*confirmed/);
});

test("an edit withdraws the question about the previous name, also after a failed Save", async () => {
  await device.stop();
  await submitDialog(findRow("rice"), "Move", { quantity: "5", to: "esat1" });
  await waitForAlert("did not answer");
  await restartDevice();
  await saveAgain();
  await waitForAlert("no site named “esat1”");
  await typeValues("dialog", { to: "east1" });
  assert.equal(await findButton(page, "Yes, it is a new site").count(), 0);
  await saveAgain();
  await findButton(page, "Yes, it is a new site").tap();
  await waitForWrite("Move 5");
  assert.deepEqual(device.listStock(), ["east1/rice: 5", "north/rice: 95"]);
});

test("the fields keep the values that are being saved", async () => {
  let shownQuantity = "";
  await page.route("**/v1/operations", async (route) => {
    const input = page.locator("dialog [name=quantity]");
    await input.press("2");
    shownQuantity = await input.inputValue();
    await route.continue();
  });
  await issueRice("10");
  await waitForWrite("Issue 10");
  assert.equal(shownQuantity, "10");
});

test("a second write that equals an interrupted one can be saved from its dialog", async () => {
  await interruptWrite(() => issueRice("10"));
  await findButton(page, "Cancel").tap();
  await issueRice("10");
  await waitForAlert("saved as one: Issue 10");
  assert.deepEqual(device.listStock(), ["north/rice: 90"]);
  await findButton(page, "Save a second one").tap();
  await findRow("rice", "80 confirmed").waitFor();
});

test("the banner is in the viewport at the end of a long list", async () => {
  device.writeConfirmed(Array.from({ length: 40 }, (_, index) => buildReceive("north", `item ${index}`, 1)));
  await findRow("item 39").waitFor();
  await interruptWrite(() => issueRice("10"));
  await findButton(page, "Cancel").tap();
  await waitForBanner("Result unknown");
  // A status of the restarting node can hide the list, which scrolls the page to its top.
  await findRow("rice", "90 confirmed").scrollIntoViewIfNeeded();
  assert.equal((await page.locator("#attempts").boundingBox())?.y, 0);
});

test("a saved write is not reported as unsaved", async () => {
  const failIssue = async (/** @type {Record<string, string>} */ values) => {
    await device.stop();
    await submitDialog(findRow("rice"), "Issue", values);
    await findButton(page, "Cancel").tap();
    await restartDevice();
  };
  await failIssue({ quantity: "10", note: "family 7" });
  await submitDialog(findRow("rice"), "Issue", { quantity: "10", note: "Family 7" });
  const results = [
    "Saved: Issue 10 × rice at north (Family 7).",
    formatNoRecord("Issue 10 × rice at north (family 7)"),
  ];
  await waitForResults(results);
  await failIssue({ quantity: "20" });
  await issueRice("4");
  results.push("Saved: Issue 4 × rice at north.");
  await waitForResults([...results, formatNoRecord("Issue 20 × rice at north")]);
  await issueRice("20");
  await page.locator("#attempts", { hasText: "Issue 20" }).waitFor({ state: "detached" });
  await waitForResults(results);
  assert.deepEqual(device.listStock(), ["north/rice: 66"]);
});

test("a write that the banner has reported is not reported again if the page cannot be redrawn", async () => {
  await device.stop();
  await issueRice("20");
  await findButton(page, "Cancel").tap();
  await restartDevice();
  await findButton(findRow("rice"), "Issue").tap();
  await page.route(/\/v1\/stock\?.*instances/, (route) => route.abort());
  await saveAgain({ quantity: "4" });
  await page.waitForFunction(() => localStorage.getItem("kumo.lateAttempts")?.includes("Issue 4"));
  await page.unrouteAll();
  await page.reload();
  await waitForResults(["Saved: Issue 4 × rice at north.", formatNoRecord("Issue 20 × rice at north")]);
  await issueRice("4");
  await waitForAlert("saved as one: Issue 4");
  assert.deepEqual(device.listStock(), ["north/rice: 96"]);
});

// A write whose response is lost is saved once, and the console reports its result truthfully.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { afterEach, beforeEach, test } from "node:test";
import {
  buildIssue,
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  openConsole,
  openTab,
  page,
  saveScreenshot,
  startFixture,
  stopFixture,
  submitDialog,
  typeValues,
  waitForConvergence,
  waitForWrite,
  writeConcurrently,
} from "./support.js";

beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "rice", 100)]);
});
afterEach(stopFixture);

/** @param {string | RegExp} hasText */
function waitForAlert(hasText) {
  return page.getByRole("alert").filter({ hasText }).waitFor();
}

/** @param {string} hasText */
function waitForBanner(hasText) {
  return page.locator("#attempts", { hasText }).waitFor();
}

/** Waits until the banner has exactly `results`. @param {string[]} results */
async function waitForResults(results) {
  for (const result of results) await waitForBanner(result);
  const text = await page.locator("#attempts").innerText();
  assert.equal(results.reduce((rest, result) => rest.replace(result, ""), text).trim(), "Dismiss");
}

/** The result of an attempt that a restarted node does not have. @param {string} description */
function formatNoRecord(description) {
  return `No record: ${description}. If this device was wiped or restored meanwhile, check History after its next merge. Otherwise that attempt had no effect.`;
}

function restartDevice() {
  return device.start("--peer", hub.listenAddress);
}

/** @param {string} quantity */
function issueRice(quantity) {
  return submitDialog(findRow("rice"), "Issue", { quantity });
}

/** @param {Record<string, string>} values */
async function saveAgain(values = {}) {
  await typeValues("dialog", values);
  await findButton(page, "Save").tap();
}

/** Kills the device after it has saved the write of `submit`, and before the page has the response. @param {() => Promise<void>} submit */
async function interruptWrite(submit) {
  await page.route(
    /\/v1\/(operations|conflict-groups\/.*)$/,
    async (route) => {
      assert.equal((await route.fetch()).status(), 200);
      await device.stop("SIGKILL");
      await route.abort();
    },
    { times: 1 },
  );
  await submit();
  await waitForAlert("may or may not be saved");
  await restartDevice();
}

const DISMISSALS = {
  Escape: () => page.keyboard.press("Escape"),
  Cancel: () => findButton(page, "Cancel").tap(),
  "a reload": () => page.reload(),
  "Back and Forward": () => page.goBack().then(() => page.goForward()),
};

for (const [name, dismissDialog] of Object.entries(DISMISSALS)) {
  test(`an interrupted write that is entered again after ${name} is saved once`, async () => {
    await interruptWrite(() => issueRice("10"));
    await dismissDialog();
    await issueRice("10");
    await waitForWrite("Issue 10");
    assert.deepEqual(device.listStock(), ["north/rice: 90"]);
    await waitForBanner("Saved once: Issue 10");
    await waitForAlert("saved as one");
    await findButton(page, "Close").tap();
    await issueRice("10");
    await findRow("rice", "80 confirmed").waitFor();
  });
}

async function wipeDevice() {
  await waitForConvergence();
  await device.stop();
  rmSync(`${device.dataDirectory}/data`, { recursive: true });
  await restartDevice();
  await waitForConvergence();
}

test("a different write after a wipe does not report the saved one as unsaved", async () => {
  await interruptWrite(() => issueRice("10"));
  await findButton(page, "Cancel").tap();
  await wipeDevice();
  await issueRice("3");
  await waitForWrite("Issue 3");
  await waitForBanner("Possibly saved: Issue 10");
  assert.doesNotMatch(await page.locator("#attempts").innerText(), /Not saved/);
  assert.deepEqual(device.listStock(), ["north/rice: 87"]);
});

test("an edited write after a wipe reports the first attempt", async () => {
  await interruptWrite(() => issueRice("10"));
  await wipeDevice();
  await saveAgain({ quantity: "3" });
  await waitForBanner("Possibly saved: Issue 10");
});

for (const isInDialog of [false, true]) {
  test(`a refused retry after a wipe is not reported as unsaved, in the ${isInDialog ? "dialog" : "banner"}`, async () => {
    await interruptWrite(() => issueRice("60"));
    if (!isInDialog) await findButton(page, "Cancel").tap();
    await waitForConvergence();
    hub.runCommand(["member", "add", device.runCommand(["status"]).public_key, "--name", device.name, "--role=reader"]);
    await wipeDevice();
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

test("a request that never reached a node that still runs is reported as unsaved", async () => {
  const loseIssue = async (/** @type {Record<string, string>} */ values) => {
    await page.route("**/v1/operations", (route) => route.abort(), { times: 1 });
    await submitDialog(findRow("rice"), "Issue", values);
    await findButton(page, "Cancel").tap();
  };
  await loseIssue({ quantity: "10", note: "family 7" });
  await submitDialog(findRow("rice"), "Issue", { quantity: "10", note: "Family 7" });
  await waitForBanner("Saved once: Issue 10 × rice at north (Family 7). It replaces");
  await loseIssue({ quantity: "20" });
  await issueRice("4");
  await waitForBanner("Not saved: Issue 20");
  await issueRice("20");
  await page.locator("#attempts", { hasText: "Not saved" }).waitFor({ state: "detached" });
  await loseIssue({ quantity: "70" });
  await findButton(page, "Retry").tap();
  await waitForBanner("Not saved: Issue 70");
  assert.deepEqual(device.listStock(), ["north/rice: 66"]);
});

test("a write is not retried on another member at the same address", async () => {
  await interruptWrite(() => issueRice("10"));
  await waitForConvergence();
  await Promise.all([device.stop(), hub.stop()]);
  hub.apiAddress = device.apiAddress;
  await hub.start();
  // Only the fragment changes, so the dialog stays open.
  await page.goto(hub.runCommand(["console"]).url);
  await saveAgain();
  await waitForAlert("sent to another device");
  await page.reload();
  await waitForBanner("sent to another device");
  assert.equal(await findButton(page, "Retry").count(), 0);
  await issueRice("3");
  await waitForWrite("Issue 3");
  await findButton(page, "Dismiss").tap();
  await page.locator("#attempts:empty").waitFor({ state: "attached" });
  assert.deepEqual(hub.listStock(), ["north/rice: 87"]);
});

test("a retry after a wipe is shown as saved once", async () => {
  await interruptWrite(() => issueRice("10"));
  await wipeDevice();
  await saveAgain();
  await waitForWrite("saved once, by an earlier attempt");
  assert.deepEqual(device.listStock(), ["north/rice: 90"]);
});

test("a write that is entered twice on a paused node is saved once", async () => {
  device.child?.kill("SIGSTOP");
  await issueRice("10");
  await page.keyboard.press("Escape");
  await waitForBanner("Result unknown: Issue 10");
  await issueRice("10");
  await page.keyboard.press("Escape");
  device.child?.kill("SIGCONT");
  await findRow("rice", "90 confirmed").waitFor();
  await device.stop();
  await restartDevice();
  assert.deepEqual(device.listStock(), ["north/rice: 90"]);
});

test("a write that is saved after its dialog was closed is reported", async () => {
  await page.route("**/v1/operations", async (route) => {
    await page.keyboard.press("Escape");
    await waitForBanner("Result unknown: Issue 10");
    await route.continue();
  });
  await issueRice("10");
  await waitForBanner("Saved once: Issue 10");
});

test("a write with an unknown result is listed after a reload, until a retry succeeds", async () => {
  await interruptWrite(() => issueRice("10"));
  await page.reload();
  await waitForBanner("Result unknown: Issue 10");
  await findRow("rice", "90 confirmed").waitFor();
  await saveScreenshot("interrupted");
  await findButton(page, "Retry").tap();
  await waitForWrite(/Issue 10.*confirmed/);
  await findButton(page, "Dismiss").tap();
  await page.locator("#attempts:empty").waitFor({ state: "attached" });
  assert.deepEqual(device.listStock(), ["north/rice: 90"]);
});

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

// A write whose response is lost is saved once.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import {
  interruptWrite,
  issueRice,
  restartDevice,
  saveAgain,
  waitForAlert,
  waitForBanner,
  wipeDevice,
} from "./interruptions.js";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  openConsole,
  openLink,
  page,
  saveScreenshot,
  startFixture,
  stopFixture,
  submitDialog,
  waitForConvergence,
  waitForWrite,
} from "./support.js";

beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "rice", 100)]);
});
afterEach(stopFixture);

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
  await openLink(hub.runCommand(["console"]).url);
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

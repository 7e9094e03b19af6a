// Clerks, their sessions, and a browser that requires a PIN.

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
  startFixture,
  startHub,
  stopFixture,
  switchConsole,
  waitForWrite,
} from "./support.js";

beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "rice", 100)]);
});
afterEach(stopFixture);

function addClerk(node = device) {
  node.runCommand(["account", "add", "Lea", "--scope", "clerk"], "4711");
  return findButton(page, "Sign in").waitFor();
}

async function signIn() {
  await findButton(page, "Sign in").tap();
  await page.getByLabel("PIN").fill("4711");
  await page.getByLabel("PIN").press("Enter");
  await findButton(page, "Sign out Lea").waitFor();
}

async function requirePin() {
  await openTab("People");
  await fillAndSave(page, "Require a PIN in this browser", {});
  await page.getByText("now needs a PIN").waitFor();
  await page.keyboard.press("Escape");
}

test("the header offers no sign-out after a restart or the clerk's removal", async () => {
  await addClerk();
  await signIn();
  await device.stop();
  await restartDevice();
  await findButton(page, "Sign out Lea").waitFor({ state: "detached" });
  await signIn();
  await device.sendRequest("DELETE", "/v1/accounts/Lea");
  await findButton(page, "Continue as the owner").tap();
  await fillAndSave(findRow("rice"), "Issue", { quantity: "1" });
  await waitForWrite("Issue 1");
});

test("a PIN cannot be required without a clerk", async () => {
  await openTab("People");
  await fillAndSave(page, "Require a PIN in this browser", {});
  await waitForAlert("add a clerk first");
  assert.deepEqual((await device.sendRequest("GET", "/v1/accounts")).items, []);
});

test("a write in a browser whose last clerk is removed names the owner's link", async () => {
  await addClerk();
  await requirePin();
  await device.sendRequest("DELETE", "/v1/accounts/Lea");
  await findButton(page, "Sign in").waitFor({ state: "detached" });
  await openTab("Stock");
  await fillAndSave(findRow("rice"), "Issue", { quantity: "1" });
  await waitForAlert(/This device has no clerk.*kumo console/);
});

test("a token does not replace the clerk of its name", async () => {
  await addClerk();
  await openTab("People");
  await fillAndSave(page, "Add a read-only token", { name: "Lea" });
  await waitForAlert("The change failed");
  assert.deepEqual((await device.sendRequest("GET", "/v1/accounts")).items, [{ name: "Lea", scope: "clerk" }]);
});

test("the alert about rebooted hubs names the owner's link in a browser that requires a PIN", async () => {
  const otherHubs = [await startHub("hub-2"), await startHub("hub-3")];
  await switchConsole(hub);
  await addClerk(hub);
  await requirePin();
  await Promise.all([hub, ...otherHubs].map((node) => node.stop("SIGKILL")));
  for (const node of [hub, otherHubs[0]]) {
    node.env.XDG_RUNTIME_DIR += "/after-reboot";
    await node.start();
  }
  await page.locator("#hub-alert", { hasText: "kumo console" }).waitFor();
  assert.equal(await page.locator("#hub-alert button").count(), 0);
});

test("a blank token does not replace the stored one", async () => {
  // In the Android app, an empty token selects the owner's.
  await page.evaluate(() => localStorage.setItem("kumo.token", "ended"));
  await page.locator("#login [name=token]").fill(" ");
  await page.locator("#login button").tap();
  await page.goto(`${new URL(page.url()).origin}/#token=%20`);
  await page.waitForURL((url) => url.hash === "");
  assert.equal(await page.evaluate(() => localStorage.getItem("kumo.token")), "ended");
});

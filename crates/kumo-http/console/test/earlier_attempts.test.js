// A stored attempt keeps its time, and does not change a later write.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { interruptWrite, restartDevice, waitForAlert, waitForBanner, wipeDevice } from "./interruptions.js";
import {
  advanceClocks,
  buildReceive,
  device,
  fillAndSave,
  findButton,
  findRow,
  hub,
  openConsole,
  page,
  RULES_VERSION,
  startFixture,
  stopFixture,
  waitForConvergence,
  waitForWrite,
} from "./support.js";

const skip = RULES_VERSION < 6;
const HOUR_SECONDS = 3600;
const PIN = "1234";

beforeEach(startFixture);
afterEach(stopFixture);

for (const hasCount of [true, false]) {
  const subject = `a retry after two hours ${hasCount ? "and a count" : "without a count"}`;
  test(`${subject} leaves the shelf's quantity or a flag`, { skip }, async () => {
    await openConsole([buildReceive(device.site, "rice", 100)]);
    await findButton(findRow("rice"), "Issue").tap();
    await page.locator("dialog [name=quantity]").fill("10");
    await device.stop("SIGKILL");
    await findButton(page, "Save").tap();
    await waitForAlert("may or may not be saved");
    await findButton(page, "Cancel").tap();
    await restartDevice();
    await advanceClocks(HOUR_SECONDS);
    // One unit is missing, so the count's variance does not equal the issue.
    const shelfQuantity = hasCount ? 89 : 90;
    if (hasCount) hub.writeConfirmed([{ type: "stock.count", site: device.site, item: "rice", counted: 89 }]);
    await advanceClocks(HOUR_SECONDS);
    await waitForConvergence();
    await findButton(page, "Retry").tap();
    await waitForBanner("Saved once");
    await waitForConvergence();
    const [row] = hub.runCommand(["stock"]).items;
    assert.ok(row.quantity === shelfQuantity || row.needs_recount, `${row.quantity} instead of ${shelfQuantity}`);
  });
}

/** @param {string} name */
async function signIn(name) {
  await findButton(page, "Sign in").tap();
  await page.locator("dialog [name=clerk]").selectOption(name);
  await page.locator("dialog [name=pin]").fill(PIN);
  await findButton(page, "Continue").tap();
  await findButton(page, `Sign out ${name}`).waitFor();
}

async function requestLots() {
  await fillAndSave(page, "Issue stock", { item: "rice", quantity: "10" });
  await waitForAlert("Take 10");
}

for (const dismissesBanner of [false, true]) {
  const subject = `another clerk's retry, whose result ${dismissesBanner ? "is dismissed" : "is in the banner"}`;
  test(`Issue stock proposes a lot with stock after ${subject}`, { skip }, async () => {
    await openConsole([
      { ...buildReceive(device.site, "rice", 10), lot: "A" },
      { ...buildReceive(device.site, "rice", 100), lot: "B" },
      { type: "lot.set", item: "rice", lot: "A", expires_on: "2099-01-01" },
    ]);
    for (const name of ["Mary", "Lea"])
      await device.sendRequest("POST", "/v1/accounts", { name, scope: "clerk", pin: PIN });
    await signIn("Mary");
    await requestLots();
    await interruptWrite(() => findButton(page, "Issue these lots").tap());
    await findButton(page, "Cancel").tap();
    await signIn("Mary");
    await findButton(page, "Retry").tap();
    await waitForBanner("Saved once");
    if (dismissesBanner) await findButton(page, "Dismiss").tap();
    await findButton(page, "Sign out Mary").tap();
    await signIn("Lea");
    await requestLots();
    assert.match(await page.locator("dialog [role=alert]").innerText(), /lot B/);
  });
}

for (const [isWiped, hasRandomKey] of [
  [false, false],
  [true, false],
  [false, true],
  [true, true],
]) {
  const subject = `a saved issue${hasRandomKey ? " with a random key" : ""}`;
  test(`${subject} is not saved again by a retry after two hours${isWiped ? " and a wipe" : ""}`, {
    skip,
  }, async () => {
    await openConsole([buildReceive(device.site, "rice", 100)]);
    if (hasRandomKey) {
      const json = { error: { code: "catching_up", message: "the node is catching up" } };
      await page.route(/\/v1\/idempotency-keys$/, (route) => route.fulfill({ status: 503, json }));
    }
    await interruptWrite(() => fillAndSave(findRow("rice"), "Issue", { quantity: "10" }));
    await findButton(page, "Cancel").tap();
    if (isWiped) await wipeDevice();
    await advanceClocks(2 * HOUR_SECONDS);
    await findButton(page, "Retry").tap();
    await waitForBanner("Saved once");
    await waitForConvergence();
    assert.deepEqual(hub.listStock(), [`${device.site}/rice: 90`]);
  });
}

async function assertDatedRetry() {
  await advanceClocks(2 * HOUR_SECONDS);
  await findButton(page, "Save").tap();
  await waitForWrite("Issue 10");
  const { items } = await device.sendRequest("GET", `/v1/stock-card?site=${device.site}&item=rice`);
  const [receiptTime, issueTime] = items.map((/** @type {any} */ line) => Date.parse(line.time));
  assert.ok(issueTime - receiptTime < HOUR_SECONDS * 1000, JSON.stringify(items));
}

for (const isNodeDown of [false, true]) {
  test(`a retry keeps its time after ${isNodeDown ? "a crash" : "a lost request"}`, { skip }, async () => {
    await openConsole([buildReceive(device.site, "rice", 100)]);
    await findButton(findRow("rice"), "Issue").tap();
    await page.locator("dialog [name=quantity]").fill("10");
    if (isNodeDown) await device.stop("SIGKILL");
    else await page.route(/\/v1\/operations$/, (route) => route.abort(), { times: 1 });
    await findButton(page, "Save").tap();
    await waitForAlert("may or may not be saved");
    if (isNodeDown) await restartDevice();
    await assertDatedRetry();
  });
}

test("a retry keeps its time after its node has hung and restarted", { skip }, async () => {
  await openConsole([buildReceive(device.site, "rice", 100)]);
  await findButton(findRow("rice"), "Issue").tap();
  await page.locator("dialog [name=quantity]").fill("10");
  await page.route(/\/v1\/operations$/, (route) => route.abort(), { times: 1 });
  device.child?.kill("SIGSTOP");
  await findButton(page, "Save").tap();
  await waitForAlert("may or may not be saved");
  await device.stop("SIGKILL");
  await restartDevice();
  await assertDatedRetry();
});

// Enters random movements in the console under faults, and compares the ledger with a model of the shelves.
//
// Usage: node test/random_run.js SEED [STEP_COUNT]. The exit code is 1 if a row differs from its shelf or has a flag.

import assert from "node:assert/strict";
import { restartDevice, waitForAlert, waitForBanner } from "./interruptions.js";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  openConsole,
  openTab,
  page,
  startFixture,
  stopFixture,
  waitForConvergence,
} from "./support.js";

const ITEMS = ["rice", "oil", "soap"];
const INITIAL_QUANTITY = 10_000;
const WRITE_URL_PATTERN = /\/v1\/operations(\?.*)?$/;
const FAULTS = ["none", "lost request", "lost response", "crash before the write", "crash after the write"];
const RECOVERIES = ["save again", "retry", "reload and retry", "enter again", "retry and enter again"];
const [seed, stepCount = 30] = process.argv.slice(2).map(Number);
let randomState = seed;
/** The quantity on each shelf, by "SITE/ITEM". @type {Record<string, number>} */
const shelves = {};

/** @template T @param {T[]} choices */
function chooseRandom(choices) {
  randomState = (Math.imul(randomState, 1_664_525) + 1_013_904_223) >>> 0;
  return choices[Math.floor((randomState / 2 ** 32) * choices.length)];
}

/** @param {Record<string, string>} values */
async function fillDialog(values) {
  for (const [name, value] of Object.entries(values)) await page.locator(`dialog [name=${name}]`).fill(value);
}

/** Returns how to fill each dialog, with the signs of its changes. @param {string} item @param {string} quantity @param {number} step */
function listMovements(item, quantity, step) {
  const openRowDialog = async (/** @type {string} */ label, values = {}) => {
    await findButton(findRow(item), label).tap();
    await fillDialog({ quantity, ...values });
  };
  const openPageDialog = async (/** @type {string} */ label, values = {}) => {
    await findButton(page, label).tap();
    await fillDialog({ item, quantity, ...values });
  };
  const sendWaybill = async () => {
    await openTab("Waybills");
    await findButton(page, "Send a waybill").tap();
    await fillDialog({ to: "north" });
    await page.getByLabel(`Send: ${item}`).fill(quantity);
  };
  const acceptWaybill = async () => {
    await openTab("Handoffs");
    await openPageDialog("Accept an unlisted waybill", { handoff: `WB-${step}`, from: "south" });
  };
  return [
    { name: "Issue", enter: () => openRowDialog("Issue"), ownSign: -1, northSign: 0 },
    { name: "Move", enter: () => openRowDialog("Move", { to: "north" }), ownSign: -1, northSign: 1 },
    { name: "Send", enter: () => openRowDialog("Send", { to: "north" }), ownSign: -1, northSign: 0 },
    { name: "Issue stock", enter: () => openPageDialog("Issue stock"), ownSign: -1, northSign: 0 },
    { name: "Receive stock", enter: () => openPageDialog("Receive stock"), ownSign: 1, northSign: 0 },
    { name: "Send a waybill", enter: sendWaybill, ownSign: -1, northSign: 0 },
    { name: "Accept an unlisted waybill", enter: acceptWaybill, ownSign: 1, northSign: 0 },
  ];
}

/** @param {string} fault */
function injectFault(fault) {
  return page.route(
    WRITE_URL_PATTERN,
    async (route) => {
      if (["lost response", "crash after the write"].includes(fault)) await route.fetch();
      if (fault.startsWith("crash")) await device.stop("SIGKILL");
      await route.abort();
    },
    { times: 1 },
  );
}

/** Presses Save, and closes what the console shows after a saved write. */
async function saveAndClose() {
  await findButton(page, "Save").tap();
  await page.waitForFunction(() => {
    const alert = document.querySelector("dialog .sticky [role=alert]");
    return !alert || alert.textContent?.includes("saved as one");
  });
  if (await findButton(page, "Close").isVisible()) await findButton(page, "Close").tap();
  // An action on the page acknowledges the result, so that an equal movement is a new one.
  await page.locator("#page:not([aria-disabled=true])").waitFor();
  await openTab("Stock");
  await page.reload();
}

/** @param {string} recovery @param {() => Promise<void>} enterMovement */
async function recoverWrite(recovery, enterMovement) {
  if (recovery === "save again") return saveAndClose();
  await (recovery.startsWith("reload") ? page.reload() : findButton(page, "Cancel").tap());
  if (recovery.includes("retry")) {
    await findButton(page, "Retry").tap();
    await waitForBanner("Saved once");
  }
  if (recovery.includes("enter again")) {
    await enterMovement();
    await saveAndClose();
  }
  await findButton(page, "Dismiss").tap();
}

/** @param {number} step */
async function runStep(step) {
  const [item, quantity] = [chooseRandom(ITEMS), chooseRandom([5, 10, 17])];
  const { name, enter, ownSign, northSign } = chooseRandom(listMovements(item, String(quantity), step));
  const [fault, recovery] = [chooseRandom(FAULTS), chooseRandom(RECOVERIES)];
  if (chooseRandom([true, false, false, false])) await (hub.child ? hub.stop("SIGKILL") : hub.start());
  console.log(JSON.stringify({ step, name, item, quantity, fault, recovery, isOnline: Boolean(hub.child) }));
  await openTab("Stock");
  await enter();
  if (fault === "none") await saveAndClose();
  else {
    await injectFault(fault);
    await findButton(page, "Save").tap();
    await waitForAlert("may or may not be saved");
    if (!device.child) await restartDevice();
    await recoverWrite(recovery, enter);
  }
  shelves[`${device.site}/${item}`] += ownSign * quantity;
  shelves[`north/${item}`] += northSign * quantity;
}

await startFixture();
try {
  const receipts = [device.site, "north", "south"].flatMap((site) =>
    ITEMS.map((item) => buildReceive(site, item, INITIAL_QUANTITY)),
  );
  for (const { site, item, quantity } of receipts) shelves[`${site}/${item}`] = quantity;
  await openConsole(receipts);
  for (let step = 0; step < stepCount; step++) await runStep(step);
  if (!hub.child) await hub.start();
  await waitForConvergence();
  const expectedRows = Object.entries(shelves).map(([row, quantity]) => `${row}: ${quantity}`);
  for (const node of [hub, device]) assert.deepEqual(node.listStock().sort(), expectedRows.sort());
  assert.deepEqual((await hub.sendRequest("GET", "/v1/stock?needs_recount=true")).items, []);
  console.log(`seed ${seed}: all rows equal their shelves after ${stepCount} steps`);
} catch (error) {
  console.error(await page.locator("#attempts, dialog").allInnerTexts());
  throw error;
} finally {
  await stopFixture();
}

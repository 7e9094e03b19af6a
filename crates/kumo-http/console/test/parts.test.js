// Two offline tablets of one camp receive parts of one waybill.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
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
  switchConsole,
  waitForConvergence,
  waitForWrite,
} from "./support.js";

const skip = RULES_VERSION < 7;

beforeEach(startFixture);
afterEach(stopFixture);

/** Sends 100 of rice to the camp, and stops every node. @param {boolean} isDispatchMerged Whether the tablets have the dispatch. */
async function sendWaybill(isDispatchMerged) {
  const tablets = [device, await startTablet("truck-2")];
  await openConsole([buildReceive("depot", "rice", 100), buildReceive(device.site, "oil", 1)]);
  await waitForConvergence(tablets[1]);
  await page.goto("about:blank");
  if (!isDispatchMerged) await Promise.all(tablets.map((tablet) => tablet.stop()));
  const { shipment } = await hub.sendRequest("POST", "/v1/shipment-codes");
  const lines = [{ item: "rice", quantity: 100 }];
  hub.writeConfirmed([
    { type: "shipment.dispatch", shipment, from: "depot", to: device.site, lines, waybill: "WB-77" },
  ]);
  const { codes } = await hub.sendRequest("GET", `/v1/waybill?shipment=${shipment}`);
  if (isDispatchMerged) await waitForConvergence(tablets[1]);
  await Promise.all([hub, ...tablets].map((node) => node.stop()));
  return { tablets, code: codes[0], shipment };
}

/** Runs `work` in the console of `tablet`, while no other node runs. @param {typeof device} tablet @param {() => Promise<unknown>} work */
async function workOffline(tablet, work) {
  await tablet.start();
  await switchConsole(tablet);
  await findButton(page, "Receive stock").waitFor();
  await work();
  await page.goto("about:blank");
  await tablet.stop();
}

/** @param {string} code @param {number} quantity */
async function scanWaybill(code, quantity) {
  await openTab("Waybills");
  await findButton(page, "Receive a waybill").tap();
  await page.locator("dialog [name=code]").fill(code);
  await page.getByLabel("Arrived: rice").fill(String(quantity));
  await findButton(page, "Save").tap();
  await waitForWrite(`Receive ${quantity}`);
}

/** Merges the entries of `tablets` in that order. Returns the camp's rice as the hub lists it. @param {(typeof device)[]} tablets */
async function mergeTablets(tablets) {
  await hub.start();
  for (const tablet of tablets) {
    await tablet.start("--peer", hub.listenAddress);
    tablet.writeConfirmed([{ type: "kv.delete", key: "merged" }]);
  }
  await waitForConvergence(...tablets);
  const [row] = hub.runCommand(["stock", "--site", device.site, "--item", "rice"]).items;
  const [losses, handoffs, conflicts] = ["losses", "handoffs", "conflicts"].map((list) => hub.runCommand([list]).items);
  return {
    quantity: row.quantity,
    isFlagged: row.needs_recount ?? false,
    loss: losses[0]?.quantity ?? 0,
    transit: handoffs[0]?.quantity ?? 0,
    conflictCount: conflicts.length,
  };
}

const WHOLE_DELIVERY = { quantity: 100, isFlagged: false, loss: 0, transit: 0, conflictCount: 0 };

test("a part on the Waybills page and one on the Handoffs page add up", { skip }, async () => {
  const { tablets } = await sendWaybill(true);
  await workOffline(tablets[0], async () => {
    await openTab("Waybills");
    await findButton(findRow("WB-77", /sent (today|yesterday)/), "Receive").tap();
    await page.getByLabel("Arrived: rice").fill("50");
    await saveScreenshot("receive-part");
    await findButton(page, "Save").tap();
    await waitForWrite("Receive 50");
  });
  await workOffline(tablets[1], async () => {
    await openTab("Handoffs");
    await fillAndSave(findRow("WB-77"), "Accept", { quantity: "50" });
    await waitForWrite("Accept handoff of 50");
  });
  assert.deepEqual(await mergeTablets(tablets), WHOLE_DELIVERY);
});

for (const [quantity, expected] of /** @type {const} */ ([
  [50, WHOLE_DELIVERY],
  [30, { ...WHOLE_DELIVERY, quantity: 60, isFlagged: true, transit: 40 }],
  [100, { ...WHOLE_DELIVERY, isFlagged: true, conflictCount: 1 }],
])) {
  test(`two scans of ${quantity} before the dispatch give ${JSON.stringify(expected)}`, { skip }, async () => {
    const { tablets, code } = await sendWaybill(false);
    for (const tablet of tablets) await workOffline(tablet, () => scanWaybill(code, quantity));
    assert.deepEqual(await mergeTablets(tablets), expected);
  });
}

for (const isClosureFirst of [true, false]) {
  test(`a closure names the other tablet, and counts its ${isClosureFirst ? "later" : "earlier"} part`, {
    skip,
  }, async () => {
    const { tablets, code, shipment } = await sendWaybill(true);
    await workOffline(tablets[1], () => scanWaybill(code, 60));
    await workOffline(tablets[0], async () => {
      await openTab("Waybills");
      await findButton(findRow("WB-77"), "Close as short").tap();
      await page.getByText(/100 × .?rice.? will count as lost/).waitFor();
      await page.getByText(/may have received parts.*truck-2/).waitFor();
      await saveScreenshot("close-as-short");
      await findButton(page, "Save").tap();
      await waitForWrite("Close as short");
    });
    const state = await mergeTablets(isClosureFirst ? tablets : [tablets[1], tablets[0]]);
    assert.deepEqual(state, { ...WHOLE_DELIVERY, quantity: 60, loss: 40 });

    await switchConsole(device);
    await openTab("Waybills");
    await page.getByRole("button", { name: /Deliveries of/ }).tap();
    const row = page.locator("dialog tr", { hasText: /WB-77.*hub.*truck-2.*60 ×.*40 lost/ });
    await row.waitFor();
    await saveScreenshot("deliveries");
    await findButton(row, "Delivery note").tap();
    const note = page.locator("dialog .waybill", { hasText: `${shipment}: closed` });
    await note.waitFor();
    await saveScreenshot("delivery-note");
    assert.deepEqual(await note.locator("td").allTextContents(), ["1", "rice ", "", "100", "60", "40", "", "", ""]);
  });
}

for (const [tab, answer, expected] of /** @type {const} */ ([
  ["Home", "Same goods", { ...WHOLE_DELIVERY, quantity: 50, transit: 50 }],
  ["Waybills", "Different goods", WHOLE_DELIVERY],
])) {
  test(`the ${tab} page asks about two equal halves, and takes the answer "${answer}"`, { skip }, async () => {
    const { tablets, code } = await sendWaybill(true);
    for (const tablet of tablets) await workOffline(tablet, () => scanWaybill(code, 50));
    await mergeTablets(tablets);
    await switchConsole(device);
    await openTab(tab);
    const question = findRow("WB-77", "Were these the same goods?", /50 × .?rice/);
    await question.waitFor();
    await saveScreenshot("equal-parts");
    await fillAndSave(question, answer, {});
    await question.waitFor({ state: "detached" });
    await page.goto("about:blank");
    await Promise.all([hub, ...tablets].map((node) => node.stop()));
    assert.deepEqual(await mergeTablets(tablets), expected);
    assert.deepEqual(hub.runCommand(["equal-parts"]).items, []);
  });
}

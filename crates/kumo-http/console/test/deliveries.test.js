// Partial, mistyped, repeated and returned shipments.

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
  RULES_VERSION,
  startFixture,
  stopFixture,
  waitForConvergence,
  waitForWrite,
  writeConcurrently,
} from "./support.js";

const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 5 };
const RULES_6_ONLY = { skip: RULES_VERSION < 6 };
const ROUTE = { from: "north", to: "south" };

beforeEach(startFixture);
afterEach(stopFixture);

/** @param {Record<string, number>} quantities By item. */
function buildDispatch(quantities, fields = {}, lot = "") {
  const lines = Object.entries(quantities).map(([item, quantity]) => ({ item, lot, quantity }));
  return { type: "shipment.dispatch", shipment: "WB-3001", ...ROUTE, lines, ...fields };
}

/** Returns the hub's rows with stock or a flag at `site`. @param {string} site */
function listRows(site) {
  return hub
    .runCommand(["stock", "--site", site])
    .items.map(
      (/** @type {any} */ row) => `${row.item}${row.lot}: ${row.quantity}${row.needs_recount ? " flagged" : ""}`,
    );
}

/** @param {string} code @param {Record<string, number>} quantities By item. */
async function receivePart(code, quantities, isRepetition = false) {
  await findButton(page, "Receive a waybill").tap();
  await page.locator("dialog [name=code]").fill(code);
  for (const [item, quantity] of Object.entries(quantities))
    await page.getByLabel(`Arrived: ${item}`).fill(String(quantity));
  await findButton(page, "Save").tap();
  if (isRepetition) await findButton(page, "These are further goods: record them").tap();
  await page.locator("dialog").waitFor({ state: "detached" });
}

for (const parts of /** @type {Record<string, number>[][]} */ ([
  [{ rice: 100, oil: 0 }, { oil: 40 }],
  [{ rice: 60, oil: 40 }, { rice: 40 }],
  [
    { rice: 50, oil: 20 },
    { rice: 50, oil: 20 },
  ],
])) {
  test(
    `the parts ${JSON.stringify(parts)} of an unmerged dispatch get no false warning and no flag`,
    RULES_6_ONLY,
    async () => {
      await openConsole([buildReceive("north", "rice", 200), buildReceive("north", "oil", 200)]);
      await device.stop();
      const { shipment } = await hub.sendRequest("POST", "/v1/shipment-codes");
      hub.writeConfirmed([buildDispatch({ rice: 100, oil: 40 }, { shipment })]);
      const { codes } = await hub.sendRequest("GET", `/v1/waybill?shipment=${shipment}`);
      await hub.stop();
      await restartDevice();
      await receivePart(codes[0], parts[0]);
      // Without `sent`, only the clerk can tell an equal part from a second scan of the first.
      await receivePart(codes[0], parts[1], RULES_VERSION < 7 && parts[0].rice === parts[1].rice);
      await hub.start();
      await waitForConvergence();
      assert.deepEqual(["north", "south"].flatMap(listRows), ["oil: 160", "rice: 100", "oil: 40", "rice: 100"]);
    },
  );
}

test("the correction of two devices' parts of one delivery counts both", RULES_6_ONLY, async () => {
  await openConsole([
    buildReceive("north", "rice", 100),
    buildReceive("north", "oil", 40),
    buildDispatch({ rice: 100, oil: 40 }),
  ]);
  const buildReceipt = (/** @type {object[]} */ lines) => ({
    type: "shipment.receive",
    shipment: "WB-3001",
    ...ROUTE,
    site: "south",
    lines,
  });
  await writeConcurrently(
    [
      buildReceipt([
        { item: "rice", expected: 60, quantity: 60 },
        { item: "oil", expected: 40, quantity: 40 },
      ]),
    ],
    [
      buildReceipt([
        { item: "rice", expected: 100, quantity: 40 },
        { item: "oil", expected: 40, quantity: 0 },
      ]),
    ],
  );
  await openTab("Conflicts");
  await findButton(page, "Record the movement").tap();
  await waitForWrite("Record the movement");
  await waitForConvergence();
  assert.deepEqual(
    hub.listStock().filter((row) => row.startsWith("south")),
    ["south/oil: 40", "south/rice: 100"],
  );
  for (const list of ["losses", "shipments"]) assert.deepEqual(hub.runCommand([list]).items, []);
});

for (const [tab, handoff, lot, quantity] of /** @type {const} */ ([
  ["Waybills", "WB-3010", "L14", 16],
  ["Waybills", "WB-3010", "l14", 15],
  ["Handoffs", "WB-3001", "L41", 15],
])) {
  test(`${quantity} of lot ${lot} under ${handoff} match 15 of lot L14 under WB-3001`, NEWEST_RULES_ONLY, async () => {
    await openConsole([{ ...buildReceive("north", "rice", 100), lot: "L14" }]);
    device.writeConfirmed([{ type: "handoff.accept", handoff, ...ROUTE, item: "rice", lot, quantity }]);
    hub.writeConfirmed([buildDispatch({ rice: 15 }, {}, "L14")]);
    await openTab(tab);
    await fillAndSave(page, `Match with ${handoff}`, {});
    await waitForWrite("Match");
    await waitForConvergence();
    const rows = listRows("south").map((/** @type {string} */ row) => row.replace(" flagged", ""));
    assert.deepEqual(
      rows.filter((/** @type {string} */ row) => !row.endsWith(": 0")),
      [`riceL14: ${quantity}`],
    );
    for (const list of ["shipments", "early-receipts", "losses"])
      assert.deepEqual(
        hub.runCommand([list]).items.filter((/** @type {any} */ row) => !(row.quantity < 0)),
        [],
      );
  });
}

async function fillDispatch(waybill = "") {
  await findButton(page, "Send a waybill").tap();
  await page.getByLabel("To site").fill("south");
  await page.getByLabel("Waybill number").fill(waybill);
  await page.getByLabel("Send: rice").fill("40");
}

test("Escape keeps a filled Send dialog, and Cancel closes it", NEWEST_RULES_ONLY, async () => {
  await openConsole([buildReceive(device.site, "rice", 100)]);
  await openTab("Waybills");
  await fillDispatch();
  for (const _ of [1, 2, 3]) await page.keyboard.press("Escape");
  assert.equal(await page.locator("dialog[open]").count(), 1);
  await findButton(page, "Cancel").tap();
  await page.locator("dialog").waitFor({ state: "detached" });
});

test("a paper number of an open or a received shipment needs a confirmation", NEWEST_RULES_ONLY, async () => {
  await openConsole([buildReceive(device.site, "rice", 100), buildReceive("south", "rice", 1)]);
  hub.writeConfirmed([buildDispatch({ rice: 1 }, { from: device.site, shipment: "a", waybill: "WB-1" })]);
  device.writeConfirmed([
    buildDispatch({ rice: 1 }, { from: device.site, shipment: "b", waybill: "WB-2" }),
    { type: "handoff.accept", handoff: "b" },
  ]);
  await openTab("Waybills");
  await fillDispatch();
  for (const waybill of ["wb 1", "WB-2"]) {
    await page.getByLabel("Waybill number").fill(waybill);
    await findButton(page, "Save").tap();
    await waitForAlert(`WB-${waybill.at(-1)} is already the number of a waybill`);
  }
});

test("a search finds a shipment by its paper number", NEWEST_RULES_ONLY, async () => {
  await openConsole([
    buildReceive("north", "rice", 100),
    buildDispatch({ rice: 11 }, { shipment: "a", waybill: "7741" }),
    buildDispatch({ rice: 22 }, { shipment: "b" }),
  ]);
  for (const tab of ["Waybills", "Handoffs"]) {
    await openTab(tab);
    await findRow("22").waitFor();
    await page.locator("#filter [name=item]").fill("7741");
    await findRow("22").waitFor({ state: "detached" });
    await findRow("11", "7741").waitFor();
  }
});

for (const isProtected of [false, true]) {
  test(`held ${isProtected ? "protected " : ""}stock can be disposed of and returned`, RULES_6_ONLY, async () => {
    const goods = { item: "rice", lot: "A" };
    await openConsole([
      { type: "item.set", item: "rice", protected: isProtected },
      ...[device.site, "north"].map((site) => ({ ...buildReceive(site, "rice", 100), ...goods })),
      { type: "lot.hold", hold: "recall", ...goods },
    ]);
    await fillAndSave(findRow("on hold"), "Dispose", { quantity: "30" });
    await waitForWrite("-30");
    await findRow("on hold", "70").waitFor();
    await fillAndSave(findRow("on hold"), "Return", { quantity: "71", to: "north" });
    await waitForAlert("only 70 are on hand");
    await page.locator("dialog [name=quantity]").fill("60");
    await findButton(page, "Save").tap();
    await waitForWrite(/Send 60.*applied/);
    await waitForConvergence();
    assert.deepEqual(listRows(device.site), ["riceA: 10"]);
    assert.equal(hub.runCommand(["handoffs"]).items[0].quantity, 60);
    assert.equal((await hub.sendRequest("GET", `/v1/reports/site?site=${device.site}`)).items[0].disposed, 30);
  });
}

test("the refusal of a repeated receipt names no field of the API", NEWEST_RULES_ONLY, async () => {
  await openConsole([buildReceive("north", "rice", 100), buildDispatch({ rice: 15 })]);
  await openTab("Waybills");
  await findButton(findRow("WB-3001"), "Receive").tap();
  await page.getByLabel("Arrived: rice").waitFor();
  device.writeConfirmed([{ type: "handoff.accept", handoff: "WB-3001" }]);
  await findButton(page, "Save").tap();
  await findButton(page, "These are further goods: record them").waitFor();
  assert.doesNotMatch(await page.locator("dialog").innerText(), /additional|precheck|`/);
});

test("the receipt of a reversed waybill matches the waybill that repeats its number", RULES_6_ONLY, async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  const createCode = async () => (await hub.sendRequest("POST", "/v1/shipment-codes")).shipment;
  const [firstCode, secondCode] = [await createCode(), await createCode()];
  const dispatch = buildDispatch({ rice: 10 }, { waybill: "WB-1" });
  const { id } = await hub.sendRequest("POST", "/v1/operations?wait=confirmed", { ...dispatch, shipment: firstCode });
  await waitForConvergence();
  await hub.stop();
  const lines = [{ item: "rice", expected: 10, quantity: 10 }];
  device.writeTentative([{ type: "shipment.receive", shipment: firstCode, ...ROUTE, site: "south", lines }]);
  await device.stop();
  await hub.start();
  hub.writeConfirmed([{ type: "entry.reverse", id }]);
  hub.writeConfirmed([{ ...dispatch, shipment: secondCode }]);
  await restartDevice();
  await waitForConvergence();
  await openTab("Waybills");
  await fillAndSave(page, `Match with ${firstCode}`, {});
  await waitForWrite("Match");
  await waitForConvergence();
  assert.deepEqual(listRows("south"), ["rice: 10 flagged"]);
  for (const list of ["shipments", "early-receipts", "losses"]) assert.deepEqual(hub.runCommand([list]).items, []);
});

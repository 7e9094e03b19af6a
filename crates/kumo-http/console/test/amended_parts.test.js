// The amendment of a partial delivery also amends its `expected`.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import {
  buildReceive,
  device,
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
} from "./support.js";

const skip = RULES_VERSION < 6;

beforeEach(startFixture);
afterEach(stopFixture);

for (const typedQuantity of [6, 80, 60, 100]) {
  test(`a part of 60 that was typed as ${typedQuantity} leaves 40 in transit, and no loss`, { skip }, async () => {
    const lines = [{ item: "rice", quantity: 100 }];
    await openConsole([
      buildReceive("north", "rice", 100),
      buildReceive(device.site, "oil", 1),
      { type: "shipment.dispatch", shipment: "WB-1", from: "north", to: device.site, lines },
    ]);
    await openTab("Waybills");
    await findButton(findRow("WB-1"), "Receive").tap();
    await page.getByLabel("Arrived: rice").fill(String(typedQuantity));
    await findButton(page, "Save").tap();
    await waitForWrite("Receive");
    if (typedQuantity !== 60) {
      await openTab("Stock");
      await findButton(findRow("rice"), "Card").tap();
      await findButton(page, "Amend").tap();
      await page.locator("dialog [name=quantity]").fill("60");
      // A part that was typed as the whole equals a complete receipt.
      if (typedQuantity === 100) await page.getByLabel("The difference returns to transit").check();
      await findButton(page, "Save").tap();
      await waitForWrite("Amend");
    }
    await waitForConvergence();
    const listQuantities = (/** @type {string} */ list) =>
      hub.runCommand([list]).items.map((/** @type {any} */ row) => row.quantity);
    assert.deepEqual(
      { transit: listQuantities("handoffs"), losses: listQuantities("losses") },
      { transit: [40], losses: [] },
    );
  });
}

for (const reusesName of [false, true]) {
  test(`an amended whole receipt books a loss, with${reusesName ? "" : "out"} a later trip of its name`, {
    skip,
  }, async () => {
    const route = { shipment: "WB-1", from: "north", to: device.site };
    const dispatch = { type: "shipment.dispatch", ...route, lines: [{ item: "rice", quantity: 100 }] };
    hub.writeConfirmed([buildReceive("north", "rice", 200), dispatch]);
    const receipt = {
      type: "shipment.receive",
      ...route,
      site: device.site,
      lines: [{ item: "rice", expected: 100, quantity: 100 }],
    };
    const { id } = await hub.sendRequest("POST", "/v1/operations?wait=confirmed", receipt);
    if (reusesName) hub.writeConfirmed([dispatch]);
    hub.runCommand(["amend", id, "--quantity", "90"]);
    assert.deepEqual(
      hub.runCommand(["losses"]).items.map((/** @type {any} */ row) => row.quantity),
      [10],
    );
  });
}

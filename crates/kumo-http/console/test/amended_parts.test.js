// console10: the amendment of a partial delivery leaves its mistyped `expected`.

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
  startFixture,
  stopFixture,
  waitForConvergence,
  waitForWrite,
} from "./support.js";

const skip = RULES_VERSION < 6;

beforeEach(startFixture);
afterEach(stopFixture);

for (const typedQuantity of [6, 80, 60]) {
  const options = { skip, todo: typedQuantity !== 60 };
  test(`a part of 60 that was typed as ${typedQuantity} leaves 40 in transit, and no loss`, options, async () => {
    const lines = [{ item: "rice", quantity: 100 }];
    await openConsole([
      buildReceive("north", "rice", 100),
      buildReceive(device.site, "oil", 1),
      { type: "shipment.dispatch", shipment: "WB-1", from: "north", to: device.site, lines },
    ]);
    await openTab("Waybills");
    await findButton(findRow("WB-1"), "Receive").tap();
    await page.getByLabel("Arrived: rice").fill(String(typedQuantity));
    await page.getByLabel("The missing goods will follow").check();
    await findButton(page, "Save").tap();
    await waitForWrite("Receive");
    if (typedQuantity !== 60) {
      await openTab("Stock");
      await findButton(findRow("rice"), "Card").tap();
      await fillAndSave(page, "Amend", { quantity: "60" });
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

// Known bugs. Each test states the right behaviour, and is expected to fail.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  openConsole,
  openTab,
  page,
  RULES_VERSION,
  startFixture,
  stopFixture,
} from "./support.js";

const EXPECTED_FAILURE = { todo: true, skip: RULES_VERSION < 5 };
const ROUTE = { from: "north", to: "south" };

beforeEach(startFixture);
afterEach(stopFixture);

test("a receipt of more than was sent can be matched", EXPECTED_FAILURE, async () => {
  await openConsole([
    buildReceive("north", "rice", 100),
    { type: "shipment.dispatch", shipment: "WB-3001", ...ROUTE, lines: [{ item: "rice", quantity: 15 }] },
    { type: "handoff.accept", handoff: "WB-3010", ...ROUTE, item: "rice", quantity: 16 },
  ]);
  await openTab("Waybills");
  await findRow("WB-3001").waitFor();
  assert.equal(await findButton(page, "Match with WB-3010").count(), 1);
});

test("History gives the quantity that a release frees", EXPECTED_FAILURE, async () => {
  const goods = { reservation: "r", site: "north", item: "rice" };
  await openConsole([buildReceive("north", "rice", 100)]);
  device.writeConfirmed([
    { type: "stock.reserve", ...goods, quantity: 30 },
    { type: "stock.issue", ...goods, quantity: 12 },
    { type: "stock.release", reservation: "r" },
  ]);
  await openTab("History");
  assert.match(await findRow("Release reservation").innerText(), /18 × rice/);
});

test("Escape keeps a filled Send dialog", EXPECTED_FAILURE, async () => {
  await openConsole([buildReceive(device.site, "rice", 100)]);
  await openTab("Waybills");
  await findButton(page, "Send a waybill").tap();
  await page.getByLabel("Send: rice").fill("40");
  await page.keyboard.press("Escape");
  assert.equal(await page.locator("dialog[open]").count(), 1);
});

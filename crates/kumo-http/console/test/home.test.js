// A clerk's jobs from the home screen.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  buildIssue,
  buildReceive,
  device,
  fillAndSave,
  findButton,
  hub,
  page,
  RULES_VERSION,
  saveScreenshot,
  startFixture,
  stopFixture,
  waitForConvergence,
  waitForWrite,
  writeConcurrently,
} from "./support.js";

const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 7 };
const MIN_TILE_PIXELS = 140;

before(async () => {
  await startFixture();
  hub.writeConfirmed([buildReceive(device.site, "rice", 100), buildReceive("depot", "soap", 100)]);
  await waitForConvergence();
  await page.goto(device.runCommand(["console"]).url);
});
after(stopFixture);

function readStock() {
  return device
    .listStock()
    .filter((row) => row.startsWith(device.site))
    .join(", ")
    .replaceAll(`${device.site}/`, "");
}

test("the console opens with four large jobs, which fit a tablet without scrolling", async () => {
  await page.locator(".job").first().waitFor();
  assert.deepEqual(await page.locator(".job strong").allTextContents(), ["Issue", "Receive", "Count", "Order"]);
  assert.deepEqual(await page.locator("nav a").allTextContents(), ["Home", "All pages"]);
  for (const [width, height] of [
    [600, 960],
    [960, 600],
    [1024, 768],
  ]) {
    await page.setViewportSize({ width, height });
    for (const tile of await page.locator(".job").all()) {
      const box = await tile.boundingBox();
      assert.ok(
        box && Math.min(box.width, box.height) >= MIN_TILE_PIXELS && box.y + box.height <= height,
        JSON.stringify(box),
      );
    }
  }
});

test("a clerk issues, receives, counts and orders at the device's site", NEWEST_RULES_ONLY, async () => {
  const lines = [{ item: "soap", quantity: 30 }];
  hub.writeConfirmed([
    { type: "shipment.dispatch", shipment: "WB-1", from: "depot", to: device.site, lines },
    {
      type: "shipment.dispatch",
      shipment: "WB-2",
      from: device.site,
      to: "depot",
      lines: [{ item: "rice", quantity: 5 }],
    },
  ]);
  await waitForConvergence();
  await hub.stop();
  await findButton(page, "Issue").tap();
  // A scanner types into the focused field, and ends with Enter.
  await page.locator("dialog [name=item]:focus").waitFor();
  await page.keyboard.type("rice\n15");
  await findButton(page, "Save").tap();
  await waitForWrite("Issue 15 × rice");
  await findButton(page, "Receive").tap();
  await page.locator("dialog tr", { hasText: "WB-1" }).waitFor();
  assert.equal(await page.locator("dialog tbody tr").count(), 1);
  await saveScreenshot("receive");
  await findButton(page.locator("dialog"), "Receive").tap();
  await page.getByLabel("Arrived: soap").fill("28");
  await findButton(page, "Save").tap();
  await waitForWrite("Receive 28 × soap");
  await findButton(page, "Receive").tap();
  await fillAndSave(page, "Goods without a waybill", { item: "rice", quantity: "7" });
  await waitForWrite("Receive 7 × rice");
  assert.equal(readStock(), "rice: 87, soap: 28");
  await findButton(page, "Count").tap();
  await page.getByLabel("Counted: rice").fill("86");
  await findButton(page, "Review").tap();
  await findButton(page, "Save").tap();
  await waitForWrite("Count 1 lot");
  assert.equal(readStock(), "rice: 86, soap: 28");
  await findButton(page, "Order").tap();
  await page.getByLabel("Order: rice").fill("200");
  await page.locator("dialog [name=from]").fill("depot");
  await findButton(page, "Save").tap();
  await waitForWrite("Order 200 × rice from depot");
  assert.equal(await page.locator("dialog[open]").count(), 0);
  await saveScreenshot("console", true);
  await hub.start();
  await waitForConvergence();
});

test("the other pages are one level down, and a conflict appears on the home screen", async () => {
  await writeConcurrently([buildIssue("depot", "soap", 60)], [buildIssue("depot", "soap", 60)]);
  await page.getByRole("link", { name: "Conflicts (1)" }).tap();
  await findButton(page, "Record the movement").waitFor();
  await page.getByRole("link", { name: "Home" }).tap();
  await page.getByRole("link", { name: "All pages" }).tap();
  await findButton(page, "Receive stock").waitFor();
});

// Counts that are saved late, twice or concurrently.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { restartDevice, waitForAlert } from "./interruptions.js";
import {
  advanceClocks,
  buildIssue,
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
  waitUntil,
} from "./support.js";

const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 5 };
const RULES_6_ONLY = { skip: RULES_VERSION < 6 };

beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive(device.site, "rice", 974)]);
});
afterEach(stopFixture);

/** @param {number} counted */
function buildCount(counted) {
  return { type: "stock.count", site: device.site, item: "rice", counted };
}

async function openSheet() {
  await openTab("Stocktake");
  await findButton(page, "Count on this screen").tap();
  await page.getByLabel("Counted: rice").waitFor();
}

/** @param {string} figure */
async function reviewFigure(figure) {
  await page.getByLabel("Counted: rice").fill(figure);
  await findButton(page, "Review").tap();
  await page.getByText("Review the stocktake").waitFor();
}

/** @param {number} quantity */
function waitForExactRow(quantity) {
  return waitUntil(() => {
    const [row] = hub.runCommand(["stock"]).items;
    return row.quantity === quantity && !row.needs_recount;
  });
}

test("a figure includes the movements between the opening of its sheet and its entry", RULES_6_ONLY, async () => {
  await openSheet();
  await advanceClocks(60);
  hub.writeConfirmed([buildIssue(device.site, "rice", 74)]);
  await waitForConvergence();
  await advanceClocks(1800);
  await reviewFigure("900");
  await findButton(page, "Save").tap();
  await waitForWrite("Count 1 lot");
  assert.deepEqual(device.listStock(), [`${device.site}/rice: 900`]);
  await waitForConvergence();
  await waitForExactRow(900);
});

test("a count that is saved long after its entry keeps the movements in between", RULES_6_ONLY, async () => {
  await advanceClocks(3600);
  await findButton(findRow("rice"), "Count").tap();
  await page.locator("dialog [name=counted]").fill("970");
  await advanceClocks(1800);
  hub.writeConfirmed([buildIssue(device.site, "rice", 70)]);
  await advanceClocks(1800);
  await waitForConvergence();
  await findButton(page, "Save").tap();
  await waitForWrite("Count 970");
  await waitForConvergence();
  await waitForExactRow(900);
});

test("a review that another device has saved meanwhile adds its variance once", RULES_6_ONLY, async () => {
  await openSheet();
  await reviewFigure("900");
  hub.writeConfirmed([buildCount(900)]);
  await waitForConvergence();
  await findButton(page, "Save").tap();
  await waitForWrite("Count 1 lot");
  assert.deepEqual(device.listStock(), [`${device.site}/rice: 900`]);
});

test("a count of a row that another clerk has counted meanwhile adds no variance", RULES_6_ONLY, async () => {
  await findButton(findRow("rice"), "Count").tap();
  await page.locator("dialog [name=counted]").fill("900");
  hub.writeConfirmed([buildCount(900)]);
  await waitForConvergence();
  await findButton(page, "Save").tap();
  await waitForAlert("someone else counted this stock meanwhile");
  assert.deepEqual(device.listStock(), [`${device.site}/rice: 900`]);
});

test("the review of a skipped figure does not say that it equals the ledger", NEWEST_RULES_ONLY, async () => {
  await openSheet();
  device.writeConfirmed([buildCount(900)]);
  await reviewFigure("950");
  const text = await page.locator("dialog").last().innerText();
  assert.match(text, /1 lot is skipped.*new sheet/);
  assert.doesNotMatch(text, /No figure differs/);
});

test("the conflict of two counts offers no movement", NEWEST_RULES_ONLY, async () => {
  // A hub without the writer role reconciles nothing, so the conflict stays open.
  await hub.stop();
  device.writeTentative([buildCount(800)]);
  await device.stop();
  await hub.start();
  hub.writeConfirmed([buildCount(900)]);
  hub.runCommand([
    "member",
    "add",
    hub.runCommand(["status"]).public_key,
    "--name",
    hub.name,
    "--role=admin",
    "--role=confirmer",
  ]);
  await restartDevice();
  await waitForConvergence();
  await openTab("Conflicts");
  await findButton(page, "Close without a change").waitFor();
  assert.equal(await findButton(page, "Record the movement").count(), 0);
});

test("a barcode that the catalogue lacks needs a confirmation as a quantity", NEWEST_RULES_ONLY, async () => {
  await fillAndSave(page, "Receive stock", { item: "rice", quantity: "96385074" });
  await waitForAlert("96385074 looks like a barcode");
  await page.keyboard.press("Escape");
  await openSheet();
  await reviewFigure("4006381333931");
  await findButton(page, "Save").tap();
  await waitForAlert("4006381333931 looks like a barcode");
});

test("the messages about a file have no JSON and no UTC time", NEWEST_RULES_ONLY, async () => {
  await openTab("Stocktake");
  await findButton(page, "Upload a filled sheet").tap();
  for (const [content, text] of [
    ["shelf,amount\nA,1", "lacks the columns “item”; it needs"],
    [`site,item,counted,counted_at\n${device.site},rice,1,2099-01-15T12:00:00Z`, "Jan 2099"],
  ]) {
    await page.locator("[type=file]").setInputFiles({ name: "file", mimeType: "", buffer: Buffer.from(content) });
    await waitForAlert(text);
    assert.doesNotMatch(await page.getByRole("alert").innerText(), /\[|\dZ/);
  }
});

// The forms with many lines or derived values save once after a lost response, and a clerk's session can end at any time.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { after, before, test } from "node:test";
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
  waitForWrite,
} from "./support.js";

/** Their names do not compress, so that a waybill of them has two codes. */
const LOTS = Array.from({ length: 20 }, (_, index) => createHash("sha256").update(String(index)).digest("hex")).sort();
const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 5 };

before(async () => {
  await startFixture();
  await openConsole([
    buildReceive("south", "salt", 1),
    ...LOTS.map((lot) => ({ ...buildReceive(device.site, "rice", 10), lot })),
  ]);
});
after(stopFixture);

const findDialog = () => page.locator("dialog[open]").last();

/** @param {string} site */
function sumRice(site) {
  return device
    .runCommand(["stock", "--site", site, "--item", "rice"])
    .items.reduce((/** @type {number} */ sum, /** @type {any} */ row) => sum + row.quantity, 0);
}

/** Presses the button `label`, loses the response to its write, and retries. */
async function saveTwice(label = "Save") {
  await page.route(/\/v1\/operations(\?|$)/, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await findButton(findDialog(), label).tap();
  const doubt = page.getByText("may or may not be saved");
  await doubt.waitFor();
  await findButton(findDialog(), "Save").tap();
  await findButton(page, "Save").waitFor({ state: "detached" });
}

test("a retried issue keeps the lots that its first attempt emptied", NEWEST_RULES_ONLY, async () => {
  await findButton(page, "Issue stock").tap();
  await findDialog().getByLabel("Item").fill("rice");
  await findDialog().getByLabel("Quantity").fill("14");
  await findButton(page, "Save").tap();
  await saveTwice("Issue these lots");
  assert.equal(sumRice(device.site), 186);
});

test("a retried amendment changes one line of a batch once", NEWEST_RULES_ONLY, async () => {
  await findButton(findRow("rice").first(), "Card").tap();
  await findButton(page, "Amend").first().tap();
  await page.getByLabel("Right quantity").fill("1");
  await saveTwice();
  assert.equal(sumRice(device.site), 189);
  await findButton(page, "Close").tap();
});

test(
  "a retried dispatch has one waybill, whose two codes give a partial receipt, and the rest is returned",
  NEWEST_RULES_ONLY,
  async () => {
    await openTab("Waybills");
    await findButton(page, "Send a waybill").tap();
    await page.getByLabel("To site").fill("south");
    for (const lot of LOTS.slice(1)) await page.getByLabel(lot).fill("2");
    await saveTwice();
    const codes = (await page.locator("[name=codes]").inputValue()).split(" ");
    assert.deepEqual([codes.length, sumRice(device.site)], [2, 151]);
    await findButton(page, "Close").tap();
    await findButton(page, "Receive a waybill").tap();
    await page.keyboard.insertText(codes[1]);
    await page.getByText("Scan number 1.").waitFor();
    await page.keyboard.insertText(codes[0].replace(/.{9}9$/, "9"));
    await page.getByText("incomplete or misread").waitFor();
    await page.keyboard.insertText(codes[0]);
    await page.getByLabel(LOTS[1]).fill("0");
    await findButton(page, "Save").tap();
    await page.getByText("not this device's site").waitFor();
    await saveTwice("Continue anyway");
    await findButton(findRow(/^(?!.*more).*2 × rice/), "Return").tap();
    await saveTwice();
    assert.deepEqual([sumRice(device.site), sumRice("south"), device.runCommand(["losses"]).items], [153, 36, []]);
  },
);

test("a stocktake asks for the PIN again after a restart, and its retry counts once", NEWEST_RULES_ONLY, async () => {
  device.runCommand(["account", "add", "clerk-1", "--scope", "clerk"], "4711");
  const enterPin = async () => {
    await page.getByLabel("PIN").fill("4711");
    await page.getByLabel("PIN").press("Enter");
  };
  await findButton(page, "Sign in").tap();
  await enterPin();
  await openTab("Stocktake");
  await findButton(page, "Count on this screen").tap();
  await page.getByLabel(LOTS[2]).fill("5");
  await device.stop();
  await device.start("--peer", hub.listenAddress);
  await findButton(page, "Review").tap();
  await findButton(page, "Save").tap();
  await page.getByLabel("PIN").fill("4711");
  await saveTwice("Continue");
  await waitForWrite("Count 1 lot at");
  assert.equal(sumRice(device.site), 150);
  assert.equal(
    device.runCommand(["stock-card", "--site", device.site, "--item", "rice"]).items.at(-1).operator,
    "clerk-1",
  );
});

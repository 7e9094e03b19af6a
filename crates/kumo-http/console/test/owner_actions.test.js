// An old link, another spelling of a lot, or a mistyped site does not spoil an owner's action.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { waitForAlert } from "./interruptions.js";
import {
  buildReceive,
  device,
  fillAndSave,
  findButton,
  findRow,
  hub,
  openConsole,
  openLink,
  openTab,
  page,
  RULES_VERSION,
  startFixture,
  stopFixture,
  switchConsole,
  waitForWrite,
} from "./support.js";

const skip = RULES_VERSION < 6;
const LOT = { item: "rice", lot: "L 14" };

beforeEach(async () => {
  await startFixture();
  await openConsole([
    { ...buildReceive(hub.site, "rice", 10), ...LOT },
    { type: "lot.set", ...LOT, expires_on: "2090-01-01" },
  ]);
});
afterEach(stopFixture);

for (const usesLink of [true, false]) {
  const address = usesLink ? "its ended link" : "its plain address";
  test(`clerks can sign in after a PIN browser has opened ${address}`, { skip }, async () => {
    const url = usesLink ? device.runCommand(["console"]).url : page.url();
    await device.sendRequest("POST", "/v1/accounts", { name: "Mary", scope: "clerk", pin: "1234" });
    await openTab("People");
    await fillAndSave(page, "Require a PIN in this browser", {});
    await page.getByText("This browser now needs a PIN").waitFor();
    await page.goto("about:blank");
    await openLink(url);
    const stockButton = findButton(page, "Receive stock");
    await stockButton.or(page.getByText("This token is wrong")).waitFor();
    assert.ok(await stockButton.isVisible(), "the browser has lost its shared token");
  });
}

for (const [spelling, lot] of Object.entries({ "two spaces": "L  14", "U+00A0": "L\u00a014", "one space": "L 14" })) {
  test(`an admin's receipt keeps the date of a lot that is typed with ${spelling}`, { skip }, async () => {
    await switchConsole(hub);
    await fillAndSave(page, "Receive stock", { item: "rice", lot, quantity: "5", expires_on: "2099-01-01" });
    await page.waitForFunction(() => document.querySelector("dialog [role=alert]")?.textContent !== "");
    const { items } = await hub.sendRequest("GET", "/v1/lots");
    assert.deepEqual(items, [{ ...LOT, expires_on: "2090-01-01", held: false }]);
  });
}

for (const hasCatalogue of [false, true]) {
  const subject = `an invitation ${hasCatalogue ? "with" : "without"} a catalogue`;
  test(`${subject} does not accept an unknown site`, { skip }, async () => {
    if (hasCatalogue) hub.writeConfirmed([{ type: "site.set", site: hub.site, name: "Main warehouse" }]);
    await switchConsole(hub);
    await openTab("People");
    await fillAndSave(page, "Invite a device", { name: "truck-2", device_site: "hbu" });
    await page.locator("dialog [role=alert]:not(:empty), dialog .invitation").waitFor();
    assert.equal(await page.locator("dialog .invitation").count(), 0);
  });
}

test("an invitation and a write accept a site's name in the catalogue", { skip }, async () => {
  hub.writeConfirmed([{ type: "site.set", site: hub.site, name: "Main warehouse" }]);
  await switchConsole(hub);
  await fillAndSave(page, "Receive stock", { site: "Main warehouse", ...LOT, quantity: "1" });
  await waitForWrite("Receive 1 × rice (lot L 14) at hub");
  await openTab("People");
  await fillAndSave(page, "Invite a device", { name: "truck-2", device_site: "main warehouse" });
  await page.locator("dialog .invitation").waitFor();
});

test("a held lot that is received in another letter case asks first, and stays on hold", { skip }, async () => {
  hub.writeConfirmed([{ type: "lot.hold", hold: "recall", ...LOT }]);
  await switchConsole(hub);
  await fillAndSave(page, "Receive stock", { item: "rice", lot: "l 14", quantity: "5" });
  await waitForAlert("knows the lot “L 14”");
  await findButton(page, "Continue anyway").tap();
  await fillAndSave(findRow(/lot l 14/, "on hold"), "Issue", { quantity: "1" });
  await waitForAlert("on hold, spelled");
});

test("a hold of an unknown lot follows the suggestions, and does not claim to stop goods", { skip }, async () => {
  await switchConsole(hub);
  await openTab("Lots");
  await findButton(page, "Trace or recall a lot").tap();
  await page.locator("dialog [name=item]").fill("rice");
  await page.locator("dialog [name=lot]").fill("L 41");
  await findButton(page.locator("dialog"), "Trace").tap();
  await waitForAlert("Check the spelling");
  const labels = await page.locator("dialog button").allInnerTexts();
  assert.deepEqual(labels.slice(-2), ["Trace rice (lot L 14)", "Hold at every site"]);
  await fillAndSave(page, "Hold at every site", {});
  await findButton(page, "Continue anyway").tap();
  await page.getByText("stops no known goods").waitFor();
});

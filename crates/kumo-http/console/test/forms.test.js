// Forms complete and check names, and accept what the API accepts.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  openConsole,
  openTab,
  page,
  startFixture,
  stopFixture,
  submitDialog,
  typeValues,
  waitForWrite,
} from "./support.js";

before(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "insulin", 100), buildReceive("south", "rice", 5)]);
});
afterEach(() => page.reload());
after(stopFixture);

test("a part of an item's name does not become an item", async () => {
  await typeValues("#filter", { site: "north", item: "insu" });
  await findButton(page, "Receive stock").tap();
  assert.equal(await page.locator("dialog [name=item]").inputValue(), "");
  await typeValues("dialog", { item: "insu", quantity: "5" });
  await findButton(page, "Save").tap();
  await findButton(page, "Use “insulin”").tap();
  await waitForWrite("Receive 5 × insulin");
  assert.deepEqual(device.listStock(), ["north/insulin: 105", "south/rice: 5"]);
});

test("the site filter completes the names of sites", async () => {
  await findRow("insulin").waitFor();
  const listOptions = (/** @type {HTMLInputElement} */ input) =>
    [...(input.list?.options ?? [])].map(({ value }) => value);
  assert.deepEqual(await page.locator("#filter [name=site]").evaluate(listOptions), ["north", "south"]);
});

test("goods cannot be sent to their own site", async () => {
  await submitDialog(findRow("insulin"), "Send", { quantity: "1", to: "north" });
  await page.getByText("both the source and the destination").waitFor();
  assert.deepEqual(device.runCommand(["handoffs"]).items, []);
});

test("a row's buttons stay on a tablet's screen with large text", async () => {
  await findRow("insulin").waitFor();
  await page.evaluate(() => document.documentElement.style.setProperty("font-size", "26px"));
  const box = await findButton(findRow("insulin"), "Card").boundingBox();
  assert.ok(box && box.x + box.width <= 1024, JSON.stringify(box));
});

test("an unlisted waybill can be accepted with nothing", async () => {
  await openTab("Handoffs");
  const values = { handoff: "W", from: "south", to: "north", item: "rice", quantity: "0" };
  await submitDialog(page, "Accept an unlisted waybill", values);
  await waitForWrite(/Accept.* 0 × rice/);
});

test("a device does not call a hub unknown that it reaches through a relay", async () => {
  // The fixture has no relay, so the response is edited to what a device behind one gets.
  await page.route("**/v1/fleet?*", async (route) => {
    const json = await (await route.fetch()).json();
    const unknownContact = { connected: null, last_contact_ms: null, seconds_since_contact: null };
    await route.fulfill({ json: { ...json, items: [{ ...json.items[0], ...unknownContact }] } });
  });
  await openTab("Fleet");
  await findRow("hub", "In contact", "Through other nodes").waitFor();
  await page.unrouteAll({ behavior: "wait" });
});

// Invitations, and the console with a substitute for the Android app's bridge.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  buildReceive,
  device,
  findButton,
  hub,
  openConsole,
  openTab,
  page,
  saveScreenshot,
  startFixture,
  stopFixture,
  switchConsole,
} from "./support.js";

before(startFixture);
after(stopFixture);

test("only an admin invites, and the QR code has the link", async () => {
  await openConsole([buildReceive(device.site, "रोटी", 5), buildReceive("hub", "rice", 1)]);
  await openTab("People");
  await findButton(page, "Add a clerk").waitFor();
  assert.equal(await findButton(page, "Invite a device").count(), 0);
  await switchConsole(hub);
  await openTab("People");
  await findButton(page, "Invite a device").tap();
  await page.locator("dialog [name=name]").fill("tablet-7");
  await page.locator("dialog [name=device_site]").fill("camp é&1");
  // The site is new, so the console asks.
  page.once("dialog", (question) => question.accept());
  await findButton(page.locator("dialog"), "Save").tap();
  const link = await page.getByLabel("Link for the Android app").inputValue();
  assert.equal(link, `kumo://join?site=camp+%C3%A9%261&token=${await page.getByLabel("Token for").inputValue()}`);
  const photo = await page.getByAltText("QR code").screenshot();
  await saveScreenshot("invitation");
  const codes = await page.evaluate(
    async ({ path, bytes }) => (await import(path)).readPhoto(new Blob([new Uint8Array(bytes)])),
    { path: "/console/receiving.js", bytes: [...photo] },
  );
  assert.equal(codes, link);
});

test("the app supplies the token, and gets downloads and printouts", async () => {
  await switchConsole(device);
  const token = await page.evaluate(() => localStorage.getItem("kumo.token"));
  await page.addInitScript((token) => {
    localStorage.clear();
    const items = new Map([["kumo.token", token]]);
    Reflect.set(window, "kumoApp", {
      getItem: items.get.bind(items),
      setItem: items.set.bind(items),
      saveFile: (/** @type {string[]} */ ...file) => Reflect.set(window, "savedFile", file),
      print: () => Reflect.set(window, "printedText", document.getElementById("printout")?.textContent),
    });
  }, token);
  await page.reload();
  await openTab("Stocktake");
  await findButton(page, "Download the sheet").tap();
  const readVariable = async (/** @type {string} */ name) =>
    (await page.waitForFunction((name) => Reflect.get(window, name), name)).jsonValue();
  const [fileName, base64] = await readVariable("savedFile");
  assert.equal(fileName, `stocktake ${device.site}.csv`);
  assert.match(Buffer.from(base64, "base64").toString(), /रोटी/);

  await openTab("Waybills");
  await findButton(page, "Send a waybill").tap();
  await page.getByLabel("To site").fill("hub");
  await page.getByLabel(/Send: .*रोटी/).fill("2");
  await findButton(page.locator("dialog"), "Save").tap();
  await findButton(page.locator("dialog"), "Print").tap();
  assert.match(await readVariable("printedText"), /रोटी/);
  await page.keyboard.press("Escape");

  device.runCommand(["account", "add", "clerk-1", "--scope", "clerk"], "4711");
  await openTab("People");
  await findButton(page, "Require a PIN in this browser").tap();
  await findButton(page.locator("dialog"), "Save").tap();
  await page.getByText("now needs a PIN").waitFor();
  assert.notEqual(await page.evaluate(() => Reflect.get(window, "kumoApp").getItem("kumo.token")), token);
  assert.equal(await page.evaluate(() => localStorage.getItem("kumo.token")), null);
});

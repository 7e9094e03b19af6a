// An admin enrols a camp from a file, and a device shows the key of a backup.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { readMessages } from "./messages.js";
import {
  buildReceive,
  device,
  findButton,
  hub,
  openConsole,
  openTab,
  page,
  RULES_VERSION,
  saveScreenshot,
  startFixture,
  stopFixture,
  switchConsole,
} from "./support.js";

const skip = RULES_VERSION < 7;
const CONTENT = "\ufeffDevice;Site;Site name\r\n\r\ntablet-1;camp-9;<i>Camp 9\r\ntablet-2;camp-9;\r\n";

beforeEach(startFixture);
afterEach(stopFixture);

/** @param {string} content */
function selectFile(content) {
  return page
    .locator("dialog [type=file]")
    .setInputFiles({ name: "camp.csv", mimeType: "text/csv", buffer: Buffer.from(content) });
}

for (const language of ["en", "ar"]) {
  test(`a file gives a sheet of invitations in ${language}, and a bad row changes nothing`, { skip }, async () => {
    const messages = readMessages(language);
    await page.addInitScript((code) => location.host && localStorage.setItem("kumo.language", code), language);
    await switchConsole(hub);
    await page.locator("nav a").first().waitFor();
    await page.evaluate(() => {
      location.hash = "people";
    });
    await findButton(page, messages.get("enrolment:title")).tap();
    await selectFile(`${CONTENT}hub;camp-9;\r\n`);
    await page.locator("dialog [role=alert]", { hasText: "row 5" }).waitFor();
    await selectFile(CONTENT);
    await page.locator("dialog tr", { hasText: "tablet-2" }).waitFor();
    await saveScreenshot(`enrolment-${language}`);
    assert.deepEqual(hub.runCommand(["sites"]).items, []);
    await findButton(page, messages.get("enrolment:save")).tap();
    const sheet = page.locator("dialog .waybill", { hasText: messages.get("enrolment:sheet.advice") });
    const token = await sheet
      .locator(".slip", { hasText: /tablet-2.*<i>Camp 9/ })
      .locator("code")
      .innerText();
    assert.equal(await sheet.locator("svg").count(), 2);
    await saveScreenshot(`invitation-sheet-${language}`);

    const tablet = Object.assign(Object.create(device), {
      commonArguments: ["--json", "--data-dir", `${device.dataDirectory}-new`],
    });
    assert.equal(tablet.runCommand(["join", token, "--no-discovery", "--listen", "127.0.0.1:0"]).name, "tablet-2");
    const [{ member, sites }] = hub.runCommand(["site-rights"]).items;
    assert.deepEqual([member, sites], ["tablet-2", ["camp-9"]]);
  });
}

test("a device shows the key of a backup without any hub", { skip }, async () => {
  await openConsole([buildReceive(device.site, "rice", 1)]);
  const path = `${hub.dataDirectory}.kumo`;
  hub.runCommand(["bundle", "export", path]);
  const { key } = hub.runCommand(["bundle", "key", path]);
  await hub.stop();
  await openTab("People");
  await findButton(page, "Key of a backup").tap();
  await page.locator("dialog [type=file]").setInputFiles(path);
  assert.equal(await page.locator("dialog code").innerText(), key);
});

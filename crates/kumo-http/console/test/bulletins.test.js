// A device whose download takes minutes shows a hub's decisions and recalls at once.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { afterEach, beforeEach, test } from "node:test";
import {
  buildReceive,
  device,
  fillAndSave,
  findButton,
  findRow,
  hub,
  isolateNodes,
  openConsole,
  openTab,
  page,
  startCluster,
  stopFixture,
  switchConsole,
  waitForWrite,
  waitUntil,
} from "./support.js";

/** @type {typeof device} */
let otherDevice;

beforeEach(async () => {
  otherDevice = await startCluster("--links", "field", "--uplink", "kbit=256,rtt_ms=50,loss_percent=0");
});
afterEach(stopFixture);

test("a lagging device shows a lost claim as decided, and lists a recall", async () => {
  await openConsole([buildReceive(device.site, "rice", 5), { ...buildReceive(device.site, "oil", 5), lot: "A" }]);
  const buildPhoto = (/** @type {number} */ index) => ({
    type: "kv.put",
    key: `photo/${index}`,
    value: randomBytes(45 << 10).toString("base64"),
  });
  for (let start = 0; start < 240; start += 20)
    hub.writeConfirmed(Array.from({ length: 20 }, (_, offset) => buildPhoto(start + offset)));
  hub.writeConfirmed([
    { type: "stock.issue", site: device.site, item: "rice", quantity: 5 },
    { type: "lot.hold", hold: "recall", item: "oil", lot: "A" },
  ]);
  await page.locator("#notice", { hasText: 'set aside lot "A" of "oil"' }).waitFor();
  await page.locator("#connection", { hasText: "entries behind the hubs" }).waitFor();
  await findRow("oil").getByText("on hold").waitFor();
  await fillAndSave(findRow("rice"), "Reserve", { quantity: "2" });
  await waitForWrite("decided");
  assert.match(await page.locator("#writes tbody tr").innerText(), /rejected/);
  await openTab("Lots");
  await findRow("oil").waitFor();
});

test("an admin sees which site has not received a recall", async () => {
  await waitUntil(() =>
    hub.runCommand(["fleet"]).items.some((/** @type {{site: string}} */ row) => row.site === otherDevice.site),
  );
  isolateNodes(otherDevice);
  await openConsole([{ type: "lot.hold", hold: "recall", item: "oil", lot: "A" }]);
  await switchConsole(hub);
  await openTab("Lots");
  await findButton(findRow("oil"), "Who has it").click();
  const row = page.locator("dialog tbody tr", { hasText: otherDevice.name });
  assert.match(await row.innerText(), new RegExp(`${otherDevice.site}\\s+0 of 1`));
});

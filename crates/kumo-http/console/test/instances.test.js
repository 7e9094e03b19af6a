// An action applies only to the handoff, task or reservation that its row showed.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  openConsole,
  openTab,
  page,
  startFixture,
  stopFixture,
  submitDialog,
  typeValues,
  waitForConvergence,
  waitForWrite,
} from "./support.js";

beforeEach(startFixture);
afterEach(stopFixture);

async function expectRejectedSave() {
  await waitForConvergence();
  const [response] = await Promise.all([page.waitForResponse("**/v1/operations"), findButton(page, "Save").tap()]);
  assert.equal(response.status(), 409);
  await page.getByText("Not saved: it no longer exists").waitFor();
  await findButton(page, "Cancel").tap();
}

test("a dialog does not accept a later handoff with the same name", async () => {
  const offer = { type: "handoff.offer", handoff: "h", from: "north", to: "south", item: "rice", quantity: 3 };
  await openConsole([buildReceive("north", "rice", 10), offer]);
  await openTab("Handoffs");
  await findButton(findRow("rice"), "Accept").tap();
  hub.writeConfirmed([{ type: "handoff.accept", handoff: "h" }, offer]);
  await expectRejectedSave();
  assert.deepEqual(device.listStock(), ["north/rice: 4", "south/rice: 3"]);
  await submitDialog(findRow("rice"), "Accept", {});
  await waitForWrite(/Accept handoff.*confirmed/);
});

test("a dialog does not complete a later task with the same name", async () => {
  const operations = [
    { type: "task.create", task: "t", site: "north", title: "Unload" },
    { type: "task.handoff", task: "t", to: device.name },
  ];
  await openConsole(operations);
  await openTab("Tasks");
  await findButton(findRow("Unload"), "Complete").tap();
  hub.writeConfirmed([{ type: "task.complete", task: "t" }, ...operations]);
  await expectRejectedSave();
  assert.equal(device.runCommand(["tasks"]).items.length, 1);
});

test("a dialog does not issue from a reservation that a merge substituted", async () => {
  const reservation = {
    type: "stock.reserve",
    reservation: "r",
    site: "north",
    item: "rice",
    quantity: 2,
    holder: device.name,
  };
  await openConsole([buildReceive("north", "rice", 10)]);
  await hub.stop();
  device.writeTentative([reservation]);
  await openTab("Reservations");
  await findButton(findRow("rice", device.name), "Issue").tap();
  await typeValues("dialog", { quantity: "1" });
  await device.stop();
  await hub.start();
  hub.writeConfirmed([reservation]);
  await device.start("--peer", hub.listenAddress);
  await expectRejectedSave();
  assert.deepEqual(device.listStock(), ["north/rice: 10"]);
});

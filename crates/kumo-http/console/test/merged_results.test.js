// What the console offers or shows holds after a merge or a retry.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { restartDevice, waitForAlert, waitForBanner } from "./interruptions.js";
import {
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
  writeConcurrently,
} from "./support.js";

const skip = RULES_VERSION < 6;

beforeEach(startFixture);
afterEach(stopFixture);

for (const isAmended of [true, false]) {
  const subject = `a reservation ${isAmended ? "with a tentative" : "without an"} amendment`;
  test(`no merge rejects an issue of the guaranteed figure of ${subject}`, { skip }, async () => {
    const goods = { site: device.site, item: "rice" };
    await openConsole([
      buildReceive(device.site, "rice", 100),
      { type: "stock.reserve", reservation: "r", holder: device.name, ...goods, quantity: 50 },
    ]);
    // 4 have left, and the clerk has typed 40.
    const { id } = await device.sendRequest("POST", "/v1/operations?wait=confirmed", {
      ...buildIssue(device.site, "rice", 40),
      reservation: "r",
    });
    await hub.stop();
    if (isAmended) device.writeTentative([{ type: "entry.amend", id, item: "rice", quantity: 4 }]);
    await openTab("Reservations");
    const figure = await findRow("rice", isAmended ? "46" : "10")
      .locator(".figure")
      .innerText();
    const quantity = figure.match(/(\d+) (guaranteed|confirmed)/)?.[1] ?? "";
    await fillAndSave(findRow("rice"), "Issue", { quantity });
    await waitForWrite("Issue");
    await device.stop();
    await hub.start();
    hub.writeConfirmed([{ type: "stock.count", ...goods, counted: 96 }, buildIssue(device.site, "rice", 86)]);
    await restartDevice();
    await waitForConvergence();
    assert.equal(hub.runCommand(["conflicts"]).items.length, 0, `the issue of "${figure}" is rejected`);
  });
}

for (const tab of ["Waybills", "Handoffs"]) {
  test(`a receipt from the ${tab} page that lost to a return can be recorded`, { skip }, async () => {
    const shipment = { shipment: "WB-1", from: "north", to: device.site };
    const lines = [{ item: "rice", quantity: 100 }];
    await openConsole([buildReceive("north", "rice", 100), { type: "shipment.dispatch", ...shipment, lines }]);
    const [cancellation, acceptance] =
      tab === "Handoffs"
        ? ["handoff.cancel", "handoff.accept"].map((type) => ({ type, handoff: "WB-1" }))
        : ["north", device.site].map((site) => ({
            type: "shipment.receive",
            ...shipment,
            site,
            lines: [{ ...lines[0], expected: 100 }],
          }));
    await writeConcurrently([cancellation], [acceptance]);
    await openTab("Conflicts");
    await findButton(page, "Record the movement").waitFor();
    if ((await page.getByRole("button", { name: "The goods did arrive" }).count()) > 0) {
      await fillAndSave(page, "The goods did arrive: reverse the cancellation", {});
      await waitForWrite("Reverse");
      await waitForConvergence();
      await page.reload();
    }
    await findButton(page, "Record the movement").tap();
    await waitForWrite("Record the movement");
    await waitForConvergence();
    assert.deepEqual(
      hub.listStock().filter((row) => !row.endsWith(": 0")),
      [`${device.site}/rice: 100`],
    );
  });
}

for (const usesBanner of [true, false]) {
  const retry = usesBanner ? "the banner's Retry" : "Save";
  test(`a stocktake that is saved by ${retry} leaves no figure on the next sheet`, { skip }, async () => {
    await openConsole([buildReceive(device.site, "rice", 100)]);
    await openTab("Stocktake");
    await findButton(page, "Count on this screen").tap();
    await page.getByLabel("Counted: rice").fill("90");
    await findButton(page, "Review").tap();
    await page.getByText("Review the stocktake").waitFor();
    await device.stop("SIGKILL");
    await findButton(page, "Save").tap();
    await waitForAlert("may or may not be saved");
    await restartDevice();
    if (usesBanner) await page.reload();
    await findButton(page, usesBanner ? "Retry" : "Save").tap();
    await (usesBanner ? waitForBanner("Saved once") : waitForWrite("Count 1 lot"));
    await findButton(page, "Count on this screen").tap();
    assert.equal(await page.getByLabel("Counted: rice").inputValue(), "");
  });
}

test("what an issue leaves of a tentative amendment is not guaranteed", { skip }, async () => {
  const draw = { ...buildIssue(device.site, "rice", 40), reservation: "r" };
  await openConsole([
    buildReceive(device.site, "rice", 100),
    { type: "stock.reserve", reservation: "r", holder: device.name, site: device.site, item: "rice", quantity: 50 },
  ]);
  const { id } = await device.sendRequest("POST", "/v1/operations?wait=confirmed", draw);
  await hub.stop();
  device.writeTentative([{ type: "entry.amend", id, item: "rice", quantity: 4 }, draw]);
  await openTab("Reservations");
  await findRow("rice", "6 tentative", "10 confirmed").waitFor();
});

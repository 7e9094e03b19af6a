// The console decides expiry by the time of its node and its hubs, whatever the browser's clock says.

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
  openTab,
  page,
  RULES_VERSION,
  startFixture,
  startHub,
  stopFixture,
  waitForStatusPoll,
  waitUntil,
} from "./support.js";

const skip = RULES_VERSION < 6;
const DAY_SECONDS = 86_400;
const SHELF_LIVES_IN_DAYS = { EXPIRED: -10, SOON: 20, LATE: 900 };

beforeEach(startFixture);
afterEach(stopFixture);

/** Gives the tablet, and so its node and its browser, a clock that is `dayOffset` days ahead. With one hub, the node cannot tell which clock is wrong. @param {number} dayOffset */
async function openConsoleWithClock(dayOffset, hasSecondHub = dayOffset > 0) {
  const field = hasSecondHub ? "time_ms" : "hub_time_ms";
  if (hasSecondHub) await startHub("hub-2");
  const getTime = (/** @type {number} */ dayCount) => new Date(Date.now() + dayCount * DAY_SECONDS * 1000);
  await openConsole(
    Object.entries(SHELF_LIVES_IN_DAYS).flatMap(([lot, dayCount]) => [
      { ...buildReceive(device.site, "insulin", 10), lot },
      { type: "lot.set", item: "insulin", lot, expires_on: getTime(dayCount).toISOString().slice(0, 10) },
    ]),
  );
  if (hasSecondHub) {
    // A node never corrects the offset of `PUT /v1/clock`.
    await device.stop();
    await device.start("--peer", hub.listenAddress, `--clock-offset-seconds=${dayOffset * DAY_SECONDS}`);
  } else await device.sendRequest("PUT", "/v1/clock", { offset_seconds: dayOffset * DAY_SECONDS });
  await page.clock.setSystemTime(getTime(dayOffset));
  const isTrueTime = (/** @type {number} */ time) => Math.abs(time - Date.now()) < DAY_SECONDS * 1000;
  await waitUntil(() => isTrueTime(device.runCommand(["status"])[field]));
  await waitForStatusPoll();
}

for (const dayOffset of [-400, 400, 0]) {
  test(`Issue stock proposes the first usable lot with a clock offset of ${dayOffset} days`, { skip }, async () => {
    await openConsoleWithClock(dayOffset);
    await fillAndSave(page, "Issue stock", { item: "insulin", quantity: "5" });
    await waitForAlert("Take 5");
    assert.match(await page.locator("dialog [role=alert]").innerText(), /lot SOON/);
  });

  test(`the Lots page marks exactly the expired lot with a clock offset of ${dayOffset} days`, { skip }, async () => {
    await openConsoleWithClock(dayOffset);
    await openTab("Lots");
    const rows = await page.locator("#page tr", { has: page.locator(".warning") }).allInnerTexts();
    assert.deepEqual(
      rows.map((text) => text.match(/lot (\w+)/)?.[1]),
      ["EXPIRED"],
    );
  });
}

test("a lot that has expired by only one of two clocks is neither proposed nor disposed of", { skip }, async () => {
  await openConsoleWithClock(400, false);
  await openTab("Lots");
  await findRow("lot SOON", "may have expired").waitFor();
  assert.equal(await findButton(findRow("lot SOON"), "Dispose").count(), 0);
  assert.equal(await findButton(findRow("lot EXPIRED"), "Dispose").count(), 1);
  await openTab("Stock");
  await fillAndSave(page, "Issue stock", { item: "insulin", quantity: "5" });
  await waitForAlert("Take 5 × insulin (lot LATE)");
});

test("Time accepts the true time although the browser's clock is behind", { skip }, async () => {
  await openConsoleWithClock(-400);
  await findButton(page, "Issue stock").tap();
  const input = page.locator("dialog [name=occurred_at]");
  for (const dayCount of [-1, 1]) {
    await input.fill(
      new Date(Date.now() + dayCount * DAY_SECONDS * 1000).toLocaleString("sv").replace(" ", "T").slice(0, 16),
    );
    assert.equal(await input.and(page.locator(":valid")).count(), dayCount < 0 ? 1 : 0);
  }
});

// console7: the console decides expiry by the browser's clock, although the node has its hub's time.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { waitForAlert } from "./interruptions.js";
import {
  buildReceive,
  device,
  fillAndSave,
  openConsole,
  openTab,
  page,
  RULES_VERSION,
  startFixture,
  stopFixture,
  waitUntil,
} from "./support.js";

const skip = RULES_VERSION < 6;
const DAY_SECONDS = 86_400;
const SHELF_LIVES_IN_DAYS = { EXPIRED: -10, SOON: 20, LATE: 900 };

beforeEach(startFixture);
afterEach(stopFixture);

/** Gives the tablet, and so its node and its browser, a clock that is `dayOffset` days ahead. @param {number} dayOffset */
async function openConsoleWithClock(dayOffset) {
  const getTime = (/** @type {number} */ dayCount) => new Date(Date.now() + dayCount * DAY_SECONDS * 1000);
  await openConsole(
    Object.entries(SHELF_LIVES_IN_DAYS).flatMap(([lot, dayCount]) => [
      { ...buildReceive(device.site, "insulin", 10), lot },
      { type: "lot.set", item: "insulin", lot, expires_on: getTime(dayCount).toISOString().slice(0, 10) },
    ]),
  );
  await device.sendRequest("PUT", "/v1/clock", { offset_seconds: dayOffset * DAY_SECONDS });
  await page.clock.setSystemTime(getTime(dayOffset));
  await waitUntil(() => dayOffset === 0 || device.runCommand(["status"]).notices.join().includes("its hub's"));
}

for (const dayOffset of [-400, 400, 0]) {
  const options = { skip, todo: dayOffset !== 0 };

  test(`Issue stock proposes the first usable lot with a clock offset of ${dayOffset} days`, options, async () => {
    await openConsoleWithClock(dayOffset);
    await fillAndSave(page, "Issue stock", { item: "insulin", quantity: "5" });
    await waitForAlert("Take 5");
    assert.match(await page.locator("dialog [role=alert]").innerText(), /lot SOON/);
  });

  test(`the Lots page marks exactly the expired lot with a clock offset of ${dayOffset} days`, options, async () => {
    await openConsoleWithClock(dayOffset);
    await openTab("Lots");
    const rows = await page.locator("#page tr", { has: page.locator(".warning") }).allInnerTexts();
    assert.deepEqual(
      rows.map((text) => text.match(/lot (\w+)/)?.[1]),
      ["EXPIRED"],
    );
  });
}

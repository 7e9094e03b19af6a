// The network page and the fleet's health on a hub's console, in both directions of writing.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { readMessages } from "./messages.js";
import {
  buildIssue,
  buildReceive,
  device,
  findButton,
  hub,
  page,
  saveScreenshot,
  startFixture,
  startHub,
  stopFixture,
  switchConsole,
  typeValues,
  waitForConvergence,
  waitUntil,
} from "./support.js";

const DAY_MS = 86_400_000;
const MARKUP = "=<img src=x onerror=alert(1)>";
const VIEWPORTS = { phone: { width: 320, height: 568 }, tablet: { width: 1024, height: 768 } };
const CAMP_COUNT = 12;
let startMs = 0;

/** @param {number} day */
function formatTime(day) {
  return new Date(startMs + day * DAY_MS).toISOString().replace(/\.\d+/, "");
}

/** The site has issued 100 a day for 30 days, and has `quantity` left. @param {string} site @param {string} item @param {number} quantity */
function buildAccount(site, item, quantity) {
  return [
    { ...buildReceive(site, item, 3000 + quantity), occurred_at: formatTime(-40) },
    { ...buildIssue(site, item, 3000), occurred_at: formatTime(-1) },
  ];
}

before(async () => {
  await startFixture();
  // The test runs just after noon, so that it does not span two days.
  const seconds = Math.round((1.5 * DAY_MS - (Date.now() % DAY_MS)) / 1000);
  startMs = Date.now() + seconds * 1000;
  for (const node of [hub, device]) await node.sendRequest("PUT", "/v1/clock", { advance_seconds: seconds });
  const camps = Array.from({ length: CAMP_COUNT }, (_, camp) =>
    ["ORS", "Rice 25 kg", "Soap"].flatMap((item, index) =>
      buildAccount(`Camp ${camp}`, item, 310 + camp * (index + 2) * 90),
    ),
  );
  const lot = { item: "Paracetamol", lot: "A-17" };
  const lines = [{ item: "Soap", quantity: 900 }];
  hub.writeConfirmed([
    ...camps.flat(),
    ...buildAccount(device.site, MARKUP, 0),
    ...buildAccount("مخيم الشمال", lot.item, 250),
    { ...buildReceive("Depot", lot.item, 8000), ...lot },
    { type: "lot.set", ...lot, expires_on: formatTime(10).slice(0, 10) },
    { ...buildReceive("Depot", "Soap", 90_000), occurred_at: formatTime(-40) },
    { type: "shipment.dispatch", shipment: "WB-7", from: "Depot", to: "Camp 1", lines, occurred_at: formatTime(-9) },
  ]);
  await waitForConvergence();
  await switchConsole(hub);
});
after(stopFixture);

/** @param {string} name */
async function openPage(name) {
  await page.locator("#workspace").waitFor();
  await page.evaluate((hash) => Object.assign(location, { hash }) && null, name);
}

/** @param {string} list @param {string[]} texts */
function findLine(list, ...texts) {
  return texts.reduce((rows, hasText) => rows.filter({ hasText }), page.locator(`#network-${list} tbody tr`));
}

/** Checks the page that has the message `key` in each language and size. @param {string} name @param {string} key */
async function checkLayouts(name, key) {
  for (const language of ["ar", "fr", "en"]) {
    await Promise.all([page.waitForEvent("load"), page.locator("#language").selectOption(language)]);
    await page.getByText(readMessages(language).get(key)).first().waitFor();
    for (const [size, viewport] of Object.entries(VIEWPORTS)) {
      await page.setViewportSize(viewport);
      await saveScreenshot(`${name} ${size} ${language}`, true);
      const width = await page.evaluate(() => document.documentElement.scrollWidth);
      assert.ok(width <= viewport.width, `${name} ${size} ${language}`);
    }
    assert.equal(await page.locator("main img").count(), 0);
  }
}

test("one page shows what runs out, what expires unused, what is overdue, and which figures are old", async () => {
  await device.stop();
  await waitUntil(() => hub.runCommand(["health"]).connected_device_count === 0);
  await openPage("network");
  await findLine("sites", device.site, "Last contact").waitFor();
  await findLine("stock_outs", MARKUP, "Today", "Last contact").waitFor();
  await findLine("stock_outs", "Camp 1", "Soap", "Overdue: 900").waitFor();
  await findLine("expiring", "Depot", "A-17", "8,000 of 8,000", "مخيم الشمال", "Could use 400").waitFor();
  await findLine("overdue", "Camp 1", "Depot", "WB-7").waitFor();
  const cells = await findLine("sites", "Camp 2").locator("[class^=shade]").allTextContents();
  assert.deepEqual(cells, ["", "", "3", "", "", ""]);
  await checkLayouts("network", "network:title.sites");
});

test("the page has further lines, exports all of them, and follows its filters", async () => {
  const download = page.waitForEvent("download");
  await findButton(page.locator("#network-stock_outs"), "Download CSV").tap();
  const text = readFileSync(await (await download).path(), "utf8");
  const { stock_out_count: count } = hub.runCommand(["network"]);
  assert.equal(text.trim().split("\n").length, 1 + count);
  assert.ok(text.includes(`"'${MARKUP}"`), text);

  await findButton(page, "Next page").tap();
  await page.locator(".heat-map").waitFor({ state: "detached" });
  assert.equal(await findLine("stock_outs").count(), 15);
  assert.equal(await findLine("stock_outs", MARKUP).count(), 0);

  await typeValues("#filter", { item: "soa", lead_days: "10" });
  await page.locator("#network-overdue", { hasText: "None." }).waitFor();
  await findLine("sites", "Camp 1").first().getByRole("button").tap();
  await findLine("sites", "Camp 2").waitFor({ state: "detached" });
  await findLine("stock_outs", "Soap", "900").waitFor();
  assert.equal(await findLine("stock_outs").count(), 1);
});

test("the fleet page turns from healthy to a fault when one of three hubs stops, and every page says so", async () => {
  // The hubs need equal clocks.
  await stopFixture();
  await startFixture();
  await switchConsole(hub);
  await startHub("hub-2");
  const failingHub = await startHub("hub-3");
  await openPage("fleet");
  const health = page.locator("#health");
  await health.getByText("No hub has recorded a backup.").waitFor();
  hub.runCommand(["bundle", "export", `${hub.dataDirectory}.kumo`]);
  await health.getByText("The fleet is healthy").waitFor();
  await health.getByText("Further hubs that may fail: 1").waitFor();

  await failingHub.stop("SIGKILL");
  await health.getByText("One more failure stops confirmation").waitFor();
  await health.locator(".hubs .alert", { hasText: "hub-3Unreachable" }).waitFor();
  await page.locator("#notice", { hasText: "hub-3" }).waitFor();
  await checkLayouts("health", "health:title.problem");
});

// A result that the user may not have seen is reported in the banner.

/** @import {Route} from "playwright-core" */
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { afterEach, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { waitForAlert, waitForBanner } from "./interruptions.js";
import {
  buildReceive,
  device,
  fillAndSave,
  findButton,
  findRow,
  openConsole,
  page,
  startFixture,
  stopFixture,
} from "./support.js";

const WRITE_URL_PATTERN = /\/v1\/operations(\?.*)?$/;
/** How long the old page runs after its last response. */
const PAGE_OVERLAP_MS = 500;

beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "rice", 100)]);
});
afterEach(stopFixture);

/** Returns the first request of `submit` that matches `urlPattern`, without sending it. @param {() => Promise<void>} submit @returns {Promise<Route>} */
async function interceptRequest(submit, urlPattern = WRITE_URL_PATTERN) {
  const requests = new EventEmitter();
  const interception = once(requests, "request");
  await page.route(urlPattern, (route) => requests.emit("request", route) || route.continue());
  await submit();
  return (await interception)[0];
}

/** Reloads while the request of `submit` is pending. The old page gets its response before the new page arrives. @param {() => Promise<void>} submit @param {RegExp} [urlPattern] */
async function reloadDuringRequest(submit, urlPattern) {
  const route = await interceptRequest(submit, urlPattern);
  const delayPage = async (/** @type {Route} */ pageRoute) => {
    await route.fulfill({ response: await route.fetch() });
    await sleep(PAGE_OVERLAP_MS);
    await pageRoute.continue();
  };
  await page.route(({ pathname }) => pathname === "/", delayPage, { times: 1 });
  await page.reload();
}

/** @param {string} quantity */
function issueRice(quantity) {
  return fillAndSave(findRow("north", "rice"), "Issue", { quantity });
}

const FORMS = [
  { name: "an issue", submit: () => issueRice("10"), expectedStock: ["north/rice: 90"] },
  {
    name: "a receipt of two entries",
    submit: () =>
      fillAndSave(page, "Receive stock", {
        site: "north",
        item: "rice",
        lot: "A",
        quantity: "10",
        expires_on: "2099-01-01",
      }),
    expectedStock: ["north/rice: 100", "north/rice: 10"],
  },
];

for (const { name, submit, expectedStock } of FORMS) {
  test(`${name} that is saved during a reload is saved once, however often that happens`, async () => {
    await reloadDuringRequest(submit);
    await waitForBanner("Saved once");
    await reloadDuringRequest(submit);
    await submit();
    await waitForAlert("saved as one");
    assert.deepEqual(device.listStock(), expectedStock);
  });
}

test("a refusal or a question that arrives during a reload is reported", async () => {
  await reloadDuringRequest(() => issueRice("700"));
  await waitForBanner("Not saved: Issue 700");
  const receive = () => fillAndSave(page, "Receive stock", { site: "nowhere", item: "rice", quantity: "5" });
  await reloadDuringRequest(receive, /\/v1\/tasks\?/);
  await waitForBanner("Not saved: Receive stock");
  assert.deepEqual(device.listStock(), ["north/rice: 100"]);
});

test("a saved write is reported if the page cannot be redrawn", async () => {
  await page.route(/\/v1\/stock\?.*instances/, (route) => route.abort());
  await issueRice("10");
  await waitForBanner("Saved once: Issue 10");
});

test("a tap that began before a result appeared does not dismiss it", async () => {
  await reloadDuringRequest(() => issueRice("700"));
  const route = await interceptRequest(() => issueRice("10"));
  await page.keyboard.press("Escape");
  await waitForBanner("Result unknown: Issue 10");
  await findButton(page, "Dismiss").tap({ trial: true });
  await findButton(page, "Dismiss").hover();
  await page.mouse.down();
  await route.continue();
  await page.waitForFunction(() => localStorage.getItem("kumo.attempts") === "[]");
  await page.mouse.up();
  await waitForBanner("Saved once: Issue 10");
});

test("a result is not reported again once the user has continued", async () => {
  await issueRice("10");
  await findRow("rice", "90 confirmed").waitFor();
  await issueRice("10");
  await findRow("rice", "80 confirmed").waitFor();
  await findButton(findRow("rice"), "Issue").tap();
  await page.reload();
  await findRow("rice", "80 confirmed").waitFor();
  assert.equal(await page.locator("#attempts").innerText(), "");
});

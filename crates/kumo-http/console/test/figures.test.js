// The console shows the API's figures, and claims nothing that the node has not reported.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import {
  buildIssue,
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
  waitForWrite,
} from "./support.js";

beforeEach(startFixture);
afterEach(stopFixture);

/** Returns the item and the quantity cell of every row, on all pages. */
async function readStockPages() {
  const texts = [];
  for (;;) {
    const rows = await page
      .locator("main tbody tr")
      .evaluateAll((rows) => rows.map(({ children }) => [children[1].textContent, children[2].textContent]));
    texts.push(...rows.map((cells) => cells.join(": ")));
    if ((await findButton(page, "Next page").count()) === 0) return texts;
    await findButton(page, "Next page").tap();
    await page.getByRole("cell", { name: rows[0][0] ?? "", exact: true }).waitFor({ state: "detached" });
  }
}

test("every stock page has the figures of both views", async () => {
  // U+FF21 sorts before U+1F35A by code point, and after it by UTF-16 code unit.
  const buildNames = (/** @type {string} */ prefix, /** @type {number} */ length) =>
    Array.from({ length }, (_, index) => `${prefix} ${String(index).padStart(3, "0")}`);
  const [emptied, untouched, added] = [buildNames("a", 250), buildNames("\u{ff21}", 60), buildNames("\u{1f35a}", 70)];
  await openConsole([...emptied, ...untouched].map((item) => buildReceive("north", item, 7)));
  await hub.stop();
  device.writeTentative([
    ...emptied.map((item) => buildIssue("north", item, 7)),
    ...added.map((item) => buildReceive("north", item, 3)),
  ]);
  await page.getByText("320 unconfirmed writes").waitFor();
  await findRow("tentative").first().waitFor();
  assert.deepEqual(await readStockPages(), [
    ...emptied.map((item) => `${item}: 0 tentative7 confirmed`),
    ...untouched.map((item) => `${item}: 7 confirmed`),
    ...added.map((item) => `${item}: 3 tentative0 confirmed`),
  ]);
});

test("a reservation, handoff or task stays listed until its removal is confirmed", async () => {
  await openConsole([
    buildReceive("north", "rice", 10),
    { type: "stock.reserve", reservation: "r", site: "north", item: "rice", quantity: 2, holder: device.name },
    { type: "handoff.offer", handoff: "h", from: "north", to: "south", item: "rice", quantity: 3 },
    { type: "task.create", task: "t", site: "north", title: "Unload" },
  ]);
  await hub.stop();
  device.writeTentative([
    { type: "stock.release", reservation: "r" },
    { type: "handoff.accept", handoff: "h" },
    { type: "task.claim", task: "t" },
    { type: "task.complete", task: "t" },
  ]);
  await openTab("Reservations");
  await findRow("0 tentative", "2 confirmed").waitFor();
  await openTab("Handoffs");
  await findRow("0 tentative", "3 confirmed").waitFor();
  await openTab("Tasks");
  await findRow("Unload", "Completed", "tentative").waitFor();
  assert.equal(await findRow("Unload").getByRole("button").count(), 0);
  await hub.start();
  await findRow("Unload").waitFor({ state: "detached" });
});

test("a paused node's status is withdrawn, and a write to it has an unknown result", async () => {
  await openConsole([buildReceive("north", "rice", 10)]);
  await page.getByText("Last reached a hub just now").waitFor();
  device.child?.kill("SIGSTOP");
  await page.getByText("does not answer").waitFor();
  assert.match(await page.locator("#connection").innerText(), /^No status from this node since/);
  await submitDialog(findRow("rice"), "Issue", { quantity: "1" });
  await page.getByRole("alert").filter({ hasText: "may or may not be saved" }).waitFor();
  device.child?.kill("SIGCONT");
  await findButton(page, "Save").tap();
  await waitForWrite(/Issue 1.*confirmed/);
  await page.getByText("Last reached a hub just now").waitFor();
  assert.deepEqual(device.listStock(), ["north/rice: 9"]);
});

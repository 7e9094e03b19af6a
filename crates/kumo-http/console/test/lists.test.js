// Filtered lists, history and messages agree with the ledger.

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
} from "./support.js";

beforeEach(startFixture);
afterEach(stopFixture);

test("a released task is not shown as completed in a search for its owner", async () => {
  await openConsole([
    { type: "task.create", task: "t", site: "north", title: "Unload" },
    { type: "task.create", task: "u", site: "north", title: "Sweep" },
    { type: "task.handoff", task: "t", to: device.name },
  ]);
  await hub.stop();
  device.writeTentative([{ type: "task.release", task: "t" }]);
  await openTab("Tasks");
  await page.getByLabel("Title or owner").fill(device.name);
  await findRow("Sweep").waitFor({ state: "detached" });
  assert.match(await findRow("Unload").innerText(), /Unclaimed\s+tentative/);
});

test("a device's history is newest first, across pages and views", async () => {
  await openConsole([buildReceive("north", "salt", 1)]);
  const receipts = Array.from({ length: 60 }, (_, index) => buildReceive("north", "rice", index + 1));
  device.writeConfirmed(receipts.slice(0, 40));
  await hub.stop();
  device.writeTentative(receipts.slice(40));
  await openTab("History");
  await page.getByPlaceholder("All devices").fill("nobody");
  await page.getByText("No device is named").waitFor();
  await page.getByPlaceholder("All devices").fill(device.name);
  await findButton(page, "Next page").waitFor();
  const readEntries = () => page.locator("main td:first-child").allTextContents();
  const expected = receipts.map(({ quantity }) => `Receive ${quantity} × rice at north`).reverse();
  assert.deepEqual(await readEntries(), expected.slice(0, 50));
  await findButton(page, "Next page").tap();
  await findButton(page, "Previous page").waitFor();
  assert.deepEqual(await readEntries(), expected.slice(50));
});

test("history has its newest entries if the API's pages end early", async () => {
  await openConsole(Array.from({ length: 9 }, (_, index) => buildReceive("north", "rice", index + 1)));
  // The node's response is that of a page that has reached its size limit.
  await page.route("**/v1/history?*", (route) =>
    route.continue({
      url: route
        .request()
        .url()
        .replace(/limit=\d+/, "limit=1"),
    }),
  );
  await openTab("History");
  assert.equal(await findRow("Receive").count(), 9);
});

test("a new row that was emptied stays listed until that is confirmed", async () => {
  // The ledger deletes an empty row at a site with over 256 rows, and keeps it at other sites.
  await openConsole(Array.from({ length: 300 }, (_, index) => buildReceive("north", `item ${index}`, 1)));
  await hub.stop();
  device.writeTentative(
    ["camp", "north"].flatMap((site) => [buildReceive(site, "beans", 40), buildIssue(site, "beans", 40)]),
  );
  for (const site of ["camp", "north"]) await findRow(site, "beans", "0 tentative").waitFor();
  await hub.start();
  await findRow("beans").first().waitFor({ state: "detached" });
});

test("an estimate that includes unconfirmed entries is tentative", async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  await hub.stop();
  device.writeTentative([{ type: "stock.count", site: "north", item: "rice", counted: 80, observed_quantity: 90 }]);
  await openTab("Recounts (1)");
  assert.equal(await findRow("rice", "90 tentative", "100 confirmed").count(), 1);
});

test("a refusal gives the reason that applies to its operation", async () => {
  const waybill = { handoff: "WB-1", from: "north", to: "south", item: "rice" };
  await openConsole([
    buildReceive("north", "rice", 100),
    { type: "stock.reserve", reservation: "r", site: "north", item: "rice", quantity: 18, holder: device.name },
    { type: "handoff.accept", ...waybill, quantity: 3 },
  ]);
  await openTab("Reservations");
  await submitDialog(findRow("rice"), "Issue", { quantity: "19" });
  await page.getByText("Not saved: there is not enough left of the reservation").waitFor();
  await findButton(page, "Cancel").tap();
  await openTab("Handoffs");
  await submitDialog(page, "Accept an unlisted waybill", { ...waybill, quantity: "3" });
  await page.getByText("Not saved: this waybill is already accepted").waitFor();
});

test("a handoff, reservation or task that was opened and closed stays listed until that is confirmed", async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  await hub.stop();
  device.writeTentative([
    { type: "handoff.offer", handoff: "WB-1", from: "north", to: "south", item: "rice", quantity: 10 },
    { type: "handoff.accept", handoff: "WB-1" },
    { type: "stock.reserve", reservation: "r", site: "north", item: "rice", quantity: 10 },
    { type: "stock.release", reservation: "r" },
    { type: "task.create", task: "t", site: "north", title: "Unload" },
    { type: "task.claim", task: "t" },
    { type: "task.complete", task: "t" },
  ]);
  await openTab("Handoffs");
  await findRow("WB-1", "0 tentative").waitFor();
  await openTab("Reservations");
  await findRow(device.name, "0 tentative").waitFor();
  await openTab("Tasks");
  await findRow("Unload", "Completed", "tentative").waitFor();
  await hub.start();
  await findRow("Unload").waitFor({ state: "detached" });
});

test("a closed handoff or task stays listed if its name is reused", async () => {
  const buildOffer = (/** @type {string} */ handoff, /** @type {string} */ item) => ({
    type: "handoff.offer",
    handoff,
    from: "north",
    to: "south",
    item,
    quantity: 7,
  });
  const buildEnd = (/** @type {string} */ handoff, verb = "accept") => ({ type: `handoff.${verb}`, handoff });
  await openConsole([
    buildReceive("north", "rice", 100),
    buildReceive("north", "oil", 100),
    buildOffer("WB-3", "rice"),
  ]);
  await hub.stop();
  device.writeTentative([
    ...[buildOffer("WB-1", "rice"), buildEnd("WB-1"), buildOffer("WB-1", "oil")],
    ...[buildOffer("WB-2", "rice"), buildEnd("WB-2", "cancel"), buildOffer("WB-2", "rice")],
    ...[buildEnd("WB-3"), buildOffer("WB-3", "oil"), buildEnd("WB-3")],
    { type: "task.create", task: "t", site: "north", title: "Unload" },
    { type: "task.claim", task: "t" },
    { type: "task.complete", task: "t" },
    { type: "task.create", task: "t", site: "north", title: "Refuel" },
  ]);
  await openTab("Handoffs");
  const expectedRows = [
    ["WB-1", "rice", 0],
    ["WB-1", "oil", 7],
    ["WB-2", "rice", 0],
    ["WB-2", "rice", 7],
    ["WB-3", "rice", 0],
    ["WB-3", "oil", 0],
  ];
  for (const [name, item, quantity] of expectedRows)
    await findRow(`${name}`, `${item}`, `${quantity} tentative`).waitFor();
  assert.equal(await findRow("WB-").count(), expectedRows.length);
  await openTab("Tasks");
  await findRow("Unload", "Completed").waitFor();
  await findRow("Refuel", "Unclaimed").waitFor();
  assert.equal(await findRow("Refuel").count(), 1);

  for (const search of ["", "WB"]) {
    const rowCount = await page.evaluate(async (search) => {
      const { getJson } = await import(new URL("api.js", document.querySelector("script")?.src).href);
      let [count, cursor] = [0, {}];
      for (;;) {
        const { items, next } = await getJson("/v1/handoffs", { opened: "true", limit: 1, search, ...cursor });
        count += items.length;
        if (next === null) return count;
        cursor = { after: next };
      }
    }, search);
    // The first offer of WB-3 is confirmed.
    assert.equal(rowCount, expectedRows.length - 1);
  }
});

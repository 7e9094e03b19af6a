// Amendments and reversals, and what the card and History say about them.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { restartDevice, waitForAlert } from "./interruptions.js";
import {
  advanceClocks,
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
  waitUntil,
  writeConcurrently,
} from "./support.js";

const NEWEST_RULES_ONLY = { skip: RULES_VERSION < 5 };
const RULES_6_ONLY = { skip: RULES_VERSION < 6 };
const RESERVED_RICE = { reservation: "r", site: "north", item: "rice" };

beforeEach(startFixture);
afterEach(stopFixture);

/** @param {string | RegExp} hasText */
function findCardLine(hasText) {
  return page.locator("dialog tr", { hasText });
}

/** Returns the id of the first line of the card of rice with `type`. @param {string} type @returns {string} */
function findEntryId(type) {
  const { items } = hub.runCommand(["stock-card", "--site", "north", "--item", "rice"]);
  return items.find((/** @type {any} */ line) => line.type === type).id;
}

/** Returns the change and the balance of each line of the open card, oldest first. */
async function listCardFigures() {
  await findCardLine("Counted").waitFor();
  const texts = await page.locator("dialog td:is(:nth-child(2), :nth-child(3))").allInnerTexts();
  const figures = texts.map((text) => Number.parseInt(text, 10));
  return figures.flatMap((change, index) => (index % 2 === 0 ? [[change, figures[index + 1]]] : [])).reverse();
}

test("an amendment or a reversal of a reserved issue changes its reservation", RULES_6_ONLY, async () => {
  await openConsole([buildReceive("north", "rice", 30)]);
  device.writeConfirmed([
    { type: "stock.reserve", ...RESERVED_RICE, quantity: 30 },
    { type: "stock.issue", ...RESERVED_RICE, quantity: 21 },
  ]);
  const listReserved = () => device.runCommand(["reservations"]).items.map((/** @type {any} */ row) => row.quantity);
  await findButton(findRow("rice"), "Card").tap();
  for (const quantity of [12, 25]) {
    await fillAndSave(findCardLine("Issued"), "Amend", { quantity: String(quantity) });
    await findCardLine(`amended to ${quantity}`).waitFor();
    assert.deepEqual(listReserved(), [30 - quantity]);
  }
  await fillAndSave(findCardLine("Issued"), "Reverse", {});
  await findCardLine("Issued").getByText("reversed").waitFor();
  assert.deepEqual(listReserved(), [30]);
});

test("an amendment says that it does not reopen a reservation", NEWEST_RULES_ONLY, async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  device.writeConfirmed([
    { type: "stock.reserve", ...RESERVED_RICE, quantity: 30 },
    { type: "stock.issue", ...RESERVED_RICE, quantity: 30 },
  ]);
  await findButton(findRow("rice"), "Card").tap();
  await fillAndSave(findCardLine("Issued"), "Amend", { quantity: "3" });
  await waitForAlert("27 come back as unreserved stock");
});

for (const [label, values, text] of /** @type {const} */ ([
  ["Reverse", {}, "leaves a shortfall of 70"],
  ["Amend", { quantity: "10" }, "leaves a shortfall of 60"],
])) {
  test(`${label} asks before it withdraws goods that have been issued`, NEWEST_RULES_ONLY, async () => {
    await openConsole([buildReceive("north", "rice", 100), buildIssue("north", "rice", 70)]);
    await findButton(findRow("rice"), "Card").tap();
    await fillAndSave(findCardLine("Received"), label, values);
    await waitForAlert(text);
    assert.deepEqual(device.listStock(), ["north/rice: 30"]);
  });
}

test("a row that two devices have reversed does not claim to omit a movement", RULES_6_ONLY, async () => {
  await openConsole([buildReceive("north", "rice", 100), buildIssue("north", "rice", 90)]);
  const reversal = { type: "entry.reverse", id: findEntryId("stock.issue") };
  await writeConcurrently([reversal], [reversal]);
  const row = findRow("rice", "100", "needs a recount");
  assert.doesNotMatch(await row.innerText(), /omits|differently/);
  assert.match(await row.innerText(), /on two devices/);
});

test("a count's line has the counted balance after an amendment of an earlier entry", NEWEST_RULES_ONLY, async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  await advanceClocks(3600);
  hub.writeConfirmed([{ type: "stock.count", site: "north", item: "rice", counted: 70 }]);
  hub.writeConfirmed([{ type: "entry.amend", id: findEntryId("stock.receive"), item: "rice", quantity: 70 }]);
  await waitForConvergence();
  await findButton(findRow("rice"), "Card").tap();
  assert.equal(JSON.stringify(await listCardFigures()), "[[100,100],[-30,70],[0,70]]");
});

test("a count's line has the counted balance after a reconcile", NEWEST_RULES_ONLY, async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  await hub.stop();
  device.writeTentative([{ ...buildIssue("north", "rice", 30), completed: true }]);
  await device.sendRequest("PUT", "/v1/clock", { advance_seconds: 3600 });
  await device.stop();
  await hub.start();
  await hub.sendRequest("PUT", "/v1/clock", { advance_seconds: 3600 });
  hub.writeConfirmed([{ type: "stock.count", site: "north", item: "rice", counted: 70 }]);
  await restartDevice();
  await waitForConvergence();
  await waitUntil(() => device.listStock()[0] === "north/rice: 70");
  await findButton(findRow("rice"), "Card").tap();
  assert.equal(JSON.stringify(await listCardFigures()), "[[100,100],[-30,70],[0,70]]");
});

test("a count's line explains a balance that no order of the lines gives", NEWEST_RULES_ONLY, async () => {
  await openConsole([
    buildReceive("north", "rice", 100),
    { type: "stock.count", site: "north", item: "rice", counted: 70 },
  ]);
  await advanceClocks(60);
  device.writeConfirmed([{ ...buildIssue("north", "rice", 30), before_count: ["north"] }]);
  await findButton(findRow("rice"), "Card").tap();
  await findCardLine(/Counted 70.*The balance differs from the count by \+30/).waitFor();
});

test("the card shows that an issue overrode a share", NEWEST_RULES_ONLY, async () => {
  await openConsole([{ type: "item.set", item: "oil", protected: true }, buildReceive(device.site, "oil", 100)]);
  device.writeTentative([{ ...buildIssue(device.site, "oil", 95), completed: true, override_escrow: true }]);
  await findButton(findRow("oil"), "Card").tap();
  await findCardLine(/Issued.*Overrides the device's share/).waitFor();
});

test("History gives the quantity that a release frees", async () => {
  await openConsole([buildReceive("north", "rice", 100)]);
  device.writeConfirmed([
    { type: "stock.reserve", ...RESERVED_RICE, quantity: 30 },
    { type: "stock.issue", ...RESERVED_RICE, quantity: 12 },
    { type: "stock.release", reservation: "r" },
  ]);
  await openTab("History");
  assert.match(await findRow("Release reservation").innerText(), /18 × rice/);
});

test("the conflict of a task has its site, and its title once the task is completed", async () => {
  const task = "0123456789abcdef";
  await openConsole([{ type: "task.create", task, site: "north", title: "Fix the pump" }]);
  await writeConcurrently([{ type: "task.claim", task }], [{ type: "task.claim", task }]);
  assert.equal(
    (await hub.sendRequest("GET", "/v1/conflict-groups?site=north")).items.length,
    RULES_VERSION < 5 ? 0 : 1,
  );
  hub.writeConfirmed([{ type: "task.complete", task }]);
  await waitForConvergence();
  await page.reload();
  await openTab("Conflicts");
  await page.locator("article h2", { hasText: "Claim task “Fix the pump”" }).waitFor();
  assert.doesNotMatch(await page.locator("article").innerText(), new RegExp(task));
});

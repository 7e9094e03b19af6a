// Each write has the values that the user typed and saw, and acts on the row that the user tapped.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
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
  tapTwice,
  typeValues,
  waitForConvergence,
  waitForStatusPoll,
  waitForWrite,
  writeConcurrently,
} from "./support.js";

const ITEMS = ["beans", "rice", "salt", "soap"];

beforeEach(startFixture);
afterEach(stopFixture);

async function openReservations() {
  await openConsole(
    ITEMS.flatMap((item) => [
      buildReceive("north", item, 10),
      { type: "stock.reserve", reservation: item, site: "north", item, quantity: 1, holder: device.name },
    ]),
  );
  await openTab("Reservations");
}

function listReservations() {
  return device.runCommand(["reservations"]).items.map((/** @type {any} */ row) => row.reservation);
}

test("a dialog starts with the whole text of the site filter", async () => {
  await openConsole([buildReceive("north", "rice", 10)]);
  await typeValues("#filter", { site: "north" });
  await submitDialog(page, "Receive stock", { item: "bandage", quantity: "5" });
  await findButton(page, "Yes, it is a new item").tap();
  await waitForWrite("Receive 5");
  assert.deepEqual(device.listStock(), ["north/bandage: 5", "north/rice: 10"]);
  await typeValues("#filter", { site: "" });
  await openTab("Tasks");
  await typeValues("#filter", { site: "north" });
  await submitDialog(page, "New task", { title: "Unload" });
  await waitForWrite("Unload");
  assert.equal(device.runCommand(["tasks"]).items[0].site, "north");
});

test("a double tap releases one reservation", async () => {
  await openReservations();
  await tapTwice(findButton(findRow("beans"), "Release"));
  await waitForWrite(/Release reservation.*beans/);
  assert.deepEqual(listReservations(), ["rice", "salt", "soap"]);
  assert.equal(await page.locator("dialog").count(), 0);
});

test("a double tap closes or corrects one conflict", async () => {
  await openConsole(ITEMS.map((item) => buildReceive("north", item, 1)));
  const issues = ITEMS.map((item) => buildIssue("north", item, 1));
  await writeConcurrently(issues, issues);
  await openTab("Conflicts (4)");
  await tapTwice(findButton(page, "Close without a change").first());
  // The confirmation moves the buttons once more.
  await waitForConvergence();
  await waitForStatusPoll();
  await openTab("Conflicts (3)");
  await page.getByText("Closed or regrouped").waitFor({ state: "detached" });
  await tapTwice(findButton(page, "Record the movement").first());
  await openTab("Conflicts (2)");
  assert.equal(device.runCommand(["conflicts"]).items.length, 2);
});

test("a double tap on Save does not reach the button under the dialog", async () => {
  await openReservations();
  await findButton(findRow("beans"), "Issue").tap();
  await typeValues("dialog", { quantity: "1" });
  const [save, release] = await Promise.all(
    [findButton(page, "Save"), findRow("rice").getByText("Release")].map((button) => button.boundingBox()),
  );
  assert.ok(save && release);
  const translation = `${release.x - save.x}px ${release.y - save.y}px`;
  await page.locator("dialog").evaluate((dialog, value) => dialog.style.setProperty("translate", value), translation);
  await tapTwice(findButton(page, "Save"));
  await waitForWrite("Issue 1 × beans");
  assert.deepEqual(listReservations(), ["rice", "salt", "soap"]);
});

test("a button that another node's write has just moved asks before it saves", async () => {
  await openReservations();
  await page.locator("main").evaluate((main) => {
    const observer = new MutationObserver(() => {
      if (main.textContent.includes("beans")) return;
      observer.disconnect();
      main.querySelectorAll("button")[1].click();
    });
    observer.observe(main, { childList: true, subtree: true });
  });
  hub.writeConfirmed([{ type: "stock.release", reservation: "beans" }]);
  await page.locator("dialog", { hasText: /Release reservation of 1 × rice.*list has just changed/ }).waitFor();
  assert.deepEqual(listReservations(), ["rice", "salt", "soap"]);
});

test("a press that spans a redraw is not lost", async () => {
  await openConsole(ITEMS.map((item) => buildReceive("north", item, 10)));
  await findButton(findRow("salt"), "Issue").hover();
  await page.mouse.down();
  device.writeTentative([buildReceive("north", "salt", 1)]);
  await sleep(3000);
  await page.mouse.up();
  await page.locator("dialog", { hasText: "Issue salt at north" }).waitFor();
});

test("an unknown site or member needs a confirmation", async () => {
  await openConsole([buildReceive("north", "rice", 10), buildReceive("South camp", "salt", 1)]);
  await submitDialog(findRow("rice"), "Move", { quantity: "2", to: "suoth camp" });
  await page.getByRole("alert").filter({ hasText: "no site named “suoth camp”" }).waitFor();
  assert.deepEqual(device.listStock(), ["South camp/salt: 1", "north/rice: 10"]);
  await findButton(page, "Use “South camp”").tap();
  await findRow("South camp", "rice", "2 confirmed").waitFor();
  await submitDialog(findRow("north"), "Reserve", { quantity: "1", holder: "truk-1" });
  await findButton(page, "Use “truck-1”").tap();
  await waitForWrite("Reserve 1");
  assert.equal(device.runCommand(["reservations"]).items[0].holder, "truck-1");
});

test("a quantity takes the digits of any script, and nothing else", async () => {
  await openConsole([buildReceive("north", "rice", 5000)]);
  await findButton(findRow("rice"), "Issue").tap();
  for (const quantity of ["1.000", "1e3", "-1", "0", "१२०"]) {
    await typeValues("dialog", { quantity });
    await findButton(page, "Save").tap();
  }
  await waitForWrite("Issue 120");
  assert.deepEqual(device.listStock(), ["north/rice: 4880"]);
});

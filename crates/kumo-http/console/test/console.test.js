// One session on a tablet: each test continues from the previous one's state.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  buildIssue,
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  openLink,
  openTab,
  page,
  RULES_VERSION,
  saveScreenshot,
  startFixture,
  stopFixture,
  submitDialog,
  typeValues,
} from "./support.js";

before(async () => {
  await startFixture();
  const quantities = { Blankets: 320, "Rice 25 kg": 140, "Tarpaulin pallet": 1, "Water filter": 60 };
  hub.writeConfirmed([
    ...Object.entries(quantities).map(([item, quantity]) => buildReceive("North camp", item, quantity)),
    buildReceive("Port", "<img src=x onerror=alert(1)>", 2),
  ]);
});
after(stopFixture);

test("asks for the token, reports a wrong one, and takes it from the link", async () => {
  await page.goto(`http://${device.apiAddress}/`);
  await page.getByLabel("API token").waitFor();
  assert.equal(await page.getByText("token is wrong").count(), 0);
  for (const token of ["wrong", "गलत"]) {
    await page.evaluate(() => localStorage.clear());
    await page.reload();
    await typeValues("#login", { token });
    await findButton(page, "Sign in").tap();
    await page.getByRole("alert").filter({ hasText: "token is wrong" }).waitFor();
  }
  await openLink(device.runCommand(["console"]).url);
  await findRow("Blankets", "320 confirmed").waitFor();
  assert.ok(!page.url().includes("token"));
});

test("shows names as text, and filters by site", async () => {
  await findRow("<img src=x").waitFor();
  assert.equal(await page.locator("img").count(), 0);
  await page.getByLabel("Site").fill("North camp");
  await findRow("Port").waitFor({ state: "detached" });
});

test("moves, reserves, hands off and claims while connected", async () => {
  await submitDialog(findRow("Blankets"), "Move", { quantity: "20", to: "Clinic" });
  await findButton(page, "Yes, it is a new site").tap();
  await findRow("Blankets", "300 confirmed").waitFor();
  await submitDialog(findRow("Water filter"), "Reserve", { quantity: "15" });
  await findRow("Water filter", "15 confirmed").waitFor();
  await submitDialog(findRow("Rice"), "Send", { quantity: "10", to: "Clinic" });
  await openTab("Handoffs");
  await submitDialog(findRow("Clinic", "10 confirmed"), "Accept", { quantity: "9" });
  await findButton(findRow("Clinic", "1 confirmed"), "Close as short").tap();
  await page.getByText(/^1 × .* will count as lost/).waitFor();
  await findButton(page, "Save").tap();
  await page.getByText("Nothing is in transit").waitFor();
  await openTab("Tasks");
  await submitDialog(page.locator("main"), "New task", { title: "Unload the truck" });
  await findRow("Unload the truck").getByRole("button", { name: "Claim" }).click();
  await findRow("Unload the truck", device.name, "confirmed").waitFor();
  /** @type {{quantity: number}[]} */
  const rows = device.runCommand(["stock", "--site", "Clinic"]).items;
  assert.deepEqual(
    rows.map(({ quantity }) => quantity),
    [20, 9],
  );
});

test("works offline, and marks what is tentative or guaranteed", async () => {
  await hub.stop();
  await page.reload();
  await page.getByLabel("Site").fill("North camp");
  await openTab("Reservations");
  await submitDialog(findRow("Water filter", "15 guaranteed"), "Issue", { quantity: "5" });
  await page.locator("#writes tr", { hasText: /Issue 5 × Water filter.*guaranteed/ }).waitFor();
  await openTab("Stock");
  await submitDialog(findRow("Rice"), "Issue", { quantity: "999" });
  assert.match(await page.getByRole("alert").filter({ hasText: "Not saved" }).innerText(), /not enough/);
  await page.locator("dialog [name=quantity]").fill("12");
  await page.getByRole("button", { name: "Save" }).click();
  await findRow("Rice", "118 tentative", "130 confirmed").waitFor();
  await submitDialog(findRow("Tarpaulin"), "Issue", { quantity: "1" });
  await findRow("Tarpaulin", "0 tentative", "1 confirmed").waitFor();
  await page.getByText(/Last reached a hub.*3 unconfirmed writes/).waitFor();
  await page.getByText("confirmation is waiting").waitFor();
  await saveScreenshot("offline stock", true);
});

test("fits a tablet held upright", async () => {
  await page.setViewportSize({ width: 600, height: 960 });
  assert.ok(await page.locator("main").evaluate((main) => main.scrollWidth <= main.clientWidth));
  await page.setViewportSize({ width: 1024, height: 768 });
});

test("shows a conflict's competitor, and corrects it in one step", async () => {
  await device.stop();
  await page.getByText("does not answer").waitFor();
  await hub.start();
  hub.writeConfirmed([buildIssue("North camp", "Tarpaulin pallet", 1)]);
  await device.start("--peer", hub.listenAddress);
  await openTab("Conflicts (1)");
  await findRow("hub", "Issue 1 × Tarpaulin pallet at North camp", "confirmed").waitFor();
  await page.getByRole("button", { name: "Record the movement" }).click();
  await page.getByText("There is no conflict").waitFor();
  /** @type {{change: number}[]} */
  const lines = device.runCommand(["stock-card", "--site", "North camp", "--item", "Tarpaulin pallet"]).items;
  assert.deepEqual(
    lines.map(({ change }) => change),
    RULES_VERSION < 5 ? [1, -1, 1, -1] : [1, -1, -1, 1],
  );
});

test("filters history by device", async () => {
  await openTab("History");
  await page.getByPlaceholder("All devices").fill("hu");
  await page.getByText("No device is named").waitFor();
  await page.getByPlaceholder("All devices").fill("hub");
  await findRow("hub", "Issue 1 × Tarpaulin pallet at North camp").waitFor();
  const writers = await page.locator("#page tbody td:nth-child(2)").allTextContents();
  assert.deepEqual([...new Set(writers)], ["hub"]);
});

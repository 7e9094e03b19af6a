// Drives the console of a real device in Chromium, at the size of a tablet.
//
// KUMO_BINARY and CHROMIUM_BINARY select the programs. With SCREENSHOT_PATH, it saves a screenshot.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const BINARY = process.env.KUMO_BINARY ?? fileURLToPath(new URL("../../../../target/debug/kumo", import.meta.url));
const TIMEOUT_MS = 60_000;
const root = mkdtempSync(join(tmpdir(), "kumo-console-"));
const env = { ...process.env, XDG_RUNTIME_DIR: root };

class TestNode {
  /** @type {import("node:child_process").ChildProcess | undefined} */
  child;

  /**
   * @param {string} name
   * @param {string} host A loopback address of its own, so that no other socket takes its ports while it is down.
   */
  constructor(name, host) {
    this.name = name;
    this.listenAddress = `${host}:0`;
    this.apiAddress = `${host}:0`;
    this.commonArguments = ["--json", "--data-dir", join(root, name)];
  }

  /** @param {string[]} commandArguments */
  runCommand(commandArguments, input = "") {
    return JSON.parse(execFileSync(BINARY, [...commandArguments, ...this.commonArguments], { env, input }).toString());
  }

  /** @param {object[]} operations */
  writeConfirmed(...operations) {
    this.runCommand(["write", "--wait"], operations.map((operation) => JSON.stringify(operation)).join("\n"));
  }

  /** @param {string[]} extraArguments */
  async start(...extraArguments) {
    const addresses = ["--listen", this.listenAddress, "--api", this.apiAddress, "--site", this.name];
    const serveArguments = ["serve", "--no-discovery", "--log-level", "error", ...addresses, ...extraArguments];
    const child = spawn(BINARY, [...serveArguments, ...this.commonArguments], {
      env,
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.child = child;
    const [line] = await once(createInterface(child.stdout), "line");
    this.listenAddress = JSON.parse(line).listen;
    this.apiAddress = new URL(JSON.parse(line).api_url).host;
    this.runCommand(["status", "--wait"]);
  }

  async stop() {
    if (this.child?.kill()) await once(this.child, "exit");
    this.child = undefined;
  }
}

const hub = new TestNode("hub", "127.0.200.1");
const device = new TestNode("truck-1", "127.0.200.2");
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** Script errors, and requests to any origin but the device. @type {string[]} */
const violations = [];

/** @param {(string | RegExp)[]} texts */
function findRow(...texts) {
  return texts.reduce((rows, hasText) => rows.filter({ hasText }), page.locator("main tr"));
}

/** @param {import("playwright-core").Locator} parent @param {string} label @param {Record<string, string>} values */
async function submitDialog(parent, label, values) {
  await parent.getByRole("button", { name: label, exact: true }).click();
  for (const [name, value] of Object.entries(values)) await page.locator(`dialog [name=${name}]`).fill(value);
  await page.getByRole("button", { name: "Save" }).click();
}

/** @param {string} name */
async function openTab(name) {
  await page.getByRole("link", { name }).click();
  await page.locator("nav [aria-current]", { hasText: name }).waitFor();
}

before(async () => {
  const { database_id: databaseId } = hub.runCommand(["init", "--name", hub.name]);
  const { public_key: publicKey } = device.runCommand(["init", "--database", databaseId]);
  await hub.start();
  hub.runCommand(["member", "add", publicKey, "--name", device.name, "--role", "writer"]);
  const quantities = { Blankets: 320, "Rice 25 kg": 140, "Tarpaulin pallet": 1, "Water filter": 60 };
  hub.writeConfirmed(
    ...Object.entries(quantities).map(([item, quantity]) => ({
      type: "stock.receive",
      site: "North camp",
      item,
      quantity,
    })),
    { type: "stock.receive", site: "Port", item: "<img src=x onerror=alert(1)>", quantity: 2 },
  );
  await device.start("--peer", hub.listenAddress);
  const executablePath = process.env.CHROMIUM_BINARY ?? execFileSync("which", ["chromium"]).toString().trim();
  browser = await chromium.launch({ executablePath });
  page = await browser.newPage({ viewport: { width: 1024, height: 768 }, hasTouch: true, locale: "en-GB" });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => violations.push(error.message));
  page.on("request", (request) => new URL(request.url()).host === device.apiAddress || violations.push(request.url()));
});

after(async () => {
  await Promise.all([browser?.close(), hub.stop(), device.stop()]);
  rmSync(root, { recursive: true });
});

test("asks for the token, and takes it from the link", async () => {
  await page.goto(`http://${device.apiAddress}/`);
  await page.getByLabel("API token").waitFor();
  await page.goto(device.runCommand(["console"]).url);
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
  await findRow("Blankets", "300 confirmed").waitFor();
  await submitDialog(findRow("Water filter"), "Reserve", { quantity: "15" });
  await findRow("Water filter", "15 confirmed").waitFor();
  await submitDialog(findRow("Rice"), "Send", { quantity: "10", to: "Clinic" });
  await openTab("Handoffs");
  await submitDialog(findRow("Clinic", "10 confirmed"), "Accept", { quantity: "9" });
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
  await findRow("Tarpaulin").waitFor({ state: "detached" });
  await page.getByText(/Last reached a hub.*3 unconfirmed writes/).waitFor();
  await page.getByText("confirmation is waiting").waitFor();
  if (process.env.SCREENSHOT_PATH) await page.screenshot({ path: process.env.SCREENSHOT_PATH, fullPage: true });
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
  hub.writeConfirmed({ type: "stock.issue", site: "North camp", item: "Tarpaulin pallet", quantity: 1 });
  await device.start("--peer", hub.listenAddress);
  await openTab("Conflicts (1)");
  await findRow("hub", "Issue 1 × Tarpaulin pallet at North camp", "confirmed").waitFor();
  await page.getByRole("button", { name: "Record the movement" }).click();
  await page.getByText("There is no conflict").waitFor();
  /** @type {{change: number}[]} */
  const lines = device.runCommand(["stock-card", "--site", "North camp", "--item", "Tarpaulin pallet"]).items;
  assert.deepEqual(
    lines.map(({ change }) => change),
    [1, -1, 1, -1],
  );
  assert.deepEqual(violations, []);
});

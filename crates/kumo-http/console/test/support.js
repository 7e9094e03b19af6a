// A hub and a device as real processes, and Chromium on the device's console.
//
// KUMO_BINARY and CHROMIUM_BINARY select the programs. With SCREENSHOT_DIRECTORY, tests save screenshots.
// KUMO_TEST_RULES_VERSION selects the ledger's rules. CONSOLE_DIRECTORY replaces the binary's scripts, style and messages.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";
import { readAreas } from "./messages.js";

const BINARY = process.env.KUMO_BINARY ?? fileURLToPath(new URL("../../../../target/debug/kumo", import.meta.url));
const TIMEOUT_MS = Number(process.env.TEST_TIMEOUT_MS ?? 60_000);
export const RULES_VERSION = Number(process.env.KUMO_TEST_RULES_VERSION ?? 7);
const KEYSTROKE_INTERVAL_MS = 120;
const DOUBLE_TAP_INTERVAL_MS = 150;
const MAX_SHORT_TIMEOUT_MS = 2000;
let root = "";

class TestNode {
  /** @type {import("node:child_process").ChildProcess | undefined} */
  child;

  /**
   * @param {string} name
   * @param {string} host A loopback address of its own, so that no other socket takes its ports while it is down.
   */
  constructor(name, host) {
    this.name = name;
    this.site = name;
    this.env = { ...process.env, XDG_RUNTIME_DIR: root };
    this.listenAddress = `${host}:0`;
    this.apiAddress = `${host}:0`;
    this.dataDirectory = join(root, name);
    this.commonArguments = ["--json", "--data-dir", this.dataDirectory];
  }

  /** @param {string[]} commandArguments */
  runCommand(commandArguments, input = "") {
    return JSON.parse(
      execFileSync(BINARY, [...commandArguments, ...this.commonArguments], {
        env: this.env,
        input,
        maxBuffer: 1 << 28,
      }).toString(),
    );
  }

  /** @param {object[]} operations */
  writeConfirmed(operations) {
    this.runCommand(["write", "--wait"], operations.map((operation) => JSON.stringify(operation)).join("\n"));
  }

  /** @param {object[]} operations */
  writeTentative(operations) {
    this.runCommand(["write"], operations.map((operation) => JSON.stringify(operation)).join("\n"));
  }

  /** Returns each stock row as "SITE/ITEM: QUANTITY". @returns {string[]} */
  listStock() {
    return this.runCommand(["stock"]).items.map((/** @type {any} */ row) => `${row.site}/${row.item}: ${row.quantity}`);
  }

  /** Returns the response to a request with the owner's token. @param {string} method @param {string} path @param {object} [body] @returns {Promise<any>} */
  async sendRequest(method, path, body) {
    const token = readFileSync(join(this.commonArguments[2], "api-token"), "utf8").trim();
    const response = await fetch(`http://${this.apiAddress}${path}`, {
      method,
      headers: { authorization: `Bearer ${token}`, "content-type": "application/json", connection: "close" },
      body: body && JSON.stringify(body),
    });
    const content = await response.json();
    assert.ok(response.ok, JSON.stringify(content));
    return content;
  }

  /** @param {string[]} extraArguments */
  async start(...extraArguments) {
    const addresses = ["--listen", this.listenAddress, "--api", this.apiAddress, "--site", this.site];
    const serveArguments = ["serve", "--no-discovery", "--log-level", "error", ...addresses, ...extraArguments];
    const child = spawn(BINARY, [...serveArguments, ...this.commonArguments], {
      env: this.env,
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.child = child;
    const [line] = await once(createInterface(child.stdout), "line");
    this.listenAddress = JSON.parse(line).listen;
    this.apiAddress = new URL(JSON.parse(line).api_url).host;
    await waitUntil(() => this.runCommand(["status"]).state === "ready");
  }

  /** @param {NodeJS.Signals} signal */
  async stop(signal = "SIGTERM") {
    this.child?.kill("SIGCONT");
    if (this.child?.kill(signal)) await once(this.child, "exit");
    this.child = undefined;
  }
}

/** @typedef {import("playwright-core").Locator} Locator */

/** @type {TestNode} */
export let hub;
/** @type {TestNode} */
export let device;
/** @type {import("playwright-core").Page} */
export let page;
/** @type {import("playwright-core").Browser} */
let browser;
/** Script errors, and requests to any origin but an opened console's. @type {string[]} */
const violations = [];
/** The nodes whose console the test may open. @type {TestNode[]} */
let consoleNodes = [];
/** @type {TestNode[]} */
const addedHubs = [];

/** @param {unknown} [options] May have the browser's `locale`. A hook passes its test context. */
export async function startFixture(options) {
  root = mkdtempSync(join(tmpdir(), "kumo-console-"));
  // Test files run concurrently, each in its own process.
  const subnet = `127.${200 + ((process.pid >> 8) % 50)}.${process.pid % 256}`;
  hub = new TestNode("hub", `${subnet}.1`);
  device = new TestNode("truck-1", `${subnet}.2`);
  const { database_id: databaseId } = hub.runCommand([
    "init",
    "--name",
    hub.name,
    "--rules-version",
    String(RULES_VERSION),
  ]);
  const { public_key: publicKey } = device.runCommand(["init", "--database", databaseId]);
  await hub.start();
  hub.runCommand(["status", "--wait"]);
  hub.runCommand(["member", "add", publicKey, "--name", device.name, "--role", "writer"]);
  await device.start("--peer", hub.listenAddress);
  await startBrowser(Object(options).locale);
}

/** Starts `kumo cluster` with three hubs and two camps of one device each, and returns the second camp's device. @param {string[]} options */
export async function startCluster(...options) {
  root = mkdtempSync(join(tmpdir(), "kumo-console-"));
  const [directory, sizes] = [join(root, "cluster"), ["--confirmers", "3", "--camps", "2", "--devices", "2"]];
  const runner = new TestNode("cluster", "");
  addedHubs.push(runner);
  runner.child = spawn(BINARY, ["cluster", "up", "--directory", directory, ...sizes, ...options], {
    env: runner.env,
    stdio: ["ignore", "ignore", "inherit"],
  });
  await waitUntil(() => existsSync(join(directory, "cluster.json")));
  const nodes = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")).nodes.map((/** @type {any} */ node) =>
    Object.assign(new TestNode(node.name, ""), {
      site: node.site,
      apiAddress: new URL(node.api_url).host,
      commonArguments: ["--json", "--data-dir", node.data_dir],
    }),
  );
  [hub, device] = [nodes[0], nodes[3]];
  await startBrowser();
  return /** @type {TestNode} */ (nodes[4]);
}

/** Cuts each of `nodes` off from all others. Without any, it heals the cluster. @param {TestNode[]} nodes */
export function isolateNodes(...nodes) {
  const names = nodes.map(({ name }) => name);
  execFileSync(
    BINARY,
    ["cluster", names.length > 0 ? "partition" : "heal", "--directory", join(root, "cluster"), ...names],
    { env: hub.env },
  );
}

/**
 * The console skips a lookup, an issued key or a shipment code that takes over 1 or 2 s. That would make a test depend
 * on the machine's load, so those timeouts expire only while a node is paused.
 */
async function restrictShortTimeouts() {
  const isPaused = (/** @type {TestNode} */ { child }) =>
    child?.exitCode === null && /\) T /.test(readFileSync(`/proc/${child.pid}/stat`, "utf8"));
  await page.exposeFunction("isNodePaused", () => consoleNodes.some(isPaused));
  await page.addInitScript((maxShortTimeoutMs) => {
    const createTimeout = AbortSignal.timeout.bind(AbortSignal);
    AbortSignal.timeout = (timeoutMs) => {
      if (timeoutMs > maxShortTimeoutMs) return createTimeout(timeoutMs);
      const controller = new AbortController();
      const abortIfPaused = async () => {
        if (await Reflect.get(window, "isNodePaused")().catch(() => false))
          controller.abort(new DOMException("", "TimeoutError"));
        else setTimeout(abortIfPaused, timeoutMs);
      };
      setTimeout(abortIfPaused, timeoutMs);
      return controller.signal;
    };
  }, MAX_SHORT_TIMEOUT_MS);
}

async function startBrowser(locale = "en-GB") {
  const executablePath = process.env.CHROMIUM_BINARY ?? execFileSync("which", ["chromium"]).toString().trim();
  browser = await chromium.launch({ executablePath });
  page = await browser.newPage({ viewport: { width: 1024, height: 768 }, hasTouch: true, locale });
  if (process.env.CONSOLE_DIRECTORY) {
    await page
      .context()
      .route(/\/console\/(style\.css|\w+\.js)$/, (route) =>
        route.fulfill({ path: join(process.env.CONSOLE_DIRECTORY ?? "", basename(route.request().url())) }),
      );
    await page
      .context()
      .route("**/console/locales/*.json", (route) =>
        route.fulfill({ json: readAreas(basename(route.request().url(), ".json")) }),
      );
  }
  await restrictShortTimeouts();
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => violations.push(error.message));
  consoleNodes = [device];
  const isConsoleUrl = (/** @type {string} */ url) =>
    consoleNodes.some((node) => new URL(url).host === node.apiAddress);
  page.on("request", (request) => isConsoleUrl(request.url()) || violations.push(request.url()));
}

/** @param {string} name */
export async function startHub(name) {
  const node = new TestNode(name, hub.listenAddress.replace(/\d+:\d+$/, String(3 + addedHubs.length)));
  addedHubs.push(node);
  const { public_key: publicKey } = node.runCommand(["init", "--database", hub.runCommand(["status"]).database_id]);
  hub.runCommand(["member", "add", publicKey, "--name", name, "--role", "reader"]);
  await node.start("--peer", hub.listenAddress);
  await waitUntil(() => {
    try {
      return hub.runCommand(["member", "add", publicKey, "--name", name, "--role", "confirmer"]);
    } catch (error) {
      assert.match(String(error), /not_caught_up/);
      return false;
    }
  });
  await waitUntil(() => [hub, node].every((member) => member.runCommand(["status"]).quorum));
  return node;
}

/** Enrols and starts another device at the site of `device`. @param {string} name */
export async function startTablet(name) {
  const node = new TestNode(name, hub.listenAddress.replace(/\d+:\d+$/, String(3 + addedHubs.length)));
  node.site = device.site;
  addedHubs.push(node);
  const { public_key: publicKey } = node.runCommand(["init", "--database", hub.runCommand(["status"]).database_id]);
  hub.runCommand(["member", "add", publicKey, "--name", name, "--role", "writer"]);
  await node.start("--peer", hub.listenAddress);
  return node;
}

export async function stopFixture() {
  await Promise.all([browser?.close(), ...[hub, device, ...addedHubs.splice(0)].map((node) => node.stop())]);
  rmSync(root, { recursive: true });
  assert.deepEqual(violations.splice(0), []);
}

/** @param {() => boolean} condition */
export async function waitUntil(condition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!condition()) {
    assert.ok(Date.now() < deadline, `timeout after ${TIMEOUT_MS} ms: ${condition}`);
    await sleep(50);
  }
}

/** Waits until the hub, the device and `otherNodes` have confirmed the same entries. @param {TestNode[]} otherNodes */
export function waitForConvergence(...otherNodes) {
  return waitUntil(() => {
    const statuses = [hub, device, ...otherNodes].map((node) => node.runCommand(["status"]));
    const lengths = statuses.flatMap((status) => [status.length, status.confirmed_length]);
    return new Set(lengths).size === 1 && statuses.every((status) => status.own_unconfirmed_count === 0);
  });
}

/** Opens a link of `kumo console`, and goes from the home screen to the Stock page. @param {string} url */
export async function openLink(url) {
  await page.goto(url);
  await page.waitForURL(({ hash }) => !hash.startsWith("#token"));
  await page.evaluate(() => location.replace("#stock"));
}

/** Confirms `operations`, and then signs in to the device's console. @param {object[]} operations */
export async function openConsole(operations) {
  hub.writeConfirmed(operations);
  await waitForConvergence();
  await openLink(device.runCommand(["console"]).url);
  await findButton(page, "Receive stock").waitFor();
}

/** Signs in to the console of `node`. @param {TestNode} node */
export async function switchConsole(node) {
  consoleNodes.push(node);
  await openLink(node.runCommand(["console"]).url);
}

/** Writes on each node while the other is down, and merges. The hub's are ordered first. @param {object[]} hubOperations @param {object[]} deviceOperations */
export async function writeConcurrently(hubOperations, deviceOperations) {
  await hub.stop();
  device.writeTentative(deviceOperations);
  await device.stop();
  await hub.start();
  hub.writeConfirmed(hubOperations);
  await device.start("--peer", hub.listenAddress);
  await waitForConvergence();
}

/** @param {string} site @param {string} item @param {number} quantity */
export function buildReceive(site, item, quantity) {
  return { type: "stock.receive", site, item, quantity };
}

/** @param {string} site @param {string} item @param {number} quantity */
export function buildIssue(site, item, quantity) {
  return { type: "stock.issue", site, item, quantity };
}

/** @param {(string | RegExp)[]} texts */
export function findRow(...texts) {
  return texts.reduce((rows, hasText) => rows.filter({ hasText }), page.locator("main tr"));
}

/** @param {Pick<Locator, "getByRole">} parent @param {string} label */
export function findButton(parent, label) {
  return parent.getByRole("button", { name: label, exact: true });
}

/** Replaces the text of inputs, one keystroke at a time. @param {string} formSelector @param {Record<string, string>} values */
export async function typeValues(formSelector, values) {
  for (const [name, value] of Object.entries(values)) {
    const input = page.locator(`${formSelector} [name=${name}]`);
    await input.clear();
    await input.pressSequentially(value, { delay: KEYSTROKE_INTERVAL_MS });
  }
}

/** @param {Pick<Locator, "getByRole">} parent @param {string} label @param {Record<string, string>} values */
export async function submitDialog(parent, label, values) {
  await findButton(parent, label).tap();
  await typeValues("dialog", values);
  await findButton(page, "Save").tap();
}

/** Like `submitDialog`, without keystrokes. @param {Pick<Locator, "getByRole">} parent @param {string} label @param {Record<string, string>} values */
export async function fillAndSave(parent, label, values) {
  await findButton(parent, label).tap();
  for (const [name, value] of Object.entries(values)) await page.locator(`dialog [name=${name}]`).fill(value);
  await findButton(page, "Save").tap();
}

/** Lets `seconds` pass on the hub, on the device and in the page. @param {number} seconds */
export async function advanceClocks(seconds) {
  for (const node of [hub, device]) await node.sendRequest("PUT", "/v1/clock", { advance_seconds: seconds });
  await page.clock.setSystemTime((await page.evaluate(() => Date.now())) + seconds * 1000);
  await waitForStatusPoll();
}

/** Waits until the page has processed a status that it requested after this call. It sends one request at a time. */
export async function waitForStatusPoll() {
  for (let count = 0; count < 2; count++) await page.waitForRequest(/\/v1\/status/);
}

/**
 * Runs in the page. Postpones each new timer of more than `maxDelayMs` until the returned function is called.
 *
 * @param {number} maxDelayMs
 */
function postponeLongTimers(maxDelayMs) {
  const nativeSetTimeout = window.setTimeout;
  let resume = () => {};
  const resumption = new Promise((resolve) => {
    resume = () => resolve(undefined);
  });
  /** @param {() => void} callback */
  const setPostponedTimeout = (callback, delayMs = 0) =>
    nativeSetTimeout(delayMs > maxDelayMs ? () => resumption.then(callback) : callback, delayMs);
  Object.assign(window, { setTimeout: setPostponedTimeout });
  return () => {
    window.setTimeout = nativeSetTimeout;
    // The page handles pending input before a frame.
    return new Promise(requestAnimationFrame).then(resume);
  };
}

/** Taps the position of `button` twice, and waits for the resulting requests. @param {Locator} button */
export async function tapTwice(button) {
  await button.tap({ trial: true });
  // Exceeds the interval in which a button that has just moved asks before it saves.
  await sleep(1000);
  const box = await button.boundingBox();
  assert.ok(box);
  const tapCenter = () => page.touchscreen.tap(box.x + box.width / 2, box.y + box.height / 2);
  // However late a loaded machine delivers the second tap, the page's timers advance only by the interval.
  const resumeTimers = await page.evaluateHandle(postponeLongTimers, DOUBLE_TAP_INTERVAL_MS);
  await Promise.all([tapCenter(), sleep(DOUBLE_TAP_INTERVAL_MS).then(tapCenter)]);
  await resumeTimers.evaluate((resume) => resume());
  await sleep(1000);
}

/** @param {string | RegExp} hasText */
export function waitForWrite(hasText) {
  return page.locator("#writes tr", { hasText }).waitFor();
}

/** @param {string} name */
export async function openTab(name) {
  await page.getByRole("link", { name }).first().tap();
  await page.locator("nav [aria-current]", { hasText: name }).waitFor();
}

/** @param {string} name */
export async function saveScreenshot(name, fullPage = false) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (!directory) return;
  await page.locator("[aria-disabled=true]").first().waitFor({ state: "detached" });
  await page.screenshot({ path: join(directory, `${name}.png`), fullPage });
}

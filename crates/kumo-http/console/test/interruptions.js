// Interrupts writes, for the tests of retries. Those have several files, which run concurrently.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { rmSync } from "node:fs";
import { device, findButton, findRow, hub, page, submitDialog, typeValues, waitForConvergence } from "./support.js";

/** @param {string | RegExp} hasText */
export function waitForAlert(hasText) {
  return page.getByRole("alert").filter({ hasText }).waitFor();
}

/** @param {string | RegExp} hasText */
export function waitForBanner(hasText) {
  return page.locator("#attempts", { hasText }).waitFor();
}

/** Waits until the banner has exactly `results`. @param {string[]} results */
export async function waitForResults(results) {
  for (const result of results) await waitForBanner(result);
  const text = await page.locator("#attempts").innerText();
  assert.equal(results.reduce((rest, result) => rest.replace(result, ""), text).trim(), "Dismiss");
}

/** The result of an attempt that a restarted node does not have. @param {string} description */
export function formatNoRecord(description) {
  return `No record: ${description}. If this device was wiped or restored meanwhile, check History after its next merge. Otherwise that attempt had no effect.`;
}

export function restartDevice() {
  return device.start("--peer", hub.listenAddress);
}

/** @param {string} quantity */
export function issueRice(quantity) {
  return submitDialog(findRow("rice"), "Issue", { quantity });
}

/** @param {Record<string, string>} values */
export async function saveAgain(values = {}) {
  await typeValues("dialog", values);
  await findButton(page, "Save").tap();
}

/** Kills the device after it has saved the write of `submit`, and before the page has the response. @param {() => Promise<void>} submit @param {string[]} omittedHeaders */
export async function interruptWrite(submit, omittedHeaders = []) {
  const interruption = new EventEmitter();
  // The page's own timeout can show the alert before the device is killed.
  const interrupted = once(interruption, "end");
  await page.route(
    /\/v1\/(operations|conflict-groups\/.*)$/,
    async (route) => {
      const headers = Object.entries(route.request().headers()).filter(([name]) => !omittedHeaders.includes(name));
      assert.equal((await route.fetch({ headers: Object.fromEntries(headers) })).status(), 200);
      await device.stop("SIGKILL");
      await route.abort();
      interruption.emit("end");
    },
    { times: 1 },
  );
  await submit();
  await waitForAlert("may or may not be saved");
  await interrupted;
  await restartDevice();
}

export const DISMISSALS = {
  Escape: () => page.keyboard.press("Escape"),
  Cancel: () => findButton(page, "Cancel").tap(),
  "a reload": () => page.reload(),
  "Back and Forward": () => page.goBack().then(() => page.goForward()),
};

export async function wipeDevice() {
  await waitForConvergence();
  await device.stop();
  rmSync(`${device.dataDirectory}/data`, { recursive: true });
  await restartDevice();
  await waitForConvergence();
}

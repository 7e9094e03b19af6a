// The fleet page with 1,200 members, and a merge's progress, at phone and tablet sizes.

import assert from "node:assert/strict";
import { generateKeyPairSync, hash } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream/promises";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  device,
  findButton,
  findRow,
  hub,
  openTab,
  page,
  saveScreenshot,
  startFixture,
  stopFixture,
  switchConsole,
  typeValues,
} from "./support.js";

const VIEWPORTS = { phone: { width: 320, height: 568 }, tablet: { width: 1024, height: 768 } };
const LONG_SITE = `<img src=x>${"W".repeat(117)}`;
const THROTTLED_BYTES_PER_MS = 20;

before(async () => {
  await startFixture();
  const members = Array.from({ length: 1198 }, (_, index) => ({
    name: `device-${String(index).padStart(4, "0")}`,
    public_key: generateKeyPairSync("ed25519")
      .publicKey.export({ type: "spki", format: "der" })
      .toString("hex")
      .slice(-64),
    roles: ["writer"],
  }));
  const token = new URLSearchParams(new URL(hub.runCommand(["console"]).url).hash.slice(1)).get("token");
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  const response = await fetch(`http://${hub.apiAddress}/v1/members`, {
    method: "POST",
    headers,
    body: JSON.stringify(members),
  });
  assert.ok(response.ok, await response.text());
  await switchConsole(hub);
  await openTab("Fleet");
});
after(stopFixture);

/** @param {string} name */
async function checkLayouts(name) {
  for (const [size, viewport] of Object.entries(VIEWPORTS)) {
    await page.setViewportSize(viewport);
    await saveScreenshot(`${size} ${name}`);
    assert.ok((await page.evaluate(() => document.documentElement.scrollWidth)) <= viewport.width, `${size} ${name}`);
  }
  assert.equal(await page.locator("img").count(), 0);
}

test("shows the status's warnings", async () => {
  await page.locator("#notice", { hasText: 'Warning: "hub" is the only admin' }).waitFor();
});

test("pages and searches 1,200 members, and lists a lost device first", async () => {
  await page.getByText("2 of 1,200 in contact").waitFor();
  await findRow("device-0000", "Unknown").waitFor();
  await findButton(page, "Next page").tap();
  await findRow("device-0097").waitFor();
  await typeValues("#filter", { item: "1197" });
  await page.getByText("0 of 1 in contact").waitFor();
  await typeValues("#filter", { item: "" });
  await findRow(device.name, "In contact").waitFor();
  await device.stop();
  await page
    .locator("main tbody tr")
    .first()
    .filter({ hasText: /truck-1.*Lost/ })
    .waitFor();
  await checkLayouts("Fleet");
});

test("shows a merge's upload on the hub and on the device, until it ends", async (context) => {
  let isThrottled = true;
  /** @param {AsyncIterable<Buffer>} source */
  async function* throttleBytes(source) {
    for await (const chunk of source) {
      for (let offset = 0; offset < chunk.length; offset += 1000) {
        yield chunk.subarray(offset, offset + 1000);
        if (isThrottled) await sleep(Math.min(chunk.length - offset, 1000) / THROTTLED_BYTES_PER_MS);
      }
    }
  }
  const [host, port] = hub.listenAddress.split(":");
  const proxy = createServer((socket) =>
    pipeline(socket, throttleBytes, connect(Number(port), host), socket).catch(() => socket.destroy()),
  );
  await once(proxy.listen(0, host), "listening");
  context.after(() => proxy.close());
  const proxyAddress = `${host}:${/** @type {import("node:net").AddressInfo} */ (proxy.address()).port}`;

  // The proxy's buffers can delay the device's report until the upload ends, so the hub learns the site before it.
  device.site = LONG_SITE;
  await device.start();
  await findRow(device.name, LONG_SITE).waitFor();
  await hub.stop();
  for (const key of ["first", "second"]) {
    device.writeTentative(
      Array.from({ length: 10_000 }, (_, index) => ({ type: "kv.put", key, value: hash("sha256", key + index) })),
    );
  }
  await device.stop();
  await hub.start();
  writeFileSync(join(device.dataDirectory, "kumo.toml"), "configured_peers_only = true\nquic = false");
  await device.start("--peer", proxyAddress);

  const expected = /Merge of <img.*about \d+ (s|min) left.*Upload: [1-9][\d,]* of [12]\d,\d{3} entries/;
  await page.locator("#merges", { hasText: expected }).waitFor();
  await findRow(device.name, "Merging").waitFor();
  await checkLayouts("Merge on a hub");
  await switchConsole(device);
  await page.locator("#merges", { hasText: expected }).waitFor();
  await checkLayouts("Merge on a device");
  isThrottled = false;
  await page.locator("#merges").waitFor({ state: "hidden" });
});

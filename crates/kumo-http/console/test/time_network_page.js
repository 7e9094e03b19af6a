// Prints, as JSON, the seconds from opening the console's link to the drawn network page.
// Usage: node time_network_page.js API_URL TOKEN. `scripts/time_network_view.py --page` runs it.

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const RUN_COUNT = 5;
const [url, token] = process.argv.slice(2);
const executablePath = process.env.CHROMIUM_BINARY ?? execFileSync("which", ["chromium"]).toString().trim();
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage();
await page.goto(`${url}/#token=${token}`);
await page.locator("nav a").first().waitFor();
const seconds = [];
for (let index = 0; index < RUN_COUNT; index++) {
  await page.goto("about:blank");
  await page.goto(`${url}/#network`, { waitUntil: "commit" });
  const elapsedMs = await page.waitForFunction(() => document.querySelector(".heat-map") && performance.now());
  seconds.push(Number(await elapsedMs.jsonValue()) / 1000);
}
await browser.close();
console.log(JSON.stringify(seconds));

// A crew's week on a cluster, in the order of its jobs. Each job runs while the devices are cut off.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import {
  device,
  findButton,
  findRow,
  hub,
  isolateNodes,
  openTab,
  page,
  saveScreenshot,
  startCluster,
  stopFixture,
  switchConsole,
  waitForConvergence,
  waitForWrite,
  waitUntil,
} from "./support.js";

const ITEMS = Array.from({ length: 25 }, (_, index) => `M${10 + index}`);
/** `device` is the camp's. @type {typeof device} */
let depot;

before(async () => {
  depot = await startCluster();
});
after(stopFixture);

/** @param {string} item */
const getBarcode = (item) => `40063813339${item.slice(1)}`;
const findDialog = () => page.locator("dialog[open]").last();
/** @param {string} label */
const tapInDialog = (label) => findButton(findDialog(), label).tap();

/** @param {Record<string, string>} values The text for each label. */
async function fillDialog(values) {
  for (const [label, text] of Object.entries(values)) await findDialog().getByLabel(label).fill(text);
}

/** @param {string} text */
async function scanText(text) {
  await page.keyboard.type(text);
  await page.keyboard.press("Enter");
}

/** @param {string | Buffer} content */
function selectFile(content) {
  return findDialog()
    .locator("[type=file]")
    .setInputFiles({ name: "file", mimeType: "", buffer: Buffer.from(content) });
}

/** @param {string} label */
async function downloadText(label) {
  const [download] = await Promise.all([page.waitForEvent("download"), findButton(page, label).tap()]);
  return readFileSync(await download.path(), "utf8");
}

/** Merges all work, and cuts the devices off again. */
async function mergeWork() {
  isolateNodes();
  await waitForConvergence(depot);
  isolateNodes(depot, device);
}

/** Returns the hub's first `count` quantities above 0 at the site of `node`. @param {typeof device} node @param {number} count */
function listQuantities({ site }, count) {
  return hub
    .runCommand(["stock", "--site", site])
    .items.flatMap((/** @type {any} */ row) => row.quantity || [])
    .slice(0, count);
}

test("an admin imports the catalogue and opening stock", async () => {
  await switchConsole(hub);
  await openTab("Catalogue");
  const stockRows = ITEMS.map((item) => `${depot.site};${item};A${item};500;01/02/2099`);
  for (const [label, rows] of Object.entries({
    "Import sites": ["Code,Name", `${depot.site},Central depot`, `${device.site},River camp`],
    "Import items": [
      "Code,Name,Unit,GTIN",
      ...ITEMS.map((item) => `${item},<i>Medicine ${item} 250 mg,box,${getBarcode(item)}`),
    ],
    "Import opening stock": [
      "Site;Item;Batch;Qty;Expiry",
      ...stockRows,
      `${device.site};M34;OLD;9;2020-01-31`,
      `${device.site};M34;SOON;3;2098-01-31`,
    ],
  })) {
    await findButton(page, label).tap();
    await selectFile(rows.join("\r\n"));
    if (label.endsWith("stock")) {
      await page.getByText("is ambiguous").waitFor();
      await fillDialog({ "Date order": "dmy" });
      await tapInDialog("Check again");
      await page.getByText("New or changed rows: 27").waitFor();
      await saveScreenshot("import");
    }
    await tapInDialog("Import");
    await page.getByText("The file is imported").waitFor();
    await tapInDialog("Close");
  }
  await saveScreenshot("catalogue");
  await mergeWork();
  assert.equal(device.runCommand(["lots"]).items[0].expires_on, "2099-02-01");
});

test("an offline camp receives 25 lines with three actions, and one more for each line that differs", async () => {
  await switchConsole(depot);
  await openTab("Waybills");
  await findButton(page, "Send a waybill").tap();
  await fillDialog({ "To site": device.site, "Waybill number": "WB-1002" });
  await fillDialog(Object.fromEntries(ITEMS.slice(1).map((item) => [`Send: ${item}`, "40"])));
  // The focus is still in the last quantity field.
  await scanText(getBarcode("M10"));
  await scanText("400");
  await saveScreenshot("waybill-send");
  await tapInDialog("Save");
  const code = await page.locator("[name=codes]").inputValue();
  const photo = await page.locator(".waybill figure").screenshot();
  await tapInDialog("Print");
  await page.emulateMedia({ media: "print" });
  assert.match(await page.locator("body").innerText(), /^Waybill WB-1002.*Central depot.*<i>Medicine M34/s);
  await saveScreenshot("waybill-print", true);
  await page.emulateMedia({ media: "screen" });

  await switchConsole(device);
  await findButton(page, "Receive a waybill").tap();
  await selectFile(photo);
  await fillDialog({ "Arrived: M10": "40", "Arrived: M11": "0", "Arrived: M12": "44" });
  await saveScreenshot("waybill-receive");
  await tapInDialog("Save");
  await waitForWrite("Receive 40 × M10");

  await findButton(page, "Receive a waybill").tap();
  await page.keyboard.insertText(code.slice(0, -9).toLowerCase());
  await scanText(code.slice(-9));
  await page.getByText(/a part of this waybill has been received/).waitFor();
  assert.equal(await page.getByLabel(/^Arrived: /).count(), 2);
  await tapInDialog("Cancel");
  await mergeWork();
  await openTab("Waybills");
  await findButton(findRow("WB-1002"), "Close as short").tap();
  await page.getByText(/360 × .*M10.*40 × .*M11.* will count as lost/).waitFor();
  await tapInDialog("Save");
  await waitForWrite("Close as short");
  await mergeWork();
  assert.deepEqual(
    [listQuantities(depot, 2), listQuantities(device, 3)],
    [
      [100, 460],
      [40, 44, 40],
    ],
  );
  for (const list of ["shipments", "early-receipts", "conflicts"]) assert.deepEqual(hub.runCommand([list]).items, []);
});

test("a dispatch of 400 instead of 40 is amended from its card", async () => {
  await switchConsole(depot);
  await findButton(findRow("M10"), "Card").tap();
  await tapInDialog("Amend");
  await fillDialog({ "Right quantity": "40", Reason: "typo" });
  await tapInDialog("Save");
  await findDialog().getByText("amended to 40", { exact: true }).waitFor();
  await saveScreenshot("card-amended");
  await tapInDialog("Reverse");
  await tapInDialog("Save");
  await page.getByText("This reverses every movement").waitFor();
  await mergeWork();
  assert.deepEqual(
    [listQuantities(depot, 2), listQuantities(device, 3)],
    [
      [460, 460],
      [40, 44, 40],
    ],
  );
  assert.deepEqual(
    hub.runCommand(["losses"]).items.map((/** @type {any} */ { item }) => item),
    ["M11"],
  );
});

test("a clerk signs in offline, and issues the lots that expire first by barcode", async () => {
  await switchConsole(device);
  await openTab("People");
  for (const [label, values] of Object.entries({
    "Add a clerk": { Name: "clerk-1", PIN: "4711" },
    "Require a PIN in this browser": {},
  })) {
    await findButton(page, label).tap();
    await fillDialog(/** @type {Record<string, string>} */ (values));
    await tapInDialog("Save");
    await findDialog().getByRole("status").waitFor();
    await tapInDialog("Close");
  }
  await page.getByText("To change this list").waitFor();
  await openTab("Stock");
  await findButton(page, "Issue stock").tap();
  await fillDialog({ Item: "medicine m3", Quantity: "5" });
  await tapInDialog("Save");
  await page.getByText("Only an admin can add one").waitFor();
  assert.equal(await findButton(page, "Yes, it is a new item").count(), 0);
  await fillDialog({ Item: "" });
  await scanText(getBarcode("M34"));
  await fillDialog({ Quantity: getBarcode("M34") });
  await tapInDialog("Save");
  await page.getByText("the quantity is an item's barcode").waitFor();
  await fillDialog({ Quantity: "5" });
  await tapInDialog("Save");
  await page.getByText("Take 3 × M34 (lot SOON) and 2 × M34 (lot AM34).").waitFor();
  await saveScreenshot("issue-first-expiring");
  await tapInDialog("Issue these lots");
  await fillDialog({ PIN: "4711" });
  await tapInDialog("Continue");
  await waitForWrite("Issue 3 × M34");
  await mergeWork();
  assert.equal(hub.runCommand(["stock-card", "--site", device.site, "--item", "M34"]).items.at(-1).operator, "clerk-1");
});

test("a stocktake survives a reload, and a filled sheet counts once", async () => {
  await openTab("Stocktake");
  await findButton(page, "Count on this screen").tap();
  await fillDialog({
    "Counted: M10": "38",
    "Counted: M12": "44",
    "not listed": getBarcode("M11"),
    "Lot (optional)": "AM11",
  });
  await tapInDialog("Add the line");
  await fillDialog({ "Counted: M11": "7" });
  await page.reload();
  await findButton(page, "Count on this screen").tap();
  await page.getByText("3 of 26 lines").waitFor();
  await saveScreenshot("stocktake");
  await tapInDialog("Review");
  await page.getByText("Counted lots: 3. With a variance: 2.").waitFor();
  await saveScreenshot("stocktake-review");
  await tapInDialog("Save");
  await waitForWrite("Count 3 lots");
  const sheet = (await downloadText("Download the sheet")).replace('40,""', "40,31");
  for (const expectedText of ["With a variance: 1.", "counted since the sheet was made"]) {
    await findButton(page, "Upload a filled sheet").tap();
    await selectFile(sheet);
    await findDialog().getByText(expectedText).waitFor();
    await tapInDialog("Save");
    await waitForWrite("Count 1 lot at");
  }
  await mergeWork();
  assert.deepEqual(listQuantities(device, 5), [38, 7, 44, 31, 40]);
});

test("the report adds up to the stock, and names the device that is cut off", async () => {
  await page.reload();
  await openTab("Lots");
  await findButton(findRow("lot OLD", "expired"), "Dispose").tap();
  await tapInDialog("Save");
  await waitForWrite("by -9");
  await saveScreenshot("lots");
  await openTab("Reports");
  await page.getByText(new RegExp(`may be missing: .*${depot.name}`)).waitFor();
  await page.locator("main img").evaluate((/** @type {HTMLImageElement} */ chart) => chart.decode());
  await saveScreenshot("report");
  assert.match(await downloadText("Download CSV"), /"M34",.*"box",0,12,40,5,0,9,0,38,38,7\n/);
  await page.getByLabel("Last day").fill("2020-01-31");
  await page.getByText("no stock in the period").waitFor();
});

test("an admin recalls a lot and protects an item, which offline devices then respect", async () => {
  await switchConsole(hub);
  await openTab("Lots");
  await findButton(page, "Trace or recall a lot").tap();
  await fillDialog({ Item: "M34", "Lot (optional)": "AM34" });
  await tapInDialog("Trace");
  await page.getByText("Operator: clerk-1").waitFor();
  await saveScreenshot("recall");
  await tapInDialog("Hold at every site");
  await tapInDialog("Save");
  await findDialog().getByText("on hold").waitFor();
  await tapInDialog("Close");
  // Only a device that is named as the owner keeps a part of the camp's stock.
  hub.writeConfirmed([{ type: "site.set", site: device.site, escrow_owner: depot.name }]);
  await openTab("Catalogue");
  await findButton(findRow("M20"), "Protect").tap();
  await tapInDialog("Save");
  isolateNodes();
  await waitUntil(() =>
    device
      .runCommand(["reservations", "--site", device.site])
      .items.some((/** @type {any} */ { holder }) => holder === device.name),
  );
  await mergeWork();
  device.runCommand(["account", "add", "supervisor-1", "--scope", "supervisor"], "0815");
  await switchConsole(device);
  await findRow("M34", "on hold").waitFor();
  await findButton(findRow("M20", "This device's share"), "Issue").tap();
  await fillDialog({ Quantity: "40" });
  await tapInDialog("Save");
  await page.getByText(/this member's share lacks \d+; .* holds \d+/).waitFor();
  await saveScreenshot("protected");
  await page.getByRole("button", { name: "Take it anyway" }).tap();
  await tapInDialog("Ask a supervisor");
  await fillDialog({ PIN: "0815" });
  await tapInDialog("Approve");
  await waitForWrite("Issue 40 × M20");
});

test("a stray receipt is matched after a confirmation", async () => {
  const route = { from: depot.site, to: device.site };
  const lines = ["M30", "M31"].map((item) => ({ item, lot: `A${item}`, quantity: 6 }));
  depot.writeTentative([{ type: "shipment.dispatch", shipment: "WB-7/02", ...route, lines }]);
  device.writeTentative([
    {
      type: "shipment.receive",
      shipment: "WB-7",
      ...route,
      site: device.site,
      lines: lines.map((line) => ({ ...line, expected: 6 })),
    },
  ]);
  await mergeWork();
  await openTab("Waybills");
  await findRow("WB-7/02", "may be received already").waitFor();
  await saveScreenshot("waybills");
  await findButton(page, "Match with WB-7").tap();
  await findButton(page, "Save").tap();
  await waitForWrite("Match the receipt");
  for (const list of ["shipments", "early-receipts"]) assert.deepEqual(device.runCommand([list]).items, []);
});

test("a device calls no hub unknown that it reaches through another", async () => {
  isolateNodes();
  await openTab("Fleet");
  await page.locator("#filter [name=site]").clear();
  for (const name of ["hub-00", "hub-01", "hub-02"])
    await findRow(name, /In contact|majority of the hubs is reachable/).waitFor();
});

// An interrupted write that is entered again is saved once.

import assert from "node:assert/strict";
import { afterEach, beforeEach, test } from "node:test";
import { DISMISSALS, interruptWrite, issueRice, waitForAlert, waitForBanner } from "./interruptions.js";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  openConsole,
  page,
  startFixture,
  stopFixture,
  waitForWrite,
} from "./support.js";

beforeEach(async () => {
  await startFixture();
  await openConsole([buildReceive("north", "rice", 100)]);
});
afterEach(stopFixture);

for (const [name, dismissDialog] of Object.entries(DISMISSALS)) {
  test(`an interrupted write that is entered again after ${name} is saved once`, async () => {
    await interruptWrite(() => issueRice("10"));
    await dismissDialog();
    await issueRice("10");
    await waitForWrite("Issue 10");
    assert.deepEqual(device.listStock(), ["north/rice: 90"]);
    await waitForBanner("Saved once: Issue 10");
    await waitForAlert("saved as one");
    await findButton(page, "Close").tap();
    await issueRice("10");
    await findRow("rice", "80 confirmed").waitFor();
  });
}

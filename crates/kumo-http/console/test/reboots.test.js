// After a power cut of most hubs, an admin resumes confirmation with one action.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  buildReceive,
  device,
  findButton,
  findRow,
  hub,
  openConsole,
  page,
  saveScreenshot,
  startFixture,
  startHub,
  stopFixture,
  switchConsole,
  waitForConvergence,
} from "./support.js";

const RESUME_LABEL = "No disk was restored or replaced: resume";

before(startFixture);
after(stopFixture);

test("an admin's console alerts while two of three hubs wait, and resumes them", async () => {
  const otherHubs = [await startHub("hub-2"), await startHub("hub-3")];
  await openConsole(Array.from({ length: 40 }, (_, index) => buildReceive("north", `item ${index}`, 1)));
  await Promise.all([hub, ...otherHubs].map((node) => node.stop("SIGKILL")));
  for (const node of [hub, otherHubs[0]]) {
    node.env.XDG_RUNTIME_DIR += "/after-reboot";
    await node.start();
  }
  device.writeTentative([buildReceive("north", "rice", 7)]);
  const alert = page.locator("#hub-alert", { hasText: "hub, hub-2" });
  await switchConsole(hub);
  await alert.waitFor();
  await findRow("rice", "7 tentative").scrollIntoViewIfNeeded();
  assert.equal((await alert.boundingBox())?.y, 0);
  await saveScreenshot("power cut");
  await findButton(alert, RESUME_LABEL).tap();
  await findRow("rice", "7 confirmed").waitFor();
  await alert.waitFor({ state: "detached" });
  await waitForConvergence();
});

// Asks whether two parts of a delivery with the same quantities are the same goods.

import { getAllItems, readOperation } from "./api.js";
import { createActions, createTable } from "./dom.js";
import { NOTE_FIELD } from "./fields.js";
import { formatMessage } from "./i18n.js";
import { describeLines, isolateName } from "./text.js";
import { createOperationButton } from "./writes.js";

/** @param {{shipment: string, site: string, id: string, key: string}} part */
async function createQuestionRow({ shipment, site, id, key }) {
  // A device may have pruned the entry.
  const receipt = await readOperation(id).catch(() => undefined);
  const names = { waybill: isolateName(receipt?.waybill ?? shipment), site: isolateName(site) };
  const question = formatMessage("orders:equalParts.question", names);
  const buttons = createActions(
    createOperationButton(
      formatMessage("orders:equalParts.same"),
      { type: "entry.reverse", id },
      { title: formatMessage("orders:equalParts.sameTitle", names), fields: [NOTE_FIELD] },
    ),
    createOperationButton(
      formatMessage("orders:equalParts.different"),
      { type: "kv.put", key, value: "different goods" },
      { title: formatMessage("orders:equalParts.differentTitle", names), fields: [NOTE_FIELD] },
    ),
  );
  return { key: id, cells: [question, describeLines(receipt?.lines), buttons] };
}

/** Returns no element unless `site` has such parts. @param {string} site */
export async function renderEqualParts(site) {
  const rows = await Promise.all((await getAllItems("/v1/equal-parts", { site })).map(createQuestionRow));
  if (rows.length === 0) return [];
  const headings = [formatMessage("orders:equalParts.heading"), formatMessage("orders:equalParts.goods"), ""];
  return [createTable(headings, rows, "")];
}

// Reverses or amends an entry from its line on a stock card.

/** @import {CardLine} from "./history.js" */
import { getJson, postDraft } from "./api.js";
import { createActions } from "./dom.js";
import { NOTE_FIELD, QUANTITY_FIELD } from "./fields.js";
import { describeItem, describeOperation, describeTime } from "./text.js";
import { createWriteButton } from "./writes.js";

const MOVEMENT_PATTERN = /^(stock\.(receive|issue|move|adjust)|handoff\..*|shipment\.(dispatch|receive))$/;
const REASON_FIELD = { ...NOTE_FIELD, label: "Reason" };

/** Returns a question if the entry `id` has more than the card shows. @param {string} id */
async function checkOtherLines(id) {
  const { position } = await getJson(`/v1/operations/${id}`);
  const [{ operation }] = (await getJson("/v1/history", { from: position, limit: 1 })).items;
  const parts = operation.lines ?? operation.observed_lots ?? operation.operations ?? [];
  return parts.length > 1 ? `This reverses every movement of the entry: ${describeOperation(operation)}.` : undefined;
}

/** @param {CardLine} line @param {{site: string, item: string}} card @param {() => unknown} onSaved */
export function createMistakeActions({ id, type, lot, change, time }, { site, item }, onSaved) {
  if (!MOVEMENT_PATTERN.test(type)) return "";
  const subject = `${Math.abs(change)} × ${describeItem({ item, lot })} of ${describeTime(time)}`;
  const amendButton = createWriteButton("Amend", {
    title: `Amend the entry for ${subject}`,
    fields: [{ ...QUANTITY_FIELD, label: "Right quantity", minimum: 0 }, REASON_FIELD],
    completeValues: async ({ quantity }) => ({
      batch: (await postDraft("amendment", JSON.stringify({ id, site, item, lot, quantity }))).operation,
    }),
    buildRequest: ({ batch, quantity, note }) => ({
      path: "/v1/operations",
      body: { ...batch, note },
      description: `Amend ${subject} to ${quantity}`,
    }),
    onSaved,
  });
  const description = `Reverse the entry for ${subject}`;
  const reverseButton = createWriteButton("Reverse", {
    title: description,
    fields: [REASON_FIELD],
    buildRequest: (values) => ({ path: "/v1/operations", body: { type: "entry.reverse", id, ...values }, description }),
    findWarning: () => checkOtherLines(id),
    onSaved,
  });
  return createActions(amendButton, reverseButton);
}

// Matches an early receipt that `shipment.join` refuses, because its lot is mistyped or it has more than was sent.

import { getAllItems, readOperation } from "./api.js";
import { InputError, NOTE_FIELD } from "./fields.js";
/** @import {Handoff} from "./api.js" */
/** @import {CardLine} from "./history.js" */
import { formatMessage } from "./i18n.js";
import { describeGoods, isolateName } from "./text.js";
import { RECEIPT_TYPES } from "./waybills.js";
import { createWriteButton } from "./writes.js";

/** Returns the only entry of `receipt`, with its time and its amended quantity. @param {Handoff} receipt */
async function findReceiptEntry({ handoff, to, item, lot }) {
  /** @type {CardLine[]} */
  const card = (await getAllItems("/v1/stock-card", { site: to, item })).filter((line) => line.lot === lot);
  const lines = card.filter(
    ({ id, type, shipment }) =>
      RECEIPT_TYPES.includes(type) && shipment === handoff && card.every(({ reverses }) => reverses !== id),
  );
  const operation = lines.length === 1 ? await readOperation(lines[0].id) : undefined;
  if (!operation || operation.operations || operation.lines?.length > 1)
    throw new InputError(formatMessage("waybills:receiptIsNotOneEntryWithOne"));
  const [{ id, time, change }] = lines;
  const quantity = card.filter(({ amends }) => amends === id).reduce((sum, line) => sum + line.change, change);
  return { id, time, quantity };
}

/** Reverses `receipt`, and receives its goods as those of `handoff`. @param {Handoff} receipt @param {Handoff} handoff */
export function createReplacementButton(receipt, handoff, className = "", waybill = handoff.handoff) {
  const { from, to, item, lot } = handoff;
  const description = formatMessage("waybills:matchReceiptOfWithWaybill", {
    receipt: isolateName(receipt.handoff),
    receivedGoods: describeGoods(receipt),
    waybill: isolateName(waybill),
    sentGoods: describeGoods(handoff),
  });
  return createWriteButton(
    formatMessage("common:matchWithReceipt", { receipt: isolateName(receipt.handoff) }),
    {
      title: formatMessage("waybills:goodsAreRecordedWithWaybillNames", { description }),
      fields: [NOTE_FIELD],
      completeValues: async () => ({ entry: await findReceiptEntry(receipt) }),
      buildRequest: ({ entry, note }) => {
        const replacement = {
          type: "shipment.receive",
          shipment: handoff.handoff,
          from,
          to,
          site: to,
          lines: [{ item, lot, expected: Math.min(receipt.quantity, handoff.quantity), quantity: entry.quantity }],
          occurred_at: entry.time,
          // Some of the goods may have been issued under the mistyped name.
          requests_recount: true,
        };
        const operations = [{ type: "entry.reverse", id: entry.id }, replacement];
        return { path: "/v1/operations", body: { type: "batch", operations, note }, description };
      },
    },
    className,
  );
}

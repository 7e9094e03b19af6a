// The buttons that accept one line of a shipment, or a part of it. The rest stays in transit.

import { InputError, ITEM_FIELD, LOT_FIELD, NOTE_FIELD, QUANTITY_FIELD, SITE_FIELD, TIME_FIELD } from "./fields.js";
/** @import {Handoff, Operation} from "./api.js" */
import { formatMessage } from "./i18n.js";
import { checkLotSpellings } from "./lots.js";
import { describeOperation, joinQuestions } from "./text.js";
import { checkEarlierReceipts, checkEarlyReceipts, checkOpenHandoffs } from "./waybills.js";
import { createWriteButton } from "./writes.js";

const ARRIVED_FIELD = { ...QUANTITY_FIELD, label: formatMessage("waybills:quantityThatArrived"), minimum: 0 };
const SENT_FIELD = {
  ...QUANTITY_FIELD,
  name: "sent",
  label: formatMessage("waybills:quantityOnWaybill"),
  isOptional: true,
};

/** Unlike a `handoff.accept`, the result books no loss. @param {Record<string, any>} values @returns {Operation} */
function buildPart({ handoff, from, to, item, lot, quantity, sent, ...options }) {
  const lines = [{ item, lot, expected: Math.min(quantity, sent ?? quantity), quantity, sent }];
  return { type: "shipment.receive", shipment: handoff, from, to, site: to, lines, ...options };
}

/** @param {Handoff} row @param {number} rulesVersion Versions before 5 have no parts. */
export function createAcceptButton(row, rulesVersion) {
  const { handoff, instance, from, to, item, lot } = row;
  const describe = (values = {}) => describeOperation({ ...row, type: "handoff.accept", ...values });
  return createWriteButton(formatMessage("waybills:accept"), {
    title: describe(),
    fields: [{ ...ARRIVED_FIELD, value: row.quantity }, NOTE_FIELD, TIME_FIELD],
    findWarning: async ({ quantity }) =>
      joinQuestions(
        await checkEarlyReceipts([row]),
        rulesVersion < 5 &&
          quantity < row.quantity &&
          formatMessage("waybills:otherQuantityWillCountAsLost", { quantity: row.quantity - quantity }),
      ),
    completeValues: async ({ quantity }) => {
      if (quantity === 0 && rulesVersion >= 5) throw new InputError(formatMessage("waybills:nothingHasArrived"));
      return {};
    },
    buildRequest: (values) => ({
      path: "/v1/operations",
      body:
        rulesVersion >= 5 && values.quantity < row.quantity
          ? buildPart({ handoff, from, to, item, lot, ...values })
          : { type: "handoff.accept", handoff, instance, ...values },
      description: describe(values),
      row,
    }),
  });
}

/** @param {number} rulesVersion */
export function createUnlistedAcceptButton(rulesVersion) {
  return createWriteButton(
    formatMessage("waybills:acceptUnlistedWaybill"),
    {
      title: formatMessage("waybills:acceptGoodsThatArrivedBeforeTheirHandoff"),
      fields: [
        { name: "handoff", label: formatMessage("common:waybill") },
        { name: "from", label: formatMessage("common:fromSite"), nameKind: "site" },
        { ...SITE_FIELD, name: "to", label: formatMessage("common:toSite") },
        ITEM_FIELD,
        LOT_FIELD,
        ARRIVED_FIELD,
        ...(rulesVersion >= 7 ? [SENT_FIELD] : []),
        TIME_FIELD,
      ],
      findWarning: async (receipt) =>
        (await checkOpenHandoffs(receipt)) ?? (await checkEarlierReceipts(receipt)) ?? checkLotSpellings([receipt]),
      buildRequest: (values) => {
        const acceptance = { type: "handoff.accept", ...values };
        const body = rulesVersion >= 5 ? buildPart(values) : acceptance;
        return { path: "/v1/operations", body, description: describeOperation(acceptance) };
      },
    },
    "primary",
  );
}

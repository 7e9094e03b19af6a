// The page of the catalogue's items, with the imports.

import { getAllItems, getJson } from "./api.js";
import { addDetail, createActions, createElement, createName, createRowBadge, createTable } from "./dom.js";
import { NOTE_FIELD } from "./fields.js";
import { createImportButton } from "./files.js";
/** @import {CatalogueItem} from "./api.js" */
/** @import {Field} from "./fields.js" */
/** @import {PageRenderer} from "./pages.js" */
import { formatMessage } from "./i18n.js";
import { findCatalogueItem } from "./names.js";
import { canAdminister } from "./signin.js";
import { isolateName } from "./text.js";
import { readBothViews } from "./views.js";
import { createOperationButton } from "./writes.js";

/** @param {Partial<CatalogueItem>} entry @returns {Field[]} */
function listItemFields({ name, unit, barcode }) {
  return [
    { name: "name", label: formatMessage("common:name"), value: name ?? "" },
    { name: "barcode", label: formatMessage("common:barcode"), value: barcode ?? "", isOptional: true },
    { name: "unit", label: formatMessage("common:unit"), value: unit ?? "", isOptional: true },
  ];
}

/** @param {string} item @param {string} [barcode] */
async function checkBarcode(item, barcode) {
  /** @type {CatalogueItem[]} */
  const entries = barcode ? (await getJson("/v1/items", { barcode })).items : [];
  const other = entries.find((entry) => entry.item !== item);
  return other && formatMessage("catalogue:itemHasThisBarcodeToo", { item: isolateName(other.item) });
}

/** Returns a question if an item has `item` or `name` as its code or name, in any case. @param {string} item @param {string} name */
async function checkSecondCode(item, name) {
  const lists = await Promise.all([item, name].map((search) => getAllItems("/v1/items", { search })));
  const texts = [item, name].map((text) => text.toLowerCase());
  const other = lists
    .flat()
    .find((entry) => [entry.item, entry.name].some((text) => texts.includes(text?.toLowerCase())));
  return other && formatMessage("catalogue:itemMayBeSameOne", { item: isolateName(other.item) });
}

/** `item.set` replaces the whole entry, so each action repeats the fields that it does not change. @param {CatalogueItem} entry */
function createItemActions(entry) {
  const [item, label] = [entry.item, isolateName(entry.name ?? entry.item)];
  const storedFields = Object.fromEntries(Object.entries(entry).filter(([, value]) => value !== null));
  return createActions(
    createOperationButton(
      formatMessage("catalogue:edit"),
      { type: "item.set", item },
      {
        title: formatMessage("catalogue:editItem", { item: label }),
        fields: listItemFields(entry),
        findWarning: ({ barcode }) => checkBarcode(item, barcode),
      },
    ),
    createOperationButton(
      entry.protected ? formatMessage("catalogue:endProtection") : formatMessage("catalogue:protect"),
      { type: "item.set", ...storedFields, protected: !entry.protected },
      {
        title: entry.protected
          ? formatMessage("catalogue:endProtectionOfItem", { item: label })
          : formatMessage("catalogue:protectItem", { item: label }),
        fields: [NOTE_FIELD],
      },
    ),
  );
}

function createAdminButtons() {
  return [
    createOperationButton(
      formatMessage("catalogue:addItem"),
      { type: "item.set" },
      {
        title: formatMessage("catalogue:addItemOnceThereIsCatalogueNewStockMust"),
        fields: [{ name: "item", label: formatMessage("catalogue:code") }, ...listItemFields({})],
        findWarning: async ({ item, name, barcode }) =>
          (await findCatalogueItem(item))
            ? formatMessage("catalogue:thisReplacesItem", { item: isolateName(item) })
            : [await checkSecondCode(item, name), await checkBarcode(item, barcode)].filter(Boolean).join(" ") ||
              undefined,
        className: "primary",
      },
    ),
    createImportButton(
      formatMessage("catalogue:importItems"),
      "items",
      formatMessage("catalogue:codeNameUnitAndBarcode"),
    ),
    createImportButton(formatMessage("catalogue:importSites"), "sites", formatMessage("catalogue:codeAndName")),
  ];
}

/** @type {PageRenderer} */
export async function renderCatalogue({ search, after, limit }, status) {
  const { rows, next } = await readBothViews(
    "/v1/items",
    { search, after, limit },
    (/** @type {CatalogueItem} */ row) => [row.item],
  );
  const isAdmin = canAdminister(status);
  const tableRows = rows.map((row) => {
    const { item, name, unit, barcode } = row.value;
    const state = createElement(
      "div",
      {},
      row.value.protected ? `${formatMessage("catalogue:protected")} ` : "",
      createRowBadge(row),
    );
    return {
      key: row.key,
      cells: [
        addDetail(createName(name ?? item), name && name !== item ? isolateName(item) : ""),
        createName(unit ?? ""),
        createName(barcode ?? ""),
        state,
        isAdmin ? createItemActions(row.value) : "",
      ],
    };
  });
  const elements = [
    createActions(
      ...(isAdmin ? createAdminButtons() : []),
      createImportButton(
        formatMessage("catalogue:importOpeningStock"),
        "stock",
        formatMessage("catalogue:siteItemLotExpiryAndQuantity"),
      ),
    ),
    createTable(
      [
        formatMessage("common:item"),
        formatMessage("common:unit"),
        formatMessage("common:barcode"),
        formatMessage("common:state"),
        "",
      ],
      tableRows,
      search ? formatMessage("catalogue:noItemMatches") : formatMessage("catalogue:thereIsNoCatalogue"),
    ),
  ];
  return { elements, next };
}

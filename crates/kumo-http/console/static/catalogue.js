// The page of the catalogue's items, with the imports.

/** @import {CatalogueItem} from "./api.js" */
/** @import {Field} from "./fields.js" */
/** @import {PageRenderer} from "./pages.js" */
import { getAllItems, getJson } from "./api.js";
import { addDetail, createActions, createElement, createRowBadge, createTable } from "./dom.js";
import { NOTE_FIELD } from "./fields.js";
import { createImportButton } from "./files.js";
import { findCatalogueItem } from "./names.js";
import { canAdminister } from "./signin.js";
import { isolateName } from "./text.js";
import { readBothViews } from "./views.js";
import { createOperationButton } from "./writes.js";

/** @param {Partial<CatalogueItem>} entry @returns {Field[]} */
function listItemFields({ name, unit, barcode }) {
  return [
    { name: "name", label: "Name", value: name ?? "" },
    { name: "barcode", label: "Barcode", value: barcode ?? "", isOptional: true },
    { name: "unit", label: "Unit", value: unit ?? "", isOptional: true },
  ];
}

/** @param {string} item @param {string} [barcode] */
async function checkBarcode(item, barcode) {
  /** @type {CatalogueItem[]} */
  const entries = barcode ? (await getJson("/v1/items", { barcode })).items : [];
  const other = entries.find((entry) => entry.item !== item);
  return other && `The item ${isolateName(other.item)} has this barcode too, so a scan would select neither.`;
}

/** Returns a question if an item has `item` or `name` as its code or name, in any case. @param {string} item @param {string} name */
async function checkSecondCode(item, name) {
  const lists = await Promise.all([item, name].map((search) => getAllItems("/v1/items", { search })));
  const texts = [item, name].map((text) => text.toLowerCase());
  const other = lists
    .flat()
    .find((entry) => [entry.item, entry.name].some((text) => texts.includes(text?.toLowerCase())));
  return (
    other &&
    `The item ${isolateName(other.item)} may be the same one. A second code would split its stock and its traces.`
  );
}

/** `item.set` replaces the whole entry, so each action repeats the fields that it does not change. @param {CatalogueItem} entry */
function createItemActions(entry) {
  const [item, label] = [entry.item, isolateName(entry.name ?? entry.item)];
  const storedFields = Object.fromEntries(Object.entries(entry).filter(([, value]) => value !== null));
  return createActions(
    createOperationButton(
      "Edit",
      { type: "item.set", item },
      {
        title: `Edit ${label}`,
        fields: listItemFields(entry),
        findWarning: ({ barcode }) => checkBarcode(item, barcode),
      },
    ),
    createOperationButton(
      entry.protected ? "End protection" : "Protect",
      { type: "item.set", ...storedFields, protected: !entry.protected },
      {
        title: entry.protected
          ? `End the protection of ${label}`
          : `Protect ${label}. Each device gets a share of the stock, so two offline devices cannot take the same goods.`,
        fields: [NOTE_FIELD],
      },
    ),
  );
}

function createAdminButtons() {
  return [
    createOperationButton(
      "Add an item",
      { type: "item.set" },
      {
        title: "Add an item. Once there is a catalogue, new stock must be of its items.",
        fields: [{ name: "item", label: "Code" }, ...listItemFields({})],
        findWarning: async ({ item, name, barcode }) =>
          (await findCatalogueItem(item))
            ? `This replaces the item ${isolateName(item)}.`
            : [await checkSecondCode(item, name), await checkBarcode(item, barcode)].filter(Boolean).join(" ") ||
              undefined,
        className: "primary",
      },
    ),
    createImportButton("Import items", "items", "code, name, unit and barcode"),
    createImportButton("Import sites", "sites", "code and name"),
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
    const state = createElement("div", {}, row.value.protected ? "Protected " : "", createRowBadge(row));
    return {
      key: row.key,
      cells: [
        addDetail(name ?? item, name && name !== item ? item : ""),
        unit ?? "",
        barcode ?? "",
        state,
        isAdmin ? createItemActions(row.value) : "",
      ],
    };
  });
  const elements = [
    createActions(
      ...(isAdmin ? createAdminButtons() : []),
      createImportButton("Import opening stock", "stock", "site, item, lot, expiry and quantity"),
    ),
    createTable(
      ["Item", "Unit", "Barcode", "State", ""],
      tableRows,
      search ? "No item matches." : "There is no catalogue. An admin can import one.",
    ),
  ];
  return { elements, next };
}

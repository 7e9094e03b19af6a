// The headline figures of the network page and the fleet page.

import { createElement, setKey } from "./dom.js";

/** @param {{label: string, value: string, detail?: string, isAlert: boolean}[]} tiles */
export function createTiles(tiles) {
  const createTile = (/** @type {typeof tiles[0]} */ { label, value, detail, isAlert }) =>
    createElement(
      "li",
      { className: isAlert ? "alert" : "" },
      label,
      createElement("strong", {}, value),
      detail ? createElement("small", {}, detail) : "",
    );
  return setKey(createElement("ul", { className: "tiles" }, ...tiles.map(createTile)), "tiles");
}

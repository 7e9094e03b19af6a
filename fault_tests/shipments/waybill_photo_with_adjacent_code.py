"""A sharp, straight photograph of one code of a long waybill is unreadable if it includes a part of the adjacent code (U6).

The page is drawn from the SVG codes and the style of `kumo waybill print`, in the positions that Chromium gives them: floated
codes fill rows from the right. Each photograph follows the console's advice, and is tried at the console's four sizes.
"""

import hashlib
import json
import math
import re

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import write_csv

DEFAULT_INPUT = {"line_count": 200, "item_prefix": "MED", "code_number": 1, "fill_ratio": 0.5}
PAGE_WIDTH_MM = 190
CAPTION_HEIGHT_MM = 4.8
QUIET_ZONE_MODULE_COUNT = 4
SVG_MODULE_SIZE = 8
PIXEL_COUNTS = [2e6, 4e6, 1e6, 3e6]
ASPECT_RATIOS = [4 / 3, 3 / 4]
CENTER_OFFSETS_MM = [(0, 0), (-3, 2), (2, -3)]
DARK, LIGHT = 30, 220


def parse_codes(html):
    """Returns the left edge, top edge and side in millimetres, the module count, and the dark modules of each code."""
    side = float(re.search(r"\.waybill svg \{[^}]*?width: ([\d.]+)mm", html)[1])
    figure_style = re.search(r"\.waybill figure \{([^}]*)\}", html)[1]
    margin = max(map(float, re.findall(r"([\d.]+)mm", figure_style)), default=0)
    is_floated = "float" in figure_style and "clear" not in figure_style
    column_count = max(1, int(PAGE_WIDTH_MM // (side + margin))) if is_floated else 1
    codes = []
    for index, svg in enumerate(re.findall(r"<svg.*?</svg>", html, re.DOTALL)):
        module_count = int(re.search(r'viewBox="0 0 (\d+)', svg)[1]) // SVG_MODULE_SIZE
        modules = {
            (int(x) // SVG_MODULE_SIZE, int(y) // SVG_MODULE_SIZE) for x, y in re.findall(r"M(\d+) (\d+)h8v8", svg)
        }
        row_index, column_index = divmod(index, column_count)
        codes.append(
            (
                -column_index * (side + margin),
                row_index * (side + margin + CAPTION_HEIGHT_MM),
                side,
                module_count,
                modules,
            )
        )
    return codes


def render_photo(codes, center, pixels_per_mm, width, height):
    pixels = bytearray([LIGHT]) * (width * height)
    for left, top, side, module_count, modules in codes:

        def list_edges(start, center_coordinate, size):
            return [
                min(
                    size,
                    max(0, round((start + index * side / module_count - center_coordinate) * pixels_per_mm + size / 2)),
                )
                for index in range(module_count + 1)
            ]

        xs, ys = list_edges(left, center[0], width), list_edges(top, center[1], height)
        for y in range(module_count):
            line = b"".join(
                bytes([DARK if (x, y) in modules else LIGHT]) * (xs[x + 1] - xs[x]) for x in range(module_count)
            )
            for row_index in range(ys[y], ys[y + 1]):
                pixels[row_index * width + xs[0] : row_index * width + xs[-1]] = line
    return bytes(pixels)


def read_photo(node, codes, target, fill_ratio, aspect_ratio, offset):
    """Returns the codes of the first size that has any, as the console does."""
    left, top, side, module_count, _ = target
    symbol_side = side * (module_count - 2 * QUIET_ZONE_MODULE_COUNT) / module_count
    for pixel_count in PIXEL_COUNTS:
        width, height = round(math.sqrt(pixel_count * aspect_ratio)), round(math.sqrt(pixel_count / aspect_ratio))
        center = (left + side / 2 + offset[0], top + side / 2 + offset[1])
        photo = render_photo(codes, center, fill_ratio * min(width, height) / symbol_side, width, height)
        status, body = node.send_request("POST", f"/v1/drafts/qr-codes?width={width}", photo)
        if status != 200:
            raise RuntimeError(f"POST /v1/drafts/qr-codes returned {status}: {body}")
        if body["codes"]:
            return body["codes"]
    return []


def run_test(root, test_input):
    rows = [["item", "lot", "expires_on", "quantity"]]
    for index in range(test_input["line_count"]):
        lot = "L" + hashlib.sha256(str(index).encode()).hexdigest()[:6].upper()
        rows.append(
            [
                f"{test_input['item_prefix']}-{index:04}",
                lot,
                f"{2038 + index % 2}-{1 + index % 12:02}-28",
                10 + index * 7 % 400,
            ]
        )
    path = write_csv(root / "lines.csv", rows)
    hub = start_hub(root)
    hub.run_command("import", "stock", path, "--site", "depot")
    shipment = re.search(
        r"KS-[0-9A-Z-]+", hub.run_command("waybill", "send", path, "--site", "depot", "--to", "camp").stderr
    )[0]
    waybill = json.loads(hub.run_command("waybill", "print", shipment, "--json").stdout)
    codes, index = parse_codes(waybill["html"]), test_input["code_number"] - 1
    visible_codes = [codes[index]] if IS_CONTROL else codes
    results = [
        waybill["codes"][index]
        in read_photo(hub, visible_codes, codes[index], test_input["fill_ratio"], aspect_ratio, offset)
        for aspect_ratio in ASPECT_RATIOS
        for offset in CENTER_OFFSETS_MM
    ]
    if all(results):
        return []
    return [f"code {index + 1} of {len(codes)} is unreadable in {results.count(False)} of {len(results)} photographs"]


run_scenario(run_test, load_input(DEFAULT_INPUT))

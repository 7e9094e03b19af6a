"""A workbook's expiry date must be read as it is shown, or be refused (C13, C14).

--trigger=escaped (default): a month in the format `mmmm \\d\\e yyyy`, which shows "julio de 2038".
--trigger=builtin: a month in the built-in format 57, which shows a year and a month in Chinese locales.
--trigger=spaces: a date cell whose day and month may be swapped, beside the text date `13 04 2038`.
--control: the format is `mmm-yy`, and the text date is `13/04/2038`.
"""

import zipfile

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.workbook import FIRST_CUSTOM_FORMAT_ID, write_workbook


def replace_format_id(path, format_id):
    with zipfile.ZipFile(path) as archive:
        parts = {name: archive.read(name).decode() for name in archive.namelist()}
    with zipfile.ZipFile(path, "w") as archive:
        for name, text in parts.items():
            archive.writestr(
                name, text.replace(f'<xf numFmtId="{FIRST_CUSTOM_FORMAT_ID}"', f'<xf numFmtId="{format_id}"')
            )


def run_test(fleet):
    trigger = get_option("trigger", "escaped")
    if trigger == "spaces":
        # The user typed day 3 of month 4, and a month-first spreadsheet stored March 4.
        cells = [{"date": "2038-03-04", "format": "m/d/yyyy"}, "13/04/2038" if IS_CONTROL else "13 04 2038"]
        expected = ["2038-04-03", "2038-04-13"]
    else:
        is_escaped = trigger == "escaped" and not IS_CONTROL
        cells = [{"date": "2038-07-01", "format": r"mmmm\ \d\e\ yyyy" if is_escaped else "mmm-yy"}]
        expected = ["2038-07-31"]
    rows = [["insulin", f"L{index}", 5, cell] for index, cell in enumerate(cells)]
    path = write_workbook(fleet.root / "stock.xlsx", {"rows": [["item", "lot", "quantity", "expires_on"], *rows]})
    if trigger == "builtin" and not IS_CONTROL:
        replace_format_id(path, 57)
    result = fleet.hub.run_command("import", "stock", str(path), "--site", "north", check=False)
    if result.returncode:
        if "expires_on" not in result.stderr:
            raise RuntimeError(result.stderr)
        return print(result.stderr)
    dates = [row["expires_on"] for row in fleet.hub.list_items("/v1/lots")]
    check_condition(dates == expected, f"expiry dates are {dates}; expected {expected} or a refusal")


run_fleet_scenario(run_test)

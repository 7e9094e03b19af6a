"""CSV files and stocktake sheets."""

import csv
import io


def is_reported(result):
    """Whether the command was refused with exit code 1, or printed a warning."""
    if result.returncode not in (0, 1):
        raise RuntimeError(f"{result.args[1:3]} exited with {result.returncode}: {result.stderr}")
    return result.returncode == 1 or "warning" in result.stderr


def write_csv(path, rows):
    with open(path, "w", encoding="utf-8", newline="") as file:
        csv.writer(file, quoting=csv.QUOTE_NONNUMERIC).writerows(rows)
    return path


def read_stocktake_sheet(node, site):
    """Returns the rows of `kumo stocktake sheet` as dictionaries."""
    text = node.run_command("stocktake", "sheet", "--site", site).stdout.lstrip("\ufeff")
    return list(csv.DictReader(io.StringIO(text)))


def convert_to_table(records):
    """Returns a header row and one row per dictionary of `records`."""
    columns = list(dict.fromkeys(column for record in records for column in record))
    return [columns, *([record.get(column, "") for column in columns] for record in records)]


def fill_sheet(sheet, counted_by_item):
    """Returns the CSV text `sheet` of `kumo stocktake sheet` with the figures of `counted_by_item` in `counted`."""
    rows = list(csv.DictReader(io.StringIO(sheet.lstrip("\ufeff"))))
    output = io.StringIO()
    writer = csv.DictWriter(output, rows[0].keys(), lineterminator="\n")
    writer.writeheader()
    writer.writerows({**row, "counted": counted_by_item.get(row["item"], "")} for row in rows)
    return output.getvalue()

"""Writes small XLSX workbooks."""

import datetime
import zipfile
from xml.sax.saxutils import escape, quoteattr

MAIN_NAMESPACE = "http://schemas.openxmlformats.org/spreadsheetml/2006/main"
RELATIONSHIP_NAMESPACE = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
PACKAGE_NAMESPACE = "http://schemas.openxmlformats.org/package/2006"
FIRST_CUSTOM_FORMAT_ID = 164


def format_column_name(index):
    return (format_column_name(index // 26 - 1) if index >= 26 else "") + chr(ord("A") + index % 26)


def format_cell(reference, cell, number_formats):
    """`cell` is text, a number, or a dictionary with `number`, `date` or `formula`, and optionally `format`."""
    if cell is None or cell == "":
        return ""
    if isinstance(cell, str):
        return f'<c r="{reference}" t="inlineStr"><is><t xml:space="preserve">{escape(cell)}</t></is></c>'
    cell = cell if isinstance(cell, dict) else {"number": cell}
    number, style = cell.get("number", ""), 0
    if "date" in cell:
        days = (datetime.datetime.fromisoformat(cell["date"]) - datetime.datetime(1899, 12, 30)) / datetime.timedelta(
            days=1
        )
        number = int(days) if days.is_integer() else days
    if "format" in cell:
        if cell["format"] not in number_formats:
            number_formats.append(cell["format"])
        style = number_formats.index(cell["format"]) + 1
    formula = f"<f>{escape(cell['formula'])}</f>" if "formula" in cell else ""
    return f'<c r="{reference}" s="{style}">{formula}<v>{number}</v></c>'


def format_worksheet(worksheet, number_formats):
    rows = []
    for number, row in enumerate(worksheet["rows"], 1):
        cells = "".join(
            format_cell(f"{format_column_name(index)}{number}", cell, number_formats) for index, cell in enumerate(row)
        )
        visibility = ' hidden="1"' if number in worksheet.get("hidden_rows", []) else ""
        rows.append(f'<row r="{number}"{visibility}>{cells}</row>')
    merges = "".join(f'<mergeCell ref="{cell_range}"/>' for cell_range in worksheet.get("merged_ranges", []))
    merges = merges and f"<mergeCells>{merges}</mergeCells>"
    return f'<worksheet xmlns="{MAIN_NAMESPACE}"><sheetData>{"".join(rows)}</sheetData>{merges}</worksheet>'


def write_workbook(path, *worksheets):
    """Each worksheet has `rows`, and optionally `name`, `hidden_rows` (from 1) and `merged_ranges` (such as `C2:C3`)."""
    number_formats, numbers = [], range(1, len(worksheets) + 1)
    parts = {
        f"xl/worksheets/sheet{number}.xml": format_worksheet(worksheet, number_formats)
        for number, worksheet in zip(numbers, worksheets)
    }
    format_ids = range(FIRST_CUSTOM_FORMAT_ID, FIRST_CUSTOM_FORMAT_ID + len(number_formats))
    parts["xl/styles.xml"] = (
        f'<styleSheet xmlns="{MAIN_NAMESPACE}"><numFmts>'
        + "".join(
            f'<numFmt numFmtId="{format_id}" formatCode={quoteattr(code)}/>'
            for format_id, code in zip(format_ids, number_formats)
        )
        + '</numFmts><fonts><font/></fonts><fills><fill><patternFill patternType="none"/></fill></fills><borders><border/></borders>'
        + '<cellStyleXfs><xf/></cellStyleXfs><cellXfs><xf numFmtId="0" xfId="0"/>'
        + "".join(f'<xf numFmtId="{format_id}" xfId="0" applyNumberFormat="1"/>' for format_id in format_ids)
        + "</cellXfs></styleSheet>"
    )
    parts["xl/workbook.xml"] = (
        f'<workbook xmlns="{MAIN_NAMESPACE}" xmlns:r="{RELATIONSHIP_NAMESPACE}"><sheets>'
        + "".join(
            f'<sheet name={quoteattr(worksheet.get("name", f"Sheet{number}"))} sheetId="{number}" r:id="rId{number}"/>'
            for number, worksheet in zip(numbers, worksheets)
        )
        + "</sheets></workbook>"
    )
    parts["xl/_rels/workbook.xml.rels"] = (
        f'<Relationships xmlns="{PACKAGE_NAMESPACE}/relationships">'
        + "".join(
            f'<Relationship Id="rId{number}" Type="{RELATIONSHIP_NAMESPACE}/worksheet" Target="worksheets/sheet{number}.xml"/>'
            for number in numbers
        )
        + f'<Relationship Id="rId0" Type="{RELATIONSHIP_NAMESPACE}/styles" Target="styles.xml"/></Relationships>'
    )
    parts["_rels/.rels"] = (
        f'<Relationships xmlns="{PACKAGE_NAMESPACE}/relationships"><Relationship Id="rId1" '
        f'Type="{RELATIONSHIP_NAMESPACE}/officeDocument" Target="xl/workbook.xml"/></Relationships>'
    )
    part_types = {
        "xl/workbook.xml": "sheet.main",
        "xl/styles.xml": "styles",
        **{f"xl/worksheets/sheet{number}.xml": "worksheet" for number in numbers},
    }
    parts["[Content_Types].xml"] = (
        f'<Types xmlns="{PACKAGE_NAMESPACE}/content-types">'
        '<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>'
        + "".join(
            f'<Override PartName="/{name}" ContentType="application/vnd.openxmlformats-officedocument.spreadsheetml.{kind}+xml"/>'
            for name, kind in part_types.items()
        )
        + "</Types>"
    )
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, text in reversed(parts.items()):
            archive.writestr(name, '<?xml version="1.0" encoding="UTF-8" standalone="yes"?>\n' + text)
    return path

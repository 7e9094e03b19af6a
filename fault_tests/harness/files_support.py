"""Starts kumo nodes on loopback, and writes small workbooks, for the reproduction scripts.

Usage of every script: `SCRIPT [--control] [INPUT.json]`. INPUT.json replaces the script's DEFAULT_INPUT.
Exit codes: 1 if the bug shows, 0 if not, 2 on a setup error.
"""

import argparse
import contextlib
import csv
import datetime
import http.client
import io
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import zipfile
from pathlib import Path
from urllib.parse import urlencode
from xml.sax.saxutils import escape, quoteattr

NODES = []
PORT_LOCKS = []
MAIN_NAMESPACE = "http://schemas.openxmlformats.org/spreadsheetml/2006/main"
RELATIONSHIP_NAMESPACE = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
PACKAGE_NAMESPACE = "http://schemas.openxmlformats.org/package/2006"
FIRST_CUSTOM_FORMAT_ID = 164


def allocate_port():
    """Returns a free port below the ephemeral range, so that no outgoing connection takes it during a restart."""
    while True:
        port = random.randrange(21000, 22000)
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind(("127.0.0.1", port))
            # An abstract socket keeps concurrent scripts from choosing the same port.
            lock = socket.socket(socket.AF_UNIX)
            lock.bind(f"\0kumo-files-{port}")
            PORT_LOCKS.append(lock)
            return port


def wait_until(predicate, description, timeout=60):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if result := predicate():
                return result
        time.sleep(0.05)
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


class Node:
    def __init__(self, root, name):
        self.root, self.name, self.directory = root, name, root / name
        self.binary = os.environ["KUMO_BINARY"]
        self.log_path = root / f"{name}.log"
        self.port, self.api_port = allocate_port(), allocate_port()
        self.environment = {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": str(root / f"{name}-run"),
            "XDG_STATE_HOME": str(root / f"{name}-state"),
            "KUMO_DATA_DIR": str(self.directory),
        }
        self.process = None
        NODES.append(self)

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [self.binary, *map(str, arguments), "--data-dir", str(self.directory)],
            capture_output=True,
            encoding="utf-8",
            timeout=120,
            env=self.environment,
            stdin=subprocess.DEVNULL,
        )
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def initialize(self, *hubs):
        """Creates a database if `hubs` is empty, and otherwise an identity that dials `hubs`."""
        arguments = ["--database", hubs[0].database_id] if hubs else ["--name", self.name, "--planned-hubs", "1"]
        arguments += [f"--peer={hub.name}=127.0.0.1:{hub.port}" for hub in hubs]
        self.run_command("init", *arguments, "--site", self.name, *self.get_network_arguments())
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()
        return self

    def get_network_arguments(self):
        return ["--listen", f"127.0.0.1:{self.port}", "--api", f"127.0.0.1:{self.api_port}", "--no-discovery"]

    def start_process(self, *arguments):
        command = [
            self.binary,
            "serve",
            "--data-dir",
            str(self.directory),
            *self.get_network_arguments(),
            *map(str, arguments),
        ]
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment, cwd=self.root)
        wait_until(lambda: self.process.poll() is not None or self.get_status(), f"the API of {self.name}")
        if self.process.poll() is not None:
            last_line = self.log_path.read_text().strip().rpartition("\n")[2]
            raise RuntimeError(f"`kumo serve` of {self.name} exited with {self.process.returncode}: {last_line}")
        return self

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait(60)

    def send_request(self, method, path, body=None, timeout=45):
        """Returns (status, body)."""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=timeout)) as connection:
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            content = response.read()
            is_json = "json" in response.getheader("content-type", "") and content
            return response.status, json.loads(content) if is_json else content

    def get_json(self, path, **parameters):
        status, body = self.send_request("GET", f"{path}?{urlencode(parameters)}")
        if status != 200:
            raise RuntimeError(f"GET {path} {parameters} on {self.name} returned {status}: {body}")
        return body

    def list_items(self, path, **parameters):
        return self.get_json(path, **parameters)["items"]

    def get_status(self):
        return self.send_request("GET", "/v1/status")[1]

    def wait_until_ready(self):
        wait_until(
            lambda: (status := self.get_status())["state"] == "ready" and status["quorum"], f"quorum on {self.name}"
        )
        return self

    def write_operation(self, operation, **parameters):
        status, result = self.send_request("POST", f"/v1/operations?{urlencode(parameters)}", operation)
        if status != 200:
            raise RuntimeError(f"a write on {self.name} returned {status}: {result}")
        return result

    def read_quantities(self):
        """Returns the quantity of each stock row by (site, item, lot)."""
        return {(row["site"], row["item"], row["lot"]): row["quantity"] for row in self.list_items("/v1/stock")}

    def read_expiry_dates(self):
        """Returns the expiry date of each lot by (item, lot)."""
        return {(row["item"], row["lot"]): row["expires_on"] for row in self.list_items("/v1/lots")}


def start_hub(root, name="hub", *arguments):
    return Node(root, name).initialize().start_process(*arguments).wait_until_ready()


def add_device(root, hub, name, roles=("writer",)):
    """Enrols a member, and does not start it."""
    device = Node(root, name).initialize(hub)
    hub.run_command("member", "add", device.public_key, "--name", name, *(f"--role={role}" for role in roles))
    return device


def start_offline(device):
    device.start_process()
    wait_until(lambda: device.get_status()["state"] == "ready", f"the view of the offline node {device.name}")


def wait_until_merged(hub, device):
    """Waits until both nodes have confirmed the same entries, and have no others."""

    def has_equal_lengths():
        pages = [node.get_json("/v1/stock") for node in (hub, device)]
        return len({page[field] for page in pages for field in ("length", "confirmed_length")}) == 1

    hub.wait_until_ready()
    device.wait_until_ready()
    wait_until(has_equal_lengths, f"the merge of {device.name}")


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


def run_scenario(scenario, default_input):
    """Runs `scenario(root, test_input, is_control)`, which returns a list of violations."""
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("input_path", nargs="?", type=Path, help="a JSON file that replaces DEFAULT_INPUT")
    arguments = parser.parse_args()
    root = Path(tempfile.mkdtemp(prefix="kumo-files-"))
    try:
        test_input = json.loads(arguments.input_path.read_text("utf-8")) if arguments.input_path else default_input
        violations = scenario(root, test_input, arguments.control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        for node in NODES:
            node.stop_process(signal.SIGKILL)
        shutil.rmtree(root, ignore_errors=True)
    for violation in violations:
        print(f"VIOLATION: {violation}")
    print(f"violation_count: {len(violations)}")
    sys.exit(1 if violations else 0)

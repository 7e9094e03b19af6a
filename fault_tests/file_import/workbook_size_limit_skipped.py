"""The limit of 256 MiB on a workbook's uncompressed size is skipped if its ZIP entries have data descriptors (H25, C11).

A streaming ZIP writer, such as LibreOffice's, sets that flag. The node then loads every shared string into memory.
"""

import http.client
import io
import json
import re
import zipfile
from pathlib import Path

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.workbook import MAIN_NAMESPACE, write_workbook

DEFAULT_INPUT = {"route": "import/stock", "string_count": 22000, "string_length": 30000}
MAX_MEMORY_GROWTH_MIB = 2 * 256


class UnseekableBuffer(io.RawIOBase):
    def __init__(self):
        self.content = bytearray()

    def writable(self):
        return True

    def write(self, data):
        self.content += data
        return len(data)


def build_workbook(root, test_input, has_data_descriptors):
    path = write_workbook(root / "small.xlsx", {"rows": [["site", "item", "quantity"], ["depot", "rice", 5]]})
    buffer = UnseekableBuffer() if has_data_descriptors else io.BytesIO()
    with zipfile.ZipFile(path) as source, zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED) as archive:
        for name in source.namelist():
            archive.writestr(name, source.read(name))
        with archive.open("xl/sharedStrings.xml", "w") as part:
            part.write(f'<sst xmlns="{MAIN_NAMESPACE}">'.encode())
            for index in range(test_input["string_count"]):
                part.write(f"<si><t>{str(index).ljust(test_input['string_length'], 'a')}</t></si>".encode())
            part.write(b"</sst>")
    return bytes(buffer.content) if has_data_descriptors else buffer.getvalue()


def read_peak_memory_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) // 1024


def run_test(root, test_input):
    workbook = build_workbook(root, test_input, not IS_CONTROL)
    hub = start_hub(root)
    hub.token = json.loads(hub.run_command("account", "add", "reports", "--scope", "read", "--json").stdout)["token"]
    initial_mib = read_peak_memory_mib(hub)
    try:
        status, _ = hub.send_request("POST", f"/v1/drafts/{test_input['route']}", workbook, timeout=120)
    except (ConnectionError, http.client.HTTPException):
        return [f"the node exited with {hub.process.wait(10)}"]
    growth_mib = read_peak_memory_mib(hub) - initial_mib
    if growth_mib > MAX_MEMORY_GROWTH_MIB:
        return [
            f"a workbook of {len(workbook)} bytes from a read-only token raised the node's peak memory by {growth_mib} MiB; status {status}"
        ]
    return []


run_scenario(run_test, load_input(DEFAULT_INPUT))

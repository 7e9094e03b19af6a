"""After exit code 4, `kumo stocktake import` advises to "repeat the command, which adds no variance twice".

The node is paused when the first write reaches it, and resumes after the repeated command has sent its draft request.
The control resumes it 2 s before the repetition.
"""

import re
import signal
import threading
import time

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock
from fault_tests.harness.tables import fill_sheet

ATTEMPT_COUNT = 3


class PausingProxy(Proxy):
    """Sends SIGSTOP to `node` before it forwards the first `POST /v1/operations`."""

    def __init__(self, node):
        self.node, self.has_paused = node, False
        super().__init__(node.api_port)

    def send_chunk(self, chunk, source, destination):
        if chunk.startswith(b"POST /v1/operations") and not self.has_paused:
            self.has_paused = True
            self.node.process.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
        destination.sendall(chunk)


def run_test(root):
    hub = start_hub(root)
    for site in [f"camp-{index}" for index in range(ATTEMPT_COUNT)]:
        hub.write_operation({"type": "stock.receive", "site": site, "item": "rice", "quantity": 100}, wait="confirmed")
        sheet_path = root / "sheet.csv"
        sheet_path.write_text(fill_sheet(hub.run_command("stocktake", "sheet", "--site", site).stdout, {"rice": 70}))
        command = [
            "stocktake",
            "import",
            str(sheet_path),
            "--confirm",
            "--api-url",
            f"127.0.0.1:{PausingProxy(hub).port}",
        ]
        first_result = hub.run_command(*command, check=False)
        print(f"the first import exits with {first_result.returncode}: {first_result.stderr.strip()}")
        if first_result.returncode != 4:
            raise RuntimeError("expected exit code 4")
        if IS_CONTROL:
            hub.process.send_signal(signal.SIGCONT)
            time.sleep(2)
        else:
            threading.Timer(2, hub.process.send_signal, [signal.SIGCONT]).start()
        # A fix that advises a key instead of a plain repetition passes, too.
        key_arguments = re.findall(r"--idempotency-key[ =]\S+", first_result.stderr)
        result = hub.run_command(*command, *(argument.replace(" ", "=") for argument in key_arguments), check=False)
        print(f"the second import exits with {result.returncode}: {result.stdout}{result.stderr}")
        time.sleep(8)  # The leader reconciles after 5 s.
        if (row := get_stock(hub, site)["rice", ""])[0] != 70:
            return [f"rice has (quantity, needs_recount) {row}; the sheet says 70"]
    return []


run_scenario(run_test)

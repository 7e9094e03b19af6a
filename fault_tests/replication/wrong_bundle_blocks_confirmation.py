"""A refused `kumo bundle import` of a file that is no bundle must not keep a rebooted hub from resuming.

The only hub has a plan of 1, so it resumes by itself after a reboot. The control omits the import.
"""

import shutil
import signal

from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    operation = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1}
    tablet.write_operation(operation, wait="confirmed")
    hub.stop_process(signal.SIGKILL)
    # A reboot empties the runtime directory, which has the boot marker.
    shutil.rmtree(hub.build_environment()["XDG_RUNTIME_DIR"])
    hub.start_process()
    if hub.get_status()["confirmer_state"] == "current":
        raise RuntimeError("the hub is current directly after its reboot")
    if not IS_CONTROL:
        wrong_path = root / "stock.csv"
        wrong_path.write_text("site,item,quantity\nnorth,rice,40\n" * 10)
        result = hub.run_command("bundle", "import", str(wrong_path), check=False)
        print(f"bundle import exits with {result.returncode}: {result.stderr.strip()}")
    receipt = tablet.write_operations([operation], wait="confirmed", timeout_ms=75_000)[0]
    if receipt["status"] == "confirmed":
        return []
    result = hub.run_command("confirmer", "trust-disk", check=False)
    print(hub.run_command("status", check=False).stdout)
    return [
        f"a write is still tentative after 75 s; trust-disk exits with {result.returncode}: {result.stderr.strip()}"
    ]


run_scenario(run_test)

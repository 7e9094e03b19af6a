"""runbooks1: The documented backups cannot be restored after a takeover.

`--control` copies kumo.toml again after the takeover.
"""

import re

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import replace_machine, run_takeover, trust_disks
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock


def check_restore(root):
    hubs = start_hubs(root, 3)
    hub, settings_path = hubs[0], hubs[0].directory / "kumo.toml"
    settings_backup = settings_path.read_text()
    change_stock(hub, "stock.receive", 100)
    wait_until_synchronized(hubs)
    stop_nodes(hubs)
    run_takeover(hub)
    if IS_CONTROL:
        settings_backup = settings_path.read_text()
    change_stock(hub, "stock.issue", 60)
    hub.run_command("bundle", "export", root / "backup.kumo")

    hub.stop_process()
    settings_path.write_text(settings_backup)
    replace_machine(hub)
    exit_code, output = hub.capture_command("bundle", "import", root / "backup.kumo", check=False)
    log_step(output)
    if exit_code == 0:
        trust_disks([hub])
        return [] if hub.sum_stock("confirmed") == 40 else ["the restored stock is not 40"]
    reports = output + hub.describe_status() + hub.log_path.read_text().split("node started")[-1].split("\n", 1)[1]
    log_step(hub.describe_status())
    if "recover accept" in reports and re.search("[0-9a-f]{64}", reports):
        return []
    return ["the backup is refused, and neither the error, the status nor the log names a code to accept"]


run_scenario(check_restore)

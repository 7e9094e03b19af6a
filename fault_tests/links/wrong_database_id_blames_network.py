"""A node whose peer refuses its database id must not blame the network (O1; operations.md: status says why).

One digit of the id in step 2 of the deployment is mistyped. In the control, the id is right.
"""

import time

from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL


def check_promise(network):
    hub = network.create_hubs(1)[0]
    database_id = network.database_id if IS_CONTROL else network.database_id[:-1] + "01"[network.database_id[-1] == "0"]
    node = network.create_host("hub-01")
    node.attach_to_internet(2)
    result = node.run_command(
        "init", "--database", database_id, "--site", "hub-01", "--peer", "hub-00=hub-00.example.org:7400", check=False
    )
    if result.returncode:
        return None
    hub.run_command("member", "add", result.stdout.strip(), "--name", "hub-01", "--role", "writer")
    node.start_process()
    time.sleep(25)
    status = node.get_status()
    messages = [status["confirmation_wait"] or "", *status["problems"], *status["notices"], *status["warnings"]]
    print(node.run_command("status").stdout, (node.directory / "log").read_text(), (hub.directory / "log").read_text())
    if not status["quorum"] and not any("database" in message for message in messages):
        return f"the hub is reachable and refuses the database id, but the status says: {messages}"


run_hosts_scenario(check_promise)

"""L3, F1, CHANGELOG: a member name that 0.1.0 stored stays reachable, so `member add --readmit` must work for it.

Trigger: the name has a trailing space, which 0.1.0 kept.
Control: it has none.
"""

from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import run_scenario

OLD_BINARY = OLD_BINARIES["0.1.0"]


def check_readmission(root):
    [hub] = start_hubs(root, 1, OLD_BINARY)
    tablet = Node(root, "tablet-7" if IS_CONTROL else "tablet-7 ", "camp", directory_name="tablet").initialize(hub)
    hub.add_member(tablet, "writer")
    hub.stop_process().binary = BINARY
    hub.start_process().wait_until_ready().run_command("member", "remove", tablet.name)
    add_member = lambda name: hub.capture_command(
        "member", "add", tablet.public_key, "--name", name, "--role=writer", "--readmit", check=False
    )
    results = [add_member(name) for name in (tablet.name, tablet.name.strip())]
    return [f"neither spelling readmits the key: {results}"] if all(exit_code for exit_code, _ in results) else []


run_scenario(check_readmission)

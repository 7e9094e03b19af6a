"""O25: a member that lost `admin` or `writer` on the chosen chain gains neither role by the merge.

The chosen chain demotes a laptop to reader. The longer, abandoned chain makes it an admin, after its hub has exported a
bundle and before its pruned tablet does. With --control, the tablet has not pruned.
"""

import signal

from fault_tests.harness.aging import extend_chain, prune_history
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import export_bundle, split_chain


def check_roles(cluster):
    lost_hub, hub = cluster.create_node("hub-0"), cluster.create_node("hub-1")
    tablet, laptop = cluster.create_node("tablet", "north"), cluster.create_node("laptop")
    cluster.start_database(lost_hub, {hub: ("writer", "admin"), tablet: ("writer",), laptop: ("writer",)})
    laptop.stop_process(signal.SIGKILL)
    split_chain(cluster, [lost_hub, tablet], [hub])
    hub.set_roles(laptop, "reader")
    expected = hub.get_members(view="confirmed").get("laptop")
    extend_chain(lost_hub, 100)
    if not IS_CONTROL:
        prune_history(cluster, lost_hub, [tablet], lost_hub.get_status()["confirmed_length"])
    paths = [export_bundle(lost_hub)]
    lost_hub.set_roles(laptop, "writer", "admin")
    cluster.wait_until_synchronized(lost_hub, [tablet])
    paths.append(export_bundle(tablet))

    print(hub.run_command("recover", "choose-chain", *paths, "--yes").stdout)
    actual = hub.get_members(view="confirmed").get("laptop")
    return [] if actual == expected else [f"after the merge, the laptop is {actual}; expected {expected}"]


run_mesh_scenario(check_roles)

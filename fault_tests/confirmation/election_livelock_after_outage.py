"""G13, BR5, BR1: confirmation resumes once the hubs are connected again.

Three hubs have links of 512 kbit/s with a round trip of 100 ms. They are partitioned from each other for 90 s, while 16
tablets write small entries through hub-0, which anchors them. The writes stop, and the partition heals.
With --control, the tablets reach no hub during the outage, so the same entries have no anchors.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until

TABLET_COUNT, OUTAGE_SECONDS, WRITE_INTERVAL = 16, 90, 0.055
LINK_BYTES_PER_SECOND, CONVERGENCE_TIMEOUT = 64_000, 150


def check_convergence(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
    tablets = [cluster.create_node(f"tablet-{index}", site="hub-0") for index in range(TABLET_COUNT)]
    roles = {hub: ("confirmer", "writer") for hub in hubs[1:]} | {tablet: ("writer",) for tablet in tablets}
    network = cluster.network
    network.partition_nodes(tablets, hubs[1:] + tablets)
    cluster.start_database(hubs[0], roles)
    network.set_delay(hubs, hubs, 0.05)
    network.rates.update({(source, target): LINK_BYTES_PER_SECOND for source in hubs for target in hubs})
    if tablets[0].send_value("before", wait="confirmed", timeout_ms=20000)[1]["status"] != "confirmed":
        raise RuntimeError("no write is confirmed before the outage")

    permanently_blocked = set(network.blocked)
    network.partition_nodes(hubs, cluster.nodes if IS_CONTROL else hubs)
    outage_end = time.monotonic() + OUTAGE_SECONDS

    def write_entries(tablet):
        while (now := time.monotonic()) < outage_end:
            tablet.send_value(tablet.name)
            time.sleep(max(0, now + WRITE_INTERVAL - time.monotonic()))

    with ThreadPoolExecutor(TABLET_COUNT) as executor:
        list(executor.map(write_entries, tablets))
    count_sent_bytes = lambda: sum(hub.get_status()["bytes_sent"] for hub in hubs)
    sent_bytes, healed_at = count_sent_bytes(), time.monotonic()
    network.blocked = permanently_blocked

    is_converged = poll_until(
        lambda: all(tablet.get_status()["own_unconfirmed_count"] == 0 for tablet in tablets), CONVERGENCE_TIMEOUT, 1
    )
    print(
        f"{time.monotonic() - healed_at:.0f} s after the heal, the hubs have sent {count_sent_bytes() - sent_bytes} bytes"
    )
    return (
        []
        if is_converged
        else [f"no convergence within {CONVERGENCE_TIMEOUT} s on {hub.describe_status()}" for hub in hubs]
    )


run_mesh_scenario(check_convergence)

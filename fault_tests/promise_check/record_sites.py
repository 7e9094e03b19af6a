"""Limits devices to sites."""

import random

from fault_tests.promise_check.record_load import Connection, write_until_answered

STORES = ("store0", "store1", "store2")


async def set_sites(recorder, node, store):
    """Limits `node` to `store` and some of the modelled sites, or lifts its limit if `store` is None.

    A device that is never replaced also keeps every camp, because its clerk records physical movements there.
    """
    cluster, operation = recorder.cluster, {"type": "member.set_sites", "member": node.name}
    if store:
        camps = [] if node in cluster.replaceable_devices else sorted({device.site for device in cluster.devices})
        modelled_sites = [site for site in ("depot", "clinic", "site0", "site1", "site2") if random.random() < 0.7]
        operation["sites"] = [*camps, store, *modelled_sites]
    recorder.shared["store_indexes"][cluster.nodes.index(node)] = STORES.index(store) if store else -1
    await write_until_answered(
        recorder, Connection(cluster.hubs[0]), [operation], "", recorder.generate_key(), is_repeatable=False
    )

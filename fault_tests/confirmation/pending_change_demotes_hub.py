"""H16: a change with `demote=false` must not take the `confirmer` role away.

An admin's laptop saves the first command of a hub's deployment (`kumo member add --role writer`, without `--demote`) and
loses its uplink. The operator repeats both commands on a hub, so the new hub votes. The laptop then reconnects.
With --control, the laptop reconnects before the promotion.
"""

from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def check_roles(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(2)]
    laptop, new_hub = cluster.create_node("laptop"), cluster.create_node("hub-2")
    cluster.start_database(hubs[0], {hubs[1]: ("confirmer", "writer"), laptop: ("admin", "writer")})
    new_hub.initialize(hubs[0])
    arguments = ["member", "add", new_hub.public_key, "--name", new_hub.name, "--role", "writer"]

    network = cluster.network
    network.set_delay([laptop], cluster.nodes, 0.3)
    length = laptop.get_status()["length"]
    with ThreadPoolExecutor() as executor:
        command = executor.submit(laptop.run_command, *arguments)
        wait_until(lambda: laptop.get_status()["length"] > length, "the saved change", interval=0.005)
        network.partition_nodes([laptop], cluster.nodes)
        print("laptop:", command.result().stdout.strip())

    def reconnect_laptop():
        network.heal_partitions()
        wait_until(
            lambda: (status := laptop.get_status())["length"] == status["confirmed_length"], "the pending change"
        )
        cluster.wait_until_synchronized(laptop, hubs)

    hubs[0].run_command(*arguments)
    new_hub.start_process()
    new_hub.wait_until_ready()
    if IS_CONTROL:
        reconnect_laptop()
    print("hub-0:", hubs[0].run_command(*arguments, "--role", "confirmer").stdout.strip())
    wait_until(lambda: new_hub.get_status()["confirmer_state"] == "current", "the promotion of hub-2")
    reconnect_laptop()
    roles = hubs[0].get_members(view="confirmed")[new_hub.name]["roles"]
    return [] if "confirmer" in roles else [f"hub-2 was demoted to {roles}, and no command had --demote"]


run_mesh_scenario(check_roles)

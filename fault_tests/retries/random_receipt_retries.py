"""A retry of `kumo waybill receive` with the same key and options prints the first receipt, and saves nothing.

The options, the form of the code, and the writes between the attempts are random. With --control, no write lies between them.
"""

import os
import random

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import send_waybill

ITEMS = "rice", "oil", "beans"


def generate_options(generator, quantities):
    options = []
    for item, quantity in quantities.items():
        if generator.random() < 0.5:
            arrived = generator.choice([0, quantity // 2, quantity // 4, quantity, quantity + 3])
            options += ["--arrived", f"{item}={arrived}"]
    for probability, option in (0.15, ["--arrived", "nets@=4"]), (0.5, ["--close"]), (0.15, ["--site", "south"]):
        options += option if generator.random() < probability else []
    return options


def run_test(fleet):
    hub, generator = fleet.hub, random.Random(int(os.environ.get("SEED", "1")))
    for item in ITEMS:
        hub.write_confirmed(build_stock("receive", "depot", item, 1_000_000))
    tablet = fleet.add_device("tablet", ["north", "south"])
    fleet.connect(tablet, idle_seconds=0)
    fleet.disconnect(tablet)
    for index in range(int(os.environ.get("CASE_COUNT", "400"))):
        quantities = {item: 40 for item in ITEMS[: generator.randint(1, 3)]}
        dispatch, codes = send_waybill(hub, quantities, completed=True)
        node = generator.choice([hub, hub, tablet])
        shipment = hub.call_api("POST", "/v1/drafts/receipt", codes.encode())["operation"]["shipment"]
        code = generator.choice([codes, shipment]) if node is hub else codes
        steps = []

        def run_step(kind):
            if kind == "receive":
                arguments = ["waybill", "receive", *code.split(), *generate_options(generator, quantities)]
                steps.append((arguments[3:], node.run_command(*arguments, check=False).returncode))
            elif kind == "amend":
                arguments = ["amend", dispatch["id"], "--item", "rice", "--quantity", generator.choice(["30", "50"])]
                steps.append((arguments[2:], hub.run_command(*arguments, check=False).returncode))

        run_step(generator.choice(["receive", "amend", None, None]))
        options = generate_options(generator, quantities)
        arguments = ["waybill", "receive", *code.split(), *options, "--idempotency-key", f"key-{index}"]
        first = node.run_command(*arguments, check=False)
        if first.returncode:
            continue
        steps.append(("FIRST", options))
        run_step(None if IS_CONTROL else generator.choice(["receive", "amend", None, None]))
        retry = node.run_command(*arguments, check=False)
        check_condition(
            first.stdout.split()[0] in retry.stdout,
            f"case {index} on {node.name}, scan {code == codes}, {len(quantities)} lines: {steps}: {retry.stderr[-130:]!r}",
        )


run_clock_scenario(run_test)

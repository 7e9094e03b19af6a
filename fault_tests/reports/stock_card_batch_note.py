"""L28: a line of a stock card must have the `note` of its change.

Trigger: `kumo import stock` puts the receipt inside a batch. With `--control`, `--repeat` writes it without one.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = start_hub(root)
    hub.run_command(
        "import",
        "stock",
        "-",
        *(["--repeat"] if IS_CONTROL else []),
        input="site,item,quantity,note\nnorth,insulin,20,cold chain broken\n",
    )
    notes = [line["note"] for line in hub.list_items("/v1/stock-card", site="north", item="insulin")]
    return [] if notes == ["cold chain broken"] else [f"the card's notes are {notes}; expected ['cold chain broken']"]


run_scenario(run_test)

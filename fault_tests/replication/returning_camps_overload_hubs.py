"""Camps return with twice as many entries as the hubs may leave unconfirmed. With `--pause`, a majority of the hubs also stops for 4 s.

No link between hubs is lost, so they must write no anchor, keep their tails bounded, and apply each entry once.
`--control` gives the camps small backlogs. Other arguments go to `kumo bench return`.
"""

import json
import os
import subprocess
import sys

HUB_COUNT = 5
WINDOW_ENTRIES = 786_432
# A hub admits whole batches, so each may exceed its share of the window.
MAX_UNCONFIRMED_ENTRIES = WINDOW_ENTRIES + HUB_COUNT * 65_536
MAX_APPLIES_PER_ENTRY = 1.05

has_pause = "--pause" in sys.argv
operation_count = 20_000 if "--control" in sys.argv else 2 * WINDOW_ENTRIES
options = [argument for argument in sys.argv[1:] if argument not in ("--control", "--pause")]
command = f"""bench return --json --confirmers {HUB_COUNT} --camps 10 --devices 10 --items 10 --operations {operation_count}
    --entries-per-signature 100 --hub-link rtt_ms=100,kbit=30000 --pause-hubs {3 if has_pause else 0} --fault-at-percent 2
    --digests-only --merge-timeout-seconds 400 --final-timeout-seconds 0"""
result = subprocess.run([os.environ["KUMO_BINARY"], *command.split(), *options], stdout=subprocess.PIPE, text=True)
if not result.stdout.startswith('{"hub_count"'):
    print(f"the benchmark printed no report: {result.stdout}", file=sys.stderr)
    sys.exit(2)
report = json.loads(result.stdout.splitlines()[0])
counts = {
    "anchors": (report["anchors"], 0),
    "unconfirmed entries of a hub": (report["hub_unconfirmed_entries"]["max"], MAX_UNCONFIRMED_ENTRIES),
    "applies per entry of a hub": (report["hub_applies_per_entry"]["max"], MAX_APPLIES_PER_ENTRY),
    "unconfirmed operations at the end": (report["operations"] - report["confirmed_operations"], 0),
}
for name, (count, max_count) in counts.items():
    print(f"{name}: {count}; expected at most {max_count}")
print(f"equal digests: {report['has_equal_digests']}; error: {report['error']}")
is_within_limits = all(count <= max_count for count, max_count in counts.values())
sys.exit(int(not is_within_limits or not report["has_equal_digests"] or result.returncode != 0))

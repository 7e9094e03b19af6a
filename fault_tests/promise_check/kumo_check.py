"""Runs `kumo check` with this script's arguments, and requires faults and no violation.

An argument may name an environment variable, such as `$KUMO_BINARY_2DEE6307`.
"""

import json
import os
import subprocess
import sys

arguments = [os.path.expandvars(argument) for argument in sys.argv[1:]]
result = subprocess.run([os.environ["KUMO_BINARY"], "check", "--json", *arguments], stdout=subprocess.PIPE, text=True)
print(result.stdout)
if not result.stdout or not json.loads(result.stdout.splitlines()[0])["faults"].get("partition"):
    print("expected a report with at least one partition", file=sys.stderr)
    sys.exit(2)
sys.exit(result.returncode)

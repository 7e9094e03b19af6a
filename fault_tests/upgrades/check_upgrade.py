"""Runs scripts/check_upgrade.py from the released program in the environment variable that the argument names."""

import os
import sys
from pathlib import Path

script = Path(__file__).resolve().parents[2] / "scripts" / "check_upgrade.py"
os.execv(sys.executable, [sys.executable, "-B", script, os.environ["KUMO_BINARY"], os.environ[sys.argv[1]]])

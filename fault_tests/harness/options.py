"""The programs under test, and a script's command-line options."""

import json
import os
import sys
from pathlib import Path

BINARY = os.environ.get("KUMO_BINARY", "KUMO_BINARY is not set")
# The placeholder of an unset variable appears in the error of the first command.
OLD_BINARIES = {
    release: os.environ.get(f"KUMO_BINARY_{commit}", f"KUMO_BINARY_{commit} is not set")
    for release, commit in [
        ("0.1.0", "25C4FD6"),
        ("preview", "0DCAAE3"),
        ("0.2.0", "76CF9550"),
        ("0.3.0", "2DEE6307"),
        ("0.4.0", "98B94B5D"),
    ]
}
NEWEST_RULES_VERSION = 7
IS_CONTROL = "--control" in sys.argv


def get_option(name, default):
    """Returns the value of the command-line option `--name=value`."""
    values = [argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(f"--{name}=")]
    return values[-1] if values else default


def load_input(default_input):
    """Returns the content of the JSON file that the command line names, or else `default_input`."""
    paths = [argument for argument in sys.argv[1:] if argument != "--control"]
    return json.loads(Path(paths[0]).read_text("utf-8")) if paths else default_input

"""Runs the scripts that fault_tests/cases.toml lists, each in its own network namespace.

A script exits with 1 if its bug shows, with 0 if it does not, and with 2 on a setup error. A
`fixed` case must pass. An `open` case must show its bug, and pass with `--control`.
"""

import argparse
import os
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
ROOT = REPOSITORY / "fault_tests"
TIMEOUT_SECONDS = 900
# Fewer cases mean that a part of the list is lost.
MIN_CASE_COUNT = 120
NAMESPACE_COMMAND = ["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# The further flags of each run, and its expected exit code.
RUNS: dict[str, list[tuple[list[str], int]]] = {
    "fixed": [([], 0)],
    "open": [([], 1), (["--control"], 0)],
}


def check_case(state: str, case: str, binary: Path) -> bool:
    """Returns whether `case`, a script's name and its flags, behaves as its `state` says."""
    name, *case_flags = case.split()
    script = [sys.executable, "-B", "-m", f"fault_tests.{name.replace('/', '.')}", *case_flags]
    for flags, expected_code in RUNS[state]:
        result = subprocess.run(
            [*NAMESPACE_COMMAND, "timeout", str(TIMEOUT_SECONDS), *script, *flags],
            cwd=REPOSITORY,
            env={**os.environ, "KUMO_BINARY": str(binary)},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode != expected_code:
            print(f"{case} {flags}: exit code {result.returncode}; expected {expected_code}")
            print(result.stdout + result.stderr, flush=True)
            return False
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the kumo program")
    parser.add_argument("--all", action="store_true", help="also run the `extended` cases")
    parser.add_argument(
        "prefixes",
        nargs="*",
        help="run the default and extended cases that start with one of these",
    )
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    suites = tomllib.loads((ROOT / "cases.toml").read_text())
    cases = [
        (state, case)
        for suite in (
            ["extended", "default"] if arguments.all or arguments.prefixes else ["default"]
        )
        for state, names in suites[suite].items()
        for case in names
    ]
    if len(cases) < MIN_CASE_COUNT:
        sys.exit(f"cases.toml has {len(cases)} cases to run; expected at least {MIN_CASE_COUNT}")
    if arguments.prefixes:
        cases = [case for case in cases if case[1].startswith(tuple(arguments.prefixes))]
        if not cases:
            sys.exit(f"no case starts with one of {arguments.prefixes}")
    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // 4)) as executor:
        passed_count = sum(executor.map(lambda case: check_case(case[0], case[1], binary), cases))
    failed_count = len(cases) - passed_count
    print(f"{passed_count} passed, {failed_count} failed")
    return int(failed_count > 0)


if __name__ == "__main__":
    sys.exit(main())

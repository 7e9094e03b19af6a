"""Runs the scripts in known_issues/, each of which must show its bug and pass with `--control`.

Usage: python3 scripts/check_known_issues.py KUMO_BINARY

A script exits with 1 if its bug shows, with 0 if it does not, and with 2 on a setup error. Each
runs in its own network namespace, which needs `unshare` and `ip`.
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent / "known_issues"
TIMEOUT_SECONDS = 600
NAMESPACE_COMMAND = ["unshare", "-rn", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def check_script(path: Path, binary: Path) -> bool:
    """Returns whether the script at `path` shows its bug only with its trigger."""
    for flags, expected_code in (([], 1), (["--control"], 0)):
        command = ["timeout", str(TIMEOUT_SECONDS), sys.executable, "-B", str(path), *flags]
        result = subprocess.run(
            NAMESPACE_COMMAND + command,
            env={**os.environ, "KUMO_BINARY": str(binary)},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode != expected_code:
            print(f"{path.name} {flags}: exit code {result.returncode}; expected {expected_code}")
            print(result.stdout + result.stderr)
            return False
    return True


def main() -> int:
    binary = Path(sys.argv[1]).resolve()
    paths = [path for path in sorted(ROOT.glob("*/*.py")) if not path.stem.endswith("_support")]
    with ThreadPoolExecutor(max(1, (os.cpu_count() or 1) // 4)) as executor:
        passed_count = sum(executor.map(lambda path: check_script(path, binary), paths))
    failed_count = len(paths) - passed_count
    print(f"{passed_count} passed, {failed_count} failed")
    return int(failed_count > 0)


if __name__ == "__main__":
    sys.exit(main())

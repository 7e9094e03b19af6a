"""Runs a scenario, releases its resources, and maps its result to an exit code."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CLONE_NEWNS = 0x20000
START_TIME = time.monotonic()
# Its callbacks run in reverse order when the scenario ends.
CLEANUP = contextlib.ExitStack()
VIOLATIONS = []
os.environ["PATH"] += ":/usr/sbin:/sbin"


def log_step(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def check_condition(is_met, description):
    """Records a violation unless `is_met`. The scenario continues."""
    print(f"{'pass' if is_met else 'FAIL'}: {description}")
    if not is_met:
        VIOLATIONS.append(description)


def require_setup(value, message):
    """Returns `value` if it is true, and otherwise raises a setup error."""
    if not value:
        raise RuntimeError(message)
    return value


def kill_at_exit(process):
    CLEANUP.callback(process.wait)
    CLEANUP.callback(process.kill)
    return process


def enter_namespaces(*flags):
    """Runs the script again under `unshare` with `flags`. Returns in that second process."""
    if "KUMO_IN_NAMESPACE" not in os.environ:
        if subprocess.run(["unshare", *flags, "true"]).returncode:
            sys.exit(2)
        os.execvpe("unshare", ["unshare", *flags, *sys.orig_argv], os.environ | {"KUMO_IN_NAMESPACE": "1"})


def make_mounts_private():
    """Hides later mounts from other processes, if this one has the privilege to mount."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0:
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        # A node links its boot marker under /dev/shm.
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


def print_log_ends(root):
    for path in sorted(root.glob("*.log")):
        lines = path.read_text(errors="replace").splitlines()[-4:]
        print(f"{path.name}:", *(line[:300] for line in lines), sep="\n  ")


def run_scenario(scenario, *arguments):
    """Calls `scenario(root, *arguments)` with an empty directory `root`, and exits.

    The scenario reports violations through `check_condition`, or returns one or a list of them. The exit code is 1 if
    there is any, 2 after an exception, and otherwise 0.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.umask(0o022)
    try:
        with CLEANUP:
            make_mounts_private()
            root = Path(tempfile.mkdtemp(prefix="kumo-fault-test-"))
            if "KUMO_KEEP_DIRECTORY" in os.environ:
                print(f"keeping {root}")
            else:
                CLEANUP.callback(shutil.rmtree, root, ignore_errors=True)
            try:
                result = scenario(root, *arguments) or []
            except Exception:
                print_log_ends(root)
                raise
        VIOLATIONS.extend(result if isinstance(result, list) else [result])
        print("\n".join(f"VIOLATION: {violation}" for violation in VIOLATIONS) or "no violation")
        exit_code = int(bool(VIOLATIONS))
    except BaseException:
        traceback.print_exc()
        exit_code = 2
    sys.stdout.flush()
    # A normal exit would wait for the scenario's threads.
    os._exit(exit_code)

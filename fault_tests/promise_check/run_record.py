"""Records one cluster run under load and faults, and checks the record.

Usage: KUMO_BINARY=path/to/kumo python3 -m fault_tests.promise_check.run_record [--links field] [--faults ordinary|all|none|NAME,...] [--output-directory D]
Exit code: 1 if a promise is broken beyond its documented limits, 0 if not, 2 on a setup error. `--control` injects no fault.
The script runs itself in a private network namespace, and needs `unshare`, `ip` and `nft`. Run `record_check.py D --self-test` to test the checker.
"""

import argparse
import os
import random
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
ORDINARY_FAULTS = "kill,terminate,pause,reboot,partition,one-way,truck,clock,membership,bundle,interrupt,move,replace"
SHORT_FAULTS = "kill,terminate,pause,partition,truck,clock,membership,bundle,move,replace"
FAULT_SETS = {
    "short": SHORT_FAULTS,
    "short-loss": SHORT_FAULTS + ",wipe,restore,destroy",
    "none": "",
    "ordinary": ORDINARY_FAULTS,
    "all": ORDINARY_FAULTS + ",wipe,restore,damage,full,destroy",
    "rotation": ORDINARY_FAULTS + ",rotate",
    "outage": ORDINARY_FAULTS.replace("partition", "outage"),
}


SHORT_DEFAULTS = {
    "hubs": 3,
    "camps": 3,
    "devices": 6,
    "seconds": 30,
    "seed": 1,
    "bulk_rate": 0,
    "write_rate": 0.7,
    "backlog": 400,
    "clerk_rate": 1.5,
    "item_count": 8,
    "period_entries": 1000,
    "generation_logs": 6,
    "fault_interval": 0.5,
    "partition_seconds": 6,
    "quiescence_timeout": 0,
    "real_disk": True,
    "no_timing_checks": True,
    "faults": "short",
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default, description in (
        ("hubs", 5, "hub count"),
        ("camps", 4, "camp count; the last two camps act as trucks"),
        ("devices", 12, "device count, at least 6"),
        ("seconds", 120, "duration of the load"),
        ("seed", random.randrange(10**6), "seed of the generators; timing is not reproducible"),
        ("bulk-rate", 2500, "NDJSON operations per second"),
        ("write-rate", 3.0, "requests per second of each writer"),
        ("backlog", 8000, "operations per device and truck absence"),
        ("value-size", 12, "largest random value of a bulk write, in bytes"),
        ("large-kib-per-second", 0, "rate of requests near the size limits"),
        (
            "quiescence-timeout",
            40,
            "seconds in which connected nodes must agree while writes are suspended; 0 disables that check",
        ),
        ("damaged-files", ".*", "regular expression for the entries of `data/` that damage may hit"),
        ("fault-interval", 1.0, "factor on the time between faults"),
        ("partition-seconds", 15, "longest partition"),
        ("period-entries", 20000, "confirmed entries per period"),
        ("issued-key-share", 0.4, "share of the keyed requests that use an issued key"),
        ("clerk-rate", 2.0, "actions per second of each clerk"),
        ("item-count", 60, "items on the shelves of each camp"),
        ("advance-interval", 12.0, "seconds after which all clocks advance by three hours; 0 disables that"),
        ("generation-logs", 0, "new logs per generation; 0 keeps the default, with which no log is retired"),
        ("upgrade-from", "", "a program of release 0.3.0, from which the nodes are upgraded during the run"),
        ("links", "lan", "lan or field"),
        ("faults", "all", "a fault set, or fault names with commas"),
    ):
        parser.add_argument("--" + name, type=type(default), default=default, help=description)
    parser.add_argument("--cluster-option", action="append", default=[], help="an argument for `kumo cluster up`")
    parser.add_argument("--output-directory", help="keeps the record there; the default is a temporary directory")
    parser.add_argument(
        "--real-disk",
        action="store_true",
        help="stores the nodes in the output directory instead of one tmpfs each; disables the fault `full`",
    )
    parser.add_argument(
        "--keep-nodes",
        action="store_true",
        help="copies the nodes' directories to saved-cluster in the output directory",
    )
    parser.add_argument(
        "--record-only", action="store_true", help="skips the check; run record_check.py on the output directory later"
    )
    parser.add_argument(
        "--no-timing-checks", action="store_true", help="skips the checks that an overloaded machine can fail"
    )
    parser.add_argument("--control", action="store_true")
    parser.add_argument(
        "--short", action="store_true", help="defaults for a short run of a debug build, without `nft` and `mount`"
    )
    if "--short" in sys.argv:
        parser.set_defaults(**SHORT_DEFAULTS)
    options = parser.parse_args()
    if not os.environ.get("KUMO_RECORD_NAMESPACE"):
        flags = ["--net"] + ["--mount"] * (not options.real_disk) + ["--map-root-user"] * bool(os.geteuid())
        os.execvpe(
            "unshare",
            ["unshare", *flags, *sys.orig_argv],
            os.environ | {"KUMO_RECORD_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    options.faults = [] if options.control else FAULT_SETS.get(options.faults, options.faults).split(",")
    options.faults = [fault for fault in options.faults if fault != "full" or not options.real_disk]
    root = Path(options.output_directory or tempfile.mkdtemp(prefix="kumo-record-")).resolve()
    try:
        from fault_tests.promise_check.record_load import record_run

        record_run(options, root)
        if options.record_only:
            return 0
        from fault_tests.promise_check.record_check import check_directory

        return int(check_directory(root))
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        if not options.output_directory:
            shutil.rmtree(root, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())

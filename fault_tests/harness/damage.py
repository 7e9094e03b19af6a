"""Damages, copies and interrupts a node's files."""

import contextlib
import http.client
import os
import re
import shutil
import signal
import subprocess
import threading
import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until

CHECKPOINT_FRAME_KIND = 4

DAMAGED_KEY = "Zq7#xW"

DAMAGED_VALUE = "3f9a1c77e0b54d2286aa41c9d7e3b05f"


def find_checkpoint_offset(path, start_offset):
    """Returns the offset of the payload of the first checkpoint header at or after `start_offset`."""
    content, offset = path.read_bytes(), 0
    while offset < start_offset or content[offset + 3] != CHECKPOINT_FRAME_KIND:
        offset += 20 + int.from_bytes(content[offset + 4 : offset + 8], "little")
    return offset + 20


def copy_running_directory(node, target):
    """Copies the directory of a running node atomically and with its times, like a file system snapshot."""
    node.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
    try:
        shutil.copytree(node.directory, target)
    finally:
        node.process.send_signal(signal.SIGCONT)


def synchronize_directory(source, target):
    """Does what `rsync -a --delete` does: it skips each file with an equal size and modification time."""
    if shutil.which("rsync"):
        return subprocess.run(["rsync", "-a", "--delete", f"{source}/", f"{target}/"], check=True)
    for path in sorted(target.rglob("*"), reverse=True):
        if not (source / path.relative_to(target)).exists():
            path.rmdir() if path.is_dir() else path.unlink()

    def copy_changed_file(source_path, target_path):
        describe_file = lambda path: os.path.exists(path) and (os.stat(path).st_size, os.stat(path).st_mtime_ns)
        if describe_file(source_path) != describe_file(target_path):
            os.rename(shutil.copy2(source_path, f"{target_path}.partial"), target_path)

    shutil.copytree(source, target, dirs_exist_ok=True, copy_function=copy_changed_file)


def write_until_stopped(device, stop_event):
    with contextlib.suppress(OSError, http.client.HTTPException):
        while not stop_event.is_set() and device.send_value("load")[0] == 200:
            pass


def restart_during_writes(device, signal_number):
    """Restarts `device` while four clients write. With --control, their writes end before the signal."""
    stop_event = threading.Event()
    writers = [threading.Thread(target=write_until_stopped, args=(device, stop_event)) for _ in range(4)]
    for writer in writers:
        writer.start()
    time.sleep(0.1)
    if not IS_CONTROL:
        device.stop_process(signal_number)
    stop_event.set()
    for writer in writers:
        writer.join()
    device.stop_process(signal_number).start_process().wait_until_ready(needs_quorum=False)


def list_frames(path):
    """Returns (payload offset, payload) for each frame of the WAL segment at `path`."""
    content, offset, frames = path.read_bytes(), 0, []
    while content[offset : offset + 2] == b"\xb7\x6b":
        end = offset + 20 + int.from_bytes(content[offset + 4 : offset + 8], "little")
        frames.append((offset + 20, content[offset + 20 : end]))
        offset = end
    return frames


def waive_damaged_write(cluster, hub, tablet):
    cluster.network.partition_nodes([tablet], [hub])
    ids = [tablet.send_value(key)[1]["id"] for key in ["first", DAMAGED_KEY, "last"]]
    tablet.stop_process(signal.SIGKILL)
    for path in [*(tablet.directory / "data/wal").iterdir(), tablet.directory / "data/integrity/synced-end"]:
        for match in re.finditer(re.escape(DAMAGED_KEY.encode()), path.read_bytes()):
            with open(path, "r+b") as file:
                file.seek(match.start())
                file.write(b"\0")
    time.sleep(1)  # The proxies discard the bytes of closed connections.
    cluster.network.heal_partitions()
    tablet.start_process()
    command = wait_until(
        lambda: re.search(r"kumo (log waive \w+ --keep [-,0-9]+)", " ".join(tablet.get_status()["problems"])),
        "the remedy",
    )
    wait_until(lambda: hub.run_command(*command[1].split(), check=False).returncode == 0, "the waiver", interval=1)
    hub.wait_until_confirmed(ids[-1])

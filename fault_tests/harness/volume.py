"""Private file systems that can be filled, damaged and cut off from power."""

import contextlib
import fcntl
import os
import re
import shutil
import struct
import subprocess

from fault_tests.harness.scenario import CLEANUP
from fault_tests.harness.waiting import wait_until

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
INODE_ACCESS_TIME_OFFSET = 8


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


class Volume:
    """A private file system of `megabytes` at `path`: tmpfs, or ext4 on a loop device. Needs root."""

    def __init__(self, path, megabytes, kind="tmpfs"):
        self.path, self.kind, self.megabytes = path, kind, megabytes
        self.image_path = path.with_suffix(".img")
        path.mkdir()
        if kind == "ext4":
            with open(self.image_path, "wb") as image:
                image.truncate(megabytes << 20)
            subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", self.image_path], check=True)
        CLEANUP.callback(self.unmount_volume)
        self.mount_volume()

    def mount_volume(self):
        source = (
            ["-o", "loop,discard,errors=continue", self.image_path]
            if self.kind == "ext4"
            else ["-t", "tmpfs", "-o", f"size={self.megabytes}m", "tmpfs"]
        )
        subprocess.run(["mount", *source, self.path], check=True)

    def unmount_volume(self):
        if os.path.ismount(self.path):
            wait_until(lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0, "umount", 20)

    def get_free_bytes(self):
        return shutil.disk_usage(self.path).free

    def fill_volume(self, free_bytes=0):
        """Extends a filler file until only `free_bytes` are free."""
        with open(self.path / "filler", "ab", buffering=0) as filler:
            step_bytes = 256 << 20
            while step_bytes >= 4096:
                try:
                    if self.get_free_bytes() - step_bytes < free_bytes:
                        raise OSError
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step_bytes)
                except OSError:
                    step_bytes //= 2

    def remove_filler(self):
        (self.path / "filler").unlink(missing_ok=True)

    def make_block_unreadable(self, path, offset):
        """Makes reads of the 4 KiB block of `path` at `offset` fail with EIO, like a bad sector. No file may be open.

        It maps that block to the last block of this ext4 volume, and shortens the loop device by one block.
        """
        last_block = (self.megabytes << 8) - 1
        self.unmount_volume()
        commands = f"setb {last_block}\nbmap /{path.relative_to(self.path)} {offset // 4096} {last_block}\n"
        subprocess.run(
            ["debugfs", "-w", "-f", "-", self.image_path], input=commands, text=True, capture_output=True, check=True
        )
        subprocess.run(["e2fsck", "-fy", self.image_path], capture_output=True)
        self.mount_volume()
        device = subprocess.check_output(["findmnt", "-no", "SOURCE", self.path], text=True).strip()
        os.truncate(self.image_path, last_block * 4096)
        subprocess.run(["losetup", "--set-capacity", device], check=True)
        with open(path, "rb") as file, contextlib.suppress(OSError):
            os.pread(file.fileno(), 1, offset)
            raise RuntimeError(f"offset {offset} of {path.name} is still readable")

    def flip_inode_bit(self, path):
        """Flips one bit in the inode of `path` on this ext4 volume, so that its checksum is wrong. No file may be open."""
        inode_number = path.stat().st_ino
        self.unmount_volume()
        location = subprocess.run(
            ["debugfs", "-R", f"imap <{inode_number}>", self.image_path], text=True, capture_output=True
        ).stdout
        block, offset = re.search(r"located at block (\d+), offset (0x\w+)", location).groups()
        flip_bit(self.image_path, int(block) * 4096 + int(offset, 16) + INODE_ACCESS_TIME_OFFSET)
        self.mount_volume()
        with contextlib.suppress(OSError):
            path.stat()
            raise RuntimeError(f"the inode of {path.name} is still readable")

    def cut_power(self):
        """Stops all I/O of this ext4 volume without a journal flush. Unsynced data is lost at the next mount."""
        assert self.kind == "ext4" and os.path.ismount(self.path), f"{self.path} is not a private ext4 mount"
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            assert os.major(os.fstat(descriptor).st_dev) == 7, f"{self.path} is not on a loop device"
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)


def copy_image(volume, source_path, target_path):
    volume.unmount_volume()
    subprocess.run(["cp", "--sparse=always", source_path, target_path], check=True)
    volume.mount_volume()

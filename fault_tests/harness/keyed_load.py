"""Sends many requests under idempotency keys, and shifts a node's clocks through a preloaded library."""

import json
import selectors
import socket
import struct
import subprocess

CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *offset_seconds;
static int (*next_clock_gettime)(clockid_t, struct timespec *);
int clock_gettime(clockid_t clock_id, struct timespec *result) {
    if (!next_clock_gettime) {
        offset_seconds = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY), 0);
        next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int status = next_clock_gettime(clock_id, result);
    if (clock_id == CLOCK_REALTIME || clock_id == CLOCK_MONOTONIC) result->tv_sec += offset_seconds[clock_id];
    return status;
}
"""
CONNECTION_COUNT, PIPELINE_LENGTH = 500, 20
SWEEP_INTERVAL_SECONDS = 3600
RECEIVE = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1}


def send_keyed_writes(node, write_count):
    """Sends `write_count` requests, each with its own Idempotency-Key, and checks that each gets a 200."""
    body = json.dumps(RECEIVE)
    template = (
        f"POST /v1/operations HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {node.token}\r\n"
        f"Idempotency-Key: key-%d\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()
    selector, first_indexes = selectors.DefaultSelector(), iter(range(0, write_count, PIPELINE_LENGTH))

    def send_pipeline(connection):
        if (first_index := next(first_indexes, None)) is None:
            selector.unregister(connection)
            connection.close()
        else:
            connection.sendall(
                b"".join(template % index for index in range(first_index, first_index + PIPELINE_LENGTH))
            )

    for _ in range(CONNECTION_COUNT):
        connection = socket.create_connection(("127.0.0.1", node.api_port))
        selector.register(connection, selectors.EVENT_READ, bytearray())
        send_pipeline(connection)
    while selector.get_map():
        if not (ready := selector.select(60)):
            raise TimeoutError("no response within 60 s")
        for key, _ in ready:
            if not (chunk := key.fileobj.recv(1 << 16)):
                raise ConnectionError("the node closed a connection")
            key.data.extend(chunk)
            if key.data.endswith(b"}") and key.data.count(b"HTTP/1.1 ") == PIPELINE_LENGTH:
                if key.data.count(b"HTTP/1.1 200") != PIPELINE_LENGTH:
                    raise RuntimeError(f"a write failed: {key.data[-500:]}")
                key.data.clear()
                send_pipeline(key.fileobj)


def preload_clock_library(node):
    """Returns a function that sets the offsets which `clock_gettime` adds in `node`. Compiling the library needs `cc`."""
    library_path, offset_path = node.root / "clock.so", node.root / "clock-offset"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path, "-ldl"],
        input=CLOCK_LIBRARY_SOURCE,
        text=True,
        check=True,
    )
    offset_path.write_bytes(bytes(16))
    node.environment |= {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_PATH": str(offset_path)}

    def set_clock_offsets(wall_seconds, monotonic_seconds):
        with open(offset_path, "r+b") as file:
            file.write(struct.pack("qq", wall_seconds, monotonic_seconds))

    return set_clock_offsets

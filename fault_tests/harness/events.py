"""Reads a node's event stream."""

import contextlib
import http.client
import json
import socket
import threading


class EventStream:
    """Collects the events of `/v1/events` in `events`, as (id, data), on a background thread."""

    def __init__(self, node, last_event_id=None, query=""):
        self.events = []
        self.connection = http.client.HTTPConnection(node.host, node.api_port, timeout=120)
        headers = {"Authorization": f"Bearer {node.token}", "Last-Event-ID": last_event_id or ""}
        self.connection.request("GET", f"/v1/events{query}", headers=headers)
        self.socket = self.connection.sock
        self.response = self.connection.getresponse()
        if self.response.status != 200:
            raise ConnectionError(f"GET /v1/events on {node.name} returned {self.response.status}")
        self.thread = threading.Thread(target=self.read_events, daemon=True)
        self.thread.start()

    def read_events(self):
        fields = {}
        with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
            for line in self.response:
                if line == b"\n":
                    if "data" in fields:
                        self.events.append((fields["id"], json.loads(fields["data"])))
                    fields = {}
                else:
                    name, _, value = line.decode().rstrip("\n").partition(": ")
                    fields[name] = value

    def close(self):
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.thread.join()
        self.connection.close()

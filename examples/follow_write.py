#!/usr/bin/env python3
"""Writes one operation to a kumo node, and follows the event stream until it is confirmed.

Routes are looked up by their operation id in the node's OpenAPI document.
"""

import argparse
import json
import sys
import time
import uuid
from collections.abc import Iterator
from http.client import HTTPException, HTTPResponse
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import ProxyHandler, Request, build_opener

JsonObject = dict[str, Any]
# The node sends a comment every 15 seconds on an idle event stream.
TIMEOUT_SECONDS = 60


def wait_before_retry(error: Exception) -> None:
    """Raises `error`, unless it is a failed connection, an overload or a node that is catching up."""
    if isinstance(error, HTTPError) and error.code != 429 and error.code < 500:
        raise error
    print(f"retrying after: {error}", file=sys.stderr)
    time.sleep(1)


class Client:
    def __init__(self, api_url: str, token: str) -> None:
        self.api_url, self.token = api_url, token
        self.opener = build_opener(ProxyHandler({}))  # A proxy would receive the token.
        document = json.load(self.opener.open(f"{api_url}/v1/openapi.json"))
        self.routes: dict[str, tuple[str, str]] = {
            route["operationId"]: (method.upper(), path)
            for path, methods in document["paths"].items()
            for method, route in methods.items()
        }

    def send_request(
        self,
        operation_id: str,
        body: JsonObject | None = None,
        headers: dict[str, str] | None = None,
        **parameters: str,
    ) -> HTTPResponse:
        method, path = self.routes[operation_id]
        query = {name: value for name, value in parameters.items() if f"{{{name}}}" not in path}
        request = Request(
            f"{self.api_url}{path.format(**parameters)}?{urlencode(query)}",
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self.token}", **(headers or {})},
            method=method,
        )
        response: HTTPResponse = self.opener.open(request, timeout=TIMEOUT_SECONDS)
        return response

    def fetch_json(
        self,
        operation_id: str,
        body: JsonObject | None = None,
        headers: dict[str, str] | None = None,
        **parameters: str,
    ) -> JsonObject:
        """Repeats the request after a transient error. A write therefore needs an `Idempotency-Key`."""
        while True:
            try:
                with self.send_request(operation_id, body, headers, **parameters) as response:
                    result: JsonObject = json.load(response)
                    return result
            except (OSError, HTTPException) as error:
                wait_before_retry(error)

    def stream_events(self) -> Iterator[JsonObject]:
        """Yields each event's data, and resumes after the last one when the connection drops."""
        last_event_id = event_id = ""
        while True:
            try:
                headers = {"Last-Event-ID": last_event_id}
                with self.send_request("stream_events", headers=headers) as response:
                    for line in response:
                        field, _, value = line.decode().rstrip("\n").partition(": ")
                        if field == "id":
                            event_id = value
                        elif field == "data":
                            yield json.loads(value)
                            last_event_id = event_id
            except (OSError, HTTPException) as error:
                wait_before_retry(error)
            else:
                time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("api_url", nargs="?", default="http://127.0.0.1:7401")
    arguments = parser.parse_args()
    token = (arguments.data_directory / "api-token").read_text().strip()
    client = Client(arguments.api_url, token)
    events = client.stream_events()
    next(events)  # After the `start` event, no change can be missed.

    operation = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 40}
    headers = {"Content-Type": "application/json", "Idempotency-Key": str(uuid.uuid4())}
    receipt = client.fetch_json("post_operations", operation, headers)
    print(f"saved {receipt['id']}: {receipt['status']}")
    while receipt["status"] != "confirmed":
        if next(events)["type"] in ("confirmed", "reorder"):
            receipt = client.fetch_json("get_receipt", id=receipt["id"])
    print(f"{receipt['status']} and {receipt['outcome']} at position {receipt['position']}")

    page = client.fetch_json("list_stock", site="north", view="confirmed")
    for row in page["items"]:
        print(f"{row['site']} has {row['quantity']} {row['item']}")


if __name__ == "__main__":
    main()

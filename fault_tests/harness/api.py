"""The HTTP API of one node.

A method named `send_*` returns (status, body) for any status, and `get_body` returns any body. The others raise
RequestError for an error status. Further keyword arguments become query parameters.
"""

import contextlib
import http.client
import json
from urllib.parse import urlencode

from fault_tests.harness.operations import build_stock
from fault_tests.harness.waiting import CONNECTION_ERRORS, RequestError, wait_until

STATUS_FIELDS = (
    *("state", "confirmer_state", "quorum", "leader", "checkpoint_count", "confirmed_length", "length"),
    *("confirmation_wait", "problems", "notices"),
)


def add_query(path, parameters):
    """Omits a parameter whose value is None."""
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}{'&' if '?' in path else '?'}{query}" if query else path


def encode_json(value):
    return json.dumps(value, ensure_ascii=False).encode()


def require_success(description, status, body):
    if status not in (200, 204):
        raise RequestError(description, status, body)
    return body


class ApiClient:
    """A subclass sets `name`, `api_port` and `token`. Timeouts are in seconds."""

    host = "127.0.0.1"
    request_timeout = read_timeout = status_timeout = 45

    def __repr__(self):
        return self.name

    def send_raw_request(self, method, path, body=None, headers=None, timeout=None, token=None):
        """Returns (status, body bytes, headers). A `body` other than text or bytes is sent as JSON."""
        if body is not None and not isinstance(body, bytes):
            body = body.encode() if isinstance(body, str) else encode_json(body)
        headers = {"Authorization": f"Bearer {token or self.token}", **(headers or {})}
        connection = http.client.HTTPConnection(self.host, self.api_port, timeout=timeout or self.request_timeout)
        with contextlib.closing(connection):
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read(), response.headers

    def send_request(self, method, path, body=None, headers=None, timeout=None, token=None):
        status, content, headers = self.send_raw_request(method, path, body, headers, timeout, token)
        return status, json.loads(content) if content and "json" in headers.get("content-type", "") else content

    def call_api(self, method, path, body=None, headers=None, timeout=None, token=None):
        response = self.send_request(method, path, body, headers, timeout, token)
        return require_success(f"{method} {path} on {self}", *response)

    # Reads

    def get_body(self, path, timeout=None):
        return self.send_request("GET", path, timeout=timeout or self.read_timeout)[1]

    def get_json(self, path, timeout=None, **parameters):
        return self.call_api("GET", add_query(path, parameters), timeout=timeout or self.read_timeout)

    def list_items(self, path, **parameters):
        """Returns the items of all pages."""
        items = []
        while True:
            page = self.get_json(path, **parameters)
            items += page["items"]
            if page["next"] is None:
                return items
            parameters["after"] = page["next"]

    def get_status(self):
        return self.get_body("/v1/status", self.status_timeout)

    def describe_status(self):
        try:
            status = self.get_status()
        except CONNECTION_ERRORS as error:
            return f"{self}: {error!r}"
        return f"{self}: " + json.dumps({field: status.get(field) for field in STATUS_FIELDS})

    def get_receipt(self, receipt):
        """Returns the present state of `receipt`."""
        return self.get_json(f"/v1/operations/{receipt['id']}")

    def find_receipt(self, entry_id):
        """Returns the receipt of `entry_id`, or the body of the error."""
        return self.get_body(f"/v1/operations/{entry_id}")

    def is_confirmed(self, entry_id):
        return self.find_receipt(entry_id).get("status") == "confirmed"

    def get_stock_row(self, site, item, lot="", **parameters):
        """Returns the row, with the quantity 0 if it is not listed."""
        rows = self.list_items("/v1/stock", site=site, item=item, **parameters)
        return next((row for row in rows if row["lot"] == lot), {"quantity": 0, "reserved": 0})

    def sum_stock(self, view="latest"):
        return sum(row["quantity"] for row in self.list_items("/v1/stock", view=view, limit=10000))

    def get_reserved_quantities(self, view="latest", **parameters):
        """Returns the reserved quantity of each holder."""
        quantities = {}
        for row in self.list_items("/v1/reservations", view=view, **parameters):
            quantities[row["holder"]] = quantities.get(row["holder"], 0) + row["quantity"]
        return quantities

    def get_members(self, **parameters):
        """Returns the members by name."""
        return {member["name"]: member for member in self.list_items("/v1/members", limit=10000, **parameters)}

    def get_member_roles(self):
        return {name: member["roles"] for name, member in self.get_members().items()}

    # Writes

    def send_operation(self, operation, key=None, token=None, timeout=None, headers=None, **parameters):
        """`key` is the idempotency key, and `token` replaces the node's."""
        headers = (headers or {}) | ({"Idempotency-Key": key} if key else {})
        timeout = timeout or self.request_timeout + int(parameters.get("timeout_ms") or 0) / 1000
        return self.send_request("POST", add_query("/v1/operations", parameters), operation, headers, timeout, token)

    def send_operations(self, operations, **options):
        """Sends `operations` in one NDJSON request."""
        body = b"\n".join(map(encode_json, operations))
        return self.send_operation(body, headers={"Content-Type": "application/x-ndjson"}, **options)

    def send_value(self, name, value=1, **options):
        return self.send_operation({"type": "kv.put", "key": name, "value": value}, **options)

    def write_operation(self, operation, **options):
        """Returns the receipt. With `wait="confirmed"`, it must be confirmed."""
        receipt = require_success(f"a write on {self}", *self.send_operation(operation, **options))
        if options.get("wait") == "confirmed" and receipt["status"] != "confirmed":
            raise RuntimeError(f"expected a confirmed receipt for {operation} on {self}, got {receipt}")
        return receipt

    def write_operations(self, operations, **options):
        """Returns the receipts of one NDJSON request."""
        return require_success(f"an NDJSON write on {self}", *self.send_operations(operations, **options))["items"]

    def write_applied(self, operation, **options):
        receipt = self.write_operation(operation, **options)
        if receipt["outcome"] != "applied":
            raise RuntimeError(f"expected an applied receipt for {operation} on {self}, got {receipt}")
        return receipt

    def write_confirmed(self, operation):
        """Returns the receipt, which must be confirmed and applied."""
        return self.write_applied(operation, wait="confirmed")

    def confirm_operations(self, *operations, key=None):
        """Writes `operations` in one request, and returns their receipts, which must be confirmed."""
        receipts = self.write_operations(operations, wait="confirmed", key=key)
        if any(receipt["status"] != "confirmed" for receipt in receipts):
            raise RuntimeError(f"expected confirmed receipts on {self}, got {str(receipts)[:400]}")
        return receipts

    def put_value(self, name, value=1, **options):
        return self.write_operation({"type": "kv.put", "key": name, "value": value}, **options)

    def try_operation(self, operation, token=None, refusals=(403, 409)):
        """Returns the receipt, or None if the response has a status in `refusals`."""
        try:
            return self.write_operation(operation, token=token)
        except RequestError as error:
            if error.status not in refusals:
                raise
            print(f"{operation['type']} is refused: {error}")

    def issue_maximum(self, site, item, limit, **fields):
        """Issues the greatest quantity up to `limit` that the precheck accepts. Returns it with its receipt."""
        for quantity in range(limit, 0, -1):
            status, body = self.send_operation(build_stock("issue", site, item, quantity, **fields))
            if status != 409:
                return quantity, require_success(f"an issue on {self}", status, body)
        return 0, None

    def get_form_row(self, site, item, lot="", lists_emptied=True):
        """Returns the stock row as a count's form shows it."""
        return self.get_stock_row(site, item, lot, instances="true", **({"emptied": "true"} if lists_emptied else {}))

    def build_count(self, site, item, counted, lists_emptied=True, **fields):
        """Returns a count with the row's present quantity and `instance`, as a form sends it."""
        row = self.get_form_row(site, item, lists_emptied=lists_emptied)
        form = {"instance": row["instance"]} if "instance" in row else {}
        return build_stock("count", site, item, counted, observed_quantity=row["quantity"], **form, **fields)

    def write_count(self, site, item, counted, **fields):
        return self.write_operation(self.build_count(site, item, counted, **fields))

    def create_shipment_code(self):
        return self.call_api("POST", "/v1/shipment-codes")["shipment"]

    def correct_groups(self):
        """Corrects every conflict group, waits for confirmation, and returns the groups."""
        groups = self.list_items("/v1/conflict-groups")
        for group in groups:
            self.call_api("POST", f"/v1/conflict-groups/{group['id']}/correct?wait=confirmed")
        return groups

    # Bundles, members and accounts

    def import_bundle(self, bundle):
        return self.call_api("POST", "/v1/bundle", bundle, {"Content-Type": "application/octet-stream"})

    def import_from(self, source):
        """Imports a bundle of the node `source`, and waits until the view has its entries and checkpoints."""
        confirmed_length = source.get_json("/v1/digest")["confirmed_length"]
        last_entries = {item["log"]: item for item in source.list_items("/v1/history", **{"from": confirmed_length})}
        self.import_bundle(source.call_api("GET", "/v1/bundle"))
        wait_until(
            lambda: (
                self.get_json("/v1/digest")["confirmed_length"] >= confirmed_length
                and all(map(self.get_receipt, last_entries.values()))
            ),
            f"the entries of {source} on {self}",
        )

    def build_member(self, *roles):
        return {"name": self.name, "public_key": self.public_key, "roles": list(roles)}

    def set_roles(self, node, *roles, **parameters):
        """Repeats the membership change until it is confirmed."""
        path = add_query("/v1/members", parameters)
        wait_until(lambda: self.call_api("POST", path, node.build_member(*roles)), f"the roles {roles} of {node}")

    def add_account(self, name, scope, **fields):
        return self.call_api("POST", "/v1/accounts", {"name": name, "scope": scope, **fields})["token"]

    def open_session(self, name, pin):
        return self.call_api("POST", "/v1/session", {"name": name, "pin": pin})["token"]

    # Waits

    def wait_until_ready(self, needs_quorum=True):
        wait_until(
            lambda: (status := self.get_status())["state"] == "ready" and (status["quorum"] or not needs_quorum),
            f"a view{' and a quorum' * needs_quorum} on {self}",
        )
        return self

    def wait_until_current(self):
        wait_until(lambda: self.get_status()["confirmer_state"] == "current", f"confirmer_state current on {self}")

    def wait_until_confirmed(self, entry_id):
        """Returns the confirmed receipt of `entry_id`."""
        return wait_until(
            lambda: (receipt := self.find_receipt(entry_id)).get("status") == "confirmed" and receipt,
            f"the confirmation of {entry_id} on {self}",
        )

    def wait_for_confirmation(self):
        """Waits until the node has no unconfirmed entry."""
        wait_until(lambda: get_common_digest([self]), f"confirmation on {self}")

    def wait_for_confirmed_length(self, length):
        wait_until(
            lambda: (self.get_status()["confirmed_length"] or 0) >= length, f"confirmed_length {length} on {self}"
        )


def get_common_digest(nodes):
    """Returns the digest of `nodes` if they all have it and it is wholly confirmed, or else None."""
    digest, *other_digests = [node.get_json("/v1/digest") for node in nodes]
    is_common = all(other == digest for other in other_digests) and digest["length"] == digest["confirmed_length"]
    return digest if is_common else None


def wait_for_convergence(nodes, timeout=90):
    wait_until(lambda: get_common_digest(nodes), f"equal, confirmed digests on {nodes}", timeout)


def wait_until_synchronized(nodes, timeout=60):
    """Waits until `nodes` have views of one confirmed length. Unlike `wait_for_convergence`, it hashes no view."""

    def is_synchronized():
        statuses = [node.get_status() for node in nodes]
        lengths = {status[field] for status in statuses for field in ("length", "confirmed_length")}
        states = {(status["state"], status["checkpoint_count"]) for status in statuses}
        return len(lengths) == 1 and states == {("ready", statuses[0]["checkpoint_count"])}

    wait_until(is_synchronized, f"equal confirmed lengths on {nodes}", timeout)

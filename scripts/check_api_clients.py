"""Checks a real node with third-party clients: a generated OpenAPI client, Prometheus's parser and nginx.

Usage: check_api_clients.py KUMO_BINARY

It needs nginx, openssl and openapi-python-client on PATH, and the packages jsonschema and prometheus-client.
"""

import contextlib
import getpass
import importlib
import io
import json
import os
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import httpx
from jsonschema import Draft202012Validator
from prometheus_client.parser import text_string_to_metric_families

TIMEOUT_SECONDS = 30
NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; user {user};
events {{}}
http {{
  access_log off;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  server {{
    listen 127.0.0.1:{port} ssl;
    ssl_certificate certificate.pem;
    ssl_certificate_key key.pem;
    location / {{ proxy_pass {api_url}; }}
  }}
}}
"""


@contextlib.contextmanager
def start_process(arguments: list[str]) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def check_generated_client(api_url: str, token: str, document: dict[str, Any]) -> None:
    Path("openapi.json").write_text(json.dumps(document))
    command = ["openapi-python-client", "generate", "--path", "openapi.json", "--meta", "none"]
    output = subprocess.check_output(command, stderr=subprocess.STDOUT, text=True)
    assert "Unable to" not in output and "will not be generated" not in output, output
    sys.path.insert(0, os.getcwd())
    client = importlib.import_module("kumo_client").AuthenticatedClient(api_url, token)
    models = importlib.import_module("kumo_client.models")

    def call_route(name: str, **arguments: object) -> Any:
        return importlib.import_module(f"kumo_client.api.default.{name}").sync(
            client=client, **arguments
        )

    receive = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 5}
    transact = {
        "type": "kv.transact",
        "conditions": [],
        "mutations": [{"key": "k", "put": [1, {"a": None}]}],
    }
    batch = models.Batch.from_dict({"type": "batch", "operations": [receive, transact]})
    assert call_route("post_operations", body=batch).outcome == "applied"
    assert call_route("list_stock").items[0].quantity == 5
    assert call_route("get_value", key="k").value == [1, {"a": None}]
    issue = models.StockIssue.from_dict(receive | {"type": "stock.issue", "quantity": 6})
    assert call_route("post_operations", body=issue).error.code == "insufficient_stock"
    bundle = io.BytesIO(call_route("export_bundle").payload.read())
    assert (
        call_route(
            "import_bundle", body=importlib.import_module("kumo_client.types").File(bundle)
        ).record_count
        > 0
    )


def check_response_schemas(client: httpx.Client, document: dict[str, Any]) -> None:
    """Validates the JSON response of each GET route. A path template is sent as it is, and gets an error."""
    statuses = set()
    for path, methods in document["paths"].items():
        responses = methods.get("get", {}).get("responses", {})
        if "application/json" not in responses.get("200", {}).get("content", {}):
            continue
        for query in ["", "?unknown=1", "?min_confirmed_length=1000&timeout_ms=1"]:
            response = client.get(path + query)
            statuses.add(response.status_code)
            content = responses.get(str(response.status_code), responses["default"])["content"]
            schema = content["application/json"]["schema"] | {"components": document["components"]}
            Draft202012Validator(schema).validate(response.json())
    assert statuses >= {200, 400, 404, 504}, statuses


def check_metrics(client: httpx.Client) -> None:
    response = client.get("/metrics")
    assert response.headers["content-type"].startswith("text/plain; version=0.0.4")
    assert "# EOF" not in response.text
    families = {family.name: family for family in text_string_to_metric_families(response.text)}
    assert families["kumo_http_responses"].type == "counter"
    for family in families.values():
        assert family.samples and family.type != "unknown", family


def check_proxy(binary: str, api_url: str, token: str) -> None:
    """Uses the CLI and the event stream through nginx, with TLS and the default buffering."""
    extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    command = f"openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out certificate.pem -subj /CN=kumo {extensions}"
    subprocess.run(command.split(), check=True, capture_output=True)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    Path("nginx.conf").write_text(
        NGINX_CONFIGURATION.format(user=getpass.getuser(), port=port, api_url=api_url)
    )
    proxy_url = f"https://127.0.0.1:{port}"
    list_stock = [binary, "stock", "--json", "--api-url", proxy_url, "--token", token]
    with start_process(["nginx", "-p", os.getcwd(), "-c", "nginx.conf", "-e", "stderr"]) as proxy:
        # nginx writes the file once it listens.
        while not Path("nginx.pid").exists():
            assert proxy.poll() is None, "nginx exited"
            time.sleep(0.05)
        output = subprocess.check_output(
            list_stock, env=os.environ | {"SSL_CERT_FILE": "certificate.pem"}
        )
        assert json.loads(output)["items"][0]["item"] == "rice"
        untrusted = subprocess.run(list_stock, capture_output=True, text=True, check=False)
        assert untrusted.returncode != 0 and "SSL_CERT_FILE" in untrusted.stderr, untrusted
        context = ssl.create_default_context(cafile="certificate.pem")
        headers = {"authorization": f"Bearer {token}"}
        events_url = f"{proxy_url}/v1/events"
        with httpx.stream(
            "GET", events_url, headers=headers, verify=context, timeout=TIMEOUT_SECONDS
        ) as events:
            assert "event: start" in events.iter_lines()


def main() -> None:
    binary = os.path.abspath(sys.argv[1])
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        os.environ.update(XDG_RUNTIME_DIR=directory, KUMO_DATA_DIR="node", no_proxy="127.0.0.1")
        subprocess.run([binary, "init", "--name", "hub"], check=True, capture_output=True)
        options = [
            "--listen",
            "127.0.0.1:0",
            "--api",
            "127.0.0.1:0",
            "--no-discovery",
            "--log-level",
            "error",
        ]
        with start_process([binary, "serve", "--json", *options]) as node:
            assert node.stdout
            api_url = json.loads(node.stdout.readline())["api_url"]
            token = Path("node/api-token").read_text().strip()
            subprocess.run([binary, "status", "--wait"], check=True, capture_output=True)
            headers = {"authorization": f"Bearer {token}"}
            with httpx.Client(base_url=api_url, headers=headers, timeout=TIMEOUT_SECONDS) as client:
                document = client.get("/v1/openapi.json").json()
                check_generated_client(api_url, token, document)
                check_response_schemas(client, document)
                check_metrics(client)
            check_proxy(binary, api_url, token)


if __name__ == "__main__":
    main()

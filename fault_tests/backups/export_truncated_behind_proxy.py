"""I1, H23, O8: an interrupted `kumo bundle export` must fail, and must not replace an earlier backup.

The command reaches the hub through a reverse proxy, and the hub gets `signal` during the export.
Trigger: the proxy uses HTTP/1.0 to the hub, as nginx does without `proxy_http_version`. With `--control` it uses HTTP/1.1.
`proxy` is "builtin", or "nginx" for that program from PATH.
"""

import contextlib
import http.client
import http.server
import json
import os
import signal
import socket
import subprocess
import threading
import time

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.node import allocate_port
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

DEFAULT_INPUT = {"proxy": "builtin", "signal": "SIGTERM", "value_count": 1200, "value_bytes": 60000}
BYTES_PER_SECOND = 4 << 20
CHUNK_BYTES = 1 << 16


@contextlib.contextmanager
def run_builtin_proxy(root, port, upstream_port, http_version):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            with socket.create_connection(("127.0.0.1", upstream_port)) as upstream:
                upstream.sendall(
                    f"GET {self.path} HTTP/{http_version}\r\nHost: {self.headers['Host']}\r\nConnection: close\r\n"
                    f"Authorization: {self.headers['Authorization']}\r\n\r\n".encode()
                )
                response = http.client.HTTPResponse(upstream)
                response.begin()
                headers = "".join(
                    f"{name}: {value}\r\n"
                    for name, value in response.getheaders()
                    if name.lower() not in ("connection", "content-length", "transfer-encoding")
                )
                self.wfile.write(
                    f"HTTP/1.1 {response.status} {response.reason}\r\n{headers}Transfer-Encoding: chunked\r\n\r\n".encode()
                )
                # After an upstream error, the response has no terminating chunk.
                with contextlib.suppress(OSError, http.client.IncompleteRead):
                    while chunk := response.read(CHUNK_BYTES):
                        self.wfile.write(b"%x\r\n%s\r\n" % (len(chunk), chunk))
                        time.sleep(len(chunk) / BYTES_PER_SECOND)
                    if not response.length:
                        self.wfile.write(b"0\r\n\r\n")

    with http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield
        server.shutdown()


@contextlib.contextmanager
def run_nginx(root, port, upstream_port, http_version):
    temporary_paths = "".join(
        f"{name}_temp_path {root}/nginx-{name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (root / "nginx.conf").write_text(f"""daemon off; master_process off; pid {root}/nginx.pid; events {{}}
        http {{ access_log off; {temporary_paths} server {{ listen 127.0.0.1:{port}; location / {{
            proxy_pass http://127.0.0.1:{upstream_port}; proxy_set_header Host $http_host;
            proxy_http_version {http_version}; proxy_limit_rate {BYTES_PER_SECOND}; }} }} }}""")
    process = subprocess.Popen(["nginx", "-e", root / "nginx.log", "-c", root / "nginx.conf"])
    try:
        wait_until(lambda: socket.create_connection(("127.0.0.1", port)), "nginx").close()
        yield
    finally:
        process.kill()
        process.wait()


def run_test(root, test_input):
    hub = start_hub(root)
    for start in range(0, test_input["value_count"], 100):
        lines = [
            json.dumps(
                {"type": "kv.put", "key": f"scan/{index}", "value": os.urandom(test_input["value_bytes"] // 2).hex()}
            )
            for index in range(start, start + 100)
        ]
        status, body = hub.send_request(
            "POST", "/v1/operations?wait=confirmed", "\n".join(lines).encode(), {"Content-Type": "application/x-ndjson"}
        )
        assert status == 200, body
    backup_path, port = root / "backup.kumo", allocate_port()
    hub.run_command("bundle", "export", backup_path)
    complete_size = backup_path.stat().st_size
    run_proxy = {"builtin": run_builtin_proxy, "nginx": run_nginx}[test_input["proxy"]]
    with run_proxy(root, port, hub.api_port, "1.1" if IS_CONTROL else "1.0"):
        timer = threading.Timer(1.5, hub.stop_process, [signal.Signals[test_input["signal"]]])
        timer.start()
        export = hub.run_command("bundle", "export", backup_path, "--api-url", f"http://127.0.0.1:{port}", check=False)
        timer.join()
    print(f"export: exit code {export.returncode}: {export.stdout.strip()}{export.stderr.strip()}")
    restore = hub.start_process().wait_until_ready().run_command("bundle", "import", backup_path, check=False)
    if restore.returncode == 0:
        return []
    return [
        (
            f"the export exited with {export.returncode}, and replaced a backup of {complete_size} bytes with "
            f"{backup_path.stat().st_size} bytes: {restore.stderr.strip()}"
        )
    ]


run_scenario(run_test, load_input(DEFAULT_INPUT))

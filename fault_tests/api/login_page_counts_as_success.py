"""I1, I6, H23: a command whose request never reached a node must fail, and must not replace an earlier backup.

A gateway, such as a captive portal or an authenticating proxy, answers in place of the node.
Trigger: it serves its login page with a 200, after a redirect if `redirect_status` is set. With `--control` the page is a 401.
"""

import http.server
import threading

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {
    "redirect_status": 302,
    "page": "<html><body>Sign in to continue.</body></html>",
    "csv": "site,item,quantity\nnorth,rice,40\nnorth,soap,12\n",
}


def run_test(root, test_input):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            page = test_input["page"].encode()
            if test_input["redirect_status"] and self.path != "/login":
                self.send_response_only(test_input["redirect_status"])
                self.send_header("Location", "/login")
            else:
                self.send_response_only(401 if IS_CONTROL else 200)
            self.send_header("Content-Type", "text/html")
            self.send_header("Content-Length", str(len(page)))
            self.end_headers()
            self.wfile.write(page)

        do_POST = do_GET

    hub, backup_path, violations = start_hub(root), root / "backup.kumo", []
    hub.write_operation({"type": "kv.put", "key": "region", "value": "north"}, wait="confirmed")
    hub.run_command("bundle", "export", backup_path)
    backup = backup_path.read_bytes()
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url_argument = f"--api-url=http://127.0.0.1:{server.server_port}"
    result = hub.run_command("import", "stock", "-", "--repeat", url_argument, input=test_input["csv"], check=False)
    if result.returncode == 0:
        violations.append(
            f"the import exited with 0 and printed {result.stdout.strip()!r}; the stock is {hub.list_items('/v1/stock')}"
        )
    result = hub.run_command("bundle", "export", backup_path, url_argument, check=False)
    if result.returncode == 0 or backup_path.read_bytes() != backup:
        violations.append(
            f"the export exited with {result.returncode}, and the backup now contains {backup_path.read_bytes()[:60]!r}"
        )
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))

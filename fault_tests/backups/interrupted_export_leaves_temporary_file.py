"""runbooks8: Each interrupted export leaves a hidden partial copy, which no later export removes.

`--control` lets the exports finish.
"""

import signal

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


def check_directory(root):
    (hub,), series = start_hubs(root, 1), root / "series"
    series.mkdir()
    write_filler_entries(hub, 5000, value_bytes=400, key_count=1000)
    proxy = Proxy(hub.api_port, bytes_per_second=1_000_000)

    def list_temporary_files():
        return {path.name: path.stat().st_size for path in series.glob(".tmp*")}

    for signal_number in signal.SIGINT, signal.SIGTERM:
        known_names = set(list_temporary_files())
        connection_arguments = ["--api-url", f"http://{proxy.address}", "--token", hub.token]
        process = hub.spawn_command("bundle", "export", series, *connection_arguments)
        if not IS_CONTROL:
            wait_until(
                lambda known=known_names: any(
                    size for name, size in list_temporary_files().items() if name not in known
                ),
                "a partial download",
            )
            process.send_signal(signal_number)
        process.communicate(timeout=20)
    hub.run_command("bundle", "export", series)
    sizes = list_temporary_files()
    return [f"temporary files remain after a later export: {sizes}"] if sizes else []


run_scenario(check_directory)

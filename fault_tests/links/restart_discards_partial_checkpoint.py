"""A device that is switched on for less time than one large checkpoint takes still gets it.

Each of the device's processes can download two fifths of the checkpoint. With --control, the same values are confirmed
in many small checkpoints.
"""

import os

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.downloads import LimitedProxy, enrol_downloader
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

VALUE_COUNT, VALUE_BYTES = 100, 5_000
SESSION_BYTES, SESSION_COUNT = 2 * VALUE_COUNT * VALUE_BYTES // 5, 5


def check_download(root):
    hub = start_hub(root)
    proxy = LimitedProxy(hub, download_rate=500_000)
    tablet = enrol_downloader(root, hub, "tablet", proxy)
    proxy.allow_bytes(SESSION_BYTES)
    tablet.start_process().wait_until_ready().stop_process()
    operations = [
        {"type": "kv.put", "key": f"form-{index}", "value": os.urandom(VALUE_BYTES).hex()}
        for index in range(VALUE_COUNT)
    ]
    request_length = 2 if IS_CONTROL else VALUE_COUNT
    for start in range(0, VALUE_COUNT, request_length):
        hub.write_operations(operations[start : start + request_length], wait="confirmed")
    expected_length = hub.get_status()["confirmed_length"]

    def is_current():
        return tablet.get_status()["confirmed_length"] >= expected_length

    def is_disconnected():
        return proxy.remaining_bytes <= 0 and not tablet.get_status()["peers"]

    for _ in range(SESSION_COUNT):
        proxy.allow_bytes(SESSION_BYTES)
        tablet.start_process()
        wait_until(lambda: is_current() or is_disconnected(), "the end of the tablet's download")
        if is_current():
            return []
        tablet.stop_process()
    return [f"the tablet lacks {VALUE_COUNT * VALUE_BYTES} bytes of values after {SESSION_COUNT * SESSION_BYTES} bytes"]


run_scenario(check_download)

"""The fleet of `rights_support` and the workbook writer of `files_support`, for the tests of the fixes after 0.3.0."""

import time

from fault_tests.harness.files_support import FIRST_CUSTOM_FORMAT_ID, write_workbook  # noqa: F401
from fault_tests.harness.rights_support import *

DAY_SECONDS = 86400


def format_date(offset_days):
    """Returns the UTC date `offset_days` from now."""
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + offset_days * DAY_SECONDS))


def receive_lot(node, item, lot, quantity, expires_in_days):
    node.write_confirmed({"type": "lot.set", "item": item, "lot": lot, "expires_on": format_date(expires_in_days)})
    node.write_confirmed(build_stock("receive", "north", item, quantity, lot=lot))

"""Polls a condition until a timeout."""

import contextlib
import http.client
import time

# Automatic writes are planned once per second.
PLANNING_SECONDS = 4
# The leader reconciles a row after 5 s without a new flag.
RECONCILE_SECONDS = 8
CONNECTION_ERRORS = (OSError, http.client.HTTPException)


class RequestError(RuntimeError):
    """An HTTP response with an error status."""

    def __init__(self, description, status, body):
        super().__init__(f"{description} returned {status}: {str(body)[:1000]}")
        self.status, self.body = status, body
        self.code = body["error"]["code"] if isinstance(body, dict) and "error" in body else None


def poll_until(predicate, timeout, interval=0.05, ignore=(*CONNECTION_ERRORS, RequestError)):
    """Returns the first true result of `predicate`, or None after `timeout` seconds.

    An exception of a type in `ignore` counts as a false result.
    """
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(*ignore):
            if result := predicate():
                return result
        time.sleep(interval)
    return None


def wait_until(predicate, description, timeout=60, interval=0.05, **options):
    """Like `poll_until`, but raises TimeoutError."""
    if result := poll_until(predicate, timeout, interval, **options):
        return result
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


def measure_until(predicate, timeout):
    """Returns the seconds until `predicate` is true, or None after `timeout` seconds."""
    start_time = time.monotonic()
    return time.monotonic() - start_time if poll_until(predicate, timeout) else None

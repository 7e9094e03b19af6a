"""Runs two tablets against three native hubs. Start it with android/test.sh.

A tablet is the app's launcher class on a JVM, with the APK's executable under qemu. That has
no privileges, no /etc, and no writable directory but the app's.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
import zipfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

APK, CLASSES, NATIVE_KUMO, QEMU_10_PATH = sys.argv[1:]
# qemu 7 gives the executable pages of 16 KiB, but lacks IP_MULTICAST_IF, which mDNS needs.
QEMU_7, QEMU_10 = ["qemu-aarch64", "-p", "16384"], [QEMU_10_PATH]
ROOT = Path(tempfile.mkdtemp(prefix="kumo-android-"))
EXECUTABLE = ROOT / "lib/arm64-v8a/libkumo.so"
TIMEOUT_SECONDS = 180
OFFLINE_WRITE_COUNT = 8000
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(description: str, probe: Callable[[], Any]) -> Any:
    """Returns the first true result of `probe`, which may fail while a node starts."""
    deadline, failure = time.monotonic() + TIMEOUT_SECONDS, None
    while time.monotonic() < deadline:
        try:
            if result := probe():
                print(f"ok: {description}", flush=True)
                return result
        except OSError as error:
            failure = error
        time.sleep(0.2)
    raise TimeoutError(f"expected that {description}; last error: {failure}; files: {ROOT}")


class Node:
    def get_access(self) -> list[str]:
        """Returns the API's URL and token."""
        raise NotImplementedError

    def call_api(self, path: str, *bodies: object) -> Any:
        url, token = self.get_access()
        media_type = "application/x-ndjson" if len(bodies) > 1 else "application/json"
        headers = {"Authorization": f"Bearer {token}", "Content-Type": media_type}
        data = "\n".join(map(json.dumps, bodies)).encode() or None
        request = urllib.request.Request(url + path, data, headers)
        with OPENER.open(request, timeout=TIMEOUT_SECONDS) as response:
            return json.load(response)

    def receive_rice(self, write_count: int) -> None:
        operation = {"type": "stock.receive", "site": "camp 1", "item": "rice", "quantity": 1}
        self.call_api("/v1/operations", *[operation] * write_count)

    def count_rice(self, view: str = "latest") -> int:
        return sum(row["quantity"] for row in self.call_api(f"/v1/stock?view={view}")["items"])


class Hub(Node):
    def __init__(self, index: int, *options: str) -> None:
        self.name, self.api_address = f"hub-{index}", f"127.0.0.1:{7600 + index}"
        options += ("--site", self.name, "--api", self.api_address, "--no-discovery")
        # Without /etc, a tablet can resolve this name only through its launcher.
        addresses = (f"--listen=127.0.0.1:{7500 + index}", f"--advertise=localhost:{7500 + index}")
        self.identity = self.run_command("init", *options, *addresses)
        command = [NATIVE_KUMO, "serve", "--log-level=error", f"--data-dir={ROOT / self.name}"]
        self.process = subprocess.Popen(command, text=True)

    def get_access(self) -> list[str]:
        return [f"http://{self.api_address}", (ROOT / self.name / "api-token").read_text().strip()]

    def run_command(self, *arguments: str) -> Any:
        command = [NATIVE_KUMO, *arguments, "--json", f"--data-dir={ROOT / self.name}"]
        return json.loads(subprocess.check_output(command))


class Tablet(Node):
    def __init__(self, name: str, *options: str) -> None:
        self.name, self.directory = name, ROOT / name
        self.directory.mkdir()
        self.command = ["java", "-cp", CLASSES, "org.kumo.app.Harness", str(self.directory)]
        self.command += ["bwrap", "--unshare-user", "--uid", "10123", "--gid", "10123"]
        for path in ["/usr", "/lib", "/lib64", "/proc", QEMU_10_PATH, str(EXECUTABLE)]:
            self.command += ["--ro-bind", path, path]
        for path in [str(self.directory), str(ROOT / "traces"), "/dev/null", "/dev/urandom"]:
            self.command += ["--dev-bind", path, path]
        self.command += ["--remount-ro", "/"]
        self.arguments = ["-cpu", "cortex-a53", "-d", "strace,tid", "-D", f"{ROOT}/traces/%d"]
        self.arguments += [str(EXECUTABLE), "app", *options]
        self.start_app()

    def start_app(self, emulator: list[str] = QEMU_7) -> None:
        command, pipe = self.command + emulator + self.arguments, subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)

    def call_launcher(self, *words: str) -> str:
        assert self.process.stdout
        print(*words, sep="\t", file=self.process.stdin, flush=True)
        return str(self.process.stdout.readline().strip())

    def get_access(self) -> list[str]:
        if access := self.call_launcher("api").split():
            return access
        raise ConnectionError(f"{self.name} does not listen: {self.call_launcher('notice')}")

    def kill_node(self) -> None:
        process_id = self.process.pid
        for _parent in ["java", "bwrap"]:
            lists = Path(f"/proc/{process_id}/task").glob("*/children")
            process_id = int("".join(path.read_text() for path in lists))
        os.kill(process_id, signal.SIGKILL)


def run_ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def start_hubs() -> list[Hub]:
    hubs = [founder := Hub(0, "--name=hub-0")]
    wait_until("the first hub confirms", lambda: founder.call_api("/v1/status")["quorum"])
    for index in [1, 2]:
        hub = Hub(index, "--database", founder.identity["database_id"], "--peer=127.0.0.1:7500")
        for roles in [["--role=writer"], ["--role=writer", "--role=confirmer"]]:
            key = hub.identity["public_key"]
            founder.run_command("member", "add", key, "--name", hub.name, *roles)
        hubs.append(hub)
    return hubs


def join_database(hub: Hub, tablet: Tablet) -> None:
    terms = {"roles": ["writer"], "device_site": "camp 1", "lifetime_seconds": 600}
    link = hub.call_api("/v1/invitations", {"name": tablet.name, **terms})["link"]
    tablet.call_launcher("join", link[:-4])
    wait_until("a truncated link is refused", lambda: "mistyped" in tablet.call_launcher("notice"))
    tablet.call_launcher("join", link)
    wait_until(f"{tablet.name} has joined", lambda: tablet.call_api("/v1/status")["quorum"])
    wait_until("it shows its status", lambda: "(writer)" in tablet.call_launcher("status"))
    assert tablet.call_api("/v1/status")["site"] == "camp 1"
    assert b"/console/main.js" in OPENER.open(tablet.get_access()[0]).read()


def work_offline(first: Tablet, second: Tablet) -> None:
    for _ in range(OFFLINE_WRITE_COUNT // 500):
        first.receive_rice(500)
    run_id = first.call_api("/v1/status")["run_id"]
    first.kill_node()
    wait_until("a killed node restarts", lambda: first.call_api("/v1/status")["run_id"] != run_id)
    wait_until("it has every write", lambda: first.count_rice() == OFFLINE_WRITE_COUNT)
    first.process.kill()
    first.start_app(QEMU_10)
    wait_until("a killed app has them too", lambda: first.count_rice() == OFFLINE_WRITE_COUNT)

    # This tablet gets a new port and forgets all addresses, so only mDNS can link the two.
    (second.directory / "member/node/data/addresses").unlink()
    second.start_app(QEMU_10)
    wait_until("mDNS finds the camp", lambda: second.count_rice() == OFFLINE_WRITE_COUNT)


def carry_bundles(hub: Hub, tablet: Tablet) -> None:
    """Imports the hub's bundle, which has one write, and exports the tablet's."""
    assert "failed" in tablet.call_launcher("import", __file__)
    assert "record_count" in tablet.call_launcher("import", f"{ROOT}/{hub.name}.kumo")
    wait_until("a bundle is imported", lambda: tablet.count_rice() == OFFLINE_WRITE_COUNT + 1)
    assert tablet.call_launcher("export", f"{ROOT}/{tablet.name}.kumo") == ""


def export_without_key(hubs: list[Hub], tablet: Tablet) -> None:
    """Saves one write offline, makes the secrets unreadable, and merges the write by bundle."""
    expected_count = hubs[0].count_rice() + 1
    for hub in hubs:
        hub.process.send_signal(signal.SIGSTOP)
    tablet.kill_node()
    tablet.process.kill()
    tablet.start_app()
    wait_until("the tablet restarts offline", tablet.count_rice)
    tablet.receive_rice(1)
    (tablet.directory / "member/secrets").write_bytes(bytes([1] * 64))
    tablet.kill_node()
    wait_until("the key is lost", lambda: "cannot decrypt" in tablet.call_launcher("notice"))
    assert tablet.call_launcher("export", f"{ROOT}/keyless.kumo") == ""
    for hub in hubs:
        hub.process.send_signal(signal.SIGCONT)
    assert hubs[0].count_rice() == expected_count - 1
    hubs[0].run_command("bundle", "import", f"{ROOT}/keyless.kumo")
    wait_until("its write is confirmed", lambda: hubs[0].count_rice("confirmed") == expected_count)


def has_converged(nodes: list[Node]) -> bool:
    digests = [node.call_api("/v1/digest") for node in nodes]
    hashes = {(digest["order_hash"], digest["view_hash"]) for digest in digests}
    quantities = {node.count_rice("confirmed") for node in nodes}
    return len(hashes) == 1 and quantities == {OFFLINE_WRITE_COUNT + 1}


def check_files(tablet: Tablet) -> None:
    token = tablet.get_access()[1]
    assert not subprocess.run(
        ["grep", "-rls", token, tablet.directory], capture_output=True, check=False
    ).stdout
    assert "secret_key" not in (tablet.directory / "member/node/identity.json").read_text()
    assert "boot marker" not in (tablet.directory / "kumo.log").read_text()


def check_system_calls() -> None:
    trace = "\n".join(path.read_text(errors="replace") for path in (ROOT / "traces").iterdir())
    observed = set(re.findall(r"^\d+ (Unknown syscall \d+|\w+)", trace, re.MULTILINE))
    allow_list = Path(__file__).with_name("allowed-system-calls.txt").read_text()
    unexpected = observed - set(re.sub("#.*", "", allow_list).split())
    assert {"accept4", "fdatasync"} <= observed, "the trace is incomplete"
    assert not unexpected, f"not in allowed-system-calls.txt: {sorted(unexpected)}"
    assert not re.search(r"socket\(PF_(NETLINK|PACKET|UNIX)", trace)
    print(f"ok: Android allows all {len(observed)} observed system calls")


def main() -> None:
    assert os.getpid() == 1, "expected the namespaces of android/test.sh"
    os.environ.update(XDG_RUNTIME_DIR=f"{ROOT}/runtime", XDG_STATE_HOME=f"{ROOT}/state")
    run_ip("link add wlan0 type veth peer name wlan1", "address add 192.0.2.1/24 dev wlan0")
    run_ip(*(f"link set {name} up" for name in ["lo", "wlan0", "wlan1"]))
    zipfile.ZipFile(APK).extract(str(EXECUTABLE.relative_to(ROOT)), ROOT)
    EXECUTABLE.chmod(0o755)
    (ROOT / "traces").mkdir()

    hubs = start_hubs()
    first, second = (
        Tablet("tablet-1"),
        Tablet("tablet-2", "--listen=0.0.0.0:0", "--api=127.0.0.1:0"),
    )
    for tablet in [first, second]:
        join_database(hubs[0], tablet)
        tablet.kill_node()
        tablet.process.kill()
    hubs[0].receive_rice(1)
    hubs[0].run_command("bundle", "export", f"{ROOT}/{hubs[0].name}.kumo")
    for hub in hubs:
        hub.process.send_signal(signal.SIGSTOP)
    first.start_app()
    wait_until("the tablet starts offline", lambda: first.count_rice() == 0)
    work_offline(first, second)
    carry_bundles(hubs[0], first)

    for hub in hubs:
        hub.process.send_signal(signal.SIGCONT)
    wait_until("every node confirms the same view", lambda: has_converged([*hubs, first, second]))
    assert hubs[0].run_command("bundle", "import", f"{ROOT}/{first.name}.kumo")["record_count"] > 1
    check_files(first)

    second.kill_node()
    second.process.kill()
    hubs[0].run_command("member", "remove", first.name)
    wait_until("the removed tablet is erased", lambda: "clear" in first.call_launcher("calls"))
    for _ in range(6):
        hubs[0].receive_rice(10_000)
    second.start_app()
    wait_until("a returning tablet catches up", lambda: second.count_rice() == hubs[0].count_rice())
    wait_until(
        "it held the wake lock until then",
        lambda: second.call_launcher("calls").endswith("renewWakeLock releaseWakeLock"),
    )
    export_without_key(hubs, second)
    for process in [first.process, second.process, *(hub.process for hub in hubs)]:
        process.kill()
        process.wait()
    check_system_calls()
    shutil.rmtree(ROOT)


if __name__ == "__main__":
    main()

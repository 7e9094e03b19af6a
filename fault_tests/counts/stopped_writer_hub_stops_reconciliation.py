"""R1: if the leader lacks the writer role, only one fixed other hub reconciles, even while that hub is down.

Of three hubs, the leader has no `writer` role. The script finds the hub that reconciles, stops it, and merges another
concurrent count. `--control` stops the third hub instead.
"""

from fault_tests.harness.goods_support import *


class ClusterNode(Node):
    def __init__(self, description):
        self.name, self.token = description["name"], description["token"]
        self.api_host, port = description["api_url"].removeprefix("http://").rstrip("/").split(":")
        self.api_port = int(port)


def run_test(root, run_cluster_command):
    nodes = [
        ClusterNode(description) for description in json.loads((root / "cluster/cluster.json").read_text())["nodes"]
    ]
    hubs, (issuer, counter) = {node.name: node for node in nodes[:3]}, nodes[3:]
    leader = hubs[wait_until(lambda: nodes[0].get_json("/v1/status")["leader"], "a leader")]
    [member] = [member for member in nodes[0].list_items("members") if member["name"] == leader.name]
    member["roles"].remove("writer")
    wait_until(lambda: nodes[0].send_request("POST", "/v1/members", member), "the change of the leader's roles")

    def merge_concurrent_count(item):
        """Returns the name of the hub that reconciles `item` within 40 s, or None."""
        issuer.write_operation(build_stock("receive", "camp", item, 100))
        wait_until(
            lambda: counter.get_row("camp", item, view="confirmed")["quantity"], "the receipt on the counting device"
        )
        run_cluster_command("partition", issuer.name)
        issuer.write_operation(build_stock("issue", "camp", item, 30))
        # Timestamps have a resolution of 1 s, and the estimate is 70 only if the count's is the later one.
        time.sleep(3)
        counter.write_count("camp", item, 70)
        run_cluster_command("heal")
        wait_until(lambda: leader.get_row("camp", item, view="confirmed")["quantity"] == 40, "the merge")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: leader.get_row("camp", item, view="confirmed")["quantity"] == 70, "", timeout=40)
            return [
                entry["writer"] for entry in leader.list_items("history") if "stock.reconcile" in json.dumps(entry)
            ][-1]

    for node in (issuer, counter):
        wait_until(lambda: node.get_json("/v1/status")["quorum"], f"a quorum on {node.name}")
    reconciler_name = merge_concurrent_count("rice")
    if reconciler_name is None:
        raise RuntimeError("no hub has reconciled the first row")
    if reconciler_name == leader.name:
        print("the leader reconciles without the writer role")
        return 0
    [other_name] = set(hubs) - {leader.name, reconciler_name}
    run_cluster_command("stop", other_name if IS_CONTROL else reconciler_name)
    second_name = merge_concurrent_count("beans")
    status = leader.get_json("/v1/status")
    if status["leader"] != leader.name or not status["quorum"]:
        raise RuntimeError(f"the leader has changed: {status['leader']}")
    print(f"leader: {leader.name}; first row reconciled by {reconciler_name}; second row by {second_name}")
    print("second row:", leader.get_row("camp", "beans"))
    return 0 if second_name else 1


def main():
    root = Path(tempfile.mkdtemp(prefix="kumo-goods-"))
    environment = {
        "PATH": os.environ["PATH"],
        "XDG_RUNTIME_DIR": str(root / "run"),
        "XDG_STATE_HOME": str(root / "state"),
    }

    def build_command(verb, *arguments):
        return [BINARY, "cluster", verb, "--directory", str(root / "cluster"), *arguments]

    launcher = subprocess.Popen(
        build_command("up", "--confirmers", "3", "--camps", "2", "--devices", "2"),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env=environment,
    )
    try:
        wait_until((root / "cluster/cluster.json").exists, "the cluster")
        return run_test(
            root,
            lambda *arguments: subprocess.run(
                build_command(*arguments), check=True, capture_output=True, env=environment
            ),
        )
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        launcher.terminate()
        launcher.wait()
        shutil.rmtree(root, ignore_errors=True)


sys.exit(main())

"""Adds protected-stock helpers to the nodes of `disks_support`."""

from fault_tests.harness.disks_support import *

# Automatic writes are planned once per second.
PLANNING_SECONDS = 4


def build_movement(kind, quantity, **fields):
    return {"type": f"stock.{kind}", "site": "north", "item": "insulin", "quantity": quantity, **fields}


def write_tentative(node, *operations, idempotency_key=None):
    """Writes `operations` in one request, and returns the last receipt."""
    code, body = node.write_operations(operations, idempotency_key=idempotency_key)
    if code != 200:
        raise RuntimeError(f"a write on {node.name} returned {code}: {body}")
    return body["items"][-1]


def start_site_device(root, name, hub, **options):
    """Starts a device that is limited to the site `north`."""
    device = start_device(root, name, [hub], site="north", **options)
    write_confirmed(hub, {"type": "member.set_sites", "member": name, "sites": ["north"]})
    return device


def wait_until_synchronized(*nodes):
    def is_synchronized():
        statuses = [node.get_status() for node in nodes]
        lengths = {status[field] for status in statuses for field in ("length", "confirmed_length")}
        return len(lengths) == 1 and all(status["state"] == "ready" for status in statuses)

    wait_until(is_synchronized, f"equal confirmed lengths on {[node.name for node in nodes]}")


def wait_for_automatic_writes(*nodes):
    wait_until_synchronized(*nodes)
    time.sleep(PLANNING_SECONDS)
    wait_until_synchronized(*nodes)


def copy_image(volume, source_path, target_path):
    volume.unmount_volume()
    subprocess.run(["cp", "--sparse=always", source_path, target_path], check=True)
    volume.mount_volume()


def replace_directory(node, backup_directory):
    """Follows the restore of "A whole node" in docs/operations.md, for the stopped `node`."""
    shutil.rmtree(node.directory)
    shutil.copytree(backup_directory, node.directory)


def check_second_issue(device, issue, first_receipt):
    """Returns a violation if `device` accepts `issue`, whose units it has already issued as `first_receipt`."""
    rows = device.list_items("/v1/stock?view=latest")
    code, body = device.write_operations([issue])
    print(device.describe_status(), rows, code, body, sep="\n")
    if code not in (200, 409):
        raise RuntimeError(f"the second issue returned {code}, expected 200 or 409")
    if code == 409:
        return []
    return [f"{issue['quantity']} protected units were issued as {first_receipt}, and again as {body['items'][0]}"]


def list_frames(path):
    """Returns (payload offset, payload) for each frame of the WAL segment at `path`."""
    content, offset, frames = path.read_bytes(), 0, []
    while content[offset : offset + 2] == b"\xb7\x6b":
        end = offset + 20 + int.from_bytes(content[offset + 4 : offset + 8], "little")
        frames.append((offset + 20, content[offset + 20 : end]))
        offset = end
    return frames


def back_up_hub(hub, backup_directory):
    shutil.copytree(hub.stop_process().directory, backup_directory)
    hub.start_process().wait_until_ready()


def restore_only_hub(hub, backup_directory):
    """Restores `hub` and trusts its disk, which starts a second chain."""
    replace_directory(hub.stop_process(), backup_directory)
    hub.start_process()
    arguments = "confirmer", "trust-disk", "--accept-data-loss"
    wait_until(lambda: hub.run_command(*arguments, check=False).returncode == 0, "trust-disk")
    hub.wait_until_ready()


def add_checkpoints(hub, checkpoint_count):
    for index in range(checkpoint_count):
        write_confirmed(hub, {"type": "kv.put", "key": "work", "value": index})

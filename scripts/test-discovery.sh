#!/usr/bin/env bash
# Tests LAN discovery on a private network: three nodes with no --peer must find each other, and
# again after changes of their IPs and after an outage. Takes two minutes. Needs Linux, iproute2, and root
# or user namespaces.
#
# Usage: scripts/test-discovery.sh [KUMO_BINARY]
set -euo pipefail

kumo=$(realpath "${1:-target/release/kumo}")
if [[ -z ${KUMO_IN_NAMESPACE:-} ]]; then
    # The processes end with the PID namespace, and no packet leaves the network namespace.
    KUMO_IN_NAMESPACE=1 exec unshare --map-root-user --net --mount --pid --fork --kill-child "$0" "$kumo"
fi

mount -t tmpfs tmpfs /run
export XDG_RUNTIME_DIR=/run/markers
ip link add lan type bridge mcast_snooping 0
ip link set lan up

create_host() { # NAME IP
    ip netns add "$1"
    ip link add "$1" type veth peer name eth0 netns "$1"
    ip link set "$1" master lan up
    ip -n "$1" address add "$2/24" dev eth0
    ip -n "$1" link set eth0 up
    ip -n "$1" link set lo up
}

run_kumo() { # NAME ARGUMENT...
    ip netns exec "$1" "$kumo" "${@:2}" --data-dir "/run/nodes/$1"
}

wait_until() { # DESCRIPTION COMMAND...
    local start_seconds=$SECONDS
    until "${@:2}" >/dev/null 2>&1; do
        if ((SECONDS - start_seconds > ${timeout_seconds:-60})); then
            echo "failed: $1" >&2
            tail -n 20 /run/*.log >&2
            exit 1
        fi
        sleep 0.1
    done
    echo "ok after $((SECONDS - start_seconds)) s: $1"
}

has_key() { # NAME KEY
    run_kumo "$1" kv --json | grep -q "\"$2\""
}

put_key() { # NAME KEY
    run_kumo "$1" write "{\"type\": \"kv.put\", \"key\": \"$2\", \"value\": 1}"
}

create_host hub 192.0.2.1
create_host first 192.0.2.2
create_host second 192.0.2.3
create_host late 192.0.2.4
database=$(run_kumo hub init --name hub --site hub)
run_kumo hub serve 2>/run/hub.log &
for name in first second late; do
    key=$(run_kumo $name init --database "$database" --site camp)
    wait_until "$name is enrolled" run_kumo hub member add "$key" --name $name --role writer
done
# Its interface stays up, as when a switch further away fails.
ip link set late nomaster
run_kumo late serve 2>/run/late.log &
# Queries at doubling intervals would be sent after 63 s and then after 127 s.
outage_end_seconds=$((SECONDS + 70))
run_kumo first serve 2>/run/first.log &
run_kumo second serve --listen 192.0.2.3:7500 2>/run/second.log &
wait_until "a device finds the hub" put_key first before
wait_until "its write reaches the other device" has_key second before

ip link set hub down
ip -n first address flush dev eth0
ip -n first address add 192.0.2.9/24 dev eth0
ip link set second nomaster
put_key first after >/dev/null
sleep 10
ip link set second master lan
wait_until "the devices meet again, with no hub and a new IP" has_key second after

ip -n second address flush dev eth0
ip -n second address add 192.0.2.8/24 dev eth0
put_key second moved >/dev/null
wait_until "a device whose --listen IP is gone connects again" has_key first moved
wait_until "it listens on its new IP" ip netns exec first bash -c ': </dev/tcp/192.0.2.8/7500'

ip link set first down
sleep $((outage_end_seconds > SECONDS ? outage_end_seconds - SECONDS : 0))
ip link set late master lan
timeout_seconds=30 wait_until "a device that started in an outage finds that IP" has_key late moved

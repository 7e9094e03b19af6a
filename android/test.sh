#!/usr/bin/env bash
# Tests the executable in the APK of build.sh under qemu, in a network namespace of its own.
#
# INSTALL_PACKAGES=1 installs missing packages instead of naming them.
# NATIVE_KUMO is an x86-64 binary of this commit; by default one is built.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=android/packages.sh
source android/packages.sh

require_packages bubblewrap iproute2 qemu-user
unpack_packages qemu-user
android/check.sh
[[ -n ${NATIVE_KUMO:-} ]] || cargo build --locked -p kumo-cli
# The PID namespace ends every node together with the test.
unshare --user --map-root-user --net --pid --mount-proc --kill-child python3 android/test/end_to_end.py \
    "$output_directory/kumo.apk" "$output_directory/test-classes" "${NATIVE_KUMO:-$PWD/target/debug/kumo}" \
    "$package_root/usr/bin/qemu-aarch64"

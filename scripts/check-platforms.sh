#!/usr/bin/env bash
# Cross-checks kumo from x86-64 Linux. `docs/platforms.md` lists the tools that it needs.
#
# Usage: scripts/check-platforms.sh [build] [macos] [aarch64] [windows]    (default: all four)
#   build      builds kumo for aarch64 Linux and Windows
#   macos      type-checks kumo for macOS
#   aarch64    runs the platform and codec tests under qemu, then that build alone and mixed with x86-64 nodes
#   windows    the same under wine
# CROSS_TOOLCHAIN is a Rust installation with rust-src, for a machine without `rustup target add`.
# NATIVE_KUMO is an x86-64 binary of this commit; by default one is built.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly output_directory="$PWD/target/cross"
readonly aarch64=aarch64-unknown-linux-gnu windows=x86_64-pc-windows-gnu macos=aarch64-apple-darwin
readonly qemu="qemu-aarch64 -cpu cortex-a72 -L /usr/aarch64-linux-gnu"
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="$qemu"
export CARGO_TARGET_X86_64_PC_WINDOWS_GNU_RUNNER=wine
export WINEPREFIX="$output_directory/wine" WINEDEBUG=-all WINEDLLOVERRIDES="mscoree,mshtml="

run_cross_cargo() {
    local arguments=("$1" --profile cross --target-dir "$output_directory" --locked "${@:2}")
    if [[ -n ${CROSS_TOOLCHAIN:-} ]]; then
        PATH="$CROSS_TOOLCHAIN/bin:$PATH" RUSTC_BOOTSTRAP=1 cargo -Zbuild-std "${arguments[@]}"
    else
        cargo "${arguments[@]}"
    fi
}

# Parameters: the target, the command that runs its kumo, and further options of the cluster check.
check_target() {
    run_cross_cargo test --target "$1" -p kumo-platform -p kumo-compress --tests -- fixtures:: tests::
    [[ -n ${NATIVE_KUMO:-} ]] || cargo build --locked -p kumo-cli
    python3 scripts/check_mixed_cluster.py --native "${NATIVE_KUMO:-$PWD/target/debug/kumo}" --foreign "${@:2}"
}

# Wine 8 lacks the library from which Rust takes random bytes, so the prefix gets a substitute.
prepare_wine_prefix() {
    [[ -d $WINEPREFIX ]] || wine wineboot --init
    local library="$WINEPREFIX/drive_c/windows/system32/bcryptprimitives.dll"
    [[ -e $library ]] || x86_64-w64-mingw32-gcc -shared -o "$library" -x c - <<'SOURCE'
#include <windows.h>
#include <ntsecapi.h>
__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE bytes, SIZE_T length) { return RtlGenRandom(bytes, length); }
SOURCE
}

(($#)) || set -- build macos aarch64 windows
for step in "$@"; do
    case $step in
    build) run_cross_cargo build --keep-going --target $aarch64 --target $windows -p kumo-cli ;;
    macos)
        # A type check links nothing, so the dependencies' C code, which needs Apple's SDK, is skipped.
        CC_aarch64_apple_darwin=true CXX_aarch64_apple_darwin=true AR_aarch64_apple_darwin=true \
            run_cross_cargo check --keep-going --target $macos -p kumo-cli
        ;;
    aarch64) check_target $aarch64 "$qemu '$output_directory/$aarch64/cross/kumo'" ;;
    windows)
        prepare_wine_prefix
        # The volatile registry lasts as long as the server of this prefix.
        reboot_command="wineserver --kill; wineserver --wait; wineserver --persistent; wine wineboot"
        trap 'wineserver --kill' EXIT
        sh -c "$reboot_command"
        check_target $windows "wine '$output_directory/$windows/cross/kumo.exe'" --reboot-command "sh -c '$reboot_command'"
        ;;
    *)
        echo "unknown step $step; expected build, macos, aarch64 or windows" >&2
        exit 2
        ;;
    esac
    echo "passed: $step"
done

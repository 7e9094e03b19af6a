#!/usr/bin/env bash
# Builds the signed app target/android/kumo.apk on x86-64 Debian 12. See docs/android.md.
#
# INSTALL_PACKAGES=1 installs missing packages instead of naming them.
# KUMO_KEYSTORE is the fleet's PKCS #12 signing key, with KUMO_KEYSTORE_PASSWORD. The default is a throwaway key.
# CROSS_TOOLCHAIN is a Rust installation with rust-src.
set -euo pipefail
if [[ -n ${KUMO_KEYSTORE:-} ]]; then
    KUMO_KEYSTORE=$(realpath -e "$KUMO_KEYSTORE")
    : "${KUMO_KEYSTORE_PASSWORD:?must be set together with KUMO_KEYSTORE}"
fi
cd "$(dirname "$0")/.."
# shellcheck source=android/packages.sh
source android/packages.sh

readonly target=aarch64-unknown-linux-musl rust_version=1.95.0
readonly musl_headers="$package_root/usr/include/aarch64-linux-musl"
readonly musl_libraries="$package_root/usr/lib/aarch64-linux-musl"
readonly c_flags=("--target=$target" -nostdlibinc -isystem "$musl_headers" -mno-outline-atomics)
readonly unwind_sources=lib/rustlib/src/rust/src/llvm-project/libunwind
readonly staging_directory="$output_directory/staging"

# Sets $toolchain to a Rust installation with the sources of its standard library.
find_toolchain() {
    for toolchain in "${CROSS_TOOLCHAIN:-$(rustc --print sysroot 2>/dev/null)}" "$output_directory/rust"; do
        [[ ! -d $toolchain/$unwind_sources ]] || return 0
    done
    local command=(micromamba create -q -y -p "$toolchain" -c conda-forge "rust=$rust_version" "rust-src=$rust_version")
    if [[ -z ${INSTALL_PACKAGES:-} ]] || ! type micromamba >/dev/null 2>&1; then
        echo "missing Rust's sources; run 'rustup component add rust-src', or: ${command[*]}" >&2
        exit 1
    fi
    "${command[@]}"
}

# Builds the unwinder that Rust's standard library links on musl.
build_unwinder() (
    [[ ! -e $musl_libraries/libunwind.a ]] || return 0
    local sources="$toolchain/$unwind_sources"
    local flags=("${c_flags[@]}" -c -O2 -fPIC -funwind-tables -DNDEBUG -D_LIBUNWIND_IS_NATIVE_ONLY "-I$sources/include")
    mkdir -p "$output_directory/unwind"
    cd "$output_directory/unwind"
    clang-19 "${flags[@]}" -fexceptions "$sources"/src/UnwindLevel1*.c "$sources"/src/UnwindRegisters*.S
    clang-19 "${flags[@]}" -fno-exceptions -fno-rtti "$sources/src/libunwind.cpp"
    llvm-ar-19 rcs "$musl_libraries/libunwind.a" ./*.o
)

# Android runs only position-independent executables, and newer devices have pages of 16 KiB.
build_executable() {
    local rust_flags=(-Clink-self-contained=no -Ctarget-feature=+crt-static -Crelocation-model=pie
        "-Lnative=$musl_libraries" -Clinker-flavor=gcc "-Clinker=$PWD/android/link.sh" "-Clink-arg=--target=$target"
        "-Clink-arg=$musl_libraries/"{rcrt1,crti,crtn}.o "-Clink-arg=-Wl,-z,max-page-size=16384")
    PATH="$toolchain/bin:$PATH" RUSTC_BOOTSTRAP=1 \
        CARGO_ENCODED_RUSTFLAGS=$(IFS=$'\x1f' && echo "${rust_flags[*]}") \
        TARGET_CC=clang-19 TARGET_AR=llvm-ar-19 CC_SHELL_ESCAPED_FLAGS=1 TARGET_CFLAGS="${c_flags[*]@Q}" \
        cargo -Zbuild-std=std,panic_abort build --release --locked --target $target --target-dir "$output_directory" \
        -p kumo-cli --no-default-features --features android
}

require_packages clang-19 lld-19 llvm-19 aapt zipalign apksigner openjdk-17-jdk-headless
find_toolchain
unpack_packages android-framework-res musl-dev:arm64 dalvik-exchange libandroid-23-java
build_unwinder
build_executable

rm -rf "$staging_directory"
compile_app "$staging_directory/classes"
version=$(sed -n 's/^version = "\(.*\)"$/\1/p' Cargo.toml)
IFS=.- read -r major minor patch _ <<<"$version"
aapt2 compile --dir android/res -o "$staging_directory/resources.zip"
aapt2 link -I "$package_root/usr/share/android-framework-res/framework-res.apk" --manifest android/AndroidManifest.xml \
    --min-sdk-version 29 --target-sdk-version 34 \
    --version-name "$version" --version-code $((major * 1000000 + minor * 1000 + patch)) \
    -o "$staging_directory/unaligned.apk" "$staging_directory/resources.zip"

cd "$staging_directory"
# An app may execute only the files that Android has extracted as its native libraries.
mkdir -p lib/arm64-v8a
llvm-strip-19 -o lib/arm64-v8a/libkumo.so "$output_directory/$target/release/kumo"
java -cp "$package_root/usr/share/java/com.android.dx.jar" com.android.dx.command.Main \
    --dex --min-sdk-version=26 --output=classes.dex classes
aapt add unaligned.apk classes.dex lib/arm64-v8a/libkumo.so >/dev/null
zipalign 4 unaligned.apk unsigned.apk

if [[ -z ${KUMO_KEYSTORE:-} ]]; then
    echo "warning: KUMO_KEYSTORE is not set, so a throwaway key signs the app. Use it only for tests." >&2
    export KUMO_KEYSTORE="$output_directory/throwaway.p12" KUMO_KEYSTORE_PASSWORD=throwaway
    [[ -e $KUMO_KEYSTORE ]] || keytool -genkeypair -keystore "$KUMO_KEYSTORE" -storepass:env KUMO_KEYSTORE_PASSWORD \
        -alias kumo -keyalg RSA -keysize 3072 -validity 10000 -dname "CN=kumo throwaway"
fi
apksigner sign --ks "$KUMO_KEYSTORE" --ks-pass env:KUMO_KEYSTORE_PASSWORD --out kumo.apk unsigned.apk
apksigner verify kumo.apk
mv kumo.apk "$output_directory/"
echo "$output_directory/kumo.apk"

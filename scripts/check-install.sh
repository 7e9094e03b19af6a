#!/usr/bin/env bash
# Installs the committed tree from its Git URL and from the packaged crates, and runs `kumo demo` with
# each binary outside the checkout. It builds twice in release mode, so .ci/run does not include it.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export CARGO_TARGET_DIR="$scratch/target"
cd "$scratch"

cargo install --quiet --locked --git "file://$repository" --root from-git kumo-cli
from-git/bin/kumo demo

git clone --quiet "$repository" checkout
(cd checkout && cargo package --quiet --workspace --no-verify)
rm -rf checkout
mkdir crates
patches=()
for archive in target/package/*.crate; do
  tar -xzf "$archive" -C crates
  directory=$(basename "$archive" .crate)
  patches+=(--config "patch.crates-io.${directory%-*}.path='$scratch/crates/$directory'")
done
cargo install --quiet "${patches[@]}" --path crates/kumo-cli-* --root from-crates
from-crates/bin/kumo demo

#!/usr/bin/env bash
# The linker of build.sh. rustc passes -no-pie to every static link for this target, and Android refuses the result.
arguments=()
for argument in "$@"; do
    [[ $argument == -no-pie ]] || arguments+=("$argument")
done
exec clang-19 -fuse-ld=lld -nostartfiles -static-pie "${arguments[@]}"

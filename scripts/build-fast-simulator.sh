#!/bin/bash
# Builds build/fast/bin/cirruskv-sim with profile-guided and link-time optimization, for long runs.
# A seed means the same run as in every other build.
set -euo pipefail
cd "$(dirname "$0")/.."
jobs=${JOBS:-$(nproc)}

build_simulator() {
  cmake --preset release -B "$1" -DCMAKE_CXX_FLAGS="$2"
  cmake --build "$1" --parallel "$jobs" --target cirruskv-sim
}

profiles=$PWD/build/instrumented/profiles
build_simulator build/instrumented "-fprofile-generate=$profiles"
rm -rf "$profiles"
# --trace runs a seed without a fork, so that it writes its profile at exit.
seq 40 | xargs --max-procs "$jobs" -I{} build/instrumented/bin/cirruskv-sim --seed {} --trace >/dev/null
llvm-profdata-19 merge --output "$profiles/merged" "$profiles"/*.profraw
rm -rf build/fast
build_simulator build/fast "-fprofile-use=$profiles/merged -flto=thin -Wno-backend-plugin"

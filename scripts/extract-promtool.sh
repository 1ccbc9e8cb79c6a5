#!/usr/bin/env bash
# Writes promtool from Debian's prometheus package to the given path. Installing that package
# would also start a Prometheus server.
set -euo pipefail

output_path=$(realpath --canonicalize-missing "$1")
scratch_directory=$(mktemp --directory)
trap 'rm -rf "$scratch_directory"' EXIT
cd "$scratch_directory"

if ! apt-get download --quiet=2 prometheus; then
  if ((EUID == 0)); then apt-get update --quiet=2; else sudo apt-get update --quiet=2; fi
  apt-get download --quiet=2 prometheus
fi
dpkg-deb --extract prometheus_*.deb .
install -D usr/bin/promtool "$output_path"

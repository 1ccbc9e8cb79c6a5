#!/usr/bin/env bash
# Installs the missing Debian packages among those that the given files list.
set -euo pipefail

missing_packages=()
for package in $(sed 's/#.*//' "$@"); do
  if [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
    missing_packages+=("$package")
  fi
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing ${missing_packages[*]}"
run_as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || run_as_root=(sudo "${run_as_root[@]}")
"${run_as_root[@]}" apt-get update --quiet=2
"${run_as_root[@]}" apt-get install --quiet=2 --no-install-recommends "${missing_packages[@]}"

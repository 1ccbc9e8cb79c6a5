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
run_as_root=(env DEBIAN_FRONTEND=noninteractive LC_ALL=C)
((EUID == 0)) || run_as_root=(sudo "${run_as_root[@]}")

# Runs apt-get, and retries while another program holds one of its locks. DPkg::Lock::Timeout would
# cover neither the package lists nor the download cache.
run_apt_get() {
  local lock_timeout_seconds=900 start_seconds=$SECONDS errors
  until { errors=$("${run_as_root[@]}" apt-get --quiet=2 "$@" 2>&1 >&3); } 3>&1; do
    echo "$errors" >&2
    [[ $errors == *"Could not get lock"* ]] || return 1
    ((SECONDS - start_seconds < lock_timeout_seconds)) || return 1
    echo "Waiting for the package lock, for at most $lock_timeout_seconds s" >&2
    sleep 10
  done
}

run_apt_get update
run_apt_get install --no-install-recommends "${missing_packages[@]}"

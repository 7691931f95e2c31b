#!/bin/bash
# Installs the Debian packages that the given list files name and that no installed package provides.
# A line is a package name, optionally followed by a glob of other packages that make it unnecessary.
set -euo pipefail

mapfile -t installed_packages < <(dpkg-query --show --showformat='${db:Status-Status} ${Package} ${Provides}\n' |
  sed -n 's/^installed //p' | tr -s ', ' '\n')

is_installed() {
  local name=$1 substitute_glob=$2 package
  for package in "${installed_packages[@]}"; do
    # shellcheck disable=SC2053
    if [[ $package == "$name" || $package == $substitute_glob ]]; then return 0; fi
  done
  return 1
}

missing_packages=()
while read -r name substitute_glob; do
  is_installed "$name" "${substitute_glob:-$name}" || missing_packages+=("$name")
done < <(cat "$@")
if ((${#missing_packages[@]} == 0)); then exit 0; fi

echo "Installing as root: ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes)
if ((EUID != 0)); then apt_get=(sudo "${apt_get[@]}"); fi
"${apt_get[@]}" update
"${apt_get[@]}" install --no-install-recommends --no-remove "${missing_packages[@]}"

#!/bin/bash
# Installs the Debian packages that the given list files name and that no installed package provides.
set -euo pipefail

list_installed_packages() {
  dpkg-query --show --showformat='${db:Status-Status} ${Package} ${Provides}\n' |
    sed -n 's/^installed //p' | tr -s ', ' '\n'
}

mapfile -t missing_packages < <(grep -hvxFf <(list_installed_packages) "$@")
if ((${#missing_packages[@]} == 0)); then exit 0; fi

echo "Installing as root: ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes)
if ((EUID != 0)); then apt_get=(sudo "${apt_get[@]}"); fi
"${apt_get[@]}" update
"${apt_get[@]}" install --no-install-recommends --no-remove "${missing_packages[@]}"

#!/bin/sh
# Usage: install-packages.sh [--list] GROUP...
# Installs the packages of those groups of packages.txt that this machine lacks. Does nothing if it lacks none.
# It never removes a package: if apt would have to, it installs nothing and fails. --list only prints the groups' packages.
set -eu

wanted=$(awk -v groups=" $* " '
  /^\[/ { on = index(groups, " " substr($1, 2, length($1) - 2) " "); next }
  on { sub(/#.*/, ""); print }' "$(dirname "$0")/packages.txt")

if [ "$1" = --list ]; then
  echo "$wanted"
  exit 0
fi

if ! command -v dpkg-query >/dev/null; then
  echo "This is not Debian, so nothing was installed. The libraries needed are in tools/packages.txt." >&2
  exit 0
fi

installed=$(dpkg-query --show --showformat '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p')
missing=
for choices in $wanted; do
  echo "$installed" | grep -qxF "$(echo "$choices" | tr '|' '\n')" || missing="$missing ${choices%%|*}"
done
[ -n "$missing" ] || exit 0

as_root() {
  if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

apt_get() {
  as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -y -o DPkg::Lock::Timeout=300 -o Acquire::Retries=3 "$@"
}

if [ "$(id -u)" != 0 ] && ! command -v sudo >/dev/null; then
  echo "Packages are missing. As root, run: apt-get install --no-remove --no-install-recommends$missing" >&2
  exit 1
fi

echo "Installing$missing"
# One unreachable third-party source makes the update fail, though Debian's own lists have arrived.
apt_get update || echo "Some package lists could not be updated; trying with those at hand." >&2
# shellcheck disable=SC2086 # One word for each package.
if ! apt_get install --no-remove --no-install-recommends $missing >/dev/null; then
  echo "The packages were not installed, and nothing was removed. To see what is in the way, run:" >&2
  echo "  apt-get --simulate install --no-install-recommends$missing" >&2
  exit 1
fi

# The tests need only the programs of these packages, and not the services that Debian has just switched on.
for package in $missing; do
  case $package in
    etcd-server) name=etcd ;;
    prometheus) name=prometheus ;;
    *) continue ;;
  esac
  if [ -d /run/systemd/system ]; then
    as_root systemctl disable --now "$name.service"
  else
    as_root service "$name" stop >/dev/null 2>&1 || true
    as_root update-rc.d "$name" disable >/dev/null 2>&1 || true
  fi
done

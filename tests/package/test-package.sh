#!/usr/bin/env bash
# Checks that `cmake --install` and the Debian package each run the main job outside the checkout,
# and that the installed example builds against the installed core through find_package.
# Usage: tests/package/test-package.sh BUILD_DIRECTORY
set -euo pipefail

build_directory=$(realpath "${1:?usage: $0 BUILD_DIRECTORY}")
source_directory=$(realpath "$(dirname "$0")/../..")
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

fail() {
  echo "$0: $1" >&2
  exit 1
}

check_prefix() {
  local prefix=$1
  echo "== Checking $prefix"
  if grep --recursive --files-with-matches --fixed-strings "$source_directory/" "$prefix"; then
    fail "the files above refer to source_directory=$source_directory"
  fi
  "$prefix/bin/ridgeline" simulate "$prefix/share/ridgeline/scenarios/quick.toml" \
    --report "$prefix/report.json" --html "$prefix/report.html"
  grep --quiet bytes_per_radio_minute "$prefix/report.json" || fail "report.json has no result"
  grep --quiet Leaflet "$prefix/report.html" || fail "report.html does not embed its map library"
  "$prefix/bin/ridgeline" generate "$prefix/share/ridgeline/scenarios/terrain.toml" \
    --output "$prefix/terrain"

  cmake -S "$prefix/share/doc/ridgeline/examples/embed" -B "$prefix/example" -G Ninja \
    -DCMAKE_PREFIX_PATH="$prefix" --log-level=WARNING
  cmake --build "$prefix/example"
  "$prefix/example/two_radios"
}

# The prefix is moved after installation, so that a stored absolute path fails.
cmake --install "$build_directory" --prefix "$work_directory/installed" >/dev/null
mv installed relocated
check_prefix "$work_directory/relocated"

package=$(echo "$build_directory"/ridgeline_*.deb)
dpkg-deb --field "$package" Depends | grep libmbedcrypto | grep libsqlite3 ||
  fail "$package lacks its dependencies"
dpkg-deb --extract "$package" extracted
check_prefix "$work_directory/extracted/usr"

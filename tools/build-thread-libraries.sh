#!/bin/bash
# Usage: build-thread-libraries.sh JOBS
# Builds protobuf and oneTBB from Debian's sources with the thread sanitizer, into build/thread-libraries.
# The sanitizer changes the layout of protobuf's maps, so servers crash with Debian's own build of it. And it sees how
# oneTBB hands work over only if that is instrumented.
set -euo pipefail
cd "$(dirname "$0")/.."
jobs=$1
prefix=$PWD/build/thread-libraries
# The generated messages must match the library, so a new version of the packages needs a new build.
versions=$(dpkg-query --show libprotobuf-dev libtbb-dev)
[ "$(cat "$prefix/versions" 2>/dev/null)" != "$versions" ] || exit 0

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# The sources come from this machine's mirrors of Debian. Its own lists of packages stay as they are.
mkdir -p lists/partial cache parts
# shellcheck disable=SC2016 # APT expands these.
apt-get indextargets --format 'deb-src $(REPO_URI) $(RELEASE) main' 'Origin: Debian' | sort -u >sources.list
if [ ! -s sources.list ]; then
  echo "APT knows no mirror of Debian. Run 'apt-get update' first." >&2
  exit 1
fi
apt=(apt-get -qq -o "Dir::Etc::SourceList=$work/sources.list" -o "Dir::Etc::SourceParts=$work/parts"
  -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work/cache")
"${apt[@]}" update
"${apt[@]}" source protobuf onetbb >/dev/null

build_library() {
  local source=$1
  shift
  cmake -S "$source" -B "$source/out" -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE=Release \
    -DCMAKE_INSTALL_PREFIX="$prefix" -DCMAKE_INSTALL_MESSAGE=NEVER \
    -DCMAKE_CXX_FLAGS_RELEASE='-O1 -g1 -DNDEBUG -fsanitize=thread -Wno-tsan' "$@"
  cmake --build "$source/out" --parallel "$jobs" --target install
}

rm -rf "$prefix"
build_library protobuf-*/ -Dprotobuf_BUILD_TESTS=OFF -Dprotobuf_BUILD_PROTOC_BINARIES=OFF -DBUILD_SHARED_LIBS=ON
build_library onetbb-*/ -DTBB_SANITIZE=thread -DTBB_TEST=OFF -DTBB_STRICT=OFF -DTBBMALLOC_BUILD=OFF
echo "$versions" >"$prefix/versions"

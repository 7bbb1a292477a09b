#!/bin/sh
# Usage: check-arm.sh [JOBS]
# Compiles the physics for 64-bit Arm, runs bench/known_answers.cpp under QEMU, and compares with this machine.
# It needs the Debian packages g++-aarch64-linux-gnu and qemu-user. `make test` does not run it.
set -eu

cd "$(dirname "$0")/.."
out=$PWD/build/arm
libraries=$out/root/usr/lib/aarch64-linux-gnu
mkdir -p "$out/lists/partial" "$out/objects"

# Debian's libraries for Arm are only unpacked here, so the machine's own packages stay as they are.
if [ ! -d "$libraries" ]; then
  apt_for_arm() {
    (cd "$out" && apt-get -qq -o APT::Architecture=arm64 -o APT::Architectures=arm64 -o Dir::State::Lists="$out/lists" \
      -o Dir::State::status=/dev/null -o Dir::Cache="$out" "$@")
  }
  apt_for_arm update
  apt_for_arm download libhwy1 libtbb12 libfmt9 libspdlog1.10 libxxhash0 libabsl20220623
  for package in "$out"/*.deb; do dpkg-deb --extract "$package" "$out/root"; done
fi

# shellcheck disable=SC2016 # The inner shell expands it.
find src/base src/world src/gravity src/dynamics bench/known_answers.cpp -name '*.cpp' ! -name '*_test.cpp' |
  xargs -n 1 -P "${1:-$(tools/jobs.sh)}" sh -c 'ccache aarch64-linux-gnu-g++ -std=c++20 -O2 -march=armv8-a+crypto \
    -ffp-contract=off -fno-math-errno -fno-trapping-math -fopenmp-simd -DSPDLOG_COMPILED_LIB -DSPDLOG_FMT_EXTERNAL \
    -Wno-psabi -Isrc -c "$1" -o "$0/$(echo "$1" | tr / -).o"' "$out/objects"
aarch64-linux-gnu-g++ "$out"/objects/*.o -Wl,--as-needed,-rpath-link,"$libraries" "$libraries"/*.so.*.* \
  -o "$out/known_answers"

cmake --build build --target known_answers
build/bin/known_answers >"$out/here.txt"
qemu-aarch64 -L /usr/aarch64-linux-gnu -E LD_LIBRARY_PATH="$libraries" "$out/known_answers" >"$out/arm.txt"
diff "$out/here.txt" "$out/arm.txt"
echo "All $(wc -l <"$out/arm.txt") answers are the same on Arm."

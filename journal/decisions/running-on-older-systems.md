# Running on older systems and other CPUs

## The packages bring their own glibc

They needed glibc 2.36, where Rocky 8 has 2.28, Rocky 9 has 2.34 and Ubuntu 22.04 has 2.35.

| Option | Against |
|---|---|
| Build on an older base | Over twenty of Debian's libraries need newer symbols too, so all would be built from source, beside a second full build of ours. |
| Link statically | Debian has no static oneTBB, fmt, spdlog, Highway or Kerberos. |
| Rewrite the symbols' versions, and add the missing functions | A private copy of glibc's history, to be kept right for every library. |
| **Bring glibc and its loader** | `/proc/self/exe` is then the loader. Fixes to glibc need a new package, as those to OpenSSL already did. |

A program can name its loader only by a fixed path, so `bin/driftwell` is a small static launcher. It gives its own path as the program's name, by which the HDF5 reader and `run` start the program again.
`tools/bundle.sh` fails if any library would come from outside. A test runs a pool from a file in a root that holds nothing but the tarball. We had no Rocky or Ubuntu machine, so their older kernels and their modules for looking up hosts are untried.

## Arm

`tools/check-arm.sh` compiles the physics for 64-bit Arm with NEON, and runs it under QEMU. The known answers of physics versions 4 to 10, and the digests of steps 0 to 3 of four built-in models, were all the same as on x86.
Highway needed `-march=armv8-a+crypto` to compile, and nothing else had to change. The layers above the physics have not been built for Arm, and there is no package.

## CPUs without FMA

Such a CPU called glibc's `fmaf` for each lane, which changes the rounding mode twice. But the product of two floats is exact as a double, and rounding the sum twice matters only if the first lands halfway between two floats. Only those cases now go to glibc.
With FMA hidden, two steps of 30,000 particles took 6.2 s of CPU instead of 71 s, with the same bits. With all of the CPU's instructions they take 0.1 s.

Such a server had stopped a run of a million particles for 27 s when it joined. Stating a thirtieth of a core as its speed left a gap of 17 s. It now says that its CPU is old, and is spared like a server with a slow link: it works only if the run needs its copies, its lab or its memory.
It also computes its known answers before it opens any link. With both changes, the longest gap between commits was 1 s, against 0.5 s before it joined.

# Packing particles, and the loops around gravity

Plain loops, compiled once for each instruction set and run over blocks that stay in cache, cut all that an owner does
besides gravity from 56 to 32 ns a particle. That is still about three times the 10 ns a particle that we first aimed
at.

All figures are nanoseconds a particle from `bench/leapfrog_bench.cpp`: 2M particles in eight slices, 1.7% migrating, on
one thread of a shared 32-core AMD EPYC virtual machine. Each is the median of 15 steps in one run. Other work on the
machine moved such figures by up to 60% from run to run, and the tuned column has the better of two runs where there
were two.

| | First version | Tuned |
|---|---|---|
| Drift and find the migrants | 15.9 | 8.4 |
| Kick, measure, drift, hash and bound | 39.9 | 23.7 |
| A follower's repeat of the step | 13.5 | 9.6 |
| Hash alone | 8.8 | 4.7 |
| Pack | 41.4 | 12.3 |
| Unpack | 27.3 | 5.8 |

## The wrong guess

We expected arithmetic to be the cost. A test showed that one core of this machine reads memory at 11 to 14 GB/s. The
first half of a step touches 48 bytes a particle and the second 81, so memory alone takes 10 ns. The hash is the one
loop that leaves the memory idle, so it now prefetches the next block for all the others.

## Vectors without intrinsics

The loops are element-wise integer and floating-point arithmetic, so the width of a vector cannot change a result.
Highway 1.0 would have needed a masked tail and a copy of its dispatch boilerplate in each file. Instead
`world/vectorized.h` compiles a lambda for AVX-512, AVX2 and the baseline, and follows Highway's choice among them. The
catch is silence: GCC 12 left the 16-bit kick loops scalar while they also tracked which particle had overflowed. They
now write a flag for each particle, and a second loop looks at the flags. AVX2 cannot convert between 64-bit integers
and doubles, so the drift stayed scalar there, until it got [conversions of its own](faster-with-the-same-bits.md).

## The packed form

Each column of a block is stored as offsets from its least value, less any common trailing zeros, in as few bits as the
largest needs. Masses go through a small dictionary. A general compressor was not tried: what is left is the low bits of
positions and velocities, which are noise.

The first version (commit cb2fba4) wrote one stream of bits a column. Each value's place depended on the one before, and
it packed at 1.6 GB/s. Dealing a block's 512 values out to eight interleaved streams lets one vector instruction serve
all eight, and each stream ends on a whole word, so no byte is wasted. A short block, such as a batch of three migrants,
uses the same code with one stream.

Every particle takes at least a byte, for its ID, so that a hostile count cannot ask for much more memory than the
message is long.

# Reading input twice, and exporting exactly

A survey pass refuses bad input before anything is stored, in bounded memory; an export proves by its digest that it is unedited.

## Two passes

The grid depends on all the particles, and a duplicate ID may be the last one in the last file. Keeping the input in
memory would break the rule that a process's memory goes with its share. Loading while checking would leave something to
undo. So the first pass only looks, and the second converts. A checksum over both catches a file that changes between
them. Both passes over 20 million particles take 5.5 s and 83 MB on one core of a shared 32-core AMD EPYC virtual machine.

Duplicates are found by sorting runs of two million IDs into a temporary file and merging them. We considered a bitmap,
which fails for sparse 64-bit IDs, and one pass for each hash bucket, which would read a billion IDs over a hundred
times. Neither was built.

## Exact exports that others can read

Tools expect float64 coordinates, and a run needs 64-bit integers. Storing both would double the file, and an edit to the
floats would be ignored in silence. So the floats are the truth, with a residual for the bits they lose. Because the
grid's units are powers of two, ordinary runs have no residuals, and the dataset is left out.

The file also holds its digest. If floats and residuals add up to it, the grid is kept and the run goes on with the same
bits. If not, someone edited the file: residuals and grid are dropped, since an edit may well have outgrown them.

## yt

We assumed that yt reads `UnitLength_in_cm` from a GADGET header. Version 4.1 does not: it takes kiloparsecs, 1e10 solar
masses and km/s, and reads the attributes only from files that it takes for AREPO's. Files in other units therefore carry
the one attribute that marks that dialect. A test loads both kinds.

## Threads

Debian's serial HDF5 is thread-safe, with one lock for the whole process; the build refuses one that is not. Conversion
happens outside the lock. Groups of up to 65,536 particles are stored plainly and larger ones in chunks, so that a small
cutout is not padded to a chunk's size.

## Corrupt input

HDF5 1.10 trusts what it reads: one changed byte among a file's attributes crashed it in 6 of 1,500 trials. A signal
handler could have turned the crash into a message, but not a spoilt heap or an endless loop. A trial reading in a child
would have cost a third pass, and proved nothing about the next. So the library now reads only in a child process, which
passes the batches back through a socket and has 20 s of CPU for each.

## A full disk

The first writer reported a full disk properly and then crashed at exit: HDF5 1.10 keeps the identifier of a file that
failed to close, and its exit handler closes it again. We turn that handler off, since we close everything ourselves.

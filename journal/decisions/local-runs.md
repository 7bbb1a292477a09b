# `run` founds and resumes its pool on the disks, before any server starts

The command writes slices and a charter straight into the servers' folders, and then only watches over HTTP.

## Founding and resuming

A run must resume with any number of servers, after any crash. One way is to start all the old servers, let new ones
join and drain the surplus through the protocol. That needs a majority of the old membership, so it fails when one of
two folders is gone, and going from 32 servers to 2 would start 32 processes. With the folder locked and nothing
running, the command can instead read every disk: it takes the latest charter and the highest commit, copies what only
surplus folders hold, writes a later epoch to the new members, and deletes the surplus last. A crash at any point leaves
a folder that the same steps can resume.

All folders might be old together, which no server could notice. `steps.jsonl` is outside them, so `run` and `export`
refuse when it shows a later commit than they do.

## Printing each step once

The command is no member of the pool. It long-polls the history of commits, which holds only what a majority has stored.
With one request at a time, a paused server would hold up the output for a whole timeout, and that would read as a gap
between commits. So three servers are asked at once, one in each default lab, and the first answer wins.

## Ports and processes

Asking the kernel for a free port gives one from the range that outgoing connections use, so another process can take it
while its server is down. Ports come from below that range, in blocks that a run claims with an abstract socket, which
vanishes with its owner. Servers get SIGKILL from the kernel when `run` dies. One that was started again by hand is not
a child, and is found at the end by its `--dir`.

## Forces in an export

`export --forces` must give the bits of a step, in memory that does not grow with N. Holding all particles is simplest,
and needs hundreds of gigabytes at full size. A second, out-of-core tree walk would have to be kept bit-identical by
hand. Instead the particles are sorted into batches on disk, and each batch plays one server of the ordinary force pass.
A pass cannot be saved, but it is deterministic, so a batch repeats it from its recorded messages at each turn.

For 8M particles in four batches, on a busy shared 32-core AMD EPYC virtual machine, the export peaked at 357 MB and took
40 s of CPU, against 1,047 MB and 19 s in one batch, with the same bits. The first version peaked at 1,022 MB even in
batches: glibc's heap fragmented as each turn freed and allocated its arrays. Returning large blocks to the system cured
that, at the price of page faults. Without forces, an export of 16M particles takes 81 MB, and loading them from a file
219 MB.

## What was wrong at first

A resume restored missing copies only when it had surplus folders to empty, and left the rest to the pool. Random cycles
of kill, delete one folder and resume then lost kept steps, which the pool repairs slowly. Now every resume restores them.

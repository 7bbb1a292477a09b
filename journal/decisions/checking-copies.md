# A peer's slices are checked, and never replace one that is held

## The problem

An independent review sent honest servers copies in the indexed format, which replaced their bases unchecked. With rubbish, all nine kept steps and the run were
lost. With larger masses in the directory, a profile gave a mass of 100.84 in place of 100, under the true digest. Both outlived the revocation of the lab.
Any invitation could also have a finished snapshot written again with no particles.

## What was decided

- **Nothing from a peer replaces a held slice.** A damaged slice is first unlisted by its own server, and is then fetched like any missing one.
- **A peer's base is unpacked, and must fit its tally and its box.** The indexed format is refused from peers. Checking its directory would mean building it
  again, and no honest server sends it. So every directory that a query believes was made locally from checked particles.
- **A server takes only what it expects:** a copy that it has fetched on its leader's order, or a record from the slice's owner in that step's plan.
- **The expected digest is not the sender's word.** The leader takes it from an inventory whose slices add up to the commit. The inventory used to carry 32 bits of
  each digest, which anybody could match by trial. It now carries all 128, and is about three times as large.
- **A checkpoint is complete only on checked copies.** A backup does not check a change when it arrives, since that would repeat a part of the step for every slice.
  So each holder of a new checkpoint rebuilds its slices and stores them as bases. It did the same work before, when the log expired.

## A hostile leader

The review proposed the first two rules alone. They are not enough. Any member can lead, and can then order honest servers to fetch a slice that it has
invented, with a digest that fits. That replaces nothing. But the step's slices no longer add up, so the step cannot be read, and it stays so after the revocation.

| Option | Outcome |
|---|---|
| Two labs must vouch for a copy | Rejected. After a loss one holder is left, and it may be in the leader's lab |
| Each receiver takes an inventory of its own | Rejected. A checkpoint on 600 servers would take 360,000 messages, and records in a step would need the same |
| An honest leader later deletes what does not belong | Rejected. A hostile leader could give the same order for true slices |
| **Each holder notes the epoch in which it was given a copy** | Chosen. When the slices do not add up, readers leave out those of some stretch of epochs until they do |

The note takes a field that a base did not use, so the files keep their format. Recovery, repair and queries had each added up slices in their own way, and now share
`store/whole_version.h`. A server that holds a false slice under a true name is not chosen as that slice's backup or copy. That was an afterthought, and a test confirmed the need:
without it, the run never went on after the next loss of a disk.

## The cost

`perf` sampled four servers through 200 steps of `merger:n=4e5`, once. Of 46,000 samples, the thread that stores records spent 35 (0.08%) in unpacking, hashing, bounds and clearing memory.
With all of its copying of memory, most of which it did before, that is 0.21%. Runs with many substeps, whose every step is sent as a base, were not measured.

## What is left

False slices take up room until their step is deleted. A step may stay short of copies if every other server has a false slice under the same name, and a branch from it then has all its copies.
The digest is a sum that is not cryptographic, so a member that works out other particles with the same digest is not found out. A source can give a true slice in another order or with other last kicks.
Changes that are later built on that copy cannot be read, which is found when they are checked or compacted.

# Substeps

With `--substeps K`, a step is K leapfrog steps, and each slice is stored as their changes or whole, whichever is smaller.

## The problem

A lab's server with many cores takes a leapfrog step in a few hundredths of a second. Twelve 8-core machines filled their disks
within a minute at that pace, and nobody needs to query so many steps.

## The choices

- **K belongs to the physics.** A step's digest depends on it, so snapshots and branches carry it as they carry `--dt`.
- **One plan for all substeps.** A plan for each would keep the balancer quick, but a slice could then change hands between two
  stored states, and its new owner would have nothing to load. The price is that a slow server is relieved K times later.
- **A change of several substeps is their changes, one after another.** Replay needs nothing new. Once they pass 54 bytes a
  particle they are dropped, so memory does not grow with K.
- **A slice can undo eight leapfrog steps in memory.** Undoing all uncommitted ones would take up to 4 K sets of kicks. Beyond
  eight, a new epoch reads the slice from the disk.
- **Bases keep their distance in leapfrog steps,** so that loading a slice takes no longer with substeps than without.

## What went wrong

The simulator found that an epoch which generated step 0 anew, after one that had ended between two substeps, tried to undo those
substeps on the new slices. Three of 1,500 seeds met that.

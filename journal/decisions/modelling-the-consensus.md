# Modelling the consensus

**The problem.** The consensus is our own code. Two bugs were planted in it: a promise that is answered before it is synced, and no joint majority during a change of members.
No check of safety saw either, in the unit tests, eight staged situations and 1,000 seeds.

## Why they escaped

- **A forgotten promise loses no data by itself.** We first looked for a situation in which it loses a commit, and there is none within the model's bounds (`forgotten_promises`).
  A restarted server is doubted anyway, a plan binds only the process that promised, and a commit syncs the promise on a majority. So the new situation checks the promise itself: once a plan names a server, the power is cut and its disk is read.
- **A change of one server needs no joint majority,** since the old and the new majorities overlap. The new situation removes two of five at once, and splits the network as the first or the second append arrives at its first server.

## What the model found

- [One flaw](../bugs/closed/deposed-leader-with-a-newcomer.md), which is mended.
- **One fault.** A deposed leader could make an empty disk look sound, so that a pool went back in silence. It took three epochs, and [has been fixed](../bugs/closed/deposed-leader-hid-an-empty-majority.md).

## Making the searches fit

The model of 1fb9f6d describes generations of etcd, so only its method was kept: sets as bits, no clocks, and no channels. An answer is a bit in the candidate's state, which stays set after a restart.
Spin visits about 100,000 states a second on one core of a busy machine.

| Attempt | Result |
|---|---|
| Every interleaving, with three epochs or four servers | None of eleven searches was complete in 45 s. One ended early, with the fault above |
| Forget the state of an epoch that can confirm nothing more | Three servers, three epochs and one replaced disk take 371,000 states |
| Also let nothing happen during an election | Five servers with an old disk take 1.6 million states. This leaves out behaviour, so searches of three servers keep the overlaps |

Bitstate hashing was not used. It would reach larger pools, but a pass would no longer say what had been covered.
Four planted bugs were not caught within the bounds that we first guessed. For example, undoing `trust-disks` takes four epochs, so the search of that rule had proved little until it got a fourth too.
One bug was given up: a first append that ends an inherited change of members. Three epochs show no violation, and a search of four did not end in 200 s.

## Planting bugs cheaply

`plant_bugs.py` compiles only the edited files, and links them before the libraries of one build. Patching the tree and restoring it would cost the same compilations, try one bug at a time, and leave a bug behind if interrupted.
The seeds that catch a bug change with the code, so they are remembered in the build folder and not in the repository.

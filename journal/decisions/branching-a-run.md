# Branching a run

A branch is made where the particles lie: 2 s for 16 million, against 22 s through the operator's machine.

## The problem

`submit --branch` first exported the kept step to a file on the operator's machine, and then submitted that file. It needed
no new code, but with 128 million particles it had not ended after ten minutes. A branch is also
what we advise after faulty hardware has been found, so it has to work at full size.

## Options

Timed with 16 million particles on six local servers, on a shared 32-core AMD EPYC virtual machine, with one core for the old command.

| Option | Time | Against |
|---|---|---|
| Through a file | 22 s, of which 13.5 s is the command's CPU | No function takes over 16% of that, so tuning would gain little |
| Download and upload slice by slice, with no file | Not built | One machine's network still carries every particle three times |
| Rename the records in each store | Not built | A new kind of record on disk, and two runs that share files |
| **Each holder stores its slices again, as step 0 of the new run** | 1.9 and 2.5 s | Room for one more copy of the step |

The last needs nothing new of the protocol, since a run from a file begins in just that way. The command asks every server what it
holds, and gives up the old run only when slices that add up to the commit's tally have been stored again on two machines each.
It has not been timed on real machines.

The way through a file remains for a change of physics that needs another grid, and for a step that is not all on two machines.
A test checks that both ways give the digests of `evolve` on the export.

A branch whose particles pass through the operator's machine took 22 s for 16 million particles over loopback, and did not end in ten minutes for 128 million.

# Deleting and replacing runs

## The problem

An independent audit of 488c0e0 found five faults in the list of runs, each in one try.

- `delete PARENT` destroyed a branch's earlier steps. A branch from step 30 lost the kept steps 0, 10 and 20, and its record began at step 30
  with no model. Only a parent that was replaced by its own branch kept them.
- `--replace` deleted the old run when the new one had committed its first step. That step is a copy or comes from a model, so a branch with a
  mistyped potential failed at once, and still took steps 51 to 100 of its parent with it.
- After `--branch 4000 --replace` on a run of 9,100 steps, steps 3993 to 3999 answered 503 for good. The parent's history had been thinned to every
  eighth commit and was then cut at the branch, so it seemed to end at step 3992.
- The hundredth `--branch --replace` in a row was refused, because replaced parents counted as runs.
- If a run was named like another run's ID, `delete` of that name deleted the other run.

## What was chosen

**One rule for deleting and replacing.** Both hide the run. `shared_ends` then gives, for each ancestor of a living run, the first step that no living
descendant reads from it. The hidden run's holds are cut there, and the run leaves the list when it has no living descendant. The rule is a function of the
list alone, and never changes a run's parent or its history, so any server can check it.

**A hidden run's history is no longer cut.** Cutting saved memory only for branches from early steps, and caused the third fault. It also lost the energies of
the step at which the branch began. The other option was to keep the cut and record the true end beside it. Every reader of a history's end would then have had
to know about that.

**A replacement waits for the step after its first, for as long as it takes.** If the new run fails or asks for no further step, both runs stay, and the reply, the
alert and `driftwell runs` say how to go back. Two other options were considered, and not built. Cancelling the replacement on failure can leave two runs with one
name for good. Resuming the old run by itself would use the pool for days without anyone having asked.

**Hidden ancestors have their own limit,** of 500 runs in all. Some limit is needed, because every server keeps each run's history in memory.

**A name cannot look like an ID.** Letting the name win instead would have broken the command line, which turns each name into an ID before it asks a server.

## Revocations of version 0.1

The same audit upgraded a pool from 0.1, and a revoked lab was a working member within 12 s. Version 0.1 revoked with an unsigned note, which later versions ignored.
Obeying such notes at any time would let a hostile leader shut out every honest lab. So a server takes them only until it has caught up for the first time, and
keeps them beside its signed records. A hostile leader can still mislead a server that joins while it leads, but that server has no other source for its first
configuration anyway.

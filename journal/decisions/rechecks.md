# Rechecks

**The problem.** A failed audit or a revocation marked steps, and nothing could ever lift the mark or turn it into a verdict. `driftwell verify` and the second opinion of `revoke` recompute steps, but only in one
process, so a large run is beyond them. They compare no energies, and the pool does not learn what they found. With [marks on every answer](../bugs/closed/step-in-doubt-had-no-mark.md), a doubt that cannot end would teach users to ignore it.

**The choice.** A recheck is a small state in the run's entry of the cluster configuration, which the leader moves along (`src/cluster/repair/recheck.h`). It begins ordinary forward replays, and compares their commits with the run's.
`begin_recheck` takes only a run's ID, so a failed audit can call it once replays no longer interrupt the run. These options were weighed by reading the code, and were not built:

- **The command asks for one client's replay after another.** It would need no change to the leader. But a replay starts from the nearest stored step, which may itself be spoiled or lie ahead, so its agreement proves nothing. The check would also die with the terminal.
- **Compare only the last step.** That proves the particles, but not the energies on the way, and it does not say from where to branch.
- **Trust one recomputation.** A server that flips bits during the replay would then [condemn a true run](../bugs/open/far-commit-hides-kept-steps.md). So a second replay must find the very same digest, and both are audited at the run's share, unlike other replays.
  Two agreeing replays alone proved too weak: in a trial, a server flipped the same bits in both, and a true run was condemned 0.15 s before the audit barred that server. So a replay that disagrees now waits 10 s for its audits.
  A conviction restarts every recheck, and repeats those that have condemned a run. The second replay starts from the last stored step that the first has confirmed, so it costs at most one interval between kept steps.
- **Put the two replays on disjoint labs.** That would be stronger, but the planner cannot yet leave labs out of one run. As it is, a server that makes the same mistake twice and escapes the audits can cause a false verdict.
  That deletes nothing, and another recheck lifts it.
- **Correct false energies in place.** Every server, present or not, would have to replace a commit, which is just what the protocol keeps a hostile leader from doing. They are marked instead, and a branch has the true ones.

**Details.** Progress is noted every 64 steps, since each note sends the configuration to all servers. Findings are copied to every run that shares the steps, so a step's standing needs only its own run's entry.
False energies do not end a recheck, or a wrong step behind them would stay merely in doubt. A hostile leader can invent a verdict and its pause, so a revocation ends the pause and repeats the recheck.
A replay of any kind that comes out wrong across steps that pass for sound now puts them in doubt. Before, only an alert said so.
A step that is found wrong is exported only with `--allow-wrong`, since a file may travel on to someone who sees no warning. `recheck --cancel` gives the pool's time back to its runs.

**Limits.** The leader compares the commits that the pool still has: the last 4,096, those of stored steps, and 500 to 1,000 of the older ones. Agreement at one proves the particles of all earlier steps. After a disagreement, the steps between two such commits stay in doubt.
A recheck trusts the present leader. `driftwell verify` is the check that trusts no member.

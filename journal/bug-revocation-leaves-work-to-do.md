# A revocation does not undo all that a hostile leader has planted (open)

**Found by.** An independent tester's check of the promises, which compared [the guide to security](../docs/concepts/security.md#what-a-hostile-leader-can-still-leave-behind) with the list of promises.

**How it shows.** The pool should be whole again once a hostile lab is revoked. A hostile leader wrote holds on 30 single past steps, and all 30 were still there after its revocation.
The pool keeps such steps until their run is deleted, and counts them against the room for new runs and branches.

The guide admits more harm of this kind. The tester did not stage these cases.

| What the hostile leader has done | What the operator must still do |
|---|---|
| It has shown a signed change to only some servers, or led a starting server to promise a far epoch | Start those servers on a new `--dir`, one at a time |
| It has invented a finished replay of an old step | Wait for its pin to end. The step answers 409 until then |
| It has claimed that a replacement computed a step, and so hidden the old run | Bring the run back with `resume --run ID`, unless `revoke` has done so |
| It has dropped the holds of a run with over 1,000 kept steps, or 333 on 600 servers | Replay the steps between those that come back |
| It has skipped scheduled snapshots | Replay and export their steps |

**The cause.** Nobody signs holds, promises or commits. The [rebuilding of the configuration](../docs/internals/trust.md#rebuilding-the-configuration) drops what no honest leader would have written, and an honest one does hold single steps,
such as the last sound step before a failed audit. To drop them all could cost the only step from which a spoiled run can go on.

**What was tried.** Nothing, for these cases. The holds could be tied to the signed verdicts and orders that they serve.

**The test.** `tests/known_issues/test_invented_holds.py`, which is expected to fail. It covers only the holds.

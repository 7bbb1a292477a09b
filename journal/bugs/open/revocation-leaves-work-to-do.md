# A revocation does not undo all that a hostile leader has planted (open)

**Found by.** An independent tester's check of the promises, which compared [the guide to security](../../../docs/concepts/security.md#what-outlasts-a-revocation) with the list of promises.

**How it shows.** The pool should be whole again once a hostile lab is revoked. [Most invented holds now end with it](../closed/invented-holds-outlast-a-revocation.md), but the guide admits more harm. Only the first of these cases has been staged.

| What the hostile leader has done | What the operator must still do |
|---|---|
| It has invented holds like those that an earlier revocation has made on older checkpoints | Wait a week, or delete the run |
| It has invented a doubt or an alert, and a hold on the step that this advises | Give `pardon --all`, and repeat the revocation. A few such steps of a run stay until it is deleted |
| It has shown a signed change to only some servers, or led a starting server to promise a far epoch | Start those servers on a new `--dir`, one at a time |
| It has invented a finished replay of an old step | Wait for its pin to end. The step answers 409 until then |
| It has claimed that a replacement computed a step, and so hidden the old run | Bring the run back with `resume --run ID`, unless `revoke` has done so |
| It has dropped the holds of a run with over 1,000 kept steps, or 333 on 600 servers | Replay the steps between those that come back |
| It has skipped scheduled snapshots | Replay and export their steps |

**Why it stays.** Nobody signs holds, promises or commits. The [rebuilding of the configuration](../../../docs/internals/trust.md#rebuilding-the-configuration) drops what no honest leader would have written, and an honest one can have written each of these.
To drop them could cost a step that the operator has been promised. Telling them apart needs a majority's signatures on each append, which is another consensus.

**The test.** `tests/known_issues/test_invented_holds.py` covers the first case.

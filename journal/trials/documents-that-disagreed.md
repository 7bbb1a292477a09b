# Where the documents of release 0.6 disagreed

An independent reviewer (a model) listed [the promises](../../tests/promises.md) of release 0.6. It found 33 places where two documents contradicted each other (B), and 11 statements that were untrue of the code or incomplete (C).
Another independent reviewer (a model) wrote these verdicts, by reading the manual and the code after the fixes.

Only a plain slip, or a row that predates a documented feature, was reworded. Where the code gives less than a promise, the promise keeps its words and the item is **open**.

## Contradictions

| No. | What disagreed | Verdict |
|---|---|---|
| B1 | P58 and the help let any run be the default, and the manual only an operator's | Settled. They predated submitters, and now agree with P142 |
| B2 | P128 left `substeps` out of a step's time | Settled. It predated substeps, and now has the formula of P254 |
| B3 | The table of errors had no 409 | Settled. It has the row |
| B4 | P36 says that `latest` never gets a 404, but a waiting branch gives one | [Fixed in the code](../bugs/closed/latest-of-a-waiting-run.md). A run that has failed before its first step answers 409 |
| B5 | P63 gives a pin of over an hour a 429, and `openapi.json` a 400 | [Fixed in the code](../bugs/closed/refusals-that-differed-from-the-promises.md) |
| B6 | `leave` could go ahead without the copies of P149 | [Fixed in the code](../bugs/closed/leave-without-the-copies.md) for `leave NAME`. **Open** for [`leave --dir`](../bugs/closed/local-leave-made-one-copy.md), which succeeds with one copy elsewhere. P22 and P204 give it two minutes, in which a large store cannot be copied, and every restart and upgrade would have to try |
| B7 | The least `--disk` was 300 MB or 200 MB | Settled. P73 and the help have the stronger 200 MB |
| B8 | `--memory` was a bound, or only an aim | **Open,** as [a known issue](../bugs/open/server-can-run-out-of-memory.md) |
| B9 | `submit` wants room for four steps (P120), or for more (P338) | Settled with no change. Whatever P120 refuses, P338 refuses too |
| B10 | P64 has no limit on the number of kept steps | **Open,** as [a known issue](../bugs/open/thousand-kept-steps.md). The record of results no longer gives the old number as the present one |
| B11 | A run keeps a third (P67) or a half (P351) while lost steps are restored | Settled with no change. A half is the share that the servers give, and a third the least that is promised |
| B12 | Clients' replays take a fifth (P77) or a tenth (P351) | Settled with no change. A tenth is their share of the cores, and a fifth bounds all that they cost. Snapshots use the same share |
| B13 | P72 says that readers never stall a run, but it may wait 5 s | **Open,** as [a known issue](../bugs/open/readers-make-the-run-wait.md) |
| B14 | A flood can take more than the fifth of P102 | **Open,** as [a known issue](../bugs/open/floods-slow-the-run.md) |
| B15 | P15 has no exception for a run's first steps | **Open,** as [a known issue](../bugs/open/gaps-pass-their-bound.md) |
| B16 | A side run's fault ended the epoch, against P256 | [Fixed in the code](../bugs/closed/side-run-ends-every-epoch.md) |
| B17 | The next turn is that of the run "submitted next" (P86), or of the earliest that wants steps (P244) | Settled with no change. They differ only once an earlier run has been resumed, and no code can then keep both. P244 is the rule, and P86 its summary for runs that take their turns in order |
| B18 | P96 let a token change only pins and replays | Settled. It predated series, and now names a token's own |
| B19 | P97 let only the operator's key give commands | Settled. It predated P139 and P142, and now names them |
| B20 | P97 accepts a signature once, but a hostile member can repeat a signed read, upload or `trust-disks` on each other server | **Open,** as [a known issue](../bugs/open/signature-counts-on-each-server.md) |
| B21 | P94 ends a token at its next request, but a server that is cut off accepts it for 20 s | Settled with no change, if a token counts as revoked once `revoke` has succeeded. The command waits out those 20 s (P419) |
| B22 | Harm outlasts a revocation, against P100 and P101 | **Open,** as [known issues](../../docs/concepts/security.md#what-a-hostile-member-can-do) |
| B23 | A plain invitation is valid for other labs' hosts, against P161 and `invite --help` | [Fixed in the code](../bugs/closed/lab-poses-as-any-host.md), apart from [old invitations](../bugs/open/old-invitations-pose-as-hosts.md) |
| B24 | Snapshots could not be fetched from a closed lab | [Fixed in the code](../bugs/closed/closed-labs-kept-their-snapshots.md) |
| B25 | P160 says that an old CPU never slows the run, but it gets work if the run needs it | [Fixed in the code](../bugs/closed/old-cpu-computed-for-a-copy.md) where the run needs only its copies. [**Open**](../bugs/open/three-promises-have-exceptions.md) where it needs its memory: without that server such a run would wait, so only the words could change |
| B26 | P155 has no exception, but `merger` and physics versions before 10 never pause | [**Open.**](../bugs/open/three-promises-have-exceptions.md) Such runs go on, with a mark. The benchmark must keep its step and reach its end, and an old version is asked for to repeat an old run, so a pause would break both |
| B27 | P51 gives `fields=potential` and `expansion` the run's accuracy | [Fixed in the code](../bugs/closed/many-potentials-ignored-the-accuracy.md) for the first. [**Open**](../bugs/open/three-promises-have-exceptions.md) for `expansion`, a truncated series with no softening, of which only P308 can hold: that fixes every coefficient, so no change of the code can meet P51 too |
| B28 | The list of queries that use samples lacked `groups` | Settled. It has them |
| B29 | The docstring of `tracks` said "newest" for the latest step | Settled. It agrees with P53 |
| B30 | One guide allowed a server's folder to be restored, and another forbade it | Settled. The second now says that no backup is needed |
| B31 | `server --help` did not say that a guest needs its invitation at each start | Settled. It does |
| B32 | The help of `submit --branch` and of `resume` names fewer cases than the manual | Settled. The help names them, apart from the last choice of `resume`, the default run |
| B33 | The list of promises denied the trial on 72 servers | Settled. It names that trial |

## Statements about the code

| No. | What was untrue or missing | Verdict |
|---|---|---|
| C1 | The table of errors lacked 405, 409 and 431, and 405 and 431 name no run | The table is settled, and so is `openapi.json`. The missing name (P57) is [fixed in the code](../bugs/closed/refusals-that-differed-from-the-promises.md) |
| C2 | A pin of over an hour gets a 400 | Fixed in the code. See B5 |
| C3 | A submitter's run is never the default | Settled. See B1 |
| C4 | Three metrics said that they count all runs | Settled. They say that they count the operator's, since submitters' runs must raise no alert (P262) |
| C5 | `openapi.json` lacked `current` on `/v1/status`, and three routes under `/v1/admin` | Settled. It has them |
| C6 | A submitter's run that keeps steps or snapshots needs an end | Settled. The guide says so |
| C7 | `silent_servers` is a number, and was said to name the servers | Fixed in the code. Clients of 0.6 read it as a number, so the names are in `silent_server_names`. `test_the_list_names_the_servers_that_gave_none` shows them |
| C8 | A paused run's series says `computing`, where P272 promises `blocked` | Fixed in the code. New clients wait out a pause, but those of 0.6 now give up on it, as the changelog says |
| C9 | Python raises `Unavailable` before `patience_s` if no address has ever answered | [Fixed in the code](../bugs/closed/python-gave-up-before-its-patience.md) |
| C10 | P37 says that there is never a 500, and the table lacked 505 | The table has 505. P37 stays: the code answers 500 to an unexpected exception, and any request that causes one is a bug |
| C11 | All tokens together have a limit on the steps that queries keep alive | Settled. The table of limits has it |

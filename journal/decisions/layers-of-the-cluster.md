# Six layers in `src/cluster`, and a small leader

**The problem.** Half of the commits to `src/` since 951aeee touched the leader, and its fixes often caused new bugs. `Leader` had 84
methods in five files, and each could change all of its fields. Moving the files into six folders named the subjects, but
about 30 files still included a later folder. The consensus reached the catalog, the disk policy and the session, so it could
not be read or linked alone.

**How the order is enforced.** Each folder is a library, and its test program links all of it and nothing later. That
alone would miss constants, types and inline functions. So each library's include path also begins with a folder that has
an `#error` in the place of each later header. A script that reads the includes was the other choice, but it speaks only in
CI. A plain static library for each folder proves nothing, since the final program links them all.

**How the upward calls went.** Most were functions in the wrong file: the holds are part of the catalog, submitting needs
the disk budget, and rebuilding a configuration is a repair. The rest became three interfaces of the consensus.

| Interface | What it answers | Implemented in |
|---|---|---|
| `LogRules` | Whether a configuration or a commit is acceptable, and which commits must stay | `log_rules.cpp` |
| `MemberRules` | Who may take part, and what an enrolment or a removal records | `catalog/member_rules.cpp` |
| `PrepareSurvey` | Whether the prepare rounds have found a stored step to start from | `driver/start_search.cpp` |

We did not move the metadata log and the campaign up instead. That would have left only helpers in `consensus/`.
The consensus is not yet blind to runs: it knows that each has a history, and that one is active. That can change only when a term
is no longer an epoch of one run.

**The cuts.** The leader's parts see it as a `Leadership`, which can end the epoch but not change the stage. Each names
in its constructor what else it reads or changes. One shared structure would have saved lines, but it would have been the old class under a new name.

| Lines, with the header | Before | After |
|---|---|---|
| `Leader` | 2,060 | 370 |
| `Member` | 1,080 | 740 |
| The longest other source file | 810 | 610 |
| `src/cluster` without tests | 20,810 in 165 files | 22,500 in 238 |

**What failed.** We meant the lines to go down, and they rose by 8%. Almost nothing was written twice, so nothing could be deleted,
and each new class costs a header, includes and a constructor. They will fall only when mechanisms go.

**The check.** A simulated run ends with a fingerprint of all that happened and when. We compared 222 runs before and after:
120 storms, each of the 51 staged situations, 25 hostile runs, 25 garbled ones and a drill. The first comparison
showed eight differences, because one program was built by g++ and the other by clang. The simulator's own attacks and drills play out
differently under the two. With the same objects of the simulator on both sides, those eight were the same too.

**The rest of `Member`** was later cut to 255 lines that only pass things on. `Roles` has the changes of role, `Rejoining` the way back into an epoch, and `CommitFollower` what a commit means for the store and the view.
The check of the configuration became one file for each rule. Twelve simulated seeds gave the same counts of events before and after. No mechanism went, so the folder grew by 399 lines.

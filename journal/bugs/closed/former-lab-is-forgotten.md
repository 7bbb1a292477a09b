# A revoked lab's steps were not marked if another lab had since used its server's name

**Found by.** An independent tester of the operator's tools.

**How it showed.** A server was removed, and its name was enrolled and removed again by another lab. `revoke lab` of the first lab then left
`unconfirmed` null.

**Cause.** The pool keeps one note for each former name, and the second removal overwrote the lab.

**Fix.** The note also says whether other labs have had the name. If so, the revocation of any lab marks the steps.

**Test.** `FormerMembers.ALabIsNotForgottenWhenAnotherUsesItsServersName`. The tester's script failed without the fix, and passes with it.

**Cost.** The note has a new field, which older versions ignore. In such a pool, revoking a lab that never had a server marks the steps too.

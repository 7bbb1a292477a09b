# A snapshot that release 0.7 wrote during a doubt kept its mark after a recheck

**Found by.** An independent tester of the operator's tools (a model), in 1092cab2 and in release 0.8.

**How it showed.** After an upgrade, `recheck` cleared the run, but six files were still downloaded as `unconfirmed`.

**The cause.** A sound step's file was sent as it is unless its receipt said that it had a mark. Release 0.7 never said so.

**The fix.** New receipts say either that the file has a mark or that it has none. If a receipt says neither, its holder looks into the file, and a server that passes the file on takes any mark off its own copy.

**The cost.** A file of 0.8 or older that is fetched through a server which does not hold it now passes through that server's scratch folder, and gets a 429 if there is no room for it.

**The test.** `test_a_mark_that_an_old_release_wrote_ends_with_the_doubt`.

# While any server was down, a lost file of a snapshot was not noticed

**Found by.** An independent tester of the clients.

**How it showed.** One server had been down since before the run began. Another's file was damaged or lost. There was no alert, and nothing was written again. In a large pool some servers are always down.

**The cause.** The leader only compared the number of missing files with the number of silent servers.

**The fix.** A receipt names the writers of the next eight files. A file is lost if it is listed as damaged, or if its writer answers without it. Snapshots whose receipts are older, or of which no file is left, still wait for the silent servers.

**The test.** `test_a_server_that_is_down_excuses_no_file_that_it_never_had`.

**The cost.** A receipt is 34 bytes longer.

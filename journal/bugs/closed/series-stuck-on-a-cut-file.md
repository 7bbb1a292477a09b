# A series never became whole if its file was cut while it was under way

**Found by.** An independent tester of the clients (a model), at a412eb5d.

**How it showed.** The tester halved the files of rows on one of three running servers, and let the run go on. Every series that this server computed answered 503 on all servers, until a restart (P141, P276).

**The cause.** A server remembered its file's size, and took that for the place of the next row. After the cut each row landed elsewhere, seemed damaged, and was computed again. Only the files of whole series were ever read anew.
Likewise, rows went on into a file that had been removed or replaced, or behind a rotted row, where a restart would not find them.

**The fix.** Before it appends, a server checks that the path still names its open file, at the size that it knows, and that no read has shown a flaw. Otherwise it reads the file again, and the rows that are missing are computed or fetched.

**The tests.** `RowFileTest.BecomesWholeOnDiskAfterAnyDamageWhileItIsOpen` and `RowFileTest.LeavesItsSuccessorsFileAlone`.

**The cost.** Each row takes two more system calls. The rows behind a rotted one are made again.

**Wrong guesses.** The first fix would have let a computation that outlived a revocation or a deletion cut off its successor's file, which has the same path. We saw that by reading. Superseded rows now give up their path.

# A pause of three servers made a client's replay fail

**Found by.** An independent tester of the storage.

**How it showed.** A replay had been under way for over a minute when the holders of its only starting step were paused for 8 s. It failed, and the step answered 410 for an hour.

**The cause.** A replay was given up once it was a minute old and its start could not be read, although that includes steps whose holders are merely absent.

**The fix.** It is given up only when every member has said that it lacks the lost steps. That finding is withdrawn as soon as a further step cannot be read.

**The test.** `AReplayWaitsForTheAbsentHoldersOfItsOnlySource`, which fails without the fix.

**The cost.** While a member stays silent, such a replay waits for an hour or more before it fails.

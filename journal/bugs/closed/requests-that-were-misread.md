# Three kinds of request were misread in silence

**Found by.** An independent tester of the clients.

**How it showed.** Python opened the default run in place of one named `..`. It took `softening={1: 0.05}` for a softening of 1. `/v1/status?run=other` answered about the default run, and `?current=true` from an old view.

**The cause.** HTTP libraries take `..` out of a path, a dict yields its keys, and the status alone checked no parameter.

**The fix.** All are refused: such names for new runs and in Python, dicts and sets as settings, and wrong parameters of the status.

**The test.** `test_what_would_be_misread_is_refused` and `TheStatusRefusesAWrongParameter`. The first was seen to fail without the fix.

**The cost.** A client that adds a parameter of its own to the status now gets a 400, as on every other route.

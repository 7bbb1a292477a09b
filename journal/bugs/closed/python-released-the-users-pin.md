# A query in Python ended its user's own long pin

**Found by.** An independent tester of the clients.

**How it showed.** A researcher asked for a replay with a pin of an hour, and read the same step in Python while it was being computed. Two
minutes later the step answered 410.

**Cause.** A token has one pin on a step. The package's short request had joined the long one, and [its
release](python-replays-use-up-the-pins.md) ended both.

**Fix.** The package releases with `if_ending=1`. That leaves a long pin alone. A short one gives up its place among the token's 32, while
the step stays until the pin would have ended. The tester also pinned a step through a run and through its branch, and one explicit release
ended both. That has [a fix of its own](release-through-a-branch.md).

**Test.** `test_python_leaves_the_users_own_pin_alone` in `tests/cluster/test_late_releases.py`. It fails without the fix.

**Cost.** A release and its command have a new field. A step that Python has released stays for up to 84 s in place of 45 s. Older servers
refuse the new parameter, so there the pin runs out by itself.

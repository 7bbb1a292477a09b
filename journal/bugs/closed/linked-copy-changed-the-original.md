# Resuming a copy made of links changed the original

**Found by.** An independent tester of the fixes to physics and files.

**How it showed.** A run's folder was copied with `cp -al` or `cp -as`, and the copy was resumed. Its steps were appended to the
original's `steps.jsonl` and digests. The original then looked rolled back, and refused to export or resume.

**Cause.** Those files are changed in place, and both folders had the same ones.

**Fix.** Before a folder is resumed, it gets its own copy of each such file that is a link or has a second name. These are the
step logs, the digests, the servers' logs and their process IDs. Stored steps are never changed in place, and stay shared.

**Test.** `test_a_copy_made_of_links_never_changes_the_original` in `tests/cluster/test_nothing_is_destroyed.py`.

**Cost.** Those files are copied once. A link that someone put in the place of one on purpose is replaced too.

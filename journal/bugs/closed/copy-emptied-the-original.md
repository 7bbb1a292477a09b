# Resuming an incomplete copy of a run's folder emptied the original

**Found by.** An independent review of 951aeee.

**How it showed.** A folder was copied without `servers/`. Resuming the copy took the steps from the original, and
deleted the original's three server folders.

**Cause.** Without `servers/`, the program fell back on the absolute paths in `servers.json`, and then removed those
folders as surplus.

**Fix.** That fallback is gone. A copy that reaches the original's servers through a link is refused too.

**Test.** `test_an_incomplete_copy_never_changes_the_original` in `tests/cluster/test_nothing_is_destroyed.py`.

**Cost.** None.

# One damaged invitation kept the whole pool down

**Found by.** An independent tester of damaged files (a model).

**How it showed.** One bit of a seed's name was flipped in one server's credentials. After an outage all servers waited for that seed.

**Cause.** The kept invitation had no checksum, and was preferred to the given one.

**Fix.** Its checksums lie beside it. A damaged one is replaced by the given one, and without that the server ends and names the file. So it
does for a damaged key. A doubt about a seed names the server that has it.

**Test.** `test_a_damaged_invitation_is_replaced_by_the_given_one` in `tests/cluster/test_servers_rejoin_or_say_why.py`.

**Cost.** One more file. Editing the kept invitation by hand now counts as damage.

# Series were accepted without room

**Found by.** Two independent testers (models): of answers, and of permissions.

**How it showed.** The fourth large series said `computing` for ever, and so did another token's small one.

**Cause.** Only the new series was compared with one server's room.

**Fix.** The leader adds up what each server keeps or will keep, and accepts an order only if two have room. Those without rank last for it.
One token leaves a quarter of each server's room to others, and copies that were fetched for a client give way.

**Test.** `test_a_series_is_accepted_only_with_room_and_leaves_some_to_other_tokens` in `tests/cluster/test_series_come_to_an_end.py`.

**Cost.** An order needs the leader. It goes by an estimate, which is too low for `bound` with members, and may be for `groups`. Such a
series can still wait for room, and says so.
The room for rows is a third larger, so that one token can have what it had. A first version let a token's first series fill a server, and
the tester's case then still showed.

# Invented bars on future servers outlasted a revocation

**Found by.** An independent review of 0.3.0, by reading.

**How it showed.** A hostile leader wrote the note `barred/f`, and was revoked. When a server named f joined later, it was barred and got no work. Neither `revoke` nor the status had named it.

**Cause.** The [bar of a removed server](removal-lifts-a-bar.md) is an unsigned note, and the rebuilding of the configuration kept every short note.

**Fix.** An honest leader writes such a note only as it removes a server, and a removal is signed. So the rebuilding keeps a note only if its name has a signed removal and is no member. Those may be true, like bars on members, so
`revoke` names them, and `pardon` ends them.

**Test.** `test_invented_bars_on_future_servers_end_with_the_revocation`, which fails on 0.3.0.

**Cost.** None.

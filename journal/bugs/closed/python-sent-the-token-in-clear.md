# Python sent the token of an HTTPS connection in clear

**Found by.** An independent tester of the clients (a model).

**How it showed.** One lab named a plain URL for its server, and `download` sent the token there.

**The cause.** Only the list of servers to fall back on was checked. `submit` used every listed URL too.

**The fix.** A URL that a member has named gets the token only if it is HTTPS, or if the user's own way to the pool is plain in the same way. With the folder of a pool
that has HTTPS, `submit` leaves plain URLs out.

**The test.** `test_the_token_of_an_https_connection_goes_to_no_plain_url` in `tests/python/test_what_is_asked.py`.

**The cost.** A file that is listed with such a URL passes through another server.

# A second server with the same name and address stayed if it joined quickly

**Found by.** A test that failed once in CI.

**How it showed.** A second process was started with the name and the address of a working server, but with another key. It should exit, and in 5 of 30 tries on crowded cores it did not.
It took the first one's place in the pool, where nobody could call it, and the first one waited for a majority.

**The cause.** A server [calls its own address](two-servers-with-one-name.md) to find such a namesake, and made the first call after 100 ms. Joining the pool could take half of that.
The newcomer had then taken part, and such a process [yielded only to its own key](false-namesake.md).

**The fix.** At its own address, a process is proof against other keys only once it has both taken part and been reached at that address. A second process is never reached there, so the order of events no longer matters.
The first call is also made before any call to a member, so that the newcomer most often exits before it has ended an epoch.

**The test.** `AProcessWhoseAddressLeadsToItsNamesakeYieldsEvenIfItHasJoinedMeanwhile` in `connection_pool_test.cpp`, which fails without the fix. The system test that had failed,
`test_a_second_server_with_the_same_name_and_address_exits`, is unchanged.

**The cost.** Where a network does not let a server reach itself, someone who both holds its lab's invitation and answers at its address can make it exit. Before, that was possible only as it started.

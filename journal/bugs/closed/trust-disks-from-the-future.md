# A `trust-disks` that was signed with a fast clock outranked later ones

**Found by.** The author of a related fix.

**How it showed.** After an order that was signed a day ahead, the next one was confirmed but not recorded. So a server that was absent could have undone what followed it.

**The cause.** These orders were ranked by their dates. Other orders get a serial number above the last one, but the command line reads that from a leader, and here there is none.

**The fix.** A server refuses an order that does not rank above the last that it knows. The command line then asks that server for the last order, checks its signature, and signs anew with a higher number.

**The test.** `test_trust_disks_ranks_above_an_order_that_was_signed_under_a_later_date`.

**The cost.** A new route for operators, `/v1/admin/trust-order`. An order that none of the present servers knows can still be ranked only by its date.

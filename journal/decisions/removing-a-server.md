# When a server may be removed

## The problem

The leader remembered the last step in which a leaving server had work, and waited until the recent steps had passed that number. When the pool turned to another run,
the number was compared with that run's steps. An independent review saw `remove` wait for over 300 s with nothing left to copy, where it otherwise took 46 s.

For an absent server, any unreadable step made `remove` demand `--force`, even a recent one that only a failing query had pinned. Four of the review's nine removals
were refused so. And `revoke` forced the removal without saying what that gave up, and failed if the copies took more than 30 s.

## The rule

A server is free to go when an inventory that began after its last work shows that nothing depends on it. The leader remembers no step number. A server that is present says in its answer
which is the highest step that it stores of each run, so the leader sees whether it still has recent or uncommitted ones. An absent server may have any copy that is lacking, but only promised steps count.
If repair can do nothing for such a step, `remove` refuses and names it. That now also holds for a present server whose copies find no room, where `remove` used to wait without end.

Two other rules were considered and not built. A last step for each run would have mended the one case, and kept the state that a new leader lacks. An inventory of all recent steps would be exact for absent
servers too, but a small run has thousands of them.

## Many removals at once

`remove` used to be refused unless the servers that stay were a majority of all members. In seed 7832 of the simulator, four of seven servers were removed. The fourth order
was refused until the first removal had ended, and only then began its own wait for the recent steps to expire, so the whole took twice as long. The majority is now counted without the
members whose removal was accepted earlier. A leaving server still stays in the epoch for as long as the current majority needs it.

## The simulator

Its referee had excused the loss of recent steps and late pins in 865 of 891 removals. That excuse is deleted. The planted bug `removal-does-not-wait` escaped 2,000 seeds, because simulated
repair always finished while the recent steps expired. In about half of the seeds, copies now crawl after each order to remove a server. That bug then failed 12 of 600 seeds, first seed 90.
A new check, that no copy is sent twice once the faults have ended, catches the planted `copies-fetched-again` in 20 of 286 seeds.

## What is left

An absent server's copies of recent steps are still given up without waiting. If the other holder of such a slice is absent and removed too, a step that a client was told of less than 30 s ago can be lost.

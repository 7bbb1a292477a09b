# A departure is part of the member's entry

## The problem

A drain or a removal lived in the leader's memory until its very last step, so the operator's command had to repeat it to each new leader. Eighteen recorded bugs came from that.
Several fixes had each added a stand-in: a flag by which a leader that had handed over asked for no slices, a rule that a removed leader goes last, a list of dismissed processes,
a list of servers to strike, and code by which a new leader inherited a removal's last step. Between an election and the repeated order, the new leader still [gave such a server copies](../bugs/closed/removed-leader-gets-a-copy.md), and counted them.

## The decision

The order is committed as `MemberEntry.departure`, and a leader reads it before its first plan. It has the operator's signed request, the process that is to exit, and whether a drain has ended.
An ended drain stays there until another process of that server appears. The first four stand-ins are deleted, and the fifth is two lines of `DepartureList::read`.

Only the order is committed. That nothing depends on the server is a finding, which each leader makes from its own inventory. That costs one more inventory after an election.

## What was considered, and not built

- **Committing the finding too.** It is withdrawn whenever the server has to work again, and each change sends the whole configuration to every server. A new leader would also trust a finding from before the fault that elected it.
- **A fourth value of `MemberEntry.State`.** Those values decide the majorities, and a server that is being drained counts in all of them.
- **Letting a departing leader hand over at once.** Its successor may leave it out of the epoch, and repair copies only from the epoch's servers.
- **Deleting `StorageManager::leaving_`.** It says which inventory may speak for which server, and so it rightly ends with its epoch. It is now filled from the committed orders.

## What a hostile leader can leave behind

The entry outlasts its author, so each leader checks the signature as it reads it. A drain with no signature stands only while its server says that it has asked for one.
The signature of an old drain could be used again, so a revocation ends every drain for which no command is waiting.

## The test

In `driftwell_sim --staged leader-dies-during-a-departure`, the order is given once, and its request has expired when the leader changes.

# Explicit roles, and a peer's word

`Member` was router, voter, candidate, joiner, disk monitor and publisher at once. Its role followed from three pointers and
some flags, and it believed almost any message.

## The structure

An independent review counted 35 methods and 38 fields in four files, and no assertion. Three comments warned that a callback
might destroy its caller. The question whether the operator's word was awaited was answered by testing how an English sentence
ended.

The voter's rule is now a pure function with its own tests. The election timer, the search for the leader, the disk's fitness and
the view are small classes. `Member` has a role, four functions that change it, and invariants that it checks at every tick. The
leader has a stage. A leader that resigns is stopped at once and destroyed later, so no entry point has to test for a half-dead
state. No rule of safety changed.

We did not turn the whole server into one function from events to effects, as etcd's raft is. The step, the store and the
leader's planning all finish on other threads, and would each have needed a mailbox. Only the rules are pure.

## What a server no longer believes

An audit had made every server exit with one message, stopped a pool for good with another, and had an honest server barred with a
third. `tests/cluster/test_hostile_member.py` repeats all three.

| Attack | Options | Chosen |
|---|---|---|
| An order to exit | Accept it only from the leader; or ask for the operator's signature | The signature. Any member can become one server's leader with a single prepare message |
| The highest possible epoch | A limit on each rise; or a limit on the rate | The rate. With a limit on each rise, a million messages do the same harm |
| A forged verdict of an audit | | The leader remembers whom it asked |

A server that is asked to promise too much promises as much as it may. So if most of the pool has been led far ahead, the rest
catch up.

## What failed

We also dropped an epoch's messages from any server that was in neither the membership nor the plan. That hung 18 seeds of 1,500.
A newcomer can be a relay in the very plan that first names it, so its children refused the plan that would have told them of it.
The check was removed. Plans and appends need the leader's signature, which is not built.

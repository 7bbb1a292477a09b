# A pin was confirmed with two of its three copies

**Found by.** An independent tester of known suspicions (a model).

**How it showed.** With `--copies 3` and one of three servers down, a pin got a 200 while only two folders had the step.

**The cause.** The confirmation asked only for the copies that the servers present could hold. [An earlier fix](three-untrue-answers.md) had been undone for the sake of availability.

**The fix.** A pin waits for as many copies as its run asks for, or as the pool's permanent members have machines, absent ones included.

**The test.** `test_a_pin_waits_for_its_third_copy` in `tests/cluster/test_copies_as_promised.py`.

**The cost.** While such a pool lacks a machine, new pins and renewals get a 503. Pins that were confirmed stay.

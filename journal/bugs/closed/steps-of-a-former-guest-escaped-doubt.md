# Steps that a faulty machine had computed as a guest escaped the doubt

**Found by.** An independent tester of elections and guests (a model).

**How it showed.** A faulty guest later joined as a member, and was barred. Its earlier wrong steps had no mark, and the alert advised
branching from one.

**Cause.** Its enrolment as a member counted as its first work.

**Fix.** A newcomer gets no joining step if its lab has had guests. Its conviction then puts all steps in doubt.

**Test.** `test_a_guest_that_becomes_a_member_may_have_worked_on_any_step` in `tests/cluster/test_former_guests.py`.

**Cost.** A recheck after such a conviction covers the whole run. A machine that was one lab's guest and becomes another's member is not recognised.
The tester's own case could not be staged again, since the audits now caught the guest each time.

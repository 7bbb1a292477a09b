# `submit` accepted more copies than the pool has machines

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** Three machines accepted `--copies 5` without a word, and confirmed a pin with three copies (P243, P59).

**The cause.** Only `driftwell run` compared the two numbers. The pool makes as many copies as it has machines.

**The fix.** `submit` refuses such a run or branch before it uploads anything. It costs one more request for a run with over two copies.

**What is left.** If the operator later removes machines, the run goes on with one copy on each that is left, and pins are confirmed with those. `short_of_copies` counts such steps. Refusing that removal would keep a dead server from being removed.

**The test.** `test_a_run_with_more_copies_than_machines_is_refused`.

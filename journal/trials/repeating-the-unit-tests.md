# Repeating the unit tests that depend on timing

**The question.** Two of four deliveries had been refused for a test that fails by chance. Which other unit tests can?

**Which tests.** Each test program but those of the physics and the balancer ran once on one core under `strace`, which showed the tests that start a thread, open a socket or sleep. A search of the sources added those that only read a clock.
`tools/repeat-unit-tests.sh` has the list. Tests whose only threads are those of oneTBB's loops were not repeated.

**How.** Each line of the list ran 200 times, eight at a time on two cores, each run in a network of its own. Compilers shared those cores, and the machine's load was 70 to 150.

| Tests | Failed runs of 200 | The cause | After the fix |
|---|---|---|---|
| Of `env`, `store`, `formats` and `cli` | 0 each | | |
| Of `query` | 144 | All processes shared one scratch folder, which each service sweeps as it starts. The test was wrong | 0 |
| `Http` | 0 | | |
| `NetworkTest` | 0 | | |
| Stripes and the connection pool | 1 | [A stalled stripe stopped its link](../bugs/closed/stalled-stripe-blocked-its-link.md). The product was wrong | 0 |
| The rest of `platform` | 0 | | |

The tests of the network had already got [the mends of two known failures](../bugs/closed/network-tests-failed-by-chance.md).
The one case of stripes that failed did so in 3 of 300 further runs with varied sizes. After the fix it passed 400.

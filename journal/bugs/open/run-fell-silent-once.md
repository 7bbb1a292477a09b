# `run --json` once fell silent while its pool went on (cause not proven)

**Found by.** An independent check of the promises, in one campaign at 565944c.

**How it showed.** The campaign had restarted all servers. `run` printed step 8 and then nothing for two minutes: no line, no entry in `steps.jsonl` and no warning. The pool reached step 1,232. Thirteen tries did not repeat it, nor has any later campaign.

**What was read.** The loop of `RunWatch` waits at most 50 ms for the feed, and holds no lock while it prints. If no server answers, or all refuse, it warns within seconds. A blocked standard output would have let `steps.jsonl` run ahead. It collects only
children that have ended. An exception or a signal that it catches leaves a message. So we found no way for it to be silent and alive, and the evidence fits a SIGKILL from outside.

**A likely sender.** Other tests ran on the same machine, where process numbers were used again every few minutes. The tests' `Server` kept the number of a server that `run` had started, and went on signalling that process group after the server had died,
at the latest when the test cleaned up. A `run` leads a group of its own, so it could be hit. This guard existed only for servers that the test had started itself.

**What was changed.** `Server` now checks that the number still belongs to its server. A campaign that stalls records whether `run` has ended, and with which status, so a second case would settle the question. The program is unchanged.

**The test.** `test_a_dead_servers_number_is_not_signalled_once_another_process_has_it` in `tests/faults/test_stage.py`, which fails without that check. No test shows the silence itself.

# Researchers' own runs

**The problem.** Only an operator's key could submit a run, and that key can also delete any run and remove any server. So none of 200 researchers could run anything, although servers wait for a third of each step.

[The guide](../../docs/operating/runs.md#researchers) says what was built. These were the choices, and they were made by reasoning unless a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who checks that an order is the owner's? | Every server, in its check of the configuration | Only the leader. A hostile leader with one researcher's key could then have deleted the main run |
| Where is the key recorded? | In a field of its own | Beside a flag, in the operators' field. Code that overlooked the flag would have granted everything |
| What does a limit on cores mean? | A run's next step waits until its submitter's measured CPU time is within the limit | A number of servers. It cannot express half a core, and four servers that lend their idle time are not four cores |
| How is disk space counted? | From the signed settings, at submission | From the disks. A run would then be stopped halfway, and the count would swing with the logs |
| Who gets a place? | Each party's first run, then each one's second. Submitters draw lots every two minutes | The order of submission, in which one suite of 200 keeps everybody out. The least total use, by which a newcomer shuts out all others for weeks |
| How is a server's fifth divided? | Between the submitters who have work on that server, then between their runs there | A share for each run. Ten runs would take ten fifths, and the main run waits for the server that has most of them |
| Where does a small run go? | To the servers with the fewest other runs | By a hash, as before, which can put several runs on one server beside idle ones |
| Where are the sums of use kept? | In the configuration, with its next change | In every append, which would add 6 kB for 240 names to each step on each server |

Linux's lowest priority still has 4% of the main run's weight. So a party may advance only one run for every four servers, or three, or its many threads would exceed its share.

**Ways around the limits,** now closed: a replaced run could be brought back but did not count against the disk, audits used cores that nobody was charged for, and long orders filled the configuration. The audits' share is now at most 0.1.

**What is left.** The pool has ten places however large it is, because every commit of every run goes to all servers. A newest step's log can take several times the three steps that are counted for a run, until the disks need the room.

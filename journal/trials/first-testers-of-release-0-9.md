# The first testers of release 0.9

Three independent testers (models) each worked for about 50 minutes on three cores, on commit a362c65d, before any of this release's new fixes. None lost a committed step of a living run. They made fourteen finds, which have their own entries.

| Part | What held |
|---|---|
| The core | Five campaigns on 5 to 35 servers, with stripes, skewed clocks and limits on memory, had 17,256 requests and 36 faults. All 30,909 checks of digests and 5,599 recomputed answers were right. The record judged 219 promises, 38 of them for the first time, and left 432 unjudged |
| Clients | Three random trees of 61 branches, through 10 kills and pauses and two wiped disks, gave 1,089 right rows, 253 exports and 172 verifications. Clients of 0.6 to 0.8 worked, or refused physics version 13 clearly |
| The operator's tools | 37 inputs of up to 205,000 particles had the bits of 0.8. Five campaigns with upgrades from 0.5, 0.6 and 0.8 and wiped disks made 155 verifications, 902 reads and 256 exports from folders. A chain of 153 replacing branches kept all its digests |

## Leads that nobody has followed

- On 34 crowded servers, a closed lab that had restarted was relieved three more times, and sound labs were relieved without a fault.
- A server at its `--bandwidth` seemed to set the run's pace.
- The traffic for each new series had doubled by 950 series, perhaps because servers exchange their whole lists.
- By reading, the Python packages of 0.6 and 0.7 misalign `m200` and `vmax` in a series of `groups`.
- `/v1/snapshots` has no pages, and `delete` may miss skipped snapshots if it answers 413.
- `runs` and `delete` leave the kept steps that a branch has inherited out of their counts.
- No test reads a snapshot with pynbody, which could not be installed.

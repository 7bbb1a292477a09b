# Readers on old steps fill the fast servers' disks, which then rest (open)

**Found by.** An independent tester of the limits (a model), in release 0.8.

**How it shows.** Eight servers had equal disks of 4,000 bytes a particle, and four were twice as fast as the others. A hundred researchers each stayed on a step that they had been shown. The fast servers' disks passed 85% while the others were half empty, so they got no new steps, and the run fell to between a half and two thirds of its pace.

**The likely cause.** A visit that was granted is never taken back, so a full server loses its work while the readers keep their steps.

**What is proposed.** One rule for each disk, by which readers yield before a server loses its work. Nothing has been tried yet.

**The test.** None shows it yet. A smaller case, with four servers of unequal threads and eight readers, filled no disk in three minutes.

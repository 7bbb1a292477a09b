# Interrupted uploads took room for a day, and were not counted

**Found by.** An independent review of 951aeee.

**How it showed.** `submit` was killed three times near the end of an upload. The fourth try was accepted, and its run stood still on disks that the first three had filled.

**The cause.** The hold of an upload lasted 24 hours, and did not say how large the upload was.

**The fix.** The hold has the number of particles, and counts against the room for readers. The client renews it every minute, and it ends after 15 minutes of silence. It also ends when a new run needs its room, or when a run has waited for room for 90 s. A hold that has ended cannot be renewed, so a part of an upload is never taken for the whole.

**The test.** The last three tests of `AdmissionTest`. With real processes, the case above now leaves 44 MB on the disks, since each upload ends the earlier ones, and the run reaches its end.

**What it cost.** A hold and the announcement of an upload have new fields. Of two uploads that do not fit together, the earlier one fails and must be repeated.

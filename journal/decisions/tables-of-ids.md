# Tables of IDs are made only where they can stay

**The problem.** In [an hour on 80 machines](../trials/an-hour-on-80-machines.md), a profile of a fast server with 16 kept steps had 14% of the core in lookups of IDs, against 21% in the step.
Over half of that was making tables of IDs, and the server read 48 MB/s from its disk. Lookups count as small work, which never gives way to the step.

A track asks every slice of every kept step, and each lookup made that slice's table if it was missing. Slices that were reserved for visitors had taken the memory, so each new table pushed out the one that had been used longest ago.
That is the one which the next track needs first, so no table was ever used twice. A run of weeks has far more kept steps than its tables could fit for, whatever the visitors do.

| Option | Verdict |
|---|---|
| Test every ID of the slice against the list, when it has no table | Taken. We expected it to cost a tenth of a table, since unpacking the IDs took 0.5% of the core where making the tables took 7.5%. The first version cost over half, and now has a cheaper hash and a larger filter, which we have not timed |
| Make a table only at a slice's second lookup, and only while all planned indexes fit in half of the memory | Taken. The tables that fit then stay, and reserved slices are written out to make room for them |
| That rule alone | **It failed on 80 machines.** After faults, idle tables held the room, so every list tested all IDs of the newest steps, and servers read 100 to 150 MB/s |
| Beyond that half, a slice takes the place of the table that has been idle longest, if it has been looked up four times since that one was | Taken. A track asks each slice once, so it displaces nothing. In the same minute of the same day, slow lookups fell from 21,700 to 1,200 |
| Store the table with the slice | Not tried. It adds a tenth to a stored step and changes its format, and a track would still read a page for each ID from each slice |

A track through more kept steps than fit still reads the IDs of all the others, about 3.5 bytes a particle. None of this [kept the pool at its pace](../bugs/open/many-kept-steps-slow-the-run.md).

# A server without `--memory` ran out of memory

**This bug is open.**

**Found by.** [A working day on 80 machines](days-on-80-machines.md) of 4 GiB each, with 3d496ce.

**How it showed.** A fast server grew from 2.7 to 3.7 GB in the eighth minute, as its particles rose from 3.5 to 4.9 million. It kept that memory when it had no particles left.
The kernel killed it two minutes later, while replays ran. It started again and rejoined, and N and the identity sum held. The largest peak of version 0.5.0 on the same day was 2.6 GB.

**Likely cause.** Without `--memory`, queries get a quarter of the machine and particles the other three quarters, which leaves nothing for the system or for gaps in the heap.
That was safe while a run seldom filled its part. Hot slices, hedged walks and replays now use what the run leaves. We have not traced which of them grew here.

**What to try.** No fix has been tried. Count each use in the status, let the caches fill only what leaves a margin, and give memory back when a server loses its particles.

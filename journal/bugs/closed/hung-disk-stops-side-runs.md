# A hung disk stopped a side run for 7 s

**Found by.** An independent tester of the core (a model).

**How it showed.** The only advancing run had a share. When one worker's disk hung, the gap was over 7 s, for a bound under 3 s.

**Cause.** The leader told a blocked server to give up only while the active run's steps were late.

**Fix.** Each side run's stint has a pace of its own, and any stint that is late counts. Each also knows which servers may have its only copies. A blocked thread of a side run is reported like a blocked compute thread.

**Test.** The situation `hang-under-a-side-run`, which had gaps of 7.5 to 8 s with the code of 0.6. In the tester's script the gap was 1.2 s. No test blocks a side run's thread.

**Cost.** Links that stall, and servers that turn very slow, were [at first](slow-lab-stays-under-a-side-run.md) still judged only by the active run.

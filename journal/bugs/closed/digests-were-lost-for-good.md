# Old digests could be lost for good

**Found by.** It was partly known, and an independent tester (a model) showed it.

**How it showed.** Three running servers lost their files of digests, 70 s apart. Then 9,548 of 16,001 digests were gone, with no alert. By reading, the removal of a server that was down could also take the last copy, and so could one among many newcomers.

**The cause.** A server never looked again at a file that it had found whole. It took a digest for unknown after asking 16 random servers. Nothing asked about digests when a server was down.

**The fix.** A server searches its files again every 30 s, or after twenty times as long as the search took. It asks every working server before it gives a digest up. Before a departure the leader reads all old digests from the servers that stay. If some are missing that the leaver has, or may have because it is down, the departure waits, and is then refused.

**The test.** tests/cluster/test_digests_stay_safe.py.

**The cost.** A run of 0.1 may have digests that nobody kept. If the leader has not heard that from every member since it started, the removal of a server that is down needs `--force`.

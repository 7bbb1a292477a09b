# Downloads give way to a late step

**The problem.** [On 320 machines](../trials/where-the-time-goes.md), the last server to kick was sending a large cutout to a client in 38 of 120 rounds. It then took 2.7 s, where the median server took 0.74 s.
Its HTTP thread had used only 0.2 to 0.3 s. The kernel, the virtual network and the host took about three times as much again for the same bytes, and no thread's priority limits those.

| Design | Verdict |
|---|---|
| Charge each byte more to the token's account | Not built. A token may save up a second, so its first cutout would still go at full speed |
| Send only while the step waits | Not built. It would also slow the downloads of the five servers in six for which nobody waits |
| Redirect large cutouts to servers that compute nothing | Not built. Those are the slowest ones, which need 20 s for a cutout |
| **While the step is [late](the-last-server.md), all long answers together get one piece of 128 kB in 20 ms** | Chosen. That is about 6% of such a core, and no download ever stands still |

The first 8 MiB of an answer are exempt, so small cutouts never wait. A machine with a core to spare holds nothing back.

Its gain was not measured by itself. Together with the other rules for late servers, [other work made a server last](../trials/where-the-time-goes.md#after-it) in 22% of the rounds in place of 58%, and the median large cutout took 5.2 s in place of 4.6 s.

# Planning disk space

## The problem

The first release kept the last 45 s of steps, however large they were. Twelve machines with 8 cores and 8 GiB of disk make about 8 steps a second
of 2 million particles each, and write 29 MB for each, so 45 s is 10 GB. They stopped within about a minute. Disks fill together, a full server did
not vote, and only a leader could let steps go, so the pool then stayed stopped and took no command. No alert named the disks.

## Options for the recent steps

| Option | Verdict |
|---|---|
| Always keep only the newest step, and pin every step that is named to a client | Each new step in a status would need a round through the leader, and `export --step` of a step that was just printed would often fail |
| Predict the window's size from the rate of steps and their bytes | Needs estimates that are wrong exactly when it matters: in a collapse, or when a server's share changes |
| **Keep 45 s while there is room, and only the newest step while there is not** | Chosen. It needs no estimate. It may switch back and forth, which is harmless |

The switch must honour what was promised. The steps of the old window get a hold that expires in 45 s, and only later steps go early. So the switch comes
at 60%, when there is still room for the logs of the steps that follow. A store that is two thirds full also shortens its logs by writing new bases itself.

## A full server still votes

We considered a priority for each file, so that the disk could refuse only the less important ones. It is simpler that the store stops short of the
capacity by itself, and leaves the rest to the metadata log. A refused write is a different error from a failing disk: it ends the epoch, the server stays a
member of the next, and gets no slices in it.

A reserve cannot be kept on a file system that another program fills. For that there is a spare file, which is deleted at the first write that finds no room.

## Few full servers, or many

A few full servers hand their work to the others. If many did, they would only fill the rest, so the run first waits for the promised steps to expire.

## Kept steps

The old default was 1 GiB a server whatever the disks were, and dropped the oldest steps without a word. The room is now 45% of what the servers report, less
what other runs hold. An old step goes only to make room for a new one. Otherwise a file system that was full for a minute, because of somebody else's files,
would shrink the plan and cost most of the kept steps for good.

## On real machines

At 0514b6e, twelve virtual machines with 8 cores and 8 GiB of disk ran `merger:n=24e6` for ten minutes, with every 100th step kept: 4,584 steps, and a longest
gap between commits of 0.38 s (one run). The fullest disk peaked at 5.6 GB. The window switched about once a minute, and the kept steps began to thin after five minutes.

## One disk that another program fills

The fault harness once saw steps vanish a second after a status had named them. It had just filled one of seven disks with a file of its own. By our reading,
that disk passed through "tight" on its way to "full", which switched off the window for the whole pool for 45 s, although our steps were a tiny part of it. A disk that has lost
over half of its space to others no longer counts as tight by itself. It becomes full and hands over its work. If many disks shrink together, the window still goes.

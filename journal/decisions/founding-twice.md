# Founding a pool twice

`--found` asks the seeds first, and a pool that is founded twice in spite of that cannot harm the real one.

## The problem

The flag stays in the first server's start-up script. A mark beside its credentials kept it from founding again when it
lost its data, but a machine that is installed afresh loses both. It then led a second pool with the same keys, the same
pool ID and an empty charter. Charters are ordered by epoch alone, so nothing kept the real pool from taking that one
for news.

## Options

| Option | Verdict |
|---|---|
| Found only with the word of every seed | The other seeds are seldom running when a pool is first founded |
| Only the first invitation may found | It lasts a week, and the operator's folder cannot know whether the pool ever ran |
| Ask the seeds, and found unless one has a charter | **Kept.** It covers the usual accident, and costs a real founding at most 5 s |
| A random number for each founding, in the charter and in every packet | **Kept.** It covers the rest, for 9 bytes a packet |

Asking cannot be enough: the seeds may be down, or the founder may be the only one. With the number, servers of two
foundings drop each other's packets and log what to do. A server with no charter has no number, and joins whichever
pool takes it in first. Neither side gives way by itself, since neither can prove that it is the real one.

The seeds are asked before the server itself listens. Otherwise a seed that was redialling it could answer on that
link, and the question would seem to have gone unanswered.

`tests/cluster/test_joining.py` has both cases.

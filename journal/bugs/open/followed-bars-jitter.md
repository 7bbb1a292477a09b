# The angle of a followed bar jitters (open)

**Found by.** The author of [`pattern-speed`](../../decisions/shapes-bars-and-orbits.md#pattern-speeds) (a model).

**How it shows.** With `follow`, the change of the `angle` over 2 Myr differs from `pattern_speed` by up to 22% in a galaxy of 20,000 particles. The aim is 2%, which holds in a frame that moves steadily.

**The cause.** The followed centre is the nucleus, which wanders against the followed velocity. That turns the angle of a lopsided disc.

**What was tried.** In NumPy, we centred the window on the centre of mass of a smoothly weighted sphere of the radius `rmax`, whose exact velocity follows from one step. The worst of 18 intervals then fell from 22% to 1.6% and 1.3%, in two seeds.
So it can be cured, but each place for that cure breaks a promise:

| Where the window is centred anew | What breaks |
|---|---|
| In every `pattern-speed` | It would no longer be measured about the `centre` that was given |
| Only with `follow`, which reports that centre | P286: `follow` and `centres` define a place alike |
| Only with `follow`, which reports the nucleus | A row would no longer be the query's answer in the frame that it reports |

It needs a parameter of its own, which release 0.9 does not add.

**The test** is the last of `tests/known_issues/test_verdicts_from_one_step.py`.

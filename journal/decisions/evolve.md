# Sorting the input of `evolve`

`evolve` keeps one slice and sorts it along the curve once, which pays only when the particles outgrow the caches.

`evolve` uses the same stepper and the same force pass as a server, with one range of the curve and itself as the only
relay, so there is no second implementation to keep in step. With one slice nothing migrates, and the particles keep the
order of the file. We expected a shuffled file to make every step much slower.

A merger in random order, on one thread of a shared 32-core AMD EPYC virtual machine that was busy with other work. Two
runs each, and the fastest step of each run:

| Particles | Order | Until step 0 (s) | Step (s) |
|---|---|---|---|
| 2 million | as in the file | 0.8, 0.5 | 0.49, 0.46 |
| 2 million | sorted | 1.7, 1.6 | 0.47, 0.50 |
| 16 million | as in the file | 5.5, 6.0 | 4.8, 5.6 |
| 16 million | sorted | 18.2, 18.3 | 4.6, 3.9 |

So the guess was wrong at two million. At sixteen million sorting saves roughly a fifth of a step, in noisy figures, and
repays itself in ten to twenty steps. We kept it. Orbits mix the order again, and we do not sort a second time: with two
million particles the step took the same time from step 50 to step 100.

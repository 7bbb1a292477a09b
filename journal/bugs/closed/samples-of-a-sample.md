# Samples were far too large in a run that began from a sample

**Found by.** An independent review of 951aeee.

**How it showed.** A run began from a file that `sample=0.1` had saved. In it `sample=0.01` took a tenth of the particles, and a picture with
`exact=false` had ten times the true mass.

**The cause.** Every run chose its samples by the same hash of the ID, and all of that run's IDs lay in its lowest tenth.

**The fix.** The hash is salted with the `identity` of the step's tally. That depends on the set of particles, and is the same in every step and
branch.

**The test.** `test_a_run_that_began_from_a_sample_is_sampled_like_any_other` in `tests/cluster/test_awkward_queries.py`.

**The cost.** A run's samples hold other particles after the upgrade than before it, which also changes `bound`, `centres` and the framing of pictures
within their noise. The scan has one more field.

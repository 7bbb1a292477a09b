# A picture without `centre` used one frame for `cut` and another for `mean`

**Found by.** An independent review of 951aeee.

**How it showed.** `projection?cut=z:1:2&mean=z` gave a mean of 0.002, and passing the picture's centre back gave another picture.

**The cause.** The centre at which the picture aimed itself became the origin of the means, but not of the cuts. A given centre is the origin of both.

**The fix.** A picture that aims itself leaves its centre at 0 along each axis that matters to a cut or a mean. Both then have the documented origin,
and the centre can be passed back.

**The test.** `test_a_picture_that_aims_itself_keeps_the_frame_of_its_cuts_and_means` in `tests/cluster/test_awkward_queries.py`.

**The cost.** Such a picture is centred less well, and is made wider to frame its particles.

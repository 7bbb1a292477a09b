# Plots through the reader for yt wrapped round, or left particles out

**Found by.** Two independent testers (models). The author of the fix (a model) found the missing particles.

**How it showed.** In a window wider than the particles, 75% of a cutout's mass was drawn in the wrong place. With yt 4.4.2, a second sphere outside the particles' cube raised a `ValueError`. And a projection about a point off the middle of that cube lacked the particles at its far side.

**The cause.** yt draws particles modulo the domain's width, whatever the dataset says. It warns of a centre outside the domain, and fails as it compares two such warnings. Its default depth is one domain's width about the plot's centre, which is everything only in a periodic box.

**The fix.** The reader turns the wrapping off in each image of its datasets, takes any centre, and makes the default depth endless. A dataset with a `bounding_box` stays periodic.

**The cost.** None. The reader relies on three more details of yt, which are the same in 4.1.4 and 4.4.2.

**The test.** `test_a_window_that_is_wider_than_the_particles_shows_them_in_their_places` in `tests/python/test_yt_frontend.py`. That file also passed with Python 3.13.16, NumPy 2.5.4 and yt 4.4.2.

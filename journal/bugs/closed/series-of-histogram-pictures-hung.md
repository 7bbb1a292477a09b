# A series of pictures of histograms never got a row

**Found by.** An independent tester of answers (a model).

**How it showed.** It said `computing`, with an error of the C++ library, for ever.

**Cause.** A row needed headers that only a projection has, and an unexpected error was tried again without end.

**Fix.** Those headers are optional. An unexpected error that comes back for four minutes fails the series, with its text.

**Test.** `test_histograms_can_be_pictures` in `tests/cluster/test_series_come_to_an_end.py`. No test covers the four minutes.

**Cost.** None.

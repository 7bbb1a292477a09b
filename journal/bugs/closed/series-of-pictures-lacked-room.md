# A series of pictures was accepted without room, and never became whole

**Found by.** An independent tester of queries (a model).

**How it showed.** On nearly full disks, a movie of a galaxy that filled its frames was accepted for 7.2 MB, and took 8.5 MB. Every server then answered 503.

**The cause.** The estimate counts half a byte for each pixel of a PNG, and a full frame takes up to a whole one.

**The fix.** The servers set aside a byte for each pixel until the series is whole. The fixed limits on a series and a token still go by the old estimate, so a pool with room refuses nothing new.

**The test.** `test_a_series_of_pictures_is_accepted_only_with_room_for_a_byte_a_pixel` in `tests/cluster/test_series_come_to_an_end.py`.

**The cost.** Nearly full disks refuse some series of dark pictures that would have fitted.

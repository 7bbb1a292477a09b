# A download could mix files of two writings of one snapshot

**Found by.** An independent tester of the clients.

**How it showed.** One file had rotted. While Python waited for it, the pool wrote the snapshot again and divided the particles in another way. The downloaded files had some particles twice and lacked others.

**The cause.** Both writings have the same names and the same URLs.

**The fix.** A listed URL names the layout of its snapshot, and gives a 410 if the file has another. Python then fetches all new files of that step in place of the old.

**The test.** `test_the_url_of_a_file_never_gives_that_of_another_writing` and `test_a_snapshot_that_is_written_again_during_its_download_is_fetched_anew`.

**The cost.** The listed URLs have one more part. The old ones still work, without this check.

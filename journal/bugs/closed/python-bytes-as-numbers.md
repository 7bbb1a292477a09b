# Python took bytes for a list of numbers

**Found by.** An independent review of the code.

**How it showed.** `ids=b"4,8"` selected the particles 52, 44 and 56, which are the codes of those characters. Other parameters, such as `steps`, were spelled in the same way.

**The cause.** The package treated everything that can be iterated over, apart from a string, as a list.

**The fix.** Bytes are read as text, wherever a parameter is spelled.

**The test.** `test_ids_as_text_and_infinite_limits` in `tests/python/test_live.py`. It fails without the fix.

**The cost.** None.

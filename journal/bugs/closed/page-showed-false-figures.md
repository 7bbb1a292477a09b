# The page showed three things that were false

| What it showed | The cause | The fix |
|---|---|---|
| On a phone, the colour bar's unit was cut to a mass | The keys could not wrap | They wrap, and so does the state beside the name |
| A load of 79% in a paused pool, and 0% in a busy one | The busy time of the pool's last step was divided by the step of whichever run was chosen | Loads are shown only while the chosen run advances |
| "Every server is well" beside "No server answers" | Only the notice knew that the page was offline | The pace and the servers are blanked, and the rest is dimmed and dated |

The last three tests of `tests/page/test_page.py` fail with release 0.5.

# With thousands of kept steps, a departure waits for the whole inventory

**How it shows.** Seven servers hold a finished run, and one of them restarts every 8 s. With 4,000 kept steps, `remove` of a dead server had not ended after 150 s, and `leave --dir` failed after 120 s.
The removals ended 9 to 16 s after the restarts did. With 100 kept steps, or without the restarts, `remove` took 4 and 16 s. With 20,000 kept steps, `leave --dir` failed with no fault at all. Nothing was lost.
These figures are of release 0.7. The first case was repeated on the code of 0.8, with the same outcome.

**The likely cause.** `StorageManager::carry_out` judges a departure only once every step has been checked, and any server's coming or going marks them all as unchecked.

**What is needed.** A departure should have one verdict, whose time follows what that server holds. No fix has been tried, and no test shows the bug.

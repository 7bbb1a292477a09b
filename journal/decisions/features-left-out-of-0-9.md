# Features that were left out of release 0.9

Release 0.9 only fixes bugs. The work that followed release 0.8 had mixed its fixes with two new features: [cosmological boxes](cosmological-boxes.md) in `evolve`, and [a branch's `--add` and `--remove`](edited-branches.md).

Commit b01a7464 takes both out, with their tests, guides and examples, and `git revert b01a7464` brings them back. No release has had either, so no stored data depends on them.

The fixes could have been picked one by one onto release 0.8. But the later work survived only as one tree, without its commits, so it was safer to take that tree whole and to remove what is new.
`src/cli` and `src/formats` had changed for these two features alone, and went back to their state in release 0.8.

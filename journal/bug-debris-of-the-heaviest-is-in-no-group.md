# The debris of a heavier galaxy that a dense one tears up is in no group (open)

**Found by.** A tester of [tracked systems](tracked-systems.md) (a model).

**How it shows.** A dense galaxy of the mass 0.3 tears up a diffuse one of 0.4. `groups` stays at 0.300, where a direct unbinding gives 0.61 and `bound` 0.63. It is right if the diffuse one weighs 0.29.

**The likely cause.** What a source loses is offered only to heavier sources, so nothing takes what the heaviest loses.

**Is a fix left to try?** Yes: offering it to the groups that survive.

**What a user can do.** Use `bound`.

**The test.** `tests/known_issues/test_tracked_systems.py`.

"""A branch shares its early steps with its parent, but not the answers that read a later step too."""

from support.runs import Runs

MODEL = "merger:n=8000"  # Its galaxies have no numbers, so the step `since` decides whose each particle is.


def test_a_branch_does_not_get_the_answer_that_its_parent_just_gave(start_pool):
    runs = Runs(start_pool("--ic", MODEL, "--name", "parent", "--steps", 10, "--keep-every", 2, "--dt", 0.002,
                           "--substeps", 20, "--softening", 0.5, "--stay"))
    runs.wait_for("parent")
    runs.operate("submit", "--branch", 2, "--run", "parent", "--name", "softer", "--softening", 2, "--steps", 10)
    runs.wait_for("softer")
    for question, same_in_other_words in [("sums?group=2&since=10", "&types=0,1,2,3,4,5"),
                                          ("groups?since=10", "&min_count=50")]:
        true = runs.get("softer", f"steps/0/{question}{same_in_other_words}")
        assert runs.get("parent", f"steps/0/{question}") != true
        assert runs.get("softer", f"steps/0/{question}") == true


def test_groups_do_not_begin_with_the_first_step_of_an_ancestor_that_came_after_the_branch(start_pool):
    runs = Runs(start_pool("--ic", "encounter:n=2000", "--name", "first", "--steps", 9, "--keep-every", 8, "--stay"))
    runs.wait_for("first")
    for name, flags in [("second", ["--branch", 8, "--run", "first", "--replace", "--accuracy", 3e-3, "--steps", 10]),
                        ("early", ["--branch", 0, "--run", "second", "--steps", 4]),
                        ("other", ["--ic", "plummer:n=500", "--replace", "--run", "second", "--steps", 2])]:
        runs.operate("submit", "--name", name, *flags)
        runs.wait_for(name)
    assert runs.get("early", "steps/4/groups")["since"] == 0

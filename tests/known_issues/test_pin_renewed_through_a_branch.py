"""A user who never names a run must be able to end a pin with one release."""

from support.runs import Runs


def test_a_pin_that_was_renewed_after_the_default_run_changed_ends_with_its_release(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=50", "--name", "parent", "--steps", 10, "--keep-every", 2, "--stay"))
    runs.wait_for("parent")
    assert runs.ask(None, "steps/2/pin?seconds=3600", "POST").status == 200
    runs.operate("submit", "--branch", 10, "--name", "branch", "--steps", 11)
    runs.wait_for("branch")
    assert runs.ask(None, "steps/2/pin?seconds=3600", "POST").status == 200
    assert runs.ask(None, "steps/2/pin", "DELETE").status == 200
    assert not any(kept["pinned"] for kept in runs.get(None, "steps")["kept"])

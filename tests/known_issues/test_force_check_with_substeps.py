"""The forces of a run with substeps can be checked, also if no one server's queries have memory for a whole step."""

from support.consortium import Consortium
from support.known_issue import known_issue
from support.program import wait_until
from support.stored_steps import wait_for_step


def test_force_check_of_a_large_run_with_substeps(tmp_path):
    with Consortium(tmp_path, "abc") as labs:
        for name in "abc":
            labs.start(name, labs.invite(name), "--memory", "400MB", *(["--found"] if name == "a" else []))
        labs.wait_for_members(*"abc")
        labs.operate("submit", "--ic", "plummer:n=800000", "--substeps", 2, "--steps", 1, "--name", "large")
        wait_for_step(labs, 1, "large")
        wait_until(lambda: labs.request_succeeds("a", "/v1/steps/1"), "the server to know the step")
        answer = labs.request("a", "/v1/steps/0/force-check?count=100")
        assert answer.status in (200, 413)
        with known_issue("forces-unchecked-with-substeps"):
            assert answer.status == 200

"""Only the command line checks that the IDs of different slices differ."""

from support.known_issue import known_issue
from support.own_client import Submitter, slice_of, tally
from support.runs import Runs


def test_two_slices_cannot_share_an_id(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--name", "first", "--steps", 2, "--stay"))
    ada = Submitter(runs, "ada")
    run = dict(ada.settings_like("first"), id="12345", name="mine")
    assert ada.order(expect_run=run["id"], expected_settings=run, particles=4).status == 200
    places = [k << 22 for k in range(1, 5)]
    slices = slice_of(run["id"], [1, 2], places[:2]), slice_of(run["id"], [2, 3], places[2:], 2, b"\x1a\x01\x80")
    answers = [ada.signed("/v1/admin/slices", body, server) for body in slices for server in range(3)]
    assert answers[0].status == 200
    answers.append(ada.order(submit={"run": dict(run, initial=tally([1, 2, 2, 3], places))}))
    with known_issue("duplicate-ids-across-slices"):
        assert any(answer.status != 200 for answer in answers)

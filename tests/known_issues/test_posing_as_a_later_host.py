"""An invitation that lists no hosts is valid for those that other labs begin to use only later."""

from support.consortium import Consortium
from support.impostor import can_pose_as
from support.known_issue import known_issue


def test_a_lab_cannot_pose_as_the_host_of_a_lab_that_joined_later(tmp_path):
    with Consortium(tmp_path, "a") as labs:
        west = labs.invite("west")
        labs.start("a", labs.invite("east"), "--found")
        labs.wait_for_members("a")
        with known_issue("lab-poses-as-any-host"):
            assert not can_pose_as(labs, west, labs.host("a"))

"""What the pool's key has signed under an older release cannot be taken back."""

from support import program
from support.consortium import Consortium
from support.impostor import can_pose_as
from support.known_issue import known_issue
from support.upgrades import RELEASES, needs_old_releases


@needs_old_releases
def test_an_old_invitation_cannot_pose_as_another_labs_host(tmp_path, monkeypatch):
    with Consortium(tmp_path, "a") as labs:
        with monkeypatch.context() as patch:
            patch.setattr(program, "BINARY", RELEASES["0.6"])
            west = labs.invite("west")
        labs.start("a", labs.invite("east"), "--found")
        labs.wait_for_members("a")
        with known_issue("old-invitations-pose-as-hosts"):
            assert not can_pose_as(labs, west, labs.host("a"))

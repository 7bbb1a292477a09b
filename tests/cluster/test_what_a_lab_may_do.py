"""With its invitation, a lab's administrator removes the lab's dead servers and tries its firewall, and no more."""

import json

from support.pool import ask
from support.program import driftwell, wait_until
from support.signing import authorization
from support.stored_steps import pool_of


def test_a_lab_removes_its_own_dead_servers_and_no_others(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        def remove(name, lab, *flags):
            return driftwell("remove", name, "--invitation", tmp_path / f"{lab}.invitation", *flags, check=False)

        def kill_d():
            labs.servers["d"].kill()
            wait_until(lambda: labs.states().get("d") == "down", "d to be missed")

        assert "is running" in remove("d", "d").stderr
        kill_d()
        assert "not a server of the lab c" in remove("d", "c").stderr
        assert "not by force" in remove("d", "d", "--force").stderr
        expired = labs.invite("late", "--expires", "0s")
        assert "has expired" in driftwell("remove", "d", "--invitation", expired, check=False).stderr
        for _ in range(2):
            done = remove("d", "d")
            assert done.returncode == 0, done.stderr
            labs.wait_for_members(*"abc")
            labs.servers["d"].start()
            labs.wait_for_members(*"abcd")
            kill_d()
        labs.operate("revoke", "lab", "d")
        assert "a revocation has ended this invitation" in remove("d", "d").stderr


def test_doctor_has_a_seed_dial_back(tmp_path):
    with pool_of(tmp_path, "a") as labs:
        flags = labs.flags("b", labs.invite("b"))
        assert "a reaches this machine" in driftwell("doctor", *flags).stdout
        assert "a cannot reach this machine" in driftwell("doctor", *flags, "--bind", labs.host("elsewhere")).stdout


def test_doctor_fails_an_invitation_that_is_used_up_or_revoked(tmp_path):
    with pool_of(tmp_path, "abc") as labs:
        invitation = labs.invite("d", "--servers", 1)

        def examine(name):
            return driftwell("doctor", *labs.flags(name, invitation), check=False)
        assert examine("d").returncode == 0
        labs.start("d", invitation)
        labs.wait_for_members(*"abcd")
        assert examine("d").returncode == 0
        used_up = examine("e")
        assert used_up.returncode == 1 and "already has the 1 servers" in used_up.stdout
        labs.operate("revoke", "lab", "d")
        revoked = examine("e")
        assert revoked.returncode == 1 and "a revocation has ended this invitation" in revoked.stdout


def test_an_invitation_reads_no_more_of_the_configuration_than_the_membership(tmp_path):
    with pool_of(tmp_path, "ab") as labs:
        labs.operate("submit", "--ic", "plummer:n=100", "--steps", 1)
        lab, key_file = json.loads((tmp_path / "b.invitation").read_text()), tmp_path / "lab.key"
        signer = "@lab:" + lab["lab_certificate"].encode().hex()
        key_file.write_text(json.dumps({"name": signer, "key": lab["lab_key"]}))
        target = "/v1/admin/config?current=1"

        def read():
            answer = ask(labs.servers["a"].url + target, None, None, 30,
                         authorization=authorization(labs.pool, "GET", target, key_file=key_file))
            return answer.status == 200 and json.loads(answer.body)

        assert list(wait_until(read, "an answer")) == ["members"]

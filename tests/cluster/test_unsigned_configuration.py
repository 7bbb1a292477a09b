"""A hostile leader fills the parts of the cluster configuration that nobody signs. Its revocation ends the harm."""

import json

import pytest
from google.protobuf import json_format

from support.hostile import (HONEST, HOSTILE, IC, KEEP_EVERY, HostileMember, digest_of_snapshot, pb,
                             pool_with_hostile_lab, require_whole_pool, revoke_and_require_recovery)
from support.hostile_leader import INVENTED_RUN, hostile_leader
from support.program import evolve_digests, wait_until
from support.stored_steps import get_json, scheduled_steps, status_of


# ---- Forgeries that every server must refuse. Each returns the commits that go with it, if any. ----

def hidden_run_with_unknown_physics(leader):
    leader.invent_run(model=IC).physics.version = 999


def hidden_run_that_replaces_the_real_one(leader):
    leader.invent_run(model=IC, replaces=leader.run.id, suspended_at=6)
    return [leader.false_commit(5, run=INVENTED_RUN)]


def active_hidden_run_with_a_bad_model(leader):
    leader.invent_run(model="no such model").ClearField("suspended_at")


def unsigned_revocations(leader):
    for name in HONEST:
        leader.config.notes[f"revoked/lab/{name}"] = b""


def note_beyond_the_limit(leader):
    leader.config.notes["junk"] = bytes(9 << 20)


REFUSED = [hidden_run_with_unknown_physics, hidden_run_that_replaces_the_real_one, active_hidden_run_with_a_bad_model,
           unsigned_revocations, note_beyond_the_limit]


# ---- Forgeries that an honest leader might have made, as far as a server can tell ----

def endless_replay_with_the_whole_pool(leader):
    leader.run.suspended_at = leader.end
    replay = leader.invent_run(model=leader.run.model, last_step=2**50, share=1,
                               replay={"run": leader.run.id, "awaited_pins": [{"owner": "nobody", "seconds": 1}]})
    replay.ClearField("suspended_at")
    leader.config.retention.holds.add(reason="RECENT", run=replay.id)


def short_replay_that_stalls(leader):
    """It has no hold on its recent steps, so the stores delete what its next step needs."""
    leader.run.suspended_at = leader.end
    leader.invent_run(model=leader.run.model, last_step=KEEP_EVERY, replay={
        "run": leader.run.id, "awaited_pins": [{"owner": "nobody", "seconds": 1}]}).ClearField("suspended_at")


def empty_replay_of_a_kept_step(leader, **hold):
    leader.invent_run(first_step=KEEP_EVERY, last_step=KEEP_EVERY, suspended_at=KEEP_EVERY + 1,
                      replay={"run": leader.run.id, "stage": "FINISHED"})
    leader.config.retention.holds.add(**{"reason": "TRUSTED", **hold}, run=INVENTED_RUN, first=KEEP_EVERY, last=KEEP_EVERY)
    commit = next(each for each in leader.commits if each.step == KEEP_EVERY)
    commit.run = INVENTED_RUN
    return [commit]


def pinned_empty_replay_of_a_kept_step(leader):
    return empty_replay_of_a_kept_step(leader, reason="LEASE", owner="operator", copies=2, expires_ms=2**60)


def holds_that_end_with_a_replay(leader):
    leader.invent_run(state="FAILED", replay={"run": leader.run.id, "stage": "FAILED", "stage_began_ms": 2**60})
    for hold in leader.config.retention.holds:
        hold.branch = INVENTED_RUN


def everything_stopped(leader):
    leader.run.state = pb.Run(state="FAILED").state
    leader.config.retention.holds.add(reason="BRANCH", run=leader.run.id, branch=leader.run.id)
    for member in leader.config.members:
        member.barred = "it computes wrongly"


def swell(config, part_bytes):
    """Adds five parts of this size."""
    config.notes["junk"] = bytes(part_bytes)
    config.lab_certificates.append(bytes(part_bytes))
    config.alerts.add(key="junk", text="€" * (part_bytes // 3))
    config.runs[0].parent_name = "x" * part_bytes
    config.runs[0].submission.MergeFromString(unknown_field(part_bytes))


def unknown_field(size):
    """Bytes in field 2047, which no message has."""
    return b"\xfa\x7f" + pb.Command.Note(value=bytes(size)).SerializeToString()[1:]


def swollen_configuration(leader):
    swell(leader.config, 700 << 10)


def configuration_just_within_the_limits(leader):
    """The next honest leader could add nothing to it."""
    swell(leader.config, (8 << 20) // 5 - 1000)
    for _ in range(2**15 - len(leader.config.retention.holds)):
        leader.config.retention.holds.add(reason="LEASE", run=leader.run.id, last=0, expires_ms=2**60)


ACCEPTED = [endless_replay_with_the_whole_pool, short_replay_that_stalls, empty_replay_of_a_kept_step,
            pinned_empty_replay_of_a_kept_step, holds_that_end_with_a_replay, everything_stopped,
            swollen_configuration, configuration_just_within_the_limits]


def commit_forgery(labs, forge):
    with hostile_leader(labs) as leader:
        leader.commit(forge(leader) or ())


def count_refusals(labs):
    return sum(labs.log(name).read_text().count("Refused") for name in HONEST)


@pytest.mark.parametrize("forge", REFUSED)
def test_a_forgery_that_is_refused(tmp_path, forge):
    """A newcomer is the one who would believe an unsigned revocation."""
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        commit_forgery(labs, forge)
        labs.operate("revoke", "lab", HOSTILE)
        labs.start("f", labs.invite("f"))
        labs.operate("token", "newcomer")
        require_whole_pool(labs, honest=HONEST + "f")
        assert count_refusals(labs) > 0


@pytest.mark.parametrize("forge", ACCEPTED)
def test_a_forgery_that_is_accepted(tmp_path, forge):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        commit_forgery(labs, forge)
        revoke_and_require_recovery(labs)
        assert count_refusals(labs) == 0
        labs.operate("token", "newcomer")
        assert labs.request("a", f"/v1/steps/{KEEP_EVERY}/pin", b"").status == 200
        config = get_json(labs, "/v1/admin/config")
        assert "junk" not in config["notes"] and len(json.dumps(config["runs"] + config.get("alerts", []))) < 100_000


# ---- Holds that no honest leader makes ----

def kept_steps_with_no_stride(leader):
    """Thinning these would divide by zero, on each honest leader in turn."""
    (slots,) = leader.config.retention.slots
    slots.unsigned_schedules.add(reason="KEPT", stride=0)
    slots.reviewed_end = 0


def kept_steps_held_again_and_again(leader):
    """An honest leader would be silent for minutes while it thinned these."""
    for _ in range(16000):
        leader.config.retention.holds.add(reason="KEPT", run=leader.run.id, stride=1)


def false_kept_steps_during_a_replay(leader):
    """The rebuild then suspends the run for which the honest leader has just opened its epoch."""
    kept_steps_with_no_stride(leader)
    short_replay_that_stalls(leader)


def holds_on_future_steps(leader):
    holds, run = leader.config.retention.holds, leader.run.id
    holds.add(reason="KEPT", run=run, stride=KEEP_EVERY // 2, copies=2)
    holds.add(reason="LEASE", cause="LEFT", run=run, expires_ms=2**60)
    holds.add(reason=99, run=run)
    holds.add(reason="CHECKPOINT", run=run, first=2**40, last=2**40)  # No other is begun while one is under way.


def one_step_held_again_and_again(leader):
    """Each would count against the room for new runs."""
    for reason in ["INITIAL", "TRUSTED"] * 1000:
        leader.config.retention.holds.add(reason=reason, run=leader.run.id, last=0, copies=2)


@pytest.mark.parametrize("forge", [kept_steps_with_no_stride, kept_steps_held_again_and_again, holds_on_future_steps,
                                   false_kept_steps_during_a_replay, one_step_held_again_and_again])
def test_forged_holds_are_gone(tmp_path, forge):
    with pool_with_hostile_lab(tmp_path, True, "--keep-bytes", "20MB") as labs:
        labs.advance(2 * KEEP_EVERY)
        commit_forgery(labs, forge)
        revoke_and_require_recovery(labs)
        retention = json_format.ParseDict(get_json(labs, "/v1/admin/config")["retention"], pb.Retention())
        holds = retention.holds
        newest = labs.status()["step"]
        assert len([hold for hold in holds if not hold.HasField("expires_ms")]) < 7
        assert [step for step in scheduled_steps(labs) if step % KEEP_EVERY] == []
        assert [hold for hold in holds if not hold.HasField("last") or hold.last > newest] == []
        assert not any(slots.unsigned_schedules for slots in retention.slots)


# ---- Other forgeries ----

def test_the_default_run_stays_the_same(tmp_path):
    """It is the last in the list."""
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        labs.operate("pause")
        labs.operate("submit", "--ic", IC, "--keep-every", KEEP_EVERY, "--name", "second")
        wait_until(lambda: status_of(labs)["run"]["name"] == "second", "the second run to begin")
        commit_forgery(labs, lambda leader: leader.config.runs.sort(key=lambda run: run.name != "second"))
        labs.operate("revoke", "lab", HOSTILE)
        assert status_of(labs)["run"]["name"] == "second"
        require_whole_pool(labs)


def test_a_pin_with_a_huge_owner(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        with HostileMember(labs, HOSTILE, labs.status()["leader"]) as link:
            pin = {"step": KEEP_EVERY, "seconds": 3600, "owner": "x" * (5 << 20)}
            reply = pb.Reply.FromString(link.ask("METHOD_COMMAND", pb.Request(id=1, command={"pin": pin}), 30))
        revoke_and_require_recovery(labs)
        labs.operate("token", "newcomer")
        assert reply.outcome == reply.REFUSED


def test_a_false_note_costs_no_snapshot(tmp_path):
    with pool_with_hostile_lab(tmp_path, True, "--snapshot-every", KEEP_EVERY) as labs:
        with hostile_leader(labs) as leader:
            leader.config.notes["snapshot_next"] = f"{leader.run.id:016x} {2**60}\n".encode()
            leader.commit()
        revoke_and_require_recovery(labs)
        last = labs.status()["step"]
        after = (last // KEEP_EVERY + 1) * KEEP_EVERY
        wait_until(lambda: list(tmp_path.glob(f"*/snapshots/*/snapshot_{after:06}.*.hdf5")), "a new snapshot")
        digests = evolve_digests(IC, last)
        for step in range(0, last + 1, KEEP_EVERY):
            assert digest_of_snapshot(tmp_path, step) == digests[step]


def test_a_padded_lab_certificate(tmp_path):
    """This takes only an ordinary server and an edited invitation."""
    with pool_with_hostile_lab(tmp_path, enrolled=False) as labs:
        file = tmp_path / f"{HOSTILE}.invitation"
        invitation = json.loads(file.read_text())
        invitation["lab_certificate"] = "padding\n" * (5 << 17) + invitation["lab_certificate"]
        file.write_text(json.dumps(invitation))
        labs.start("y", file)
        wait_until(lambda: "y" in labs.states() or not labs.servers["y"].alive(), "y to be enrolled or refused")
        labs.servers.pop("y").kill()
        revoke_and_require_recovery(labs)
        labs.operate("token", "newcomer")


def test_removed_servers_do_not_return_as_leaving(tmp_path):
    """A leaving member counts in one of the two majorities, and these would not be revoked with the hostile lab."""
    gone = "pqrst"
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        labs.operate("pause")  # A server that has stored nothing is removed at once.
        entries = []
        for name in gone:
            labs.start(name, labs.invite(name))
            wait_until(lambda name=name: labs.states().get(name) in ("working", "idle"), "the server to join")
            with HostileMember(labs, HOSTILE, "a") as link:
                config = wait_until(lambda: link.poll("a", kind="PRE_VOTE"), "the answer to a pre-vote").config
            entry = next(member for member in config.members if member.server.name == name)
            entries.append((entry, config.lab_certificates[entry.enrolment.certificate_index]))
            labs.operate("remove", name)
            labs.servers.pop(name)

        with hostile_leader(labs) as leader:
            for entry, certificate in entries:
                entry.state = pb.MemberEntry(state="LEAVING").state
                entry.enrolment.certificate_index = len(leader.config.lab_certificates)
                leader.config.lab_certificates.append(certificate)
                leader.config.members.append(entry)
            leader.commit()
        labs.operate("revoke", "lab", HOSTILE, "--force")
        labs.operate("resume")
        require_whole_pool(labs)

"""A member that forges the cluster configuration, even as the leader, does no harm that outlasts its revocation."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.hostile import (HONEST, HOSTILE, IC, KEEP_EVERY, drop_holds, links_to, pb, pool_with_hostile_lab,
                             require_whole_pool, revoke_and_require_recovery, server_id, sign_enrolment, tree_response)
from support.program import driftwell, wait_until

HUGE_REVISION = 2**62
NEXT_EPOCH = 1 << 24
PREPARE = pb.Poll.Question(kind="PREPARE").kind


# ---- Forgeries ----

def no_runs(config):
    config.ClearField("runs")
    config.retention.ClearField("holds")


def stronger_gravity(config):
    config.runs[0].physics.g *= 1.01


def invented_members(config):
    for number in range(6):
        member = config.members.add()
        member.CopyFrom(entry_of(config, HOSTILE))
        member.server.name = member.server.machine = f"ghost-{number}"


def no_holds(config):
    drop_holds(config)


FORGERIES = [no_runs, stronger_gravity, invented_members]


def entry_of(config, name):
    return next(member for member in config.members if member.server.name == name)


def sign_for_ghosts(labs, config):
    for member in config.members:
        if member.server.name.startswith("ghost"):
            sign_enrolment(labs, config, member)


# ---- Ways to deliver them ----

def ask_for_config(links, target=HONEST[0]):
    """Any member is told the configuration, and the epoch, in answer to a pre-vote."""
    return wait_until(lambda: links[target].poll(target, kind="PRE_VOTE"), "the answer to a pre-vote")


def send_messages(link, epoch, messages):
    for number, message in enumerate(messages):
        link.send_frame(pb.Message(**message), channel={"channel": epoch, "number": number})
    link.targets_incarnation()


def on_every_link(links, action):
    with ThreadPoolExecutor(len(links)) as threads:
        return dict(zip(links, threads.map(action, links)))


def win_epoch(links):
    """Has every server promise an epoch. Returns the configuration and their statuses, or None if it was outbid."""
    answers = ask_for_config(links)
    question = {"kind": "PREPARE", "epoch": answers.servers[0].promised + 100 * NEXT_EPOCH, "pre_voted": True,
                "suspicion_timeout_ms": 5000, "holds": [{"run": answers.config.runs[0].id, "stride": KEEP_EVERY}]}
    promises = on_every_link(links, lambda name: links[name].poll(name, **question))
    if not all(promise and promise.servers[0].willing for promise in promises.values()):
        return None
    answers.config.epoch = question["epoch"]
    return answers.config, {name: promise.servers[0] for name, promise in promises.items()}


def lead(links, forge, commits=(), then=None):
    """Takes the lead, and has every server commit a configuration. `then(link, epoch, kept slices)` follows."""
    config, statuses = wait_until(lambda: win_epoch(links), "every server to promise")
    history_end = min(status.history_ends[config.runs[0].id] for status in statuses.values())
    forge(config)
    config.revision = HUGE_REVISION
    tree = {"servers": [server_id(name) for name in (HOSTILE, *HONEST)], "parents": [0, *[server_id(HOSTILE)] * len(HONEST)]}

    def commit(name):
        send_messages(links[name], config.epoch, [
            {"step_plan": {"start": {"version": {"epoch": config.epoch}}, "plan": tree, "suspicion_timeout_ms": 5000}},
            {"append": {"number": 1, "config": config, "commits": commits, "history_end": history_end}},
            {"committed": 1}])
        if then:
            then(links[name], config.epoch, statuses[name].holdings)

    on_every_link(links, commit)


def drop_all(link, epoch, holdings):
    orders = [{"version": holding.version, "slice": each, "drop": True} for holding in holdings for each in holding.slices]
    link.send_datagram(pb.Datagram(repair_orders={"epoch": epoch, "orders": orders}))
    link.targets_incarnation()


def pause(labs):
    labs.operate("pause")
    steps = []
    wait_until(lambda: steps.append(labs.status().get("step")) or steps[-10:] == [steps[-1]] * 10, "the run to rest")
    return steps[-1]


def append_at_the_leader(labs, forge):
    """The leader passes an append down its own tree. This leaves the run paused, and returns the leader's name."""
    step = pause(labs)  # The append must name the step at which the leader stands.
    leader = labs.status()["leader"]
    with links_to(labs) as links:
        config = ask_for_config(links, leader).config
        forge(config)
        config.revision = HUGE_REVISION
        append = {"number": 2**40, "step": step, "config": config, "history_end": step + 1}
        send_messages(links[leader], config.epoch, [{"append": append}, {"committed": append["number"]}])
    return leader


def refusals(labs, name):
    return [line for line in labs.log(name).read_text().splitlines() if "Refused" in line]


# ---- Tests ----

@pytest.mark.parametrize("forge", FORGERIES)
def test_an_append_to_the_leader(tmp_path, forge):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        leader = append_at_the_leader(labs, forge)
        labs.servers[leader].kill()  # The next leader starts from what the servers have stored.
        labs.servers[leader].start()
        labs.operate("resume")
        revoke_and_require_recovery(labs)


def test_a_huge_revision_does_not_hide_the_leaders_own(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        append_at_the_leader(labs, no_holds)
        labs.operate("resume")
        revoke_and_require_recovery(labs)


def test_an_answer_to_a_poll(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        pause(labs)  # A pool at rest takes a server in with a prepare round of all.
        answers, asked = pb.Answers(), []

        def answer(request):
            asked.append(pb.Poll.Question.FromString(pb.TreeRequest.FromString(request).question))
            answers.config.epoch, answers.config.revision = asked[-1].config_epoch, HUGE_REVISION
            return tree_response(answers)

        with links_to(labs, handlers={"METHOD_POLL": answer}) as links:
            theirs = ask_for_config(links)
            own = answers.servers.add()
            own.CopyFrom(theirs.servers[0])
            own.server.CopyFrom(entry_of(theirs.config, HOSTILE).server)
            own.ClearField("leader")
            answers.config.CopyFrom(theirs.config)
            no_runs(answers.config)

            def is_asked():
                for link in links.values():
                    link.send_datagram(pb.Datagram(join_request={"node_status": own}))
                return sum(question.kind == PREPARE for question in asked) >= 3

            wait_until(is_asked, "prepare rounds")
        labs.operate("resume")
        revoke_and_require_recovery(labs)
        assert any(f"{HOSTILE} of the lab {HOSTILE}" in line for name in HONEST for line in refusals(labs, name))


@pytest.mark.parametrize("forge", FORGERIES)
def test_a_leader_that_forges_what_is_signed(tmp_path, forge):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        with links_to(labs) as links:
            # The first refusals start an election, which can reach a server before the forgery does.
            def has_reached_every_server():
                lead(links, forge)
                return all(refusals(labs, name) for name in HONEST)

            wait_until(has_reached_every_server, "every server to refuse the forgery")
        revoke_and_require_recovery(labs)
        for name in HONEST:
            assert any(f"from {HOSTILE} of the lab {HOSTILE}" in line for line in refusals(labs, name))


def test_a_leader_that_has_every_step_deleted(tmp_path):
    """No signature covers holds, orders to drop slices or commits. The run is from a file, so no model can make it again."""
    ic = tmp_path / "ic.hdf5"
    driftwell("evolve", "--ic", IC, "--steps", 0, "--out", ic)
    with pool_with_hostile_lab(tmp_path, True, ic=ic) as labs:
        with links_to(labs) as links:
            wait_until(lambda: not ask_for_config(links).config.retention.slots[0].first_step_awaits_copies,
                       "the first step to have all of its copies")
            run = ask_for_config(links).config.runs[0].id
            false_commit = {"run": run, "step": 0, "epoch": 2**60, "tally": {"count": 1}}
            lead(links, no_holds, [false_commit], drop_all)
        revoke_and_require_recovery(labs, ic=ic)
        assert not any(refusals(labs, name) for name in HONEST)
        labs.operate("submit", "--branch", KEEP_EVERY, "--name", "branch")


def test_a_leader_whose_lab_outvotes_the_others(tmp_path):
    """Its invitation sets no number of servers, so the members that it invents are accepted."""
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        with links_to(labs) as links:
            lead(links, lambda config: (invented_members(config), sign_for_ghosts(labs, config)))
        assert not any(refusals(labs, name) for name in HONEST)
        labs.operate("revoke", "lab", HOSTILE, "--force")
        require_whole_pool(labs)

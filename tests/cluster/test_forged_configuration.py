"""A member that forges the cluster configuration, even as the leader, does no harm that outlasts its revocation."""

import pytest

from support.hostile import (HONEST, HOSTILE, IC, KEEP_EVERY, MAX_INDEX, ONE_GENERATION, links_to, pb,
                             pool_with_hostile_lab, require_whole_pool, revoke_and_require_recovery, server_id,
                             sign_enrolment, tree_response)
from support.hostile_leader import HostileLeader
from support.program import driftwell, wait_until

HUGE_REVISION = 2**62
FENCE = pb.Poll.Question(kind="FENCE").kind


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
    config.retention.ClearField("holds")


FORGERIES = [no_runs, stronger_gravity, invented_members]


def entry_of(config, name):
    return next(member for member in config.members if member.server.name == name)


def sign_for_ghosts(labs, config):
    for member in config.members:
        if member.server.name.startswith("ghost"):
            sign_enrolment(labs, config, member)


# ---- Ways to deliver them ----

def ask_for_config(links, target=HONEST[0]):
    return links[target].read_state(target).copy.config


def lead(links, forge, commits=(), then=None):
    """Takes the lead, and has every server commit a configuration, with the highest revision that a server takes.
    `then(link, epoch, kept slices)` follows."""
    leader = HostileLeader(links)
    holds = [{"run": leader.run.id, "stride": KEEP_EVERY}]
    inventories = leader.on_every_link(lambda link, name: link.poll(name, kind="INVENTORY", holds=holds))
    assert any(answers.servers[0].holdings for answers in inventories.values())
    forge(leader.config)
    leader.commit(commits, index=MAX_INDEX)
    if then:
        leader.on_every_link(lambda link, name: then(link, leader.epoch, inventories[name].servers[0].holdings))


def drop_all(link, epoch, holdings):
    orders = [{"version": holding.version, "slice": each, "drop": True} for holding in holdings for each in holding.slices]
    link.send_datagram(pb.Datagram(repair_orders={"epoch": epoch, "orders": orders}))
    link.targets_incarnation()


def pause(labs):
    labs.operate("pause")
    steps = []
    wait_until(lambda: steps.append(labs.status().get("step")) or steps[-10:] == [steps[-1]] * 10, "the run to rest")
    return steps[-1]


def entry_at_the_leader(labs, forge):
    """The leader passes a round in its own name down a tree. This leaves the run paused, and returns the leader's name."""
    step = pause(labs)  # The entry must name the step at which the servers stand.
    leader = labs.status()["leader"]
    with links_to(labs) as links:
        config = ask_for_config(links, leader)
        forge(config)
        head = {"generation": config.epoch, "leader": {"server": server_id(leader)}, "index": MAX_INDEX}
        for config.revision in MAX_INDEX, HUGE_REVISION:
            entry = {"index": MAX_INDEX, "config": config, "history_end": step + 1, "basis": {}}
            standings = links[leader].send_round(leader, [name for name in HONEST if name != leader], head=head,
                                                 entry=entry, shown=MAX_INDEX, has_quorum=True)
            assert len(standings.servers) == len(HONEST)
    return leader


def refusals(labs, name):
    return [line for line in labs.log(name).read_text().splitlines() if "Refused" in line]


# ---- Tests ----

@pytest.mark.parametrize("forge", FORGERIES)
def test_an_entry_to_the_leader(tmp_path, forge):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        leader = entry_at_the_leader(labs, forge)
        labs.servers[leader].kill()  # The next leader starts from what the servers have stored.
        labs.servers[leader].start()
        labs.operate("resume")
        revoke_and_require_recovery(labs)


def test_a_huge_revision_does_not_hide_the_leaders_own(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        entry_at_the_leader(labs, no_holds)
        labs.operate("resume")
        revoke_and_require_recovery(labs)


def test_an_answer_to_a_poll(tmp_path):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        pause(labs)
        answers, asked = pb.Answers(), []

        def question_of(request):
            return pb.TreeRequest.FromString(request).question

        def answer(request):
            asked.append(pb.Poll.Question.FromString(question_of(request)))
            answers.copy.config.epoch, answers.copy.config.revision = asked[-1].config_epoch, HUGE_REVISION
            return tree_response(answers)

        def claim_a_later_promise(request):
            """The leader then begins a restore, which asks every server for its copy."""
            promised = pb.Round.FromString(question_of(request)).head.generation + ONE_GENERATION
            return tree_response(pb.Standings(servers=[{"server": server_id(HOSTILE), "promised": promised}]))

        handlers = {}
        with links_to(labs, handlers=handlers) as links:
            theirs = links["a"].read_state("a")
            own = answers.servers.add()
            own.CopyFrom(theirs.servers[0])
            own.server.CopyFrom(entry_of(theirs.copy.config, HOSTILE).server)
            own.ClearField("leader")
            answers.copy.CopyFrom(theirs.copy)
            no_runs(answers.copy.config)
            handlers.update(METHOD_POLL=answer, METHOD_ROUND=claim_a_later_promise)

            def is_asked():
                for link in links.values():
                    link.send_datagram(pb.Datagram(join_request={"node_status": own}))
                return sum(question.kind == FENCE for question in asked) >= 3

            wait_until(is_asked, "fences")
        labs.operate("resume")
        revoke_and_require_recovery(labs)
        assert any(f"{HOSTILE} of the lab {HOSTILE}" in line for name in HONEST for line in refusals(labs, name))


@pytest.mark.parametrize("forge", FORGERIES)
def test_a_leader_that_forges_what_is_signed(tmp_path, forge):
    with pool_with_hostile_lab(tmp_path, enrolled=True) as labs:
        with links_to(labs) as links:
            lead(links, forge)
        revoke_and_require_recovery(labs)
        for name in HONEST:
            assert any(f"from {HOSTILE} of the lab {HOSTILE}" in line for line in refusals(labs, name))


def test_a_leader_that_has_every_step_deleted(tmp_path):
    """No signature covers holds, orders to drop slices or commits. The run is from a file, so no model can make it again."""
    ic = tmp_path / "ic.hdf5"
    driftwell("evolve", "--ic", IC, "--steps", 0, "--out", ic)
    with pool_with_hostile_lab(tmp_path, True, ic=ic) as labs:
        with links_to(labs) as links:
            wait_until(lambda: any(hold.complete for hold in ask_for_config(links).retention.holds),
                       "the first step to have all of its copies")
            run = ask_for_config(links).runs[0].id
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

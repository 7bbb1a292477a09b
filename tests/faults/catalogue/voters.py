"""Faults of the leader, and of the voters that would succeed it."""

from faults.catalogue.crashes import survive
from faults.machines import Machine


def kill_one_voter(stage):
    survive(stage, [stage.random.choice([stage.leader(), *stage.voters()])], Machine.kill, Machine.start)


def kill_every_voter(stage):
    """They may have both copies of a slice between them, so the others need not go on before they are back."""
    victims = [stage.leader(), *stage.voters()]
    stage.note("victims", names=victims)
    for victim in victims:
        victim.kill()
    stage.linger(0, 2)
    stage.start(dict.fromkeys(victims))  # One is listed twice if the lead changed between the two questions.


def pause_leaders_in_turn(stage):
    """The successor is paused just as the first leader wakes, which then still believes that it leads."""
    first = stage.leader()
    stage.note("victims", names=[first])
    first.pause()
    others = stage.others([first])
    stage.expect_progress(others)
    by_name = {machine.name: machine for machine in others}
    successor = stage.expect(lambda: by_name.get(stage.status(others[0]).get("leader")), "a successor")
    first.wake()
    survive(stage, [successor], Machine.pause, Machine.wake)


def lose_voters_in_turn(stage):
    """A voter that stays away is replaced, so the pool outlives a majority of its first voters."""
    gone = []
    for _ in range(2):
        gone.append(stage.random.choice(stage.voters()))
        gone[-1].cut_power()
        stage.expect_progress(stage.others(gone))
        stage.expect(lambda: len(stage.voters()) >= 2, "a new voter")
    stage.start(gone)

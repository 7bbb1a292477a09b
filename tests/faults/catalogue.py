"""The faults. Each starts from a healthy pool, does its harm, waits for what the documents promise, and repairs.

With 7 servers in 3 labs, any one lab is a minority. The balancer is scrambled, so slices are always on the move.
"""

import contextlib
import itertools
import os
import shutil
import signal
import time

from faults.machines import Machine

CUT_OFF_S = 6  # Several times what it takes to suspect a leader and elect another.


def survive(stage, victims, harm, repair):
    """The rest go on by themselves while the victims are out."""
    stage.note("victims", names=victims)
    for victim in victims:
        harm(victim)
    stage.expect_progress(stage.others(victims))
    stage.linger(0, 1)
    for victim in victims:
        repair(victim)


def cut_off(stage, minority):
    stage.note("victims", names=minority)
    stage.links.partition(minority, stage.others(minority))
    with stage.without_majority(minority):
        time.sleep(CUT_OFF_S)
        stage.expect_progress(stage.others(minority))
    stage.links.heal()


# Crashes and pauses.

def kill_worker(stage):
    survive(stage, [stage.worker()], Machine.kill, Machine.start)


def kill_leader(stage):
    survive(stage, [stage.leader()], Machine.kill, Machine.start)


def cut_voters_power(stage):
    survive(stage, [stage.random.choice(stage.voters())], Machine.cut_power, Machine.start)


def cut_leaders_power(stage):
    survive(stage, [stage.leader()], Machine.cut_power, Machine.start)


def cut_labs_power(stage):
    survive(stage, stage.lab_of(stage.anyone()), Machine.cut_power, Machine.start)


def pause_worker(stage):
    survive(stage, [stage.worker()], Machine.pause, Machine.wake)


def pause_leader(stage):
    survive(stage, [stage.leader()], Machine.pause, Machine.wake)


def pause_leaders_lab(stage):
    survive(stage, stage.lab_of(stage.leader()), Machine.pause, Machine.wake)


def stutter(stage):
    """Pauses of about the time that it takes to be suspected."""
    for _ in range(5):
        victim = stage.anyone()
        victim.pause()
        stage.linger(0.3, 1.5)
        victim.wake()


def crash_during_recovery(stage):
    for victim in [stage.leader(), *stage.random.sample(stage.machines, 4)]:
        victim.cut_power()
        stage.linger(0, 0.5)
        victim.start()
        stage.linger(0, 0.7)


def terminate(stage):
    """SIGTERM, on which a server hands its work over and ends."""
    def harm(victim):
        os.kill(victim.server.pid, signal.SIGTERM)
        stage.expect(lambda: not victim.server.alive(), f"{victim} to end")
        victim.kill()

    survive(stage, [stage.anyone()], harm, Machine.start)


# etcd alone.

def signal_etcd(machines, number):
    for pid in [pid for machine in machines for pid in machine.etcd_pids()]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def kill_one_etcd(stage):
    signal_etcd([stage.random.choice([stage.leader(), *stage.voters()])], signal.SIGKILL)


def kill_every_etcd(stage):
    signal_etcd(stage.machines, signal.SIGKILL)


def pause_leaders_etcd(stage):
    leader = stage.leader()
    signal_etcd([leader], signal.SIGSTOP)
    stage.expect_progress()
    signal_etcd([leader], signal.SIGCONT)


def lose_voters_in_turn(stage):
    """A voter that stays away is replaced, so the pool outlives a majority of its first council."""
    gone = []
    for _ in range(2):
        gone.append(stage.random.choice(stage.voters()))
        gone[-1].cut_power()
        stage.expect_progress(stage.others(gone))
        stage.expect(lambda: len(stage.voters()) >= 2, "a new voter")
    stage.start(gone)


# The network.

def cut_off_leader(stage):
    cut_off(stage, [stage.leader()])


def cut_off_lab(stage):
    cut_off(stage, stage.lab_of(stage.anyone()))


def cut_off_etcd(stage):
    """The minority has the leader and a majority of etcd. It may also have both copies of a slice, so all may wait."""
    minority = [stage.leader(), *stage.voters()][:3]
    stage.links.partition(minority, stage.others(minority))
    with stage.without_majority(minority):
        time.sleep(CUT_OFF_S)
    stage.links.heal()


def split_by_lab(stage):
    labs = {machine.lab: stage.lab_of(machine) for machine in stage.machines}
    stage.links.partition(*labs.values())
    with stage.without_majority(stage.machines):
        time.sleep(CUT_OFF_S)
    stage.links.heal()


def kill_majority(stage):
    """The leader and the other voters are left."""
    minority = [stage.leader(), *stage.voters()][:3]
    for victim in stage.others(minority):
        victim.kill()
    with stage.without_majority(minority):
        time.sleep(CUT_OFF_S)
    stage.start(stage.others(minority))


def survive_blocked(stage, pairs):
    stage.note("blocked", pairs=pairs)
    stage.links.block(pairs)
    stage.expect_progress()
    stage.linger(1, 3)
    stage.expect_progress()
    stage.links.heal()


def deafen_leader(stage):
    leader = stage.leader()
    survive_blocked(stage, [(other, leader) for other in stage.others([leader])])


def mute_anyone(stage):
    victim = stage.anyone()
    survive_blocked(stage, [(victim, other) for other in stage.others([victim])])


def cut_link_between_workers(stage):
    """The leader still hears from both."""
    survive_blocked(stage, [tuple(stage.random.sample(stage.others([stage.leader()]), 2))])


def cut_link_to_leader(stage):
    survive_blocked(stage, [(stage.leader(), stage.random.choice(stage.voters()))])


def flap(stage):
    for _ in range(8):
        side = stage.random.sample(stage.machines, stage.random.randint(1, 3))
        stage.links.partition(side, stage.others(side))
        stage.linger(0.1, 1.3)
        stage.links.heal()
        stage.linger(0, 0.4)


def lose_packets(stage):
    stage.links.block(itertools.permutations(stage.machines, 2), loss_percent=10)
    stage.linger(3, 5)
    stage.links.heal()


# Disks.

@contextlib.contextmanager
def backups(stage, machines):
    """Yields a function that puts a machine's disk back as it was, many commits and an epoch or more ago."""
    for machine in machines:
        machine.back_up(stage.scratch / machine.name)
    kill_leader(stage)
    stage.expect_health()
    yield lambda machine: machine.restore(stage.scratch / machine.name)
    for machine in machines:
        shutil.rmtree(stage.scratch / machine.name)


def return_on_old_disk(stage):
    victim = stage.random.choice([stage.leader(), *stage.voters()])
    with backups(stage, [victim]) as restore:
        victim.kill()
        restore(victim)
        victim.start()


def return_on_empty_disk(stage):
    victim = stage.anyone()
    victim.kill()
    victim.erase()
    victim.start()


def damage_files(stage, victim):
    """Flips a bit in, tears or deletes about half of the files."""
    for path in victim.files():
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            size, choice = os.fstat(file.fileno()).st_size, stage.random.random()
            place = stage.random.randrange(size or 1)
            if choice < 0.3 and (byte := os.pread(file.fileno(), 1, place)):
                os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << stage.random.randrange(8)]), place)
            elif choice < 0.4:
                file.truncate(place)
            elif choice < 0.5:
                path.unlink()


def return_on_damaged_disk(stage):
    victim = stage.anyone()
    stage.note("victims", names=[victim])
    victim.kill()
    damage_files(stage, victim)
    victim.start()


def damage_live_disk(stage):
    """Then a restart, so that the server has only what is on its disk."""
    victim = stage.anyone()
    damage_files(stage, victim)
    stage.linger(2, 3)
    survive(stage, [victim], Machine.kill, Machine.start)


def expect_reason(stage, victim, keep_up=lambda: None):
    """Both the victim and the pool say what is wrong."""
    def gave_up():
        keep_up()
        status = stage.status(stage.others([victim])[0])
        entry = next(server for server in status["servers"] if server["name"] == victim.name)
        return entry["state"] != "working" and "disk" in stage.status(victim)["waiting"] and entry["why"]

    stage.note("victims", names=[victim])
    stage.note("reason", why=stage.expect(gave_up, f"{victim} to give up its work and say why"))
    stage.expect_progress(stage.others([victim]))


def fill_disk(stage):
    victim = stage.anyone()
    expect_reason(stage, victim, keep_up=victim.fill_disk)
    victim.kill()
    victim.free_disk()
    victim.start()


def break_disk(stage):
    victim = stage.anyone()
    victim.break_disk()
    expect_reason(stage, victim)
    victim.cut_power()
    victim.start()


# Outages and losses.

def black_out(stage):
    stage.black_out()
    stage.start(stage.machines)


def black_out_during_recovery(stage):
    stage.anyone().cut_power()
    stage.linger(0, 2)
    black_out(stage)


def black_out_while_copies_lag(stage):
    """Only the links to the leader are left. If that comes late in a step, all of it can end but the copying."""
    for _ in range(8):
        stage.expect_progress()
        stage.linger(0, 0.2)
        stage.links.block(itertools.permutations(stage.others([stage.leader()]), 2))
        stage.linger(0.4, 0.6)
        stage.black_out()
        stage.links.heal()
        stage.start(stage.machines)


def black_out_with_old_lab(stage):
    """The largest lab returns on old disks, with one server that missed the newest commits. They are a majority that
    has never heard of those commits, and must not go on until the others are back."""
    lab = max((stage.lab_of(machine) for machine in stage.machines), key=len)
    with backups(stage, lab) as restore:
        laggard = stage.random.choice(stage.others(lab))
        laggard.cut_power()
        stage.expect_progress(stage.others([laggard]))
        stage.black_out()
        for machine in lab:
            restore(machine)
    stage.start([*lab, laggard])
    time.sleep(CUT_OFF_S)
    stage.start(stage.others([*lab, laggard]))


def one_from_each_lab(stage):
    return list({machine.lab: machine for machine in stage.random.sample(stage.machines, len(stage.machines))}.values())


def lose_both_holders_for_a_while(stage):
    """The majority says whom it waits for, unless by luck it holds every slice."""
    victims = one_from_each_lab(stage)
    for harm in (Machine.pause, Machine.kill):
        for victim in victims:
            harm(victim)
    target = stage.pool.step + 20
    stage.expect(lambda: stage.status().get("waiting_for") or stage.pool.step >= target, "the pool to say who it needs")
    awaited = stage.status().get("waiting_for") or []
    stage.note("waiting", victims=victims, awaited=awaited)
    assert set(awaited) <= {victim.name for victim in victims}, f"it waits for {awaited}, but {victims} are away"
    stage.start(victims)


def destroy_both_holders(stage):
    """Two labs each lose a disk at once. The third still has the anchor, from which the lost slices are recomputed."""
    victims = one_from_each_lab(stage)[:2]
    stage.note("victims", names=victims)
    for harm in (Machine.pause, Machine.kill, Machine.erase, Machine.start):
        for victim in victims:
            harm(victim)


GROUPS = {
    "crashes": [kill_worker, kill_leader, cut_voters_power, cut_leaders_power, cut_labs_power, crash_during_recovery,
                terminate],
    "pauses": [pause_worker, pause_leader, pause_leaders_lab, stutter],
    "etcd": [kill_one_etcd, kill_every_etcd, pause_leaders_etcd, lose_voters_in_turn],
    "partitions": [cut_off_leader, cut_off_lab, cut_off_etcd, split_by_lab, kill_majority],
    "links": [deafen_leader, mute_anyone, cut_link_between_workers, cut_link_to_leader, flap, lose_packets],
    "disks": [return_on_old_disk, return_on_empty_disk, return_on_damaged_disk, damage_live_disk, fill_disk,
              break_disk],
    "outages": [black_out, black_out_during_recovery, black_out_with_old_lab],
    "copies": [black_out_while_copies_lag],
    "losses": [lose_both_holders_for_a_while, destroy_both_holders],
}

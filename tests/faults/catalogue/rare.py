"""Faults that take long or need special machines. Only full_campaign.py has them, and `all` leaves them out."""

import contextlib
import shutil
import time

from faults.catalogue import decay, recoveries, stragglers
from faults.catalogue.crashes import kill_leader, survive
from faults.catalogue.network import CUT_OFF_S
from faults.machines import Machine, copy_folder
from faults.sickness import hung_thread

HOUR_S, YEAR_S = 3600, 365 * 86400
SICK_S = 8  # Long enough for the others to give the server work again, if they wrongly think it sound.
LONG_ABSENCE_S = 90


def overlap(stage):
    """For 20 s, faults come without waiting for the last to be repaired. One lab's servers return on old or empty disks."""
    lab, chance = stage.lab_of(stage.anyone()), stage.random
    down, hung = set(), set()
    for machine in lab:
        machine.back_up(stage.scratch / machine.name)
    stage.expect_health()
    end = time.monotonic() + 20
    while time.monotonic() < end:
        machine, choice = stage.anyone(), chance.random()
        if choice < 0.15:
            side = chance.sample(stage.machines, chance.randint(1, 3))
            stage.links.partition(side, stage.others(side))
        elif choice < 0.35:
            stage.links.heal()
        elif len(down) + len(hung) >= 3 or machine in down | hung:
            machine = chance.choice(sorted(down | hung, key=repr))
            if machine in down and machine in lab:
                machine.erase() if chance.random() < 0.3 else machine.restore(stage.scratch / machine.name)
            machine.start() if machine in down else machine.wake()
            down.discard(machine), hung.discard(machine)
        elif choice < 0.55:
            machine.pause(), hung.add(machine)
        else:
            chance.choice([machine.kill, machine.cut_power])(), down.add(machine)
        stage.linger(0, 1.2)
    stage.links.heal()
    stage.start(down)
    for machine in hung:
        machine.wake()
    for machine in lab:
        shutil.rmtree(stage.scratch / machine.name)


def pause_for_long(stage):
    """Longer than recent steps stay."""
    victim = stage.leader()
    victim.pause()
    time.sleep(55)
    victim.wake()


def cut_off_for_long(stage):
    lab = stage.lab_of(stage.leader())
    stage.links.partition(lab, stage.others(lab))
    with stage.without_majority(lab):
        time.sleep(55)
    stage.links.heal()


def pause_everyone(stage):
    for machine in stage.machines:
        machine.pause()
    time.sleep(20)
    for machine in stage.random.sample(stage.machines, len(stage.machines)):
        machine.wake()
        stage.linger(0, 1)


def rest(stage):
    """No fault at all, for long enough that the checker holds the pool to the promises of a healthy one."""
    time.sleep(50)


# Restored machines.

@contextlib.contextmanager
def machine_backups(stage, machines):
    """Like disks.backups, but the credentials, and the notes beside them, go back in time too."""
    def credentials(machine):
        return stage.pool.dir / stage.flag_of(machine, "--credentials")

    def restore(machine):
        machine.restore(stage.scratch / machine.name)
        shutil.rmtree(credentials(machine))
        copy_folder(stage.scratch / f"{machine.name}.credentials", credentials(machine))

    for machine in machines:
        machine.pause()
        copy_folder(credentials(machine), stage.scratch / f"{machine.name}.credentials")
        machine.back_up(stage.scratch / machine.name)
    kill_leader(stage)
    stage.expect_health()
    yield restore
    for machine in machines:
        shutil.rmtree(stage.scratch / machine.name)
        shutil.rmtree(stage.scratch / f"{machine.name}.credentials")


def restore_lab_behind_a_cut(stage):
    """A lab's machines are restored from a backup, and start while they can reach only each other."""
    lab = stage.lab_of(stage.anyone())
    stage.note("victims", names=lab)
    with machine_backups(stage, lab) as restore:
        for harm in (Machine.pause, Machine.kill, restore):
            for machine in lab:
                harm(machine)
    stage.links.partition(lab, stage.others(lab))
    stage.start(lab)
    time.sleep(CUT_OFF_S)
    stage.expect_progress(stage.others(lab))
    stage.links.heal()


def black_out_with_old_machines_in_several_labs(stage):
    """A bare majority commits some steps. After an outage all of it but one witness is restored from backups. So every
    server but the witness is back, and none has heard of those steps. They must wait for the witness."""
    witness = stage.random.choice(max((stage.lab_of(machine) for machine in stage.machines), key=len))
    others = stage.others([witness])
    while len({machine.lab for machine in others[:len(stage.machines) // 2]}) < 2:
        stage.random.shuffle(others)
    old, laggards = others[:len(stage.machines) // 2], others[len(stage.machines) // 2:]
    stage.note("victims", names=old, laggards=laggards, witness=witness)
    with machine_backups(stage, old) as restore:
        for laggard in laggards:
            laggard.cut_power()  # One at a time, so that the rest have every slice.
            stage.expect_progress([witness, *old])
        stage.black_out()
        for machine in old:
            restore(machine)
    stage.start(others)
    time.sleep(2 * CUT_OFF_S)
    witness.start()


def black_out_with_old_machines_and_one_away(stage):
    """A bare majority commits some steps. After an outage one of it stays away, and all but one other are restored from
    backups. The rest may go on or wait, but must keep those steps."""
    absent = stage.leader()
    witness, *others = stage.random.sample(stage.others([absent]), len(stage.machines) - 1)
    old, laggards = others[:len(stage.machines) // 2 - 1], others[len(stage.machines) // 2 - 1:]
    stage.note("victims", names=old, laggards=laggards, witness=witness, absent=absent)
    with machine_backups(stage, old) as restore:
        for laggard in laggards:
            laggard.cut_power()
            stage.expect_progress([witness, absent])
        stage.black_out()
        for machine in old:
            restore(machine)
    stage.start([*others, witness])
    time.sleep(LONG_ABSENCE_S)
    absent.start()


def return_on_old_machines_in_two_labs(stage):
    """The rest stay up, so the pool must go on."""
    first = stage.leader()
    victims = [first, stage.random.choice(stage.others(stage.lab_of(first)))]
    stage.note("victims", names=victims)
    with machine_backups(stage, victims) as restore:
        for harm in (Machine.pause, Machine.kill, restore, Machine.start):
            for victim in victims:
                harm(victim)


# Hung threads and disks.

def outlive(stage, victim, sickness, **details):
    """The rest go on by themselves for as long as the victim is sick."""
    stage.note("victims", names=[victim], **details)
    with sickness:
        stage.expect_progress(stage.others([victim]))
        time.sleep(SICK_S)
        stage.expect_progress(stage.others([victim]))


def hang_thread(stage, victim, name):
    outlive(stage, victim, hung_thread(victim.server.pid, name), thread=name)


def hang_workers_compute_thread(stage):
    hang_thread(stage, stage.worker(), "compute")


def hang_leaders_compute_thread(stage):
    hang_thread(stage, stage.leader(), "compute")


def hang_leaders_planning_thread(stage):
    hang_thread(stage, stage.leader(), "plan")


def hang_any_thread(stage):
    name = stage.random.choice(["store", "metadata", "background", "network", "indexing", "small queries", "wide queries"])
    hang_thread(stage, stage.random.choice([stage.leader(), stage.anyone()]), name)


def hang_leaders_disk(stage):
    victim = stage.leader()
    outlive(stage, victim, stage.sickness[victim].hung_disk())


def hang_disk_again_and_again(stage):
    victim = stage.worker()
    for _ in range(3):
        outlive(stage, victim, stage.sickness[victim].hung_disk())
        stage.expect_health()


def hang_reads(stage):
    """Another server dies meanwhile, so the sick one has to read slices that it backs up."""
    victim = stage.anyone()
    stage.note("victims", names=[victim])
    with stage.sickness[victim].hung_disk(writes=False):
        dead = stage.random.choice(stage.others([victim]))
        dead.kill()
        stage.linger(2, 3)
        dead.start()
        stage.expect_progress(stage.others([victim]))
        time.sleep(SICK_S)
        stage.expect_progress(stage.others([victim]))


# Bad sectors.

def spoil_sectors(stage, victim):
    """About half of the files get a sector that can never be read again."""
    stage.note("victims", names=[victim])
    for path in victim.files():
        with contextlib.suppress(FileNotFoundError):
            if stage.random.random() < 0.5:
                stage.sickness[victim].spoil_sector(path, stage.random.randrange(path.stat().st_size or 1))


def return_with_bad_sectors(stage):
    victim = stage.anyone()
    victim.kill()
    spoil_sectors(stage, victim)
    victim.start()


def get_bad_sectors_while_running(stage):
    """Then another server dies, so the victim has to read slices that it backs up."""
    victim = stage.anyone()
    spoil_sectors(stage, victim)
    survive(stage, [stage.random.choice(stage.others([victim]))], Machine.kill, Machine.start)


# Wrong clocks.

def set_clock_wrong(stage, victim, meanwhile):
    ahead_s = stage.random.choice([-1, 1]) * stage.random.choice([HOUR_S, YEAR_S, 20 * YEAR_S])
    stage.note("victims", names=[victim], ahead_s=ahead_s)
    with stage.sickness[victim].wrong_clock(ahead_s):
        time.sleep(SICK_S)
        meanwhile()
        stage.expect_progress(stage.others([victim]))
        time.sleep(SICK_S)
        stage.expect_progress(stage.others([victim]))


def set_leaders_clock_wrong(stage):
    """A voter restarts meanwhile, so the leader needs new connections."""
    def restart_a_voter():
        voter = stage.random.choice([voter for voter in stage.voters() if voter is not victim])
        voter.kill()
        voter.start()

    victim = stage.leader()
    set_clock_wrong(stage, victim, restart_a_voter)


def restart_with_a_wrong_clock(stage):
    """The server may refuse to run with that clock, and is then started again once the clock is right."""
    def restart():
        victim.kill()
        victim.start()

    victim = stage.anyone()
    set_clock_wrong(stage, victim, restart)
    if not victim.server.alive():
        restart()


# Small disks.

def lower_disk_limit(stage):
    """An owner restarts a server with a limit below what it already stores."""
    victim = stage.random.choice([stage.leader(), stage.anyone()])
    stage.note("victims", names=[victim])
    victim.kill()
    with stage.disk_limit(victim, "20MB"):
        victim.start()
        time.sleep(SICK_S)
        stage.expect_progress(stage.others([victim]))
        victim.kill()
    victim.start()


LONG = [overlap, pause_for_long, cut_off_for_long, pause_everyone, rest]
RARE_GROUPS = {
    "restores": [restore_lab_behind_a_cut, black_out_with_old_machines_in_several_labs,
                 return_on_old_machines_in_two_labs],
    "hangs": [hang_workers_compute_thread, hang_leaders_compute_thread, hang_leaders_planning_thread, hang_any_thread,
              hang_leaders_disk, hang_disk_again_and_again, hang_reads],
    "sectors": [return_with_bad_sectors, get_bad_sectors_while_running],
    "clocks": [set_leaders_clock_wrong, restart_with_a_wrong_clock],
    "limits": [lower_disk_limit],
    "rot": [decay.rot_slices, decay.rot_caches],
    "errors": [decay.fail_syncs, decay.fail_writes, decay.fail_reads, decay.fail_renames_and_deletions],
    "stragglers": [stragglers.kill_beside_a_straggler, stragglers.pause_beside_a_straggler],
    "recoveries": recoveries.FAULTS,
    "absences": [black_out_with_old_machines_and_one_away],
}
NEED_SHIMS = {fault for group in ("hangs", "sectors", "clocks") for fault in RARE_GROUPS[group]}

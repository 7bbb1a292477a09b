"""Old, empty, damaged, full and broken disks."""

import contextlib
import os
import shutil

from faults.catalogue.crashes import kill_leader, survive
from faults.machines import Machine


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
    fill_disk_of(stage, stage.anyone())


def fill_leaders_disk(stage):
    fill_disk_of(stage, stage.leader())


def fill_disk_of(stage, victim):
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

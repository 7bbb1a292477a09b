"""Files that rot under a running server, and disks that give errors for a while. Only full_campaign.py has these."""

import contextlib
import os
import time

from faults.catalogue import outages
from faults.catalogue.crashes import survive
from faults.machines import Machine
from faults.sickness import failing_calls

PAGE_BYTES = 4096
ROUNDS_OF_ROT = 40


def spoil(chance, path, other):
    """Flips bits, zeroes a page, cuts or deletes the file, or gives it one page or all of another."""
    with open(path, "r+b", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        how = chance.choice(["flip", "flip", "zero", "cut", "swap", "page", "delete"])
        page = chance.randrange(size // PAGE_BYTES or 1) * PAGE_BYTES
        if how == "flip":
            for place in (chance.randrange(size or 1) for _ in range(chance.choice([1, 30]))):
                flipped = bytes(byte ^ 1 << chance.randrange(8) for byte in os.pread(file.fileno(), 1, place))
                os.pwrite(file.fileno(), flipped, place)
        elif how == "zero":
            os.pwrite(file.fileno(), bytes(PAGE_BYTES), page)
        elif how == "cut":
            file.truncate(chance.choice([page, chance.randrange(size or 1)]))
        elif how == "swap":
            file.truncate(file.write(other.read_bytes()))
        elif how == "page":
            os.pwrite(file.fileno(), other.read_bytes()[page:page + PAGE_BYTES], page)
        else:
            path.unlink()


def rot(stage, machines, pattern):
    def spoil_one():
        files = [path for machine in machines for path in sorted((machine.dir / "store").glob(pattern))]
        with contextlib.suppress(FileNotFoundError):
            if files:
                spoil(stage.random, *stage.random.choices(files, k=2))
                return True
        return False

    stage.note("victims", names=machines)
    for _ in range(ROUNDS_OF_ROT):
        stage.expect(spoil_one, f"a file like {pattern}")
        time.sleep(0.25)


def rot_slices(stage):
    """Then a restart, so that the server has only what is on its disk."""
    victim = stage.machines[-1]  # Always the same, since a rotten copy counts until somebody reads it.
    rot(stage, [victim], "slices.*")
    survive(stage, [victim], Machine.kill, Machine.start)


def rot_caches(stage):
    """Servers have cache files only if the steps that clients visit do not fit in their --memory."""
    rot(stage, stage.machines, "driftwell-cache-*")


def fail_calls(stage, calls, errors=("EIO", "ENOSPC")):
    """Half of the time all power then fails, which loses whatever the server has wrongly taken for saved."""
    victim, error, every = stage.anyone(), stage.random.choice(errors), stage.random.choice([1, 3])
    log = stage.scratch / "calls"
    with failing_calls(victim.server.pid, calls, error, every, log):
        stage.linger(2, 4)
    stage.note("victims", names=[victim], error=error, every=every, failed_calls=log.read_text().count("(INJECTED)"))
    if stage.random.random() < 0.5:
        stage.expect_progress()
        outages.black_out(stage)


def fail_syncs(stage):
    fail_calls(stage, stage.random.choice(["fsync,fdatasync", "fsync"]))


def fail_writes(stage):
    fail_calls(stage, "pwrite64")


def fail_reads(stage):
    fail_calls(stage, "pread64", ["EIO"])


def fail_renames_and_deletions(stage):
    fail_calls(stage, "/^(rename|unlink|link)")

"""Pools for the tests of what stays on disk, and ways to ask them what they still have."""

import contextlib
import itertools
import json
import re
import shutil
import tempfile
from pathlib import Path

from support.consortium import Consortium
from support.program import driftwell, wait_until


@contextlib.contextmanager
def pool_of(folder, names, *server_flags, names_hosts=False):
    """A Consortium with one server in each lab, all of them enrolled. `names` has a letter for each."""
    with Consortium(folder, list(names[:3])) as labs:
        for name in names:
            invitation = labs.invite(name, *(["--hosts", labs.host(name)] if names_hosts else []))
            labs.start(name, invitation, *server_flags, *(["--found"] if name == names[0] else []))
        labs.wait_for_members(*names)
        yield labs


def get_json(labs, path):
    """From the first server that is up. It asks again for as long as the answer is a refusal that may pass."""
    def attempt():
        for name in labs.servers:
            with contextlib.suppress(OSError):
                answer = labs.request(name, path)
                assert answer.status in (200, 429, 503), f"{path} gave {answer.status}: {answer.body}"
                if answer.status == 200:
                    return json.loads(answer.body)
        return None
    return wait_until(attempt, path)


def status_of(labs):
    return get_json(labs, "/v1/status")


def wait_for_step(labs, step, run=None):
    """Waits until the status shows exactly this step, of the run with that name if one is given."""
    def shown():
        status = status_of(labs)
        return status["step"] == step and run in (None, status["run"]["name"]) and status
    return wait_until(shown, f"step {step}")


def alerts_of_faults(status):
    """Leaves out the lasting mark of a coarse time step, which a small `merger` truly earns as its nuclei meet."""
    return [alert for alert in status["alerts"] if "The time step was first too coarse" not in alert]


def alerts_with(labs, words):
    return [alert for alert in status_of(labs)["alerts"] if words in alert]


def full_servers(labs):
    """Those that the alert about full disks names. It has them in the order in which they joined."""
    alerts = (re.match(r"The disks of (.*) are nearly full", alert) for alert in status_of(labs)["alerts"])
    return {name for alert in alerts if alert for name in alert[1].split(", ")}


def scheduled_steps(labs):
    return [entry["step"] for entry in get_json(labs, "/v1/steps")["kept"] if entry["scheduled"]]


def exported_digest(source, step):
    """Reads every particle of the step from a pool or from its folders."""
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder) / "step.hdf5"
        driftwell("export", "--from", source, "--step", step, "--out", out)
        again = driftwell("evolve", "--ic", out, "--steps", 0, "--out", Path(folder) / "again.hdf5", "--json",
                          "--threads", 1)
    return json.loads(again.stdout)["digest"]


def copy_store(server, copy):
    """A live server deletes files. Any other error is raised, or it would pass for a missing copy."""
    copy.mkdir(parents=True)
    for file in (server.dir / "store").glob("*"):
        if file.name != "spare-room":
            with contextlib.suppress(FileNotFoundError):
                shutil.copyfile(file, copy / file.name)


def survives_loss_of_any(count, servers, steps, evidence=None):
    """Whether each step can be exported from the servers' folders, whichever `count` of them are left out.

    An export checks the particles against the digest that was committed. If one fails, the copied folders are moved to
    `evidence`."""
    with tempfile.TemporaryDirectory() as scratch:
        copies = Path(scratch) / "copies"
        for server in servers:
            copy_store(server, copies / server.name / "store")
        for number, rest in enumerate(itertools.combinations(servers, len(servers) - count)):
            folder = Path(scratch) / str(number)
            (folder / "servers").mkdir(parents=True)
            for server in rest:
                (folder / "servers" / server.name).symlink_to(copies / server.name)
            for step in steps:
                out = folder / f"{step}.hdf5"
                done = driftwell("export", "--from", folder, "--step", step, "--out", out, check=False)
                if done.returncode != 0:
                    print(f"The export of step {step} from {rest} gave {done.returncode}: {done.stderr}")
                    assert done.returncode > 0, "a signal ended the export"
                    if evidence:
                        shutil.move(copies, evidence)
                    return False
    return True


def return_on_empty_disks(servers):
    for server in servers:
        server.kill()
    for server in servers:
        shutil.rmtree(server.dir / "store")
        server.start()


def largest_run(labs):
    """The most particles that `submit` accepts for 1,900 steps."""
    refused = labs.operate("submit", "--ic", "merger:n=900000", "--steps", 1900, check=False)
    needed, room = map(int, re.search(r"at least (\d+) MB of disk space, and the pool has (\d+) MB", refused.stderr).groups())
    return 900000 * room // needed


def lose(labs, lost):
    for name in lost:
        labs.advance(3)
        labs.servers.pop(name).kill()
        labs.operate("remove", name, "--force")
    labs.advance(3)


def submit_largest_run_and_lose(labs, lost):
    labs.operate("submit", "--ic", f"merger:n={largest_run(labs) * 97 // 100}", "--accuracy", 0.01, "--steps", 1900)
    lose(labs, lost)


def restart_with(labs, *flags):
    for server in labs.servers.values():
        server.kill()
    for server in labs.servers.values():
        server.start(*flags)
    labs.wait_for_members(*labs.servers)


@contextlib.contextmanager
def overfilled_pool(folder, names, disk, particles, model="merger", steps=1900):
    """A pool with a run that its disks would not accept any more, like one that an older release has accepted."""
    with pool_of(folder, names) as labs:
        restart_with(labs, "--memory", "70MB")  # So the run waits, and none of its steps is promised room on the large disks.
        labs.operate("submit", "--ic", f"{model}:n={particles}", "--accuracy", 0.01, "--steps", steps)
        restart_with(labs, "--disk", disk)
        yield labs


def read_a_shown_step(labs):
    step = status_of(labs)["step"]
    wait_until(lambda: status_of(labs)["oldest"] > step, "the step to leave the disks", 30)
    return labs.request("a", f"/v1/steps/{step}")

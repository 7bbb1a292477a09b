"""The operator's and the researchers' part of the day. It leaves its records in the folder of logs, for report.py."""

import contextlib
import json
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from day import long_day
from day.plan import Plan, read_start
from pool_client import Connection, Pool, PoolError
from researchers import Load

SEEDS = 3
# Commits are followed on several servers at once, so that a fault of one does not look like a gap.
FOLLOWED_SERVERS = 4
START_UP_LIMIT_S = 900


def prepare(program, plan, folder):
    """Writes the plan, the pool's keys and the labs' invitations into a new folder."""
    folder.mkdir(parents=True)
    plan.save(folder)
    labs = plan.first_of_each_lab()
    seeds = [f"--seed={server.name}={server.address}" for server in list(labs.values())[:SEEDS]]
    subprocess.run([program, "found", "--pool", folder / "pool", *seeds], check=True, stdout=subprocess.DEVNULL)
    for lab in labs:
        # Labs that share a host, and guests that come later, are trusted only at hosts that their invitations name.
        hosts = {server.address.rpartition(":")[0] for server in plan.machines if server.lab == lab}
        subprocess.run([program, "invite", "--pool", folder / "pool", "--lab", lab, "--servers", "1000",
                        "--hosts", ",".join(sorted(hosts)),
                        "--out", folder / f"{lab}.invitation"], check=True, stdout=subprocess.DEVNULL)


class CommitRecorder:
    """While it is entered, writes each commit to a file, with the time at which a server first showed it."""

    def __init__(self, pool, run, path):
        self._history = f"runs/{run}/history"  # The default run is another until this one has a step.
        self.newest = -1
        self.disagreements = []
        self._pool = pool
        self._path = path
        self._digests = {}
        self._lock = threading.Lock()
        self._began = time.time()

    def __enter__(self):
        self._file = open(self._path, "w")
        for index in range(FOLLOWED_SERVERS):
            server = index * len(self._pool.urls) // FOLLOWED_SERVERS
            threading.Thread(target=self._follow, args=(server,), daemon=True).start()
        return self

    def __exit__(self, *_):
        with self._lock:
            self._file.close()

    def _follow(self, server):
        connection = Connection(self._pool, server=server)
        next_step = 0
        while not self._file.closed:
            try:
                history = connection.json(self._history, {"from": next_step, "wait": 2}, patience_s=0, timeout_s=4)
            except PoolError:
                time.sleep(0.2)
                continue
            now = time.time()
            for commit in history["commits"]:
                self._note(commit | dict(at=round(now, 3), wall_s=round(now - self._began, 3)))
                next_step = commit["step"] + 1
            if not history["commits"]:
                connection.move()
                time.sleep(0.05)

    def _note(self, commit):
        with self._lock:
            step = commit["step"]
            if step not in self._digests and not self._file.closed:
                print(json.dumps(commit), file=self._file, flush=True)
            if self._digests.setdefault(step, commit["digest"]) != commit["digest"]:
                self.disagreements.append(step)
            self.newest = max(self.newest, step)


def wait_until(condition, what):
    deadline = time.monotonic() + START_UP_LIMIT_S
    while not condition():
        if time.monotonic() > deadline:
            raise PoolError(f"Gave up waiting for {what} after {START_UP_LIMIT_S} s")
        time.sleep(0.5)


def wait_for_servers(pool, plan):
    def have_joined():
        try:
            servers = json.loads(pool.command("status", "--from", pool.folder, "--json"))["servers"]
        except PoolError:
            return False
        pool.urls = [server["url"] for server in servers if server["state"] in ("idle", "working")]
        return len(pool.urls) == len(plan.servers)

    wait_until(have_joined, "all servers to join")


def progress(text):
    print(time.strftime("%H:%M:%S"), text, flush=True)


def pause_runs(pool):
    """A long day has two, and `pause` then wants a name."""
    for run in Connection(pool).json("runs")["runs"]:
        if run["stage"] == "advancing":
            pool.command("pause", "--pool", pool.folder, "--run", run["name"])


def check_answers(pool, folder, scratch):
    try:
        import query_check
        pause_runs(pool)
        return query_check.check_answers(folder, query_check.exporter(pool), scratch)
    except (ImportError, PoolError) as error:
        return dict(answers_not_checked=str(error))


def play(options, starts_day, around_day=contextlib.nullcontext()):
    """If `starts_day` is set, it writes the start file itself when it is ready. Otherwise it waits for that file.

    The context `around_day` is entered at the day's start, and left when its last query has ended.
    """
    plan = Plan.read(options.day)
    options.logs.mkdir(parents=True, exist_ok=True)
    plan.save(options.logs)
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        # Commands may write to the operator's folder, and the day's folder should stay as it was prepared.
        pool = Pool(options.program, shutil.copytree(options.day / "pool", Path(scratch) / "pool"), [])
        wait_for_servers(pool, plan)
        progress(f"All {len(plan.servers)} servers have joined. Submitting {plan.model}")
        answers = Path(scratch) / "answers" if options.check_answers and plan.researchers else None
        result = _run_day(options, plan, pool, answers, starts_day, around_day)
        if answers:
            progress("Checking a sample of the answers")
            result |= check_answers(pool, answers, scratch)
            (options.logs / "result.json").write_text(json.dumps(result, indent=1))


def _run_day(options, plan, pool, answers, starts_day, around_day):
    if plan.is_long:
        long_day.submit_second_run(pool, plan)
    added = pool.command("submit", "--pool", pool.folder, "--ic", plan.model, "--keep-every", plan.keep_every, "--json",
                         *(long_day.snapshot_flags(plan) if plan.is_long else []))
    with CommitRecorder(pool, json.loads(added)["id"], options.logs / "commits.jsonl") as recorder:
        wait_until(lambda: recorder.newest >= plan.warm_up_steps, f"step {plan.warm_up_steps}")
        load = Load(pool, plan.seed, plan.researchers, plan.load, plan.is_busy) if plan.researchers else None
        watch = plan.is_long and long_day.Watch(pool, options.logs / "watch.jsonl", recorder.newest)
        if starts_day:
            options.start_file.write_text(str(time.time() + 1))
        progress(f"Ready at step {recorder.newest}. The day starts at the time in {options.start_file}")
        refreshed = time.monotonic()
        while not (start := read_start(options.start_file)):
            time.sleep(0.05)
            if load and time.monotonic() > refreshed + 10:
                load.survey.refresh()
                refreshed = time.monotonic()
        time.sleep(max(0, start - time.time()))

        result = dict(start=start, client_late_s=round(time.time() - start, 1))
        with around_day, watch.running() if watch else contextlib.nullcontext():
            if load:
                result["queries"] = load.play(start + plan.seconds - time.time(), answers_folder=answers)
                load.write_log(options.logs / "queries.tsv")
            time.sleep(max(0, start + plan.seconds - time.time()))
        result["disagreements"] = recorder.disagreements
    (options.logs / "result.json").write_text(json.dumps(result, indent=1))
    progress(f"The day is over, at step {recorder.newest}")
    with contextlib.suppress(PoolError):
        (options.logs / "status.json").write_bytes(Connection(pool).fetch("status", patience_s=10)[1])
    return result

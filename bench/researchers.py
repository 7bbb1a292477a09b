"""Plays the researchers of the working day against a live pool, and sums up how long they waited.

Each researcher is a thread that asks, waits for the answer, thinks, and asks again. It needs only the standard library.
"""

import collections
import dataclasses
import json
import math
import random
import threading
import time
from pathlib import Path

import busy_day
from pool_client import NETWORK_ERRORS, Connection, PoolError, target
from query_mix import MIX, SMALL_CUTOUT, QueryMaker, Survey

RESEARCHERS = 200
MEAN_THINK_S = 10
MAX_VISIT_QUERIES = 40
KEPT_VISIT_SHARE = 0.2
PATIENCE_S = 30
LAST_TRY_S = 5  # A try that begins just before the patience ends still gets this long.
# After this long without a word about a query that should be quick, a researcher tries another server.
QUICK_TIMEOUT_S = 10
QUICK_KINDS = {"cutout", "ids", "status", "history"}
# The API promises that a step can be asked for by number for this long after an answer about it.
STEP_PROMISE_S = 30
BURST_SHARE = 0.75
BURST_S = 5
# Of every 50 researchers, one reads slowly and one hangs up on half of the queries.
ODD_HABIT_EVERY = 50
SLOW_BYTES_PER_S = 250_000
SURVEY_EVERY_S = 10

UNREACHABLE = 0  # In place of an HTTP status: the server was down or silent, or the answer was cut off.
GROUPS = {"small": ("cutout", "ids"), "wide": ("profile", "histogram", "picture", "burst picture")}


@dataclasses.dataclass
class Outcome:
    kind: str
    started: float  # Unix time.
    latency_s: float = 0  # From the first try to the last byte.
    first_status: int = None
    status: int = UNREACHABLE
    tries: int = 0
    step: int = None
    count: int = None
    size: int = 0
    error: str = None
    first_url: str = None
    asked_step: str = None
    first_error: str = None
    latest_at: float = None  # If it was answered about `latest`: the Unix time of that try.


Answer = collections.namedtuple("Answer", "outcome headers body")  # The body is None if there was no answer.


class AnswerSample:
    """Saves some answers for query_check.py. They are about one latest and one kept step, which it pins."""

    MAX_OF_A_KIND = 4
    MAX_BODY_BYTES = 9 << 20  # Of a larger answer, only the number of particles is saved.

    def __init__(self, pool, folder, moments):
        self._pool = pool
        self._folder = Path(folder)
        self._folder.mkdir(parents=True, exist_ok=True)
        self._moments = dict(zip(("latest", "kept"), moments))
        self._lock = threading.Lock()
        self._steps = set()
        self._counts = collections.Counter()
        self._saved = []

    def visit_began(self, visit_kind, step):
        with self._lock:
            if time.monotonic() < self._moments.get(visit_kind, math.inf):
                return
            del self._moments[visit_kind]
            self._steps.add(step)
        threading.Thread(target=self._pin, args=(visit_kind, step), daemon=True).start()

    def _pin(self, visit_kind, step):
        try:
            Connection(self._pool).fetch(f"steps/{step}/pin", dict(seconds=3600), b"", patience_s=20)
        except PoolError:
            with self._lock:
                self._steps.discard(step)
                self._moments[visit_kind] = 0

    def wants(self, query, step):
        if query.kind == "tracks":
            return self._counts["tracks", None] < self.MAX_OF_A_KIND and bool(self._steps)
        # No single answer is the right one for `centres`.
        return (query.about_step and query.kind != "centres" and step in self._steps
                and self._counts[query.kind, step] < self.MAX_OF_A_KIND)

    def save(self, query, outcome, body):
        with self._lock:
            steps = [outcome.step]
            if query.kind == "tracks":
                steps = sorted(self._steps.intersection(json.loads(body)["steps"]))
            if not steps:
                return
            self._counts[query.kind, outcome.step if query.about_step else None] += 1
            name = f"answer-{len(self._saved)}" if body else None
            self._saved.append(dict(kind=query.kind, steps=steps, parameters=query.parameters, ids=query.ids,
                                    count=outcome.count, file=name))
        if name:
            (self._folder / name).write_bytes(body)

    def close(self):
        with self._lock:
            pinned = [answer | {"steps": sorted(self._steps.intersection(answer["steps"]))} for answer in self._saved]
        (self._folder / "answers.json").write_text(json.dumps(pinned))


class Researcher:
    def __init__(self, load, token, seed, habit=None):
        self._load = load
        self._random = random.Random(seed)
        self._maker = QueryMaker(load.survey, random.Random(f"{seed} queries"))
        self._connection = Connection(load.pool, token, self._random.randrange(len(load.pool.urls)))
        self._habit = habit
        self._step = "latest"
        self._step_seen_at = -math.inf

    def work(self):
        while True:
            older = [step for step in self._load.survey.kept if step < self._load.survey.latest]
            visits_kept_step = self._random.random() < KEPT_VISIT_SHARE and older
            self._step = self._random.choice(older) if visits_kept_step else "latest"
            self._step_seen_at = -math.inf
            for _ in range(self._random.randint(1, MAX_VISIT_QUERIES)):
                think_s = self._random.expovariate(self._load.multiplier / MEAN_THINK_S)
                if not self._load.sleep_until(time.monotonic() + think_s):
                    self._connection.close()
                    return
                self._ask(self._maker.draw(self._step))

    def join_burst(self, moment):
        if self._load.sleep_until(moment):
            self._ask(self._maker.draw("latest", "picture"), "burst picture")
        self._connection.close()

    def ask_and_read(self, query, is_recorded=True):
        """For a query whose route names its step, and whose answer decides what is asked next."""
        outcome = Outcome(query.kind, time.time())
        start = time.monotonic()
        headers, body = self._try_until(start + PATIENCE_S, query, outcome, keeps_body=True)
        outcome.latency_s = time.monotonic() - start
        if is_recorded:
            self._load.outcomes.append(outcome)
        return Answer(outcome, headers, body)

    def _ask(self, query, kind=None):
        if self._habit == "hang-up" and self._random.random() < 0.5:
            return self._hang_up(query)
        sample = self._load.sample
        is_saved = bool(sample) and self._habit is None and sample.wants(query, self._step)
        if is_saved and query.kind == "picture":
            query.parameters["format"] = "npz"  # The same work, but numbers can be checked exactly and colours cannot.

        outcome = Outcome(kind or query.kind, time.time())
        start = time.monotonic()
        _, body = self._try_until(start + PATIENCE_S, query, outcome, is_saved)
        outcome.latency_s = time.monotonic() - start
        if outcome.status == 200:
            self._note_answer(query, outcome, is_visit=kind is None)
            if is_saved:
                sample.save(query, outcome, body)
        if self._habit == "slow reader":
            outcome.kind = self._habit
        self._load.outcomes.append(outcome)

    def _target(self, query):
        return target(f"steps/{self._step}/{query.route}" if query.about_step else query.route, query.parameters)

    def _hang_up(self, query):
        self._load.outcomes.append(Outcome("hang-up", time.time(), tries=1))
        try:
            self._connection.send(self._target(query), query.body(), self._random.uniform(0.01, 0.5)).close()
        except NETWORK_ERRORS:
            pass
        self._connection.close()

    def _try_until(self, deadline, query, outcome, keeps_body):
        while (left_s := deadline - time.monotonic()) > 0:
            promise_holds = time.monotonic() - self._step_seen_at < STEP_PROMISE_S
            timeout_s = min(left_s, QUICK_TIMEOUT_S) if query.kind in QUICK_KINDS else left_s
            headers, body = self._try_once(query, outcome, max(timeout_s, LAST_TRY_S), keeps_body)
            if outcome.status == 410 and query.about_step and self._step != "latest":
                self._step = "latest"
                self._step_seen_at = -math.inf
                if not promise_holds:
                    continue  # The researcher thought for too long, which is not the pool's fault.
            if outcome.first_status is None:
                outcome.first_status, outcome.first_error = outcome.status, outcome.error
            if outcome.status in (200, 400, 413):
                return headers, body
            pause_s = float(headers.get("Retry-After", 1 if outcome.status == 429 else 0.1))
            if outcome.status != 429:
                self._connection.move(self._random.randrange(1, max(2, len(self._load.pool.urls))))
                pause_s = min(pause_s, 0.1 * (outcome.tries - 1))
            time.sleep(max(0, min(pause_s, deadline - time.monotonic())))
        return {}, None

    def _try_once(self, query, outcome, timeout_s, keeps_body):
        outcome.tries += 1
        outcome.first_url = outcome.first_url or self._connection.url
        outcome.asked_step = self._step
        tried_at = time.time()
        try:
            response = self._connection.send(self._target(query), query.body(), timeout_s)
            headers = response.headers
            if response.status == 200:
                body = self._read(response, outcome, keeps_body)
                outcome.step = int(headers["Driftwell-Step"]) if "Driftwell-Step" in headers else None
                outcome.count = int(headers["Driftwell-Count"]) if "Driftwell-Count" in headers else None
                outcome.error = None
                if query.about_step and self._step == "latest":
                    outcome.latest_at = tried_at
            else:
                body = None
                outcome.error = response.read()[:200].decode(errors="replace").strip()
            outcome.status = response.status
            return headers, body
        except NETWORK_ERRORS as error:
            outcome.status = UNREACHABLE
            outcome.error = type(error).__name__
            return {}, None

    def _read(self, response, outcome, keeps_body):
        is_slow = self._habit == "slow reader"
        give_up_at = time.monotonic() + (PATIENCE_S if is_slow else 4 * PATIENCE_S)
        pieces = []
        outcome.size = 0
        while piece := response.read(1 << (15 if is_slow else 18)):
            outcome.size += len(piece)
            keeps_body = keeps_body and outcome.size <= AnswerSample.MAX_BODY_BYTES
            if keeps_body:
                pieces.append(piece)
            if is_slow:
                time.sleep(len(piece) / SLOW_BYTES_PER_S)
            if time.monotonic() > give_up_at:
                raise TimeoutError
        if response.length:
            raise ConnectionError  # The answer ended before its stated length.
        return b"".join(pieces) if keeps_body else None

    def _note_answer(self, query, outcome, is_visit):
        if query.place:
            query.place.learn(query.wanted_count, outcome.count)
            outcome.kind = "cutout" if outcome.count <= SMALL_CUTOUT else "large cutout"
        if not query.about_step:
            return
        if self._step == "latest":
            self._load.survey.latest = max(self._load.survey.latest, outcome.step)
        if self._load.sample and is_visit and self._step_seen_at == -math.inf:
            self._load.sample.visit_began("latest" if self._step == "latest" else "kept", outcome.step)
        self._step = outcome.step
        self._step_seen_at = time.monotonic()


class Load:
    """The constructor issues the tokens and looks at the run. `play` then puts the load on the pool, once."""

    def __init__(self, pool, seed, researchers=RESEARCHERS, multiplier=1, is_busy=False):
        self.pool = pool
        self.multiplier = multiplier
        self.sample = None
        self.outcomes = []
        self._seed = seed
        self._random = random.Random(f"{seed} load")
        self._tokens = pool.issue_tokens(researchers)
        self._viewer_tokens, self._script_tokens = (
            pool.issue_tokens(math.ceil(count * researchers / RESEARCHERS) if is_busy else 0)
            for count in (busy_day.VIEWERS, busy_day.SCRIPTS))
        self.survey = Survey(Connection(pool), self._random)
        self._end = 0
        self._lateness_s = []

    def sleep_until(self, moment):
        """Returns whether the load is still on at that moment. If it is not, it returns at once."""
        if moment >= self._end:
            return False
        time.sleep(max(0, moment - time.monotonic()))
        self._lateness_s.append(time.monotonic() - moment)
        return True

    def _keep_surveying(self):
        while self.sleep_until(time.monotonic() + SURVEY_EVERY_S):
            self.survey.refresh()

    def _busy_day_tasks(self):
        for number, token in enumerate(self._viewer_tokens):
            seed = f"{self._seed} viewer {number}"  # The same for all of a page's connections, so they go to one server.
            viewer = busy_day.PageViewer(self, lambda: Researcher(self, token, seed).ask_and_read, random.Random(seed))
            yield from (viewer.watch, viewer.poll)
        for number, token in enumerate(self._script_tokens):
            seed = f"{self._seed} script {number}"
            yield busy_day.Script(self, Researcher(self, token, seed).ask_and_read, random.Random(seed), number).work

    def play(self, seconds, burst=True, answers_folder=None):
        """Returns a summary when every query that was begun within `seconds` has ended."""
        start = time.monotonic()
        cpu_before_s = time.process_time()
        self._end = start + seconds
        burst_start = start + self._random.uniform(0.2, 0.8) * max(0, seconds - BURST_S)
        moments = [start + self._random.uniform(0.05, 0.5) * seconds for _ in range(2)]
        if answers_folder:
            self.sample = AnswerSample(self.pool, answers_folder, moments)

        threads = [threading.Thread(target=self._keep_surveying, daemon=True)]
        for number, token in enumerate(self._tokens):
            habit = {1: "slow reader", 2: "hang-up"}.get(ODD_HABIT_EVERY - number % ODD_HABIT_EVERY)
            researcher = Researcher(self, token, f"{self._seed} researcher {number}", habit)
            threads.append(threading.Thread(target=researcher.work, daemon=True))
        # The burst comes on time even from those who are waiting for another answer, as from a second window.
        for number, token in enumerate(self._tokens[:round(BURST_SHARE * len(self._tokens))] if burst else []):
            researcher = Researcher(self, token, f"{self._seed} burst {number}")
            moment = burst_start + self._random.uniform(0, BURST_S)
            threads.append(threading.Thread(target=researcher.join_burst, args=(moment,), daemon=True))
        threads += [threading.Thread(target=task, daemon=True) for task in self._busy_day_tasks()]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        time.sleep(max(0, self._end - time.monotonic()))
        if self.sample:
            self.sample.close()

        return summarise(self.outcomes, seconds) | dict(
            client_cores=round((time.process_time() - cpu_before_s) / (time.monotonic() - start), 2),
            client_late_p99_ms=round(1000 * percentile(sorted(self._lateness_s) or [0], 99), 1))

    def write_log(self, path):
        with open(path, "w") as log:
            for each in sorted(self.outcomes, key=lambda outcome: outcome.started):
                print(f"{each.started:.3f}", each.kind.replace(" ", "_"), each.status, each.step,
                      f"{each.latency_s:.4f}", each.first_status, each.tries, each.count, each.size, each.first_url,
                      each.asked_step, " ".join(str(each.first_error).split()), sep="\t", file=log)


def percentile(ordered, percent):
    return ordered[max(math.ceil(percent / 100 * len(ordered)), 1) - 1]


def summarise_kind(outcomes):
    """A percentile is None if it falls on a query that was never answered."""
    times = sorted(each.latency_s if each.status == 200 else math.inf for each in outcomes)
    row = dict(sent=len(outcomes),
               refused=sum(each.first_status not in (200, UNREACHABLE) for each in outcomes),
               unreachable=sum(each.first_status == UNREACHABLE for each in outcomes),
               unanswered=times.count(math.inf))
    for percent in (50, 90, 99, 100):
        time_s = percentile(times, percent)
        row[f"p{percent}_ms"] = round(1000 * time_s) if time_s < math.inf else None
    return row


def summarise(outcomes, seconds):
    """Slow readers and those who hang up choose their own waits, so they are left out.

    The busy day's extra queries have rows of their own, and do not count among "all".
    """
    kinds = [*MIX, "burst picture"]
    groups = {kind: (kind,) for kind in kinds} | GROUPS | {"all": kinds}
    groups |= {kind: (kind,) for kind in busy_day.KINDS}
    members = {name: [each for each in outcomes if each.kind in group] for name, group in groups.items()}
    answered = [each for each in members["all"] if each.status == 200]
    errors = collections.Counter(f"{each.status} {each.error}" for each in outcomes
                                 if each.status != 200 and each.kind in kinds + busy_day.KINDS)
    return dict(kinds={name: summarise_kind(group) for name, group in members.items() if group},
                answered_per_s=round(len(answered) / seconds, 1),
                megabytes_per_s=round(sum(each.size for each in outcomes) / seconds / 1e6, 1),
                steps_visited=len({each.step for each in answered} - {None}),
                latest_answers=[(round(each.latest_at, 3), each.step) for each in answered if each.latest_at],
                commonest_errors=dict(errors.most_common(3)))


def print_summary(summary):
    print(f"{'':14}{'':>6}{'at the first try':>21}{'never':>10}{'milliseconds from the first try':>36}")
    print(f"{'query':14}{'sent':>6}{'refused':>9}{'unreachable':>12}{'answered':>10}"
          f"{'median':>9}{'90%':>9}{'99%':>9}{'slowest':>9}")
    for kind, row in summary["kinds"].items():
        times = (row[f"p{percent}_ms"] for percent in (50, 90, 99, 100))
        print(f"{kind:14}{row['sent']:6}{row['refused']:9}{row['unreachable']:12}{row['unanswered']:10}"
              + "".join(f"{'never' if time_ms is None else time_ms:>9}" for time_ms in times))
    for error, count in summary["commonest_errors"].items():
        print(f"{count} queries ended with {error}")
    print(f"{summary['answered_per_s']} answers and {summary['megabytes_per_s']} MB a second, about "
          f"{summary['steps_visited']} steps. The client used {summary['client_cores']} cores, and sent 99% of its "
          f"queries within {summary['client_late_p99_ms']} ms of their time.")

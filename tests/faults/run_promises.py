"""The promises about several runs, and about what stays on disk, as checks on the Runs of a record. As in promises.py,
each yields None for each thing that held, and otherwise a complaint."""

import collections
import concurrent.futures
import math
import os
import re

from faults import disks
from faults.history import MANAGEMENT_KINDS, asked_step
from faults.promises import REFUSALS, denial, describe, machines_in

BAD_INPUT = 2  # The exit status.
LOSS_ALERT = re.compile(r"(.*?) ?step \d+ of run \S+ is lost", re.IGNORECASE)
HOPELESS_ALERT = re.compile(r"of run (\S+) .*Only the return of a disk can help")
# Steps of these kinds are repaired from their commit on. A pinned one may have lost a copy long before its pin.
ALWAYS_REPAIRED = {"Kept", "First", "Checkpoint"}

PINS_ON_DISKS = "a confirmed pin is on the disks, less any one machine"
KEPT_ON_DISKS = "after repair or remove, each kept step is on the disks, less any one machine"
TRUE_ALERTS = "no alert calls a step lost unless two disks were"
REPLACEMENTS = "a run is replaced only after the new one has computed a step"
PINS_STAY = "a pinned step stays until it is released"
SLOW_LINKS = "the pool works through a slow link"

Pin = collections.namedtuple("Pin", "run step asked_at confirmed_at ends_at")


def last_before(history, name, time):
    """The time of the last such event."""
    return max((event["at"] for event in history.events(name) if event["at"] < time), default=-math.inf)


def pins(runs, *kinds):
    """The pins that requests of these kinds were granted. Any release of a step's number ends them."""
    releases = collections.defaultdict(list)
    for _, exchange in runs.asked("unpin"):
        releases[asked_step(exchange)].append(exchange["sent"])
    for run, exchange in runs.asked(*kinds):
        if exchange["status"] in (200, 202):
            step, seconds = asked_step(exchange), int(exchange["path"].rpartition("seconds=")[2])
            yield Pin(run, step, exchange["sent"], exchange["got"], min([exchange["sent"] + seconds, *releases[step]]))


def shares(run, pin):
    """Whether the pin is on a step of this run, under whichever run's name it was asked for."""
    return run.origin_of(pin.step) is pin.run.origin_of(pin.step)


def is_kept(runs, run, step, time):
    return step <= run.history.shown.newest_at(time) and (step % runs.keep_every == 0 or step == run.first_step)


def living(runs, time):
    return [run for run in runs if run.submitted_at < time < run.may_go_at and not run.fails]


def kept_steps(runs, time):
    return {(run, step) for run in living(runs, time) for step in range(run.history.shown.newest_at(time) + 1)
            if is_kept(runs, run, step, time)}


def pinned_steps(runs, time, *kinds, asked_after=-math.inf):
    return {(run, pin.step) for pin in pins(runs, *kinds) for run in living(runs, time)
            if asked_after < pin.asked_at and pin.confirmed_at < time < pin.ends_at and shares(run, pin)}


def questions_about_steps(runs):
    """(run, exchange, step) for each request for a step by its number, while its run had to exist."""
    return [(run, exchange, step) for run, exchange in runs.asked()
            if (step := asked_step(exchange)) is not None and run.must_exist_for(exchange)
            and exchange["kind"] not in ("progress", "unpin")]


def runs_exist_until_deleted(runs):
    for run, exchange in runs.asked("status", "steps"):
        if run.must_exist_for(exchange):
            yield denial(exchange)


def answers_name_their_run(runs):
    for run, exchange in runs.asked():
        if exchange["status"] in (200, 202):
            yield None if exchange["named_run"] == run.name else f"{describe(exchange)} names {exchange['named_run']}"


def listed_digests_match(runs):
    for exchange, run, step, digest in runs.digests():
        wanted = run.truth[step]["digest"]
        yield None if digest == wanted else f"{describe(exchange)}: step {step} of {run.name} is {digest}, not {wanted}"


def kept_steps_stay(runs):
    for run, exchange, step in questions_about_steps(runs):
        if is_kept(runs, run, step, exchange["sent"]):
            yield denial(exchange)


def branches_outlive_their_parents(runs):
    for run, exchange, step in questions_about_steps(runs):
        if step < run.first_step and step % runs.keep_every == 0 and run.parent.gone_at < exchange["sent"]:
            yield denial(exchange)


def pinned_steps_stay(runs, kind):
    by_step = collections.defaultdict(list)
    for pin in pins(runs, kind):
        by_step[pin.step].append(pin)
    for run, exchange, step in questions_about_steps(runs):
        if any(pin.confirmed_at < exchange["sent"] and exchange["got"] < pin.ends_at and shares(run, pin)
               for pin in by_step[step]):
            yield denial(exchange)


def replays_succeed(runs):
    for _, exchange in runs.asked("replay", "progress"):
        if (answer := exchange.get("answer")) and answer["steps"] > 0 and answer["stage"] != "computing":
            yield None if answer["stage"] == "ready" else f"{describe(exchange)} failed: {answer['failure']}"


def lists_of_runs(runs):
    return [exchange for exchange in runs.history.exchanges if exchange["kind"] == "runs" and "answer" in exchange]


def lists_are_sound(runs):
    for exchange in lists_of_runs(runs):
        names = [run["name"] for run in exchange["answer"]]
        wrong = [run["name"] for run in exchange["answer"] if names.count(run["name"]) > 1
                 or run["last_step"] is not None and (run["step"] or 0) > run["last_step"]]
        yield f"{describe(exchange)} is wrong about {wrong}" if wrong else None


def defaults_are_right(runs):
    for exchange in lists_of_runs(runs):
        wanted = [run["name"] for run in exchange["answer"] if not run["submitter"] and run["step"] is not None][-1:]
        found = [run["name"] for run in exchange["answer"] if run["default"]]
        yield None if found == wanted else f"{describe(exchange)} has {found} as the default, not {wanted}"


def replacements_compute_first(runs):
    """A list that has the new run and not the old one must show a step that the new one has computed."""
    for exchange in lists_of_runs(runs):
        listed = {entry["name"]: entry for entry in exchange["answer"]}
        for new in (run for run in runs if run.replaces and run.name in listed):
            old, step = new.replaces, listed[new.name]["step"]
            if not new.fails or exchange["got"] < old.may_go_at:
                is_safe = old.name in listed or (step or 0) > new.first_step
                yield None if is_safe else f"{describe(exchange)} lacks {old.name}, and {new.name} is at step {step}"


def valid_requests_are_accepted(runs):
    """A repeated command may find that it has taken effect, and `remove` may refuse while another server is away."""
    for command in runs.history.events("command"):
        if command["attempt"] == 1 and command["arguments"][0] != "remove":
            yield f"{command['arguments']} was refused: {command['said']}" if command["status"] == BAD_INPUT else None
    for exchange in runs.history.exchanges:
        if exchange["kind"] in MANAGEMENT_KINDS:
            is_fine = exchange["status"] in {0, 200, 202, 204, *REFUSALS} and "malformed" not in exchange
            yield None if is_fine else f"{describe(exchange)} got {exchange['status']}: {exchange.get('error')}"


def loss_alerts_are_true(runs):
    """Only a failing replacement is uploaded. The others come from built-in models, and can always be recomputed."""
    history, uploads = runs.history, {run.name for run in runs if run.fails}
    for _, exchange in runs.asked("status"):
        for alert in exchange.get("answer", {}).get("alerts") or []:
            if (hopeless := HOPELESS_ALERT.search(alert)) and hopeless[1] not in uploads:
                yield f"{describe(exchange)}: {alert}"
            elif claim := LOSS_ALERT.match(alert):
                since = last_before(history, "repair finished", exchange["sent"]) if claim[1] in ALWAYS_REPAIRED else 0
                lost = {event["name"] for event in history.events("disk lost") if since < event["at"] < exchange["got"]}
                yield None if len(lost) >= 2 else f"{describe(exchange)}, with only {lost or 'no disk'} lost: {alert}"


def slow_links_carried_traffic(runs):
    """That the pool went on is judged with every fault. This shows that the link was really in its way."""
    for end in runs.history.events("fast link"):
        yield None if end["slowed_bytes"] > 0 else f"no packet passed through the link that was slow until {end['at']}"


def final_exchanges(runs):
    for start in runs.history.events("final reading"):
        yield start["at"], [exchange for exchange in runs.history.exchanges
                            if exchange["sent"] > start["at"] and exchange["status"] == 200]


def only_deleted_runs_are_gone(runs):
    for time, exchanges in final_exchanges(runs):
        wanted = {run.name for run in living(runs, time)}
        for exchange in (exchange for exchange in exchanges if exchange["kind"] == "runs"):
            names = {listed["name"] for listed in exchange["answer"]}
            yield None if names == wanted else f"{describe(exchange)} lists {sorted(names)}, not {sorted(wanted)}"


def promised_steps_can_be_read(runs):
    """Whatever was lost must be back by now, although nobody has asked for that. check.py judges the particles."""
    for time, exchanges in final_exchanges(runs):
        read = {(exchange["run"], exchange["step"]) for exchange in exchanges if exchange["kind"] == "everything"}
        recorded = {(exchange["run"], step) for exchange in exchanges if exchange["kind"] == "record"
                    for step, _ in exchange["answer"]["digests"]}
        last_steps = {(run, run.history.last_step) for run in living(runs, time) if run is not runs.main}
        for run, step in kept_steps(runs, time) | pinned_steps(runs, time, "pin", "replay") | last_steps:
            is_back = (run.name, step) in read and (run.name, step) in recorded
            yield None if is_back else f"step {step} of run {run.name}, or its digest, could not be read in the end"


def owed_by_disks(runs, time):
    """Maps promises to the (run, step) pairs that must have two copies at that time. A lost disk excuses a step until
    the pool says that repair has finished, or confirms a new pin on it. A removed server's disk excuses nothing."""
    lost_at = last_before(runs.history, "disk lost", time)
    is_repaired = lost_at <= last_before(runs.history, "repair finished", time)
    # A replayed step is stored under other numbers, so only queries can check it.
    replayed = {asked_step(exchange) for _, exchange in runs.asked("replay")}
    pinned = pinned_steps(runs, time, "pin", asked_after=-math.inf if is_repaired else lost_at)
    return {PINS_ON_DISKS: {(run, step) for run, step in pinned if step not in replayed},
            KEPT_ON_DISKS: kept_steps(runs, time) if is_repaired else set()}


def steps_on_disks(runs):
    return {pair for event in runs.history.events("disks") for pairs in owed_by_disks(runs, event["at"]).values()
            for pair in pairs}


def judge_disks(folder, owed):
    """`owed` has (promise, what, step, particles, physics) for each step."""
    machines = [[disks.Disk(server) for server in servers] for servers in machines_in(folder)]
    verdicts = []
    for promise, what, step, particles, physics in owed:
        holdings = [[disk.slices(step, physics) for disk in machine] for machine in machines]
        without_each = ([slices for held in holdings if held is not absent for slices in held] for absent in holdings)
        is_safe = all(disks.holds_whole(rest, particles) for rest in without_each)
        verdicts.append((promise, None if is_safe else f"{what} has fewer than two copies in {folder}"))
    return verdicts


def disks_hold_what_is_owed(runs):
    with concurrent.futures.ProcessPoolExecutor(min(4, len(os.sched_getaffinity(0)))) as executor:
        futures = []
        for event in runs.history.events("disks"):
            owed = {(promise, run.origin_of(step), step): (promise, f"step {step} of run {run.name}", step,
                                                           *runs.particles[run, step])
                    for promise, pairs in owed_by_disks(runs, event["at"]).items() for run, step in pairs}
            futures.append(executor.submit(judge_disks, runs.history.folder / event["folder"], list(owed.values())))
        return [verdict for future in futures for verdict in future.result()]


def judge(runs):
    """Maps each promise to its verdicts."""
    on_disks = disks_hold_what_is_owed(runs)
    return {
        "4: every digest in a list or a record is that of evolve": listed_digests_match(runs),
        "every answer names the run asked for": answers_name_their_run(runs),
        "a run exists until it is deleted or replaced": runs_exist_until_deleted(runs),
        "a list has each run once, and none beyond its last step": lists_are_sound(runs),
        "the default run is the operator's newest that has a step": defaults_are_right(runs),
        REPLACEMENTS: replacements_compute_first(runs),
        "a branch keeps its earlier steps when its parent goes": branches_outlive_their_parents(runs),
        "a kept step stays": kept_steps_stay(runs),
        PINS_STAY: pinned_steps_stay(runs, "pin"),
        "a replayed step stays until it is released": pinned_steps_stay(runs, "replay"),
        "a replay succeeds": replays_succeed(runs),
        "a valid command or request is not refused as bad input": valid_requests_are_accepted(runs),
        "in the end, just the deleted runs are gone": only_deleted_runs_are_gone(runs),
        "in the end, every promised step can be read, also if it was lost": promised_steps_can_be_read(runs),
        TRUE_ALERTS: loss_alerts_are_true(runs),
        SLOW_LINKS: slow_links_carried_traffic(runs),
        **{promise: [verdict for its_promise, verdict in on_disks if its_promise == promise]
           for promise in (PINS_ON_DISKS, KEPT_ON_DISKS)},
    }


def not_called_for(history):
    """The promises that this record need not test. A lost step may be back before any client sees its alert."""
    left_out = history.events("operator")[0].get("leaves_out", [])
    return {TRUE_ALERTS, *left_out} | (set() if history.events("slow link") else {SLOW_LINKS})

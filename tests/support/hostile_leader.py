"""A hostile member that takes the lead, and has every server commit what it likes."""

import contextlib
import hashlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from cryptography.hazmat.primitives import serialization

from support.consortium import HTTP_PORT, PEER_PORT
from support.hostile import (HONEST, HOSTILE, KEEP_EVERY, HostileMember, links_to, mint_credentials, pb, server_id,
                             sign_enrolment)
from support.program import wait_until

NEXT_EPOCH = 1 << 24
SUSPICION_TIMEOUT_MS = 8000
INVENTED_RUN = 77


class HostileLeader:
    """Change `config`, or `run`, which is the first run in it, and then call `commit`."""

    def __init__(self, links):
        self.links = links
        first = next(iter(links))
        answers = wait_until(lambda: links[first].poll(first, kind="PRE_VOTE"), "the answer to a pre-vote")
        self.config, self.epoch = answers.config, answers.servers[0].promised
        self.run = self.config.runs[0]
        self.take_over()

    def take_over(self):
        """Wins a new epoch, and opens it. `commits` are then those of the run, and `end` is the step after them."""
        def prepare(name):
            answers = self.links[name].poll(
                name, kind="PREPARE", epoch=self.epoch, pre_voted=True, suspicion_timeout_ms=SUSPICION_TIMEOUT_MS,
                holds=[{"run": self.run.id, "stride": KEEP_EVERY}], config_epoch=2**63, history_ends={self.run.id: 0})
            return answers if answers and answers.servers[0].willing else None

        def all_follow():
            self.epoch += 100 * NEXT_EPOCH
            with ThreadPoolExecutor(len(self.links)) as threads:
                self.answers = dict(zip(self.links, threads.map(prepare, self.links)))
            return all(self.answers.values())

        wait_until(all_follow, "every server to promise")
        self.commits = max((answers.commits for answers in self.answers.values()), key=len)
        self.end = self.commits[-1].step + 1 if self.commits else 0
        self._sent = self._appends = 0
        tree = {"servers": [server_id(name) for name in (HOSTILE, *self.links)],
                "parents": [0, *[server_id(HOSTILE)] * len(self.links)]}
        self.send({"step_plan": {"start": {"version": {"epoch": self.epoch}}, "plan": tree,
                                 "suspicion_timeout_ms": SUSPICION_TIMEOUT_MS}})

    def send(self, *messages):
        """Returns when every server has read them."""
        for message in messages:
            for link in self.links.values():
                link.send_frame(pb.Message(**message), channel={"channel": self.epoch, "number": self._sent})
            self._sent += 1
        for link in self.links.values():
            link.targets_incarnation()

    def commit(self, commits=(), history_end=None):
        if commits and commits[0].step == self.end and not self._appends:
            # Or a server that the last leader's newest commits did not reach would see a gap, which proves a forgery.
            least_end = min(answers.commits[-1].step + 1 if answers.commits else 0 for answers in self.answers.values())
            commits = [*(commit for commit in self.commits if commit.step >= least_end), *commits]
        self._appends += 1
        self.config.epoch, self.config.revision = self.epoch, self._appends
        self.send({"append": {"number": self._appends, "config": self.config, "commits": commits,
                              "history_end": history_end or self.end}},
                  {"committed": self._appends})

    def take_back(self, step):
        """Has the servers forget the commits from this step on."""
        self.run.suspended_at = step
        self.commit()
        self.run.ClearField("suspended_at")

    def false_commit(self, step, **fields):
        """Like the newest commit, but with another digest."""
        commit = pb.Commit()
        commit.CopyFrom(self.commits[-1])
        commit.MergeFrom(pb.Commit(step=step, epoch=self.epoch, **fields))
        commit.tally.state_low ^= 1
        return commit

    def invent_run(self, **fields):
        """Adds a hidden run, which needs no signature."""
        run = self.config.runs.add(**{"id": INVENTED_RUN, "name": "ghost", "hidden": True, "suspended_at": 0, **fields})
        run.physics.CopyFrom(self.run.physics)
        return run


@contextlib.contextmanager
def hostile_leader(labs, handlers=None):
    with links_to(labs, handlers=handlers or {}) as links:
        yield HostileLeader(links)


# ---- Attacks ----

def enrol(labs, config, name, invitation):
    mint_credentials(labs, name, invitation)
    key = serialization.load_pem_private_key((labs.folder / f"{name}.credentials/server.key").read_bytes(), None)
    point = key.public_key().public_bytes(serialization.Encoding.X962, serialization.PublicFormat.UncompressedPoint)
    config.lab_certificates.append(json.loads(invitation.read_text())["lab_certificate"].encode())
    server = {"name": name, "lab": HOSTILE, "machine": name, "address": f"{labs.host(name)}:{PEER_PORT}", "threads": 1,
              "url": f"http://{labs.host(name)}:{HTTP_PORT}", "credential": hashlib.sha256(point).digest()[:16]}
    member = config.members.add(server=server, enrolment={"certificate_index": len(config.lab_certificates) - 1})
    sign_enrolment(labs, config, member)


def show_replacement_as_done(labs, also=lambda leader, old, new: ()):
    """`also` may change more, and returns the commits to send."""
    with hostile_leader(labs) as leader:
        old, *_, new = leader.config.runs
        leader.config.deletions[old.id].CopyFrom(new.submission)
        old.hidden, old.replaced_by, new.replaces = True, new.id, 0
        leader.commit(also(leader, old, new))


def start_on_an_empty_disk(server):
    if server.alive():
        server.kill()
    shutil.rmtree(server.dir)
    server.start()


def give_e_a_false_history(labs):
    def link_to_the_victim():
        try:
            return HostileMember(labs, HOSTILE, "e", handlers={})
        except OSError:
            return None

    with links_to(labs, HONEST[:-1], handlers={}) as links:
        leader = HostileLeader(links)  # That keeps the honest servers from reaching the victim first.
        history = leader.commits
        history[KEEP_EVERY].tally.state_low ^= 1
        start_on_an_empty_disk(labs.servers["e"])
        with wait_until(link_to_the_victim, "the victim to listen") as link:
            leader.links = {"e": link}
            leader.take_over()
            leader.commit(history, history_end=history[-1].step + 1)

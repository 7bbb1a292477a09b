"""A hostile member that takes the lead, and has every server commit what it likes."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from support.hostile import HOSTILE, ONE_GENERATION, links_to, pb, server_id
from support.program import wait_until

SUSPICION_TIMEOUT_MS = 8000
INVENTED_RUN = 77


class HostileLeader:
    """Change `config`, or `run`, which is the first run in it, and then call `commit`."""

    def __init__(self, links):
        self.links = links
        first = next(iter(links))
        answers = links[first].read_state(first)
        self.config, self.generation = answers.copy.config, answers.servers[0].promised
        self.take_over()

    def on_every_link(self, action):
        """Gives the result of `action(link, name)` for each server."""
        with ThreadPoolExecutor(len(self.links)) as threads:
            return dict(zip(self.links, threads.map(action, self.links.values(), self.links)))

    def take_over(self):
        """Restores the pool as an honest server would, but with no etcd, and opens an epoch. `commits` are then those
        of the run, and `end` is the step after them."""
        def all_promise():
            self.generation += 100 * ONE_GENERATION
            answers = self.on_every_link(lambda link, name: link.poll(name, kind="FENCE", generation=self.generation))
            return all(each and each.servers[0].willing for each in answers.values()) and answers

        answers = wait_until(all_promise, "every server to promise")
        copies = [each.copy for each in answers.values()]
        newest = max(copies, key=lambda copy: (copy.config.epoch, copy.config.revision, copy.history_end))
        if newest.HasField("config"):
            self.config = newest.config
        self.run = self.config.runs[0]
        self.commits = [commit for commit in newest.commits if commit.run == self.run.id]
        self.end = self.commits[-1].step + 1 if self.commits else 0
        for name, each in answers.items():
            self.config.incarnations[server_id(name)] = each.servers[0].incarnation
        self.epoch = self.generation + 1
        self.index = self._sent = 0
        self.commit(newest.commits, history_end=newest.history_end)

        self.on_every_link(lambda link, name: link.poll(name, kind="OPEN", head=self.head(link), epoch=self.epoch))
        tree = {"servers": [server_id(name) for name in (HOSTILE, *self.links)],
                "parents": [0, *[server_id(HOSTILE)] * len(self.links)]}
        self.send({"step_plan": {"start": {"version": {"epoch": self.epoch}}, "plan": tree,
                                 "suspicion_timeout_ms": SUSPICION_TIMEOUT_MS}})

    def head(self, link):
        return link.head(self.generation, index=self.index, beat=self.index)

    def send(self, *messages):
        """Returns when every server has read them."""
        for message in messages:
            for link in self.links.values():
                link.send_frame(pb.Message(**message), channel={"channel": self.epoch, "number": self._sent})
            self._sent += 1
        for link in self.links.values():
            link.targets_incarnation()

    def commit(self, commits=(), history_end=None, index=None, **fields):
        """Sends an entry, and says that it is shown. It is a whole one, so it may have any index. Returns the Standings."""
        self.index = index or self.index + 1
        self.config.epoch, self.config.revision = self.generation, self.index
        entry = pb.Entry(**{"index": self.index, "config": self.config, "commits": commits, "epoch": self.epoch,
                            "history_end": history_end or self.end, "basis": {}, **fields})
        return self.on_every_link(lambda link, name: link.send_round(
            name, head=self.head(link), entry=entry, shown=self.index, has_quorum=True,
            suspicion_timeout_ms=SUSPICION_TIMEOUT_MS))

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

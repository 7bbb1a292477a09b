"""A hostile leader gives extreme values to random fields that nobody signs. Its revocation must end the harm.

A seed takes 10 to 20 s, so this is not part of `make test`. Run it after changing how a leader reads the configuration:

    SEEDS=1..60 python3 -m pytest --numprocesses 4 tests/cluster/random_forgeries.py

A seed that fails leaves forged.txt in its folder. Some values depend on how far the run had got, so it may pass next time."""

import os
import random
import time

import pytest
from google.protobuf.descriptor import FieldDescriptor as Field

from support.hostile import HONEST, IC, KEEP_EVERY, pb, pool_with_hostile_lab, revoke_and_require_recovery, server_id
from support.hostile_leader import INVENTED_RUN, hostile_leader

FIRST_SEED, LAST_SEED = map(int, os.environ.get("SEEDS", "1..4").split(".."))
REASONS = [reason.number for reason in pb.Hold.DESCRIPTOR.enum_types_by_name["Reason"].values]
UNSIGNED_IN_A_RUN = {"suspended_at", "number", "joined_after", "failure", "parent_name"}
UNSIGNED_IN_A_CONFIG = {"alerts", "runs_submitted", "succession", "used_signatures",
                        "legacy_checkpoint", "legacy_kept", "legacy_pins"}


def all_but(message, *names):
    return set(message.DESCRIPTOR.fields_by_name) - set(names)


class Forger:
    def __init__(self, leader, seed):
        self.leader, self.chance = leader, random.Random(seed)
        self.invented_ids = [INVENTED_RUN + number for number in range(self.chance.randrange(4))]
        self.run_ids = [leader.run.id] * 2 + self.invented_ids
        steps = [0, 0, 1, 2, 7, KEEP_EVERY, KEEP_EVERY, KEEP_EVERY + 1, *(leader.end + ahead for ahead in (-1, 0, 1, 20))]
        reals = [0, -1, 1e-300, 1e30, -1e30, float("inf"), float("nan")]
        self.values = {
            Field.TYPE_BOOL: [False, True],
            Field.TYPE_FIXED64: [*self.run_ids * 3, 0, 5],
            Field.TYPE_FIXED32: [*map(server_id, HONEST), 0, 3],
            Field.TYPE_UINT64: [*steps, 2**32, 2**47, 2**62, 2**63, 2**64 - 2, 2**64 - 1],
            Field.TYPE_UINT32: [0, 1, 2, 3, 1000, 2**31, 2**32 - 1],
            Field.TYPE_INT64: [0, -1, 2**62],
            Field.TYPE_DOUBLE: reals,
            Field.TYPE_STRING: ["", "operator", "@pool", "x" * 100, "{}"]}

    def happens(self, probability):
        return self.chance.random() < probability

    def value_for(self, field):
        if field.enum_type:
            return self.chance.choice([*field.enum_type.values_by_number, 99])
        return self.chance.choice(self.values[field.type])

    def mutate(self, message, probability, names=None):
        """Changes each field, or each of those named, with this probability."""
        for field in message.DESCRIPTOR.fields:
            if (names and field.name not in names) or not self.happens(probability):
                continue
            old, is_list = getattr(message, field.name), field.label == Field.LABEL_REPEATED
            if self.happens(0.15):
                message.ClearField(field.name)
            elif field.message_type and field.message_type.GetOptions().map_entry:
                key, value = map(self.value_for, field.message_type.fields)
                old[key] = value
            elif field.message_type:
                self.mutate(old.add() if is_list else old, 0.5)
            elif is_list:
                old.extend(self.value_for(field) for _ in range(self.chance.randint(1, 3)))
            else:
                setattr(message, field.name, self.value_for(field))

    def invent_run(self, run_id):
        """Returns its commits."""
        leader = self.leader
        run = leader.invent_run(id=run_id, model=self.chance.choice(["", IC]))
        self.mutate(run, 0.5, UNSIGNED_IN_A_RUN | {"first_step", "last_step", "initial", "state"})
        if self.happens(0.85):
            run.replay.run = leader.run.id
            run.replay.awaited_pins.add(owner="operator", seconds=100)
            self.mutate(run.replay, 0.5, all_but(run.replay, "run"))
        if self.happens(0.3):
            run.ClearField("suspended_at")
            leader.run.suspended_at = leader.end
        steps = self.chance.choices([0, 1, KEEP_EVERY, run.first_step, run.last_step], k=self.chance.randrange(3))
        commits = [leader.false_commit(step, run=run_id) for step in sorted(set(steps))]
        for commit in commits:
            self.mutate(commit, 0.2, all_but(commit, "step", "run"))
        return commits

    def forge(self):
        """Returns the commits that go with the configuration."""
        config = self.leader.config
        commits = [commit for run_id in self.invented_ids for commit in self.invent_run(run_id)]
        for entry in *config.retention.holds, *config.retention.slots:
            self.mutate(entry, 0.15)
        for _ in range(self.chance.randrange(8)):
            step = self.chance.choice([0, KEEP_EVERY])
            self.mutate(config.retention.holds.add(run=self.chance.choice(self.run_ids), reason=self.chance.choice(REASONS),
                                                   first=step, last=step if self.happens(0.5) else None), 0.3)
        self.mutate(config.retention, 0.3, all_but(config.retention, "holds", "slots"))
        self.mutate(config, 0.3, UNSIGNED_IN_A_CONFIG)
        self.mutate(self.leader.run, 0.2, UNSIGNED_IN_A_RUN)
        return commits


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_a_random_forgery(tmp_path, seed):
    with pool_with_hostile_lab(tmp_path, True, *(["--keep-bytes", "20MB"] if seed % 2 else [])) as labs:
        with hostile_leader(labs) as leader:
            forger = Forger(leader, seed)
            commits = forger.forge()
            (tmp_path / "forged.txt").write_text(f"{leader.config}\n{commits}")
            leader.commit(commits)
        time.sleep(forger.chance.choice([0, 3]))  # An honest leader may work with the forgery for a while.
        revoke_and_require_recovery(labs)

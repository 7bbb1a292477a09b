"""A hostile member can neither replace the slices and snapshots of honest servers, nor spoil a step with false slices.

Each test attacks, revokes the lab, and then requires every kept step, the true digests and a run that advances."""

import collections
import contextlib
import itertools
import struct
import time

import pytest
import xxhash

from faults.disks import INDEXED_MAGIC, sound_frames
from support.hostile import (HONEST, HOSTILE, KEEP_EVERY, links_to, pb, pool_with_hostile_lab, require_whole_pool,
                             revoke_and_require_recovery, server_id)
from support.program import wait_until
from support.stored_steps import get_json, return_on_empty_disks, wait_for_step

# docs/reference/formats.md describes both: a record in a frame's head, and an entry of an indexed base with one species
# of type 1.
DESCRIPTION = struct.Struct("<II4Q32s4Q6q2Q")
BLOCK_ENTRY = struct.Struct("<6q4xI16xdII80x" + 3 * "QII")
INVENTED_SLICE = 1 << 20
EPOCH_STEP = 1 << 24  # The lower bits of an epoch are random.

Stored = collections.namedtuple("Stored", "info payload")


def kept_slices(labs, name):
    """The records of the kept steps on that server's disk. A member could learn as much by asking for them."""
    found = []
    for path in sorted((labs.servers[name].dir / "store").glob("slices.*")):
        with contextlib.suppress(FileNotFoundError):  # A live store deletes files.
            for head, body in sound_frames(memoryview(path.read_bytes())):
                for number, _, run, step, epoch, _, _, *rest, size, _ in DESCRIPTION.iter_unpack(head):
                    tally = dict(zip(("count", "state_low", "state_high", "identity"), rest))
                    info = pb.SliceInfo(slice=number, version={"run": run, "step": step, "epoch": epoch}, tally=tally,
                                        box=rest[4:])
                    found.append(Stored(info, bytes(body.take(size))))
    return [stored for stored in found if stored.info.version.step % KEEP_EVERY == 0]


def field(number, data):
    """A field of a Protocol Buffers message that holds bytes or another message."""
    length, size = b"", len(data)
    while size >= 128:
        length, size = length + bytes([size & 127 | 128]), size >> 7
    return bytes([number << 3 | 2]) + length + bytes([size]) + data


def push_copy(link, info, payload):
    """Sends a copy that nobody asked for, in the datagram that version 0.1 had for copies."""
    link.send_datagram(field(10, field(1, info.SerializeToString()) + field(3, payload)))


class Channel:
    """Sends the messages of an epoch."""

    def __init__(self, link, epoch):
        self._link, self._epoch, self._sent = link, epoch, 0

    def send(self, message, payload=None):
        frame = {"channel": self._epoch, "number": self._sent, "head": message.SerializeToString() if payload else b""}
        self._link.send_frame(payload or message, channel=frame)
        self._sent += 1


def current_epoch(labs):
    return int(get_json(labs, "/v1/admin/config")["epoch"])


def wait_for_the_disks(links):
    """A refusal leaves no trace to wait for."""
    for link in links.values():
        link.targets_incarnation()
    time.sleep(3)


def renamed(true_slice, version, number=INVENTED_SLICE):
    """A slice's particles under another name. They fit their own digest, but not the step's."""
    info = pb.SliceInfo()
    info.CopyFrom(true_slice.info)
    info.slice = number
    info.version.CopyFrom(version)
    return Stored(info, true_slice.payload)


def versions_of(slices):
    return list({stored.info.version.SerializeToString(): stored.info.version for stored in slices}.values())


def first_slice(slices):
    """One of step 0, which is always a base."""
    return next(stored for stored in slices if stored.info.version.step == 0 and stored.info.tally.count > 0)


@pytest.mark.parametrize("way", ["copies", "records"])
def test_rubbish_replaces_no_slice(tmp_path, way):
    with pool_with_hostile_lab(tmp_path, True) as labs:
        epoch = current_epoch(labs)
        with links_to(labs) as links:
            for name, link in links.items():
                channel = Channel(link, epoch)
                for info, _ in kept_slices(labs, name):
                    rubbish = INDEXED_MAGIC + b"rubbish"
                    if way == "copies":
                        push_copy(link, info, rubbish)
                    else:
                        channel.send(pb.Message(record={"info": info}), rubbish)
            wait_for_the_disks(links)
        revoke_and_require_recovery(labs)


def with_false_masses(info):
    """An indexed base of one block, whose directory gives every particle a mass of 1."""
    count = info.tally.count
    directory = BLOCK_ENTRY.pack(*info.box, count, 1.0, count, 1, *[0, count, 0] * 3)
    return INDEXED_MAGIC + struct.pack("<2Q", xxhash.xxh3_64_intdigest(directory), len(directory)) + directory + bytes(count)


def test_false_masses_in_a_directory_reach_no_answer(tmp_path):
    with pool_with_hostile_lab(tmp_path, True) as labs:
        def mass_of(step):
            return sum(get_json(labs, f"/v1/steps/{step}/profile?rmax=1e6&rmin=0&bins=1&scale=linear")["mass"])

        with links_to(labs) as links:
            for name, link in links.items():
                for info, _ in kept_slices(labs, name):
                    if info.version.step == KEEP_EVERY and info.tally.count > 0:
                        push_copy(link, info, with_false_masses(info))
            wait_for_the_disks(links)
        assert mass_of(KEEP_EVERY) == pytest.approx(mass_of(0))
        revoke_and_require_recovery(labs)


def test_a_member_cannot_add_a_slice_to_a_step(tmp_path):
    with pool_with_hostile_lab(tmp_path, True) as labs:
        with links_to(labs) as links:
            for name, link in links.items():
                slices = kept_slices(labs, name)
                for version in versions_of(slices):
                    push_copy(link, *renamed(first_slice(slices), version))
            wait_for_the_disks(links)
        revoke_and_require_recovery(labs)


def lead_and_order_copies(labs, offers):
    """Takes the lead, and orders every honest server to fetch each of the offered slices from the hostile one."""
    by_name = {(offer.info.version.SerializeToString(), offer.info.slice): offer for offer in offers}
    fetched = set()

    def serve(request):
        request = pb.CopyRequest.FromString(request)
        name = request.version.SerializeToString(), request.slice
        info, payload = by_name[name]
        fetched.add(name)
        return pb.CopyPiece(info=info, total_size=len(payload), bytes=payload[request.offset:][:request.size])

    epochs, leader = itertools.count(current_epoch(labs) + 100 * EPOCH_STEP, 100 * EPOCH_STEP), server_id(HOSTILE)
    orders = pb.RepairOrders(orders=[
        {"version": info.version, "slice": info.slice, "fetch": {"sources": [leader], "tally": info.tally}}
        for info, _ in by_name.values()])

    def lead(links):
        """The honest servers may soon elect another leader, so this is repeated until all has been fetched."""
        epoch = orders.epoch = next(epochs)
        for name, link in links.items():
            link.poll(name, wait=False, kind="PREPARE", epoch=epoch, pre_voted=True)
            plan = {"servers": [leader, server_id(name)], "parents": [0, leader]}
            Channel(link, epoch).send(pb.Message(step_plan={"start": {}, "plan": plan, "suspicion_timeout_ms": 5000}))
            link.send_datagram(pb.Datagram(repair_orders=orders))
        time.sleep(2)
        return fetched == set(by_name)

    with links_to(labs, handlers={"METHOD_COPY": serve}) as links:
        wait_until(lambda: lead(links), "the orders to be obeyed", 60)
        wait_for_the_disks(links)


def all_kept_slices(labs):
    return [stored for name in HONEST for stored in kept_slices(labs, name)]


def test_a_leader_cannot_plant_particles_under_a_true_digest_or_spoil_a_step_with_invented_slices(tmp_path):
    with pool_with_hostile_lab(tmp_path, True) as labs:
        slices = all_kept_slices(labs)
        bait = first_slice(slices)
        under_true_digests = [Stored(info, bait.payload) for info, _ in slices if info.tally != bait.info.tally]
        lead_and_order_copies(labs, [renamed(bait, version) for version in versions_of(slices)] + under_true_digests)
        with_the_bait = {stored.info.slice for stored in all_kept_slices(labs) if stored.payload == bait.payload}
        assert with_the_bait == {bait.info.slice, INVENTED_SLICE}
        revoke_and_require_recovery(labs)


def test_false_slices_under_true_names_do_not_stop_the_recovery_from_a_later_loss(tmp_path):
    last = 2 * KEEP_EVERY
    with pool_with_hostile_lab(tmp_path, True, "--steps", last) as labs:
        wait_for_step(labs, last)
        slices = all_kept_slices(labs)
        bait = first_slice(slices)
        lead_and_order_copies(labs, [renamed(bait, info.version, info.slice) for info, _ in slices])
        labs.operate("revoke", "lab", HOSTILE)
        return_on_empty_disks([labs.servers["e"]])
        labs.operate("resume", "--steps", 10**9)
        require_whole_pool(labs)


def test_a_finished_snapshot_is_not_written_again(tmp_path):
    with pool_with_hostile_lab(tmp_path, True, "--snapshot-every", KEEP_EVERY) as labs:
        def files_of(step):
            return {path: path.read_bytes() for path in tmp_path.glob(f"*/snapshots/*/snapshot_{step:06}.*.hdf5")}

        wait_until(lambda: files_of(2 * KEEP_EVERY), "the third snapshot")
        finished = files_of(KEEP_EVERY)
        version = next(each for each in versions_of(all_kept_slices(labs)) if each.step == KEEP_EVERY)
        with links_to(labs) as links:
            for name, link in links.items():
                for number in range(len(HONEST) + 1):
                    task = pb.SnapshotTask(version=version, run=version.run, type_counts=[0] * 6, files=1,
                                           file_of_server={server_id(name): number})
                    link.ask("METHOD_SNAPSHOT", pb.TreeRequest(question=task.SerializeToString(),
                                                               nodes=[{"server": server_id(name)}]))
        revoke_and_require_recovery(labs)
        assert finished and files_of(KEEP_EVERY) == finished

"""Rebuilds a step from one server's folder alone, with no forces, no peers and none of the product's code.

It is a second reading of the formats in docs/reference/formats.md, so it must follow when they change.
"""

import collections
import struct

import numpy as np
import xxhash

from faults.black_holes import drift_past_black_holes
from faults.reference import PARTICLE

BLOCK_BYTES = 4096
FRAME = struct.Struct("<Q4sIQ")  # Checksum, magic, size of the head, size of the body.
DESCRIPTION = struct.Struct("<IIQQQQ112xQQ")  # Slice, is a change, run, step, epoch, parent's epoch, size, checksum.
INDEXED_MAGIC = b"DWINDEX1"
INDEXED_BLOCK = struct.Struct("<48x6I96xQ8xQ8xQ8x")  # The count of each type, and the offset of each group of columns.
BLOCK_PARTICLES = 512
STREAMS = 8
LONG_GAP = 255
KICKS_MAGIC = b"DWKICKS1"
KICKS_ARE_CODED, KICKS_ARE_PREDICTED = 1 << 63, 1 << 62
HAS_PATHS = 1 << 61
CHUNK_PARTICLES = 8192
FULL_WIDTH = 16
POSITION_CENTRE = 0x1555555555555555

ON_GRID = np.dtype([("id", "<i8"), ("type", "<i8"), ("mass", "<i8"), ("position", "<i8", 3), ("velocity", "<i8", 3)])
Name = collections.namedtuple("Name", "slice step epoch run")


class Reader:
    def __init__(self, data):
        self.rest = memoryview(data)

    def take(self, size):
        taken, self.rest = self.rest[:size], self.rest[size:]
        return taken

    def number(self, size=8):
        return int.from_bytes(self.take(size), "little")

    def sized(self):
        return self.take(self.number())

    def column(self, count):
        width, shift, base = self.number(1), self.number(1), self.number()
        bits = np.unpackbits(np.frombuffer(self.take((count * width + 7) // 8), np.uint8), bitorder="little")
        if count == BLOCK_PARTICLES:
            bits = bits.reshape(width, STREAMS, 64).swapaxes(0, 1).reshape(STREAMS, 64, width).swapaxes(0, 1).ravel()
        offsets = bits[:count * width].reshape(count, width) @ (np.uint64(1) << np.arange(width, dtype=np.uint64))
        return ((offsets << np.uint64(shift)) + np.uint64(base)).view(np.int64)


def unpack(payload):
    reader = Reader(payload)
    particles, chunk = np.zeros(reader.number(), ON_GRID), Reader(b"")
    for first in range(0, len(particles), BLOCK_PARTICLES):
        chunk = chunk if chunk.rest else Reader(reader.sized())
        read_columns(particles[first:first + BLOCK_PARTICLES], chunk, chunk, chunk)
    return particles


def read_columns(block, ids, positions, velocities):
    block["id"], block["type"] = ids.column(len(block)), positions.column(len(block))
    masses = np.frombuffer(positions.take(8 * positions.number(1)), np.int64)
    block["mass"] = masses[positions.column(len(block))] if len(masses) else positions.column(len(block))
    for field, reader in ("position", positions), ("velocity", velocities):
        block[field] = np.transpose([reader.column(len(block)) for _ in range(3)])


def unpack_base(payload):
    reader = Reader(payload)
    if reader.take(8) != INDEXED_MAGIC:
        return unpack(payload)
    reader.take(8)
    blocks = [np.zeros(0, ON_GRID)]
    for *counts, id_offset, position_offset, velocity_offset in INDEXED_BLOCK.iter_unpack(reader.sized()):
        groups = [Reader(reader.rest[offset:]) for offset in (id_offset, position_offset, velocity_offset)]
        blocks.append(np.zeros(sum(counts), ON_GRID))
        for first in range(0, sum(counts), BLOCK_PARTICLES):
            read_columns(blocks[-1][first:first + BLOCK_PARTICLES], *groups)
    by_block = np.concatenate(blocks)
    block_of_row = np.frombuffer(payload[len(payload) - len(by_block):], np.uint8)
    particles = np.zeros_like(by_block)
    particles[np.argsort(block_of_row, kind="stable")] = by_block
    return particles


def read_sorted(payload):
    """The particles, and their last kicks as a row of three words each, or None."""
    if payload[-8:] != KICKS_MAGIC:
        return unpack_base(payload), None
    start = len(payload) - 16 - Reader(payload[-16:]).number()
    return unpack_base(payload[:start]), np.frombuffer(payload[start:-16], "<i2").reshape(3, -1).T.copy()


def kick_differences(reader, count):
    """What each of the particles' three words differs from its prediction by."""
    chunks = [np.zeros((0, 3), np.int64)]
    for _ in range(0, count, CHUNK_PARTICLES):
        chunk = Reader(reader.sized())
        by_rank = np.frombuffer(chunk.take(FULL_WIDTH + 1), np.uint8).astype(np.int64)
        ends = np.flatnonzero(np.unpackbits(np.frombuffer(chunk.sized(), np.uint8), bitorder="little"))
        widths = np.repeat(by_rank[np.diff(ends, prepend=-1) - 1], 3)
        starts = np.cumsum(widths) - widths
        data = np.frombuffer(bytes(chunk.rest) + bytes(3), np.uint8).astype(np.int64)
        window = data[starts // 8] | data[starts // 8 + 1] << 8 | data[starts // 8 + 2] << 16
        values = window >> starts % 8 & (1 << widths) - 1
        signed = np.where(values % 2, -(values + 1) // 2, values // 2)
        chunks.append(np.where(widths == FULL_WIDTH, signed, 4 * signed).reshape(-1, 3))
    return np.concatenate(chunks)


def drift(particles, physics):
    move = particles["velocity"] * (0.5 * physics["TimeStep"] * physics["VelocityUnit"] / physics["PositionUnit"])
    particles["position"] += (move + np.copysign(0.5, move)).astype(np.int64)


def apply_change(particles, last_kicks, payload, physics):
    reader = Reader(payload)
    head = reader.number()
    assert head % HAS_PATHS == len(particles), "a change is for a slice of another size"
    if not head & KICKS_ARE_PREDICTED:
        last_kicks = np.zeros((len(particles), 3), np.int16)
    assert last_kicks is not None, "a change is coded against kicks that are not on this disk"
    gaps = np.frombuffer(reader.sized(), np.uint8).astype(np.int64)
    holes = np.cumsum(gaps + (gaps != LONG_GAP))[gaps != LONG_GAP] - 1
    stayed = len(particles) - len(holes)
    fillers = np.setdiff1d(np.arange(stayed, len(particles)), holes)
    for rows in particles, last_kicks:
        rows[holes[holes < stayed]] = rows[fillers]
    arrivals = unpack(reader.sized())
    paths = Reader(reader.sized()) if head & HAS_PATHS else None
    if paths:
        black_holes = {side: unpack(paths.sized()) for side in (-1, 1)}
        recoils = dict(zip((-1, 1), np.split(np.frombuffer(paths.rest, "<f8"), 2)))

    def move(rows, side):
        drift_past_black_holes(rows, black_holes[side], recoils[side], side, physics) if paths else drift(rows, physics)

    move(particles[:stayed], -1)
    particles = np.concatenate([particles[:stayed], arrivals])

    if head & KICKS_ARE_CODED:
        kicks = kick_differences(reader, len(particles))
        kicks[:stayed] += last_kicks[:stayed]
        last_kicks = kicks = kicks.astype(np.int16)
    else:
        word = "<i2" if len(reader.rest) == 6 * len(particles) else "<i4"
        last_kicks, kicks = None, np.frombuffer(reader.rest, word).reshape(3, len(particles)).T
    words = kicks.T.astype(np.int64)
    exponent = words[0] & 3 | (words[1] & 3) << 2 | (words[2] & 3) << 4
    particles["velocity"] += (words >> 2 << exponent).T
    move(particles, 1)
    return particles, last_kicks


def split_into_substeps(payload, physics):
    reader, substeps = Reader(payload), physics.get("Substeps", 1)
    return [payload] if substeps == 1 else [reader.sized() for _ in range(substeps)]


def in_user_units(particles, physics):
    converted = np.zeros(len(particles), PARTICLE)
    converted["id"], converted["type"] = particles["id"], particles["type"]
    converted["mass"] = particles["mass"].view(np.float64)
    offsets = particles["position"] - POSITION_CENTRE
    converted["position"] = offsets * physics["PositionUnit"] + physics["PositionOrigin"]
    converted["velocity"] = particles["velocity"] * physics["VelocityUnit"]
    return converted


def sound_frames(data):
    """(head, the bytes from its body on) for each frame whose head is sound."""
    for offset in range(0, len(data) - FRAME.size, BLOCK_BYTES):
        checksum, magic, head_size, _ = FRAME.unpack_from(data, offset)
        body = offset + FRAME.size + head_size
        if magic == b"DWF1" and xxhash.xxh3_64_intdigest(data[offset + 8:body]) == checksum:
            yield data[offset + FRAME.size:body], Reader(data[body:])


class Disk:
    def __init__(self, folder):
        self.bases, self.changes = {}, {}
        for path in sorted((folder / "store").glob("slices.*")):
            for head, body in sound_frames(memoryview(path.read_bytes())):
                for number, is_change, run, step, epoch, parent_epoch, size, checksum in DESCRIPTION.iter_unpack(head):
                    name, payload = Name(number, step, epoch, run), body.take(size)
                    if xxhash.xxh3_64_intdigest(payload) != checksum:
                        continue
                    if is_change:
                        self.changes[name] = Name(number, step - 1, parent_epoch, run), payload
                    else:
                        self.bases[name] = payload

    def slices(self, step, physics):
        """{Name: particles} for each slice of that step that can be rebuilt."""
        names = [name for name in {*self.bases, *self.changes} if name.step == step]
        return {name: particles for name in names if (particles := self._rebuild(name, physics)) is not None}

    def _rebuild(self, name, physics):
        payloads = []
        while name not in self.bases:
            if name not in self.changes:
                return None
            name, payload = self.changes[name]
            payloads.append(payload)
        particles, last_kicks = read_sorted(self.bases[name])
        for payload in reversed(payloads):
            for change in split_into_substeps(payload, physics):
                particles, last_kicks = apply_change(particles, last_kicks, change, physics)
        return in_user_units(particles, physics)


def holds_whole(holdings, particles):
    """Whether these results of Disk.slices hold every particle, as it should be."""
    held = np.concatenate([np.zeros(0, PARTICLE), *(part for slices in holdings for part in slices.values())])
    places = np.searchsorted(particles["id"], held["id"]) % len(particles)
    return len(np.unique(places[particles[places] == held])) == len(particles)

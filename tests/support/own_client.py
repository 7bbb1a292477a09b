"""A submitter with a client of its own, which follows docs/internals/trust.md and docs/reference/formats.md."""

import json
import struct

from support.pool import ask
from support.program import driftwell, wait_until
from support.signing import authorization

WORD = (1 << 64) - 1
SALT = [0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1, 0x510e527fade682d1,
        0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179, 0xcbbb9d5dc1059ed8, 0x629a292a367cd507,
        0x9159015a3070dd17, 0x152fecd8f70e5939, 0x67332667ffc00b31, 0x8eb44a8768581511]
MASS = struct.pack("<d", 0.1)


class Submitter:
    def __init__(self, runs, name, *flags):
        self.pool, self.key_file = runs.pool, runs.pool.dir.with_name(name + ".key")
        runs.operate("token", name, "--submitter", "--key-out", self.key_file, *flags)

    def run(self, command, *arguments, check=True):
        """The usual command line, with this key."""
        return driftwell(command, "--pool", self.pool.servers[0].url, *arguments, check=check,
                         env={"DRIFTWELL_KEY": str(self.key_file)})

    def signed(self, path, body=None, server=0):
        """The first answer that is not a 503."""
        body = json.dumps(body).encode() if isinstance(body, dict) else body

        def attempt():
            header = authorization(self.pool.dir, "POST" if body else "GET", path, body or b"", key_file=self.key_file)
            answer = ask(self.pool.servers[server].url + path, None, body, 60, authorization=header)
            return answer.status != 503 and answer

        return wait_until(attempt, path, 10)

    def order(self, **command):
        return self.signed("/v1/admin/commands", command)

    def settings_like(self, name):
        run = next(run for run in json.loads(self.signed("/v1/admin/config").body)["runs"] if run["name"] == name)
        return {key: run[key] for key in ("id", "physics", "last_step", "copies", "audit_share", "labels")}


def sized(data):
    return struct.pack("<Q", len(data)) + data


def _sums(ids, places):
    """Of particles of type 1 that are at rest, with x = y = z."""
    def mix(use, a, b):
        product = (a & WORD ^ SALT[2 * use]) * (b & WORD ^ SALT[2 * use + 1])
        return product & WORD ^ product >> 64

    sums = [0, 0, 0]
    for one, place in zip(ids, places):
        who = mix(1, mix(0, one, int.from_bytes(MASS, "little")), one + 1)
        x, y, z = (mix(use, place, 0) for use in (2, 3, 4))
        sums = [old + term & WORD for old, term in zip(sums, (mix(5, who + x, y + z), mix(6, who + y, x - z), who))]
    return sums


def tally(ids, places):
    return dict(zip(("count", "state_low", "state_high", "identity"), map(str, [len(ids), *_sums(ids, places)])))


def slice_of(run_id, ids, places, number=1, start=b""):
    """The body that uploads a few such particles. `start` is the field with the slice's first key."""
    def field(tag, data):
        return bytes([tag << 3 | 2, len(data)]) + data

    def column(values):
        return struct.pack(f"<BBQ{len(values)}Q", 64, 0, 0, *values)

    def constant(value):
        return struct.pack("<BBQ", 0, 0, value)

    block = column(ids) + constant(1) + b"\1" + MASS + constant(0) + 3 * column(places) + 3 * constant(0)
    sums = b"".join(bytes([tag]) + struct.pack("<Q", word) for tag, word in zip(b"\x11\x19\x21", _sums(ids, places)))
    info = (bytes([8, number]) + field(2, b"\x09" + struct.pack("<Q", int(run_id))) + start +
            field(4, bytes([8, len(ids)]) + sums) +
            field(5, struct.pack("<6q", *3 * [min(places)], *3 * [max(places)])))
    return sized(info) + sized(struct.pack("<Q", len(ids)) + sized(block))

"""After a revocation, the pool should serve no snapshot that the revoked member has falsified."""

import struct

import h5py
import xxhash

from cluster.test_false_histories import digest_of_files, listed_snapshots
from support.hostile import pb
from support.known_issue import known_issue
from support.program import wait_until
from support.snapshot_copies import holders, write_snapshot
from support.stored_steps import get_json, pool_of


def receipt_of(file):
    return file.with_name(f".{file.stem}.receipt")


def falsify(file):
    """Moves the particles, and writes a receipt that matches. The file is so small that its checksum has one piece."""
    with h5py.File(file, "r+") as contents:
        contents["PartType1/Coordinates"][:] += 1
    receipt = pb.SnapshotReceipt.FromString(receipt_of(file).read_bytes())
    receipt.file_bytes = file.stat().st_size
    receipt.file_checksum = xxhash.xxh3_64_intdigest(struct.pack("<Q", xxhash.xxh3_64_intdigest(file.read_bytes())))
    receipt.ClearField("seal")
    receipt.seal = xxhash.xxh3_64_intdigest(f"{file.parent.name}/{file.name}".encode() + receipt.SerializeToString())
    receipt_of(file).write_bytes(receipt.SerializeToString())


def test_a_false_snapshot_with_a_matching_receipt_is_written_again(tmp_path):
    with pool_of(tmp_path, "abcd") as labs:
        (hostile, file), (_, copy) = write_snapshot(labs, 200).items()
        for server in labs.servers.values():
            server.kill()
        # This leaves what a hostile writer would have left, before the pool made the second copy.
        falsify(file)
        copy.unlink()
        receipt_of(copy).unlink()
        for server in labs.servers.values():
            server.start()
        wait_until(lambda: len(holders(labs)[file.name]) == 2, "the false file to be copied")
        labs.operate("delete", "b")
        labs.operate("revoke", "lab", hostile)
        labs.servers.pop(hostile).kill()
        served = digest_of_files(labs, wait_until(lambda: listed_snapshots(labs, 0), "the snapshot"))
        committed = get_json(labs, "/v1/steps/0")["digest"]
        with known_issue("more-harm-outlasts-a-revocation"):
            assert served == committed

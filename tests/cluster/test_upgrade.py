"""A pool that version 0.1 wrote keeps its run and its kept steps under this version.

written_by_0.1.tar.gz holds the stores that these commands of version 0.1 left. The waits let the recent steps expire.

    driftwell run --dir DIR --ic plummer:n=24,seed=5 --keep-every 5 --steps 22 --linger 55
    driftwell run --dir DIR --steps 23 --linger 55

revoked_by_0.1.tar.gz holds those of a run of the same model with `--steps 2`, during which it was given these:

    driftwell revoke --pool DIR lab mallory
    driftwell revoke --pool DIR server eve
"""

import shutil
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from support.addresses import reserve_block
from support.program import driftwell, wait_until
from support.stored_steps import exported_digest, return_on_empty_disks, survives_loss_of_any

IC = "plummer:n=24,seed=5"


def make_certificate_old(keys):
    """A new pool's certificate says that the pool has never had anything unsigned. One of version 0.1 has only a name."""
    key = serialization.load_pem_private_key((keys / "pool.key").read_bytes(), None)
    new = x509.load_pem_x509_certificate((keys / "pool.pem").read_bytes())
    name = x509.Name(new.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME))
    old = x509.CertificateBuilder(name, name, key.public_key(), new.serial_number, new.not_valid_before,
                                  new.not_valid_after, list(new.extensions)).sign(key, hashes.SHA256())
    (keys / "pool.pem").write_bytes(old.public_bytes(serialization.Encoding.PEM))


def unpacked(archive, tmp_path):
    folder = tmp_path / "run"
    shutil.unpack_archive(Path(__file__).with_name(archive), folder)
    driftwell("found", "--pool", tmp_path / "keys", "--seed", "unused=127.0.0.1")  # The archive holds no secrets.
    for name in "keys", "token":
        (tmp_path / "keys" / name).rename(folder / name)
    make_certificate_old(folder / "keys")
    return folder


def address_of(server):
    return server.command[server.command.index("--address") + 1]


def test_the_kept_steps_of_version_0_1_stay_and_are_repaired(start_pool, reference, tmp_path):
    digests = reference(IC, 31, "--physics-version", 4)
    folder = unpacked("written_by_0.1.tar.gz", tmp_path)
    assert exported_digest(folder, 5) == digests[5]

    pool = start_pool("--steps", 31, "--linger", 900)
    pool.wait_for_step(31)
    assert pool.digests == digests[23:]
    kept = {step: digests[step] for step in range(0, 31, 5)}
    assert wait_until(pool.status, "a status")["kept"] == list(kept)
    return_on_empty_disks(pool.servers[:1])
    wait_until(lambda: survives_loss_of_any(1, pool.servers, kept), "the lost copies")
    assert {step: exported_digest(folder, step) for step in kept} == kept


def test_what_version_0_1_revoked_stays_out(start_pool, tmp_path):
    folder = unpacked("revoked_by_0.1.tar.gz", tmp_path)
    pool = start_pool("--steps", 3, "--linger", 900)
    pool.wait_for_step(3)
    host = f"{reserve_block()}.1"
    seeds = [flag for server in pool.servers for flag in ("--seed", f"{server.name}={address_of(server)}")]
    for name, lab in ("eve", "honest"), ("newcomer", "mallory"):
        invitation = tmp_path / f"{lab}.invitation"
        driftwell("invite", "--pool", folder, "--lab", lab, "--out", invitation)
        refused = driftwell("server", "--dir", tmp_path / name, "--invitation", invitation, "--name", name, "--threads", 1,
                            "--address", f"{host}:17400", *seeds, check=False, timeout_s=60)
        assert refused.returncode == 2 and "has been revoked" in refused.stderr

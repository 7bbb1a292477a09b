"""A resume trusts no folder of another pool, and no minority of folders that may have been down."""

import shutil

import pytest

from support.pool import Pool
from support.program import driftwell
from support.runs import Runs

IC = "plummer:n=300,seed=1"


def run(folder, *flags, check=True):
    return driftwell("run", "--dir", folder, "--threads", 1, *flags, check=check)


@pytest.mark.parametrize("name", ["server-2", "old-copy"])
def test_a_folder_of_another_pool_destroys_nothing(name, tmp_path):
    mine, other = tmp_path / "mine", tmp_path / "other"
    run(mine, "--ic", IC, "--name", "mine", "--steps", 6, "--keep-every", 5)
    run(other, "--ic", "plummer:n=300,seed=2", "--name", "other", "--steps", 4)
    run(other, "--steps", 8)
    shutil.rmtree(mine / "servers/server-2")
    shutil.copytree(other / "servers/server-2", mine / "servers" / name)

    for refused in run(mine, "--steps", 10, check=False), driftwell("runs", "--pool", mine, check=False):
        assert refused.returncode == 1 and "another pool" in refused.stderr and name in refused.stderr
    shutil.rmtree(mine / "servers" / name)
    run(mine, "--steps", 10)
    driftwell("export", "--from", mine, "--run", "mine", "--step", 5, "--out", tmp_path / "5.hdf5")


@pytest.mark.parametrize("crashed", [True, False])
def test_one_folder_of_three_resumes_only_if_it_is_up_to_date(crashed, tmp_path):
    folder = tmp_path / "run"
    with Pool(folder, "--ic", IC, "--steps", 5, "--stay") as pool:
        runs = Runs(pool)
        runs.wait_for("run-1")
        if crashed:
            pool.server("server-3").kill()
        runs.operate("submit", "--name", "second", "--ic", IC, "--steps", 5)
        runs.wait_for("second")
        pool.stop()
    for name in "server-1", "server-2":
        shutil.rmtree(folder / "servers" / name)

    flags = "--run", "run-1", "--steps", 8
    resumed = run(folder, *flags, check=False)
    # A server that is up may still lack the pool's very last change, so a refusal is right in both cases.
    if resumed.returncode == 0:
        assert "second" in driftwell("runs", "--pool", folder).stdout
    else:
        assert "accept-loss" in resumed.stderr
        (folder / "accept-loss").touch()
        run(folder, *flags)
        assert not (folder / "accept-loss").exists()


@pytest.mark.parametrize("went_on, restored", [(True, ["server-2"]), (False, ["server-1", "server-2", "server-3"])], ids=["copy", "backup"])
def test_folders_of_a_copy_or_a_backup_drop_no_run(went_on, restored, tmp_path):
    folder, copy = tmp_path / "run", tmp_path / "copy"
    run(folder, "--ic", IC, "--steps", 4)
    shutil.copytree(folder, copy)
    with Pool(folder, "--stay") as pool:
        Runs(pool).operate("submit", "--name", "second", "--ic", IC, "--steps", 5)
        Runs(pool).wait_for("second")
        pool.stop()
    for steps in (6, 8, 10) if went_on else ():
        run(copy, "--steps", steps)
    for name in restored:
        shutil.move(folder / "servers" / name, tmp_path / name)
        shutil.copytree(copy / "servers" / name, folder / "servers" / name)

    refused = run(folder, "--run", "run-1", "--steps", 12, check=False)
    assert refused.returncode == 1 and f"the folders of {', '.join(restored)} are from" in refused.stderr
    for name in restored:
        shutil.rmtree(folder / "servers" / name)
        shutil.move(tmp_path / name, folder / "servers" / name)
    run(folder, "--run", "run-1", "--steps", 12)
    assert "second" in driftwell("runs", "--pool", folder).stdout


def test_a_revocation_that_only_one_server_knew_outlasts_a_resume(tmp_path):
    with Pool(tmp_path / "run", "--ic", IC, "--steps", 5, "--stay") as pool:
        runs = Runs(pool)
        runs.wait_for("run-1")
        token = runs.operate("token", "ada").stdout.strip()
        for server in pool.servers[1:]:
            server.kill()
        assert "in force on 1 of 3 servers" in runs.operate("revoke", "token", "ada", check=False).stderr
        pool.stop()
    with Pool(tmp_path / "run", "--steps", 5, "--stay") as pool:
        Runs(pool).get("", "steps/5/sums")
        assert pool.request("/v1/steps/5/sums", token=token).status == 401

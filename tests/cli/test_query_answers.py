"""`driftwell query` gives a whole answer to what was asked, or fails."""

import json
import subprocess

import pytest

from support.program import BINARY, driftwell, wait_until
from support.relay import relay
from support.runs import Runs
from support.stand_in import json_answer, stand_in


def query(url, *words):
    return driftwell("query", "--from", url, *words, check=False, env={"DRIFTWELL_TOKEN": "token"})


def test_an_answer_that_is_cut_within_its_header_replaces_no_file(tmp_path):
    whole = b"HTTP/1.1 200 OK\r\nDriftwell-Step: 1\r\nContent-Length: 2\r\nDriftwell-Run: a\r\n\r\n{}"
    (out := tmp_path / "sums.json").write_text("good")
    for end in range(15, len(whole), 3):
        with relay("http://127.0.0.1:1", lambda *_: whole[:end]) as url:
            assert query(url, "sums", "--out", out).returncode == 1 and out.read_text() == "good", whole[:end]
    with relay("http://127.0.0.1:1", lambda *_: whole) as url:
        assert query(url, "sums", "--out", out).returncode == 0 and out.read_text() == "{}"


def test_a_series_of_no_ids_is_refused(tmp_path):
    (tmp_path / "ids").touch()
    with stand_in(lambda _: json_answer({"id": "1"})) as url:
        done = query(url, "series", "sums", "--ids", tmp_path / "ids")
    assert done.returncode == 2 and "lists nothing" in done.stderr


def test_a_file_has_the_format_that_its_name_promises(start_pool, tmp_path):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 0, "--stay")
    pool.wait_for_step(0)
    for name, beginning in (("a.h5", b"\x89HDF"), ("a.part", b"\x89HDF"), ("a.NPZ", b"PK"), ("a.txt", b"{")):
        driftwell("query", "--from", pool.dir, "particles", "--out", tmp_path / name)
        assert (tmp_path / name).read_bytes().startswith(beginning), name
    done = driftwell("query", "--from", pool.dir, "particles", "--out", tmp_path / "a.csv", check=False)
    assert done.returncode == 2 and ".csv" in done.stderr and not (tmp_path / "a.csv").exists()


def test_a_list_may_begin_with_a_byte_order_mark(start_pool, tmp_path):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 0, "--stay")
    pool.wait_for_step(0)
    ids = json.loads(driftwell("query", "--from", pool.dir, "particles").stdout)["ids"][:2]
    for kind, text in (("sums", "\r\n".join(map(str, ids))), ("field", "[[1, 2, 3],\n[4, 5, 6]]")):
        answers = set()
        for encoding in ("utf-8", "utf-8-sig"):
            (tmp_path / "list").write_text(text, encoding)
            answers.add(driftwell("query", "--from", pool.dir, kind, "--ids", tmp_path / "list").stdout)
        assert len(answers) == 1


@pytest.mark.parametrize("words", [("sums", "--step", 5), ("series", "sums"), ("series", "id=1")])
def test_a_query_that_waits_stays_with_its_run(words):
    asked = []

    def respond(target):
        asked.append(target)
        if "query=sums" in target or len(asked) > 1:
            return json_answer({"id": "1"}, Driftwell_Run_Id="00000000000000aa")
        return json_answer({"error": "wait"}, 503, Retry_After="1", Driftwell_Run_Id="00000000000000aa")

    with stand_in(respond) as url:
        assert query(url, *words).returncode == 0
    assert len(asked) == 2 and asked[1].startswith("/v1/runs/00000000000000aa/")


def test_a_series_is_of_the_same_run_after_its_server_has_died(start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=200", "--name", "first", "--steps", 2, "--keep-every", 1, "--stay"))
    runs.wait_for("first")
    runs.operate("resume", "--steps", 10**6)
    runs.operate("pause")
    last = runs.listed()["first"]["step"] + 40
    command = [BINARY, "query", "--from", runs.pool.dir, "series", "sums", "--steps", f"{last}:{last}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as waiting:
        try:
            wait_until(lambda: json.loads(runs.read("query", "series").stdout)["series"], "the order")
            runs.operate("submit", "--ic", "plummer:n=300", "--name", "second", "--steps", last, "--keep-every", 1)
            runs.wait_for("second")
            runs.pool.servers[0].kill()
            runs.operate("resume", "--run", "first", "--steps", last)
            assert json.loads(waiting.communicate(timeout=120)[0])["rows"][0]["count"] == 200
        finally:
            waiting.kill()


def test_a_saved_selection_is_not_called_edited(start_pool, tmp_path):
    pool = start_pool("--ic", "plummer:n=200", "--steps", 0, "--servers", 2, "--stay")
    pool.wait_for_step(0)
    driftwell("query", "--from", pool.dir, "particles", "sample=0.5", "--out", tmp_path / "half.hdf5")
    done = driftwell("evolve", "--ic", tmp_path / "half.hdf5", "--steps", 1, "--out", tmp_path / "end.hdf5")
    said = done.stderr.replace(str(tmp_path), "")
    assert "a selection" in said and "edited" not in said


def test_no_answer_is_saved_under_the_name_of_another_format(start_pool, tmp_path):
    pool = start_pool("--ic", "plummer:n=100", "--steps", 0, "--stay")
    pool.wait_for_step(0)
    for name, *words in (("a.h5", "profile", "rmax=5"), ("a.he5", "projection"), ("a.hdf", "tracks", "ids=1"),
                         ("a.h5", "series", "sums"), ("a.npz", "series", "sums", "--no-wait"), ("a.npz", "series"),
                         ("a.json", "particles", "format=npz"), ("a.png", "projection", "format=npy")):
        done = driftwell("query", "--from", pool.dir, *words, "--out", tmp_path / name, check=False)
        assert done.returncode == 2 and not (tmp_path / name).exists(), words

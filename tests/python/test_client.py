"""The Python package against servers that misbehave on cue, and its installation."""

import contextlib
import io
import shutil
import socket
import subprocess
import sys
import threading
import time
import types
from pathlib import Path

import pytest
import unyt

import driftwell
from driftwell import servers, step, submitting, units
from support.pool import Answer
from support.program import wait_until
from support.stand_in import json_answer, stand_in


def record(number):
    return json_answer({"step": number}, Driftwell_Step=number)


def refusal(status, **headers):
    return json_answer({"error": f"refused with {status}"}, status, **headers)


@contextlib.contextmanager
def scripted(*answers, **options):
    """A Run whose server gives these answers in turn, and the last for ever; and the targets that it was asked for."""
    asked = []

    def respond(target):
        if target.startswith("/v1/status"):
            return json_answer({"servers": []})
        asked.append(target)
        return answers[min(len(asked), len(answers)) - 1]

    with stand_in(respond) as url:
        yield driftwell.connect(url, "token", **options), asked


def test_it_installs_with_no_network(tmp_path):
    source = shutil.copytree(Path(driftwell.__file__).parents[1], tmp_path / "source")
    subprocess.run([sys.executable, "-m", "pip", "install", "--no-build-isolation", "--no-index", "--no-deps",
                    "--target", tmp_path / "site", source], check=True)
    subprocess.run([sys.executable, "-c", "from driftwell import connect"], cwd=tmp_path / "site", check=True)


def test_it_waits_as_long_as_it_is_told():
    with scripted(refusal(503), refusal(429, Retry_After=1), record(7)) as (run, asked):
        started = time.monotonic()
        assert run.record()["step"] == 7
        assert len(asked) == 3 and time.monotonic() - started >= 1


def test_it_gives_up_with_the_reason():
    with scripted(refusal(503), patience_s=0.3) as (run, _), pytest.raises(driftwell.Unavailable, match="with 503"):
        run.record()


def test_a_hung_server_does_not_use_up_the_patience_for_a_healthy_one(monkeypatch):
    monkeypatch.setattr(servers, "FIRST_SILENCE_S", 3)
    with socket.create_server(("127.0.0.1", 0)) as hung, stand_in(lambda _: json_answer({"servers": []})) as healthy:
        urls = [f"http://127.0.0.1:{hung.getsockname()[1]}", healthy]
        assert driftwell.connect(urls, "token", patience_s=2).status()["servers"] == []


def test_a_dead_server_does_not_hide_the_reason_that_another_gave(monkeypatch):
    def attempt(_self, _file, _method, url, *_):
        if url.startswith("http://waiting"):
            raise servers._TryAgain("there is no majority")
        time.sleep(0.6)
        raise servers.requests.ReadTimeout()

    monkeypatch.setattr(servers.Servers, "_attempt", attempt)
    with pytest.raises(driftwell.Unavailable, match="no majority"):
        servers.Servers(["http://waiting", "http://dead"], "token", None, 0.5, False).fetch(None, "/v1/status")


@pytest.mark.parametrize("status, error", [(400, driftwell.BadRequest), (413, driftwell.BadRequest),
                                           (401, driftwell.NotAllowed), (404, driftwell.NotFound),
                                           (410, driftwell.StepGone)])
def test_a_final_refusal_is_not_repeated(status, error):
    with scripted(refusal(status)) as (run, asked), pytest.raises(error, match=f"refused with {status}"):
        run.sums()
    assert len(asked) == 1


@pytest.mark.parametrize("framing, body", [({"Content-Length": 100}, b"half of it"),
                                           ({"Transfer-Encoding": "chunked"}, b"a\r\nhalf of it\r\n")])
def test_a_cut_off_answer_never_passes_for_a_whole_one(framing, body, tmp_path):
    cut, whole = Answer(200, {"Driftwell-Step": 1, **framing}, body), Answer(200, {"Driftwell-Step": 1}, b"whole")
    with scripted(cut, whole) as (run, _):
        run.save(tmp_path / "file")
    with scripted(cut, patience_s=0) as (run, _), pytest.raises(driftwell.Unavailable):
        run.save(tmp_path / "file")
    assert {file.name: file.read_bytes() for file in tmp_path.iterdir()} == {"file": b"whole"}


@pytest.mark.parametrize("framing, body", [(b"Content-Length: 15", b"a whole answer."),
                                           (b"Transfer-Encoding: chunked", b"5\r\nwhole\r\n0\r\n\r\n")])
def test_an_answer_may_be_cut_at_any_byte(framing, body, tmp_path):
    whole = b"HTTP/1.1 200 OK\r\nDriftwell-Step: 12\r\n" + framing + b"\r\n\r\n" + body

    def serve():
        for cut in range(len(whole) - 4):  # Nothing that matters follows the last chunk's 0.
            with listener.accept()[0] as connection:
                connection.recv(65536)
                connection.sendall(whole[:cut])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        pool = servers.Servers([f"http://127.0.0.1:{listener.getsockname()[1]}"], "token", None, 0, False)
        for _ in range(len(whole) - 4):
            with pytest.raises(driftwell.Unavailable):
                step.Step(servers.RunRoutes(pool), 12).save(tmp_path / "file")
    assert not list(tmp_path.iterdir())


def test_saving_touches_no_other_file(tmp_path):
    (tmp_path / "file.part").write_text("mine")
    with scripted(record(1)) as (run, _):
        run.save(tmp_path / "file")
    assert (tmp_path / "file.part").read_text() == "mine"


def test_saving_follows_a_link_and_leaves_no_part(tmp_path):
    (tmp_path / "link").symlink_to("file")
    with scripted(Answer(200, {"Driftwell-Step": 1}, b"whole")) as (run, _):
        run.save(tmp_path / "link")
    with pytest.raises(TypeError):
        driftwell.Picture.save(types.SimpleNamespace(png=[None]), tmp_path / "link")
    assert (tmp_path / "link").is_symlink() and (tmp_path / "file").read_bytes() == b"whole"


def test_a_step_that_is_being_restored_is_waited_for():
    restoring = refusal(503, Driftwell_Replay="computing")
    with scripted(restoring, record(5), record(5), restoring, record(5), restoring, record(5)) as (run, asked):
        assert run.record()["step"] == 5
        with run.pin() as pinned:
            assert pinned.record()["step"] == 5
        assert run.at(5, replay=False).record()["step"] == 5
    assert len(asked) == 7


def test_a_hung_server_is_left_for_another(monkeypatch):
    monkeypatch.setattr(servers, "FIRST_SILENCE_S", 0.2)
    released = threading.Event()
    with stand_in(lambda _: released.wait() and record(1)) as hung, scripted(record(2)) as (well, _):
        try:
            assert driftwell.connect([hung, well._servers.url], "token").record()["step"] == 2
        finally:
            released.set()


def test_it_asks_for_signs_of_life_and_reads_past_them():
    def serve(listener):
        with listener.accept()[0] as connection:
            if b"Prefer: progress" in connection.recv(1 << 16):
                connection.sendall(3 * b"HTTP/1.1 100 Continue\r\n\r\n" + b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, args=[listener], daemon=True).start()
        url, answer = f"http://127.0.0.1:{listener.getsockname()[1]}", io.BytesIO()
        servers.Servers([url], "token", None, 60, False).fetch(answer, "/v1/steps/1/sums", once=True)
    assert answer.read() == b"{}"


def test_hung_servers_do_not_make_it_more_patient_but_a_slow_query_does(monkeypatch):
    silences = []

    def attempt(_self, _file, _method, url, _query, _body, silence_s):
        silences.append(silence_s)
        if url.startswith("http://hung") or silence_s < 2 * servers.FIRST_SILENCE_S:
            raise servers.requests.ReadTimeout()

    monkeypatch.setattr(servers.Servers, "_attempt", attempt)
    monkeypatch.setattr(servers.Servers, "_is_alive", lambda _, url: "hung" not in url, raising=False)
    pool = servers.Servers(["http://hung1", "http://hung2", "http://hung3", "http://a", "http://b"], "token", None, 60, False)
    pool._has_answered = True
    pool.fetch(None, "/v1/status")
    assert silences == [servers.FIRST_SILENCE_S, servers.FIRST_SILENCE_S, 2 * servers.FIRST_SILENCE_S]


def test_a_snapshot_that_is_written_again_during_its_download_is_fetched_anew(tmp_path):
    def files(layout, count):
        names = [f"snapshot_000005.{number}.hdf5" for number in range(count)]
        return [{"name": name, "url": f"{url}/v1/snapshots/{layout}/{name}"} for name in names]

    def respond(target):
        if target.partition("?")[0] in ("/v1/status", "/v1/snapshots"):
            return json_answer({"servers": [], "files": files("new", 2), "incomplete_files": []})
        return refusal(410) if "old/snapshot_000005.3" in target else Answer(200, {}, target.split("/")[3].encode())

    with stand_in(respond) as url:
        paths = driftwell.connect(url, "token").download(files("old", 4), tmp_path)
    assert sorted(tmp_path.iterdir()) == paths and [path.read_text() for path in paths] == ["new", "new"]


def test_a_stale_status_chooses_no_run_and_ends_no_wait():
    caught_up = []

    def respond(target):
        if target.endswith("/status?current=1"):
            caught_up.append(target)
        last_step = 9 if len(caught_up) > 1 else 5  # The run is given more steps after the script has connected.
        run = {"stage": "finished", "last_step": last_step}
        return json_answer({"servers": [], "leader": "a", "run": run, "step": last_step}, Driftwell_Run="job",
                           Driftwell_Run_Id="new" if caught_up else "deleted")

    with stand_in(respond) as url:
        run = driftwell.connect(url, "token", run="job")
        assert (run.id, run.wait().step) == ("new", 9)


def test_a_server_that_has_just_been_cut_off_names_the_others():
    def cut_off(target):
        return json_answer({"servers": [{"url": well._servers.url}]}) if target == "/v1/status" else refusal(503)

    with scripted(record(2)) as (well, _), stand_in(cut_off) as url:
        assert driftwell.connect(url, "token", patience_s=5).record()["step"] == 2


def test_servers_that_join_later_are_learnt(monkeypatch):
    monkeypatch.setattr(servers, "LEARN_EVERY_S", 0, raising=False)
    members = []
    with scripted(record(2)) as (newcomer, _):
        with stand_in(lambda _: json_answer({"step": 1, "servers": members}, Driftwell_Step=1)) as url:
            members.append({"url": url})
            run = driftwell.connect(url, "token", patience_s=5)
            members.append({"url": newcomer._servers.url})
            assert run.record()["step"] == 1
        assert run.record()["step"] == 2


def test_what_would_be_misread_is_refused():
    with scripted(record(2)) as (run, _), pytest.raises(driftwell.BadRequest, match="give its ID"):
        run.open("..")
    with pytest.raises(driftwell.BadRequest, match="not as a dict"):
        list(submitting._flags({"softening": {1: 0.05}}))


def test_the_token_goes_to_no_less_safe_an_address():
    pool = servers.Servers(["https://a.example:7403"], "token", None, 0, False)
    pool.learn(["https://b.example:7403", "http://c.example:7403", "https://127.0.0.1:7403", ""])
    assert pool._urls == ["https://a.example:7403", "https://b.example:7403"]


def test_latest_never_goes_back_within_a_run():
    with scripted(record(9), record(8), record(9), record(2), refusal(404), record(2)) as (run, asked):
        assert [run.record()["step"] for _ in range(3)] == [9, 9, 2]
    assert [target.rpartition("/")[2] for target in asked] == ["latest", "latest", "9", "latest", "9", "latest"]


def test_a_pin_is_renewed(monkeypatch):
    monkeypatch.setattr(step, "RENEW_EVERY_S", 0.01)
    with scripted(record(5), refusal(410), record(5)) as (run, asked), run.pin() as pinned:
        wait_until(lambda: len(asked) > 3, "renewals")
        assert pinned.step == 5 and set(asked[1:]) == {"/v1/steps/5/pin?seconds=60"}


def test_a_step_whose_pin_ran_out_is_recomputed():
    replayed = json_answer({"stage": "done", "steps": 1, "steps_done": 1})
    with scripted(record(5), refusal(410), replayed, record(5), progress=False) as (run, asked), run.pin() as pinned:
        assert pinned.record()["step"] == 5
    assert asked[2].startswith("/v1/steps/5/replay")


def test_a_replay_is_released_once_its_query_is_answered():
    asked = []

    def respond(target):
        asked.append(target)
        number = target.split("/")[3].partition("?")[0] if "/steps/" in target else 0
        if "/replay" in target or "/pin" in target or "/status" in target:
            return json_answer({"stage": "done", "steps": 1, "pin": f"10{number}", "servers": []})
        return record(number) if asked.count(target) > 1 else refusal(410)

    with stand_in(respond) as url:
        run = driftwell.connect(url, "token", progress=False)
        for number in range(2):
            run.at(number).record()
    assert [target for target in asked if "/pin" in target] == [f"/v1/steps/{n}/pin?pin=10{n}&if_ending=1" for n in range(2)]


def test_a_download_goes_on_from_another_server(tmp_path):
    def respond(target):
        return json_answer({"servers": [], "incomplete_files": [], "files": [{"name": name, "url": f"{url}/v1/file"}]})

    name = "snapshot_000005.0.hdf5"
    with stand_in(respond) as dead:
        pass
    with stand_in(respond) as url:
        run = driftwell.connect(url, "token", patience_s=1, progress=False)
        assert run.download([{"name": name, "url": f"{dead}/v1/file"}], tmp_path) == [tmp_path / name]


def test_a_long_download_shows_progress(monkeypatch, capsys):
    monkeypatch.setattr(servers, "PROGRESS_AFTER_S", 0)
    for progress in True, False:
        with scripted(record(1), progress=progress) as (run, _):
            run.record()
        assert ("B/s" in capsys.readouterr().err) == progress


@pytest.mark.parametrize("arguments, message", [(["host:7403", "token"], "not a pool's URL"),
                                                (["http://127.0.0.1:1"], "give the token"),
                                                (["http://127.0.0.1:1/#token=abc"], "cannot reach"),
                                                (["https://127.0.0.1:1", "token", "no.pem"], "no certificate file")])
def test_mistakes_in_connecting_are_named(arguments, message, monkeypatch):
    monkeypatch.delenv("DRIFTWELL_TOKEN", raising=False)
    with pytest.raises(driftwell.DriftwellError, match=message):
        driftwell.connect(*arguments, patience_s=0.2)


def test_patience_holds_before_the_first_answer():
    def start_late():
        time.sleep(1)
        listener.listen()
        with listener.accept()[0] as connection:
            connection.recv(65536)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        threading.Thread(target=start_late, daemon=True).start()
        answer = io.BytesIO()
        servers.Servers([f"http://127.0.0.1:{listener.getsockname()[1]}"], "token", None, 60, False).fetch(answer, "/v1/status")
    assert answer.read() == b"{}"


@pytest.mark.parametrize("length, mass, velocity", [(3.085678e21, 1.989e43, 1e5), (3.085678e18, 1.989e33, 100),
                                                    (1, 1, 1), (4.4e21, 2.8e43, 2.07e7)])
def test_names_of_units_mean_what_they_should(length, mass, velocity):
    for dimensions in set(units.DIMENSIONS.values()):
        named = (1 * unyt.Unit(units.Units(length, mass, velocity).name(dimensions))).in_cgs().value
        assert named == pytest.approx(length**dimensions[0] * mass**dimensions[1] * velocity**dimensions[2], 1e-3, 0)


def test_the_record_of_a_run_that_is_not_sound_gives_a_warning():
    with scripted(json_answer({"in_doubt": {"why": "Steps 3 to 5 are in doubt."}})) as (run, _):
        with pytest.warns(driftwell.DoubtWarning, match="3 to 5"):
            run.provenance()

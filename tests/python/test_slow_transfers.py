"""The package on slow links, and with servers that die in the middle of its work."""

import io
import json
import socket
import threading
import time

import driftwell
from driftwell import servers, step
from support.addresses import reserve_port
from support.stand_in import json_answer, stand_in


def serve_once(talk, receive_buffer=0):
    """The URL of a server that gives its first connection to `talk`, and then is gone."""
    listener = socket.socket()
    if receive_buffer:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
    listener.bind(("127.0.0.1", 0))
    listener.listen()

    def serve():
        with listener, listener.accept()[0] as connection:
            talk(connection)

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_the_time_in_which_an_answer_arrives_costs_no_patience():
    def die_late(connection):
        connection.recv(65536)
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 100000000\r\n\r\n")
        for _ in range(8):
            time.sleep(0.5)
            connection.sendall(bytes(1 << 20))

    with stand_in(lambda _: json_answer("whole")) as sound:
        file = io.BytesIO()
        servers.Servers([serve_once(die_late), sound], "token", None, 3, False).fetch(file, "/v1/steps/1/particles")
    assert json.load(file) == "whole"


def test_a_large_body_may_take_longer_to_send_than_a_connection_to_open():
    body = "1234567 " * 2_000_000

    def read_slowly(connection):
        for received in iter(lambda: connection.recv(1 << 16), b""):
            time.sleep(len(received) / 3e6)
            if received.endswith(b"."):
                return connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    file = io.BytesIO()
    pool = servers.Servers([serve_once(read_slowly, 1 << 16)], "token", None, 0, False)
    pool.fetch(file, "/v1/x", {}, "POST", body + ".")
    assert file.read() == b"{}"


def test_a_download_turns_to_a_copy_at_once(tmp_path):
    def respond(target):
        if target == "/v1/old":
            return json_answer({"error": "its server is down"}, 503)
        return json_answer({"servers": [], "incomplete_files": [], "files": [{"name": name, "url": f"{url}//v1/file"}]})

    name = "snapshot_000005.0.hdf5"
    dead = f"http://127.0.0.1:{reserve_port()}"
    with stand_in(respond) as url:
        run, began = driftwell.connect(url, "token", patience_s=30, progress=False), time.monotonic()
        assert run.download([{"name": name, "url": f"{dead}/v1/old"}], tmp_path) == [tmp_path / name]
    assert time.monotonic() - began < 25


def test_a_step_that_goes_under_a_slow_query_is_replayed_again(monkeypatch):
    monkeypatch.setattr(step, "PIN_S", 1)
    replays = []

    def respond(target):
        if "/replay" in target:
            replays.append(target)
            return json_answer({"stage": "done", "steps": 1})
        if target.startswith("/v1/steps/5") and len(replays) < 2:
            time.sleep(len(replays))
            return json_answer({"error": "gone"}, 410)
        return json_answer({"servers": [], "step": 5}, Driftwell_Step=5)

    with stand_in(respond) as url:
        assert driftwell.connect(url, "token", progress=False).at(5).record()["step"] == 5


def test_a_members_url_may_end_in_a_slash():
    pool = servers.Servers(["http://127.0.0.1:1"], "token", None, 5, False)
    with stand_in(lambda target: json_answer(target)) as url:
        pool.learn([url + "/"])
        pool.fetch(file := io.BytesIO(), "/v1/runs")
    assert json.load(file) == "/v1/runs" and pool.url == url

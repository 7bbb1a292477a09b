"""The Python package behind gateways and reverse proxies, and while the default run changes."""

import http.client
import io
import socket
import threading
import time

import pytest

import driftwell
from driftwell import servers
from support.pool import Answer
from support.stand_in import json_answer, stand_in


@pytest.mark.parametrize("failure", [servers.requests.ConnectionError(), servers._TryAgain("busy")])
def test_it_goes_back_to_the_only_server_that_it_can_reach(failure, monkeypatch):
    asked = []

    def attempt(_self, _file, _method, url, *_):
        asked.append(url.partition("/v1/")[0])
        if asked[-1] != "http://gateway":
            raise servers.requests.ConnectTimeout()
        if asked.count("http://gateway") < 3:
            raise failure

    monkeypatch.setattr(servers.Servers, "_attempt", attempt)
    monkeypatch.setattr(servers.Servers, "_is_alive", lambda *_: True)
    monkeypatch.setattr(servers, "LONGEST_PAUSE_S", 0)
    pool = servers.Servers(["http://gateway"], "token", None, 600, False)
    pool._has_answered = True
    pool.learn(f"http://member-{number}" for number in range(600))
    pool.fetch(None, "/v1/status")
    assert len(set(asked)) == 5 and asked[:7:3] == ["http://gateway"] * 3


def test_it_reads_past_any_number_of_signs_of_life(monkeypatch):
    def begin_as_a_current_python_does(response):
        for _ in range(100):
            if (line := response._read_status())[1] != http.client.CONTINUE:
                response._read_status = lambda: line
                return begin(response)
            http.client.parse_headers(response.fp)
        raise http.client.HTTPException("got more than 100 interim responses")

    def serve(listener):
        with listener.accept()[0] as connection:
            connection.recv(1 << 16)
            connection.sendall(5000 * b"HTTP/1.1 100 Continue\r\n\r\n")
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

    begin = http.client.HTTPResponse.begin
    if not hasattr(http.client, "_MAXINTERIMRESPONSES"):
        monkeypatch.setattr(http.client.HTTPResponse, "begin", begin_as_a_current_python_does)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, args=[listener], daemon=True).start()
        url, answer = f"http://127.0.0.1:{listener.getsockname()[1]}", io.BytesIO()
        servers.Servers([url], "token", None, 60, False).fetch(answer, "/v1/steps/1/field", once=True)
    assert answer.read() == b"{}"


def test_a_query_is_not_begun_again_where_no_sign_of_life_can_come(monkeypatch):
    asked = []

    def behind_a_proxy(target):
        if "/steps/" in target:
            asked.append(target)
            time.sleep(1)
        return json_answer({"servers": [], "step": 3}, Driftwell_Step=3, Driftwell_Progress="none")

    with stand_in(behind_a_proxy) as url:
        run = driftwell.connect(url, "token")
        monkeypatch.setattr(servers, "FIRST_SILENCE_S", 0.2)
        assert run.record()["step"] == 3
    assert len(asked) == 1


def test_a_run_that_was_opened_before_it_existed_stays_the_same():
    runs, has_died = [], []

    def respond(target):
        if not runs:
            return json_answer({"servers": [], "run": None})
        run = "first" if "/first/" in target else runs[-1]
        if "/steps/" in target and not has_died:
            has_died.append(True)
            runs.append("second")
            return Answer(200, {"Content-Length": 1}, b"")
        return json_answer({"servers": [], "of": run}, Driftwell_Step=1, Driftwell_Run=run, Driftwell_Run_Id=run)

    with stand_in(respond) as url:
        run = driftwell.connect(url, "token")
        runs.append("first")
        assert run.record()["of"] == "first" and has_died

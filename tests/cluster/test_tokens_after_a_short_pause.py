"""A leader that is cut off, and stands still for a few seconds, is late to notice that others have gone on."""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.consortium import HTTP_PORT, Consortium
from support.own_network import run_in_own_network, shell
from support.program import BINARY, wait_until
from support.stored_steps import status_of

PAUSE_S = 5.3  # After a longer one, a server doubts what it knows.
GROUPS = {"a": 5001, "b": 5002, "c": 5003}  # They mark each server's connections.
SETUP = ["nft add table inet cut", "nft 'add chain inet cut out { type filter hook output priority 0; }'",
         *(f"nft add rule inet cut out meta skgid {group} ct mark set ct mark or {1 << group % 10}"
           for group in GROUPS.values())]


def ask_the_former_leader(folder, command):
    with Consortium(folder, "abc") as labs, ThreadPoolExecutor() as threads:
        for name, group in GROUPS.items():
            founding = ["--found"] if name == "a" else []
            labs.launch(name, [BINARY, "server", *labs.flags(name, labs.invite(name)), *founding], name, group=group)
        labs.wait_for_members(*"abc")
        old = labs.operate("token", "mallory").stdout.strip()
        labs.servers["a"].kill()  # Commands go to the first seed, so another must lead.
        leader = wait_until(lambda: (name := status_of(labs)["leader"]) != "a" and name, "another leader")
        labs.servers["a"].start()
        labs.wait_for_members(*"abc")

        shell(f"nft add rule inet cut out ip daddr {labs.host(leader)} tcp dport {HTTP_PORT} reject with tcp reset",
              f"nft add rule inet cut out ct mark and {1 << GROUPS[leader] % 10} != 0 drop")
        labs.servers[leader].signal(signal.SIGSTOP)
        done = threads.submit(labs.operate, *command.split())
        time.sleep(PAUSE_S)
        labs.servers[leader].signal(signal.SIGCONT)
        new = done.result().stdout.strip()
        shell(*(f"nft insert rule inet cut out tcp {end} {HTTP_PORT} accept" for end in ("sport", "dport")))
        answer = labs.request(leader, "/v1/status", token=new or old)
        assert answer.status == 503, f"{answer.status}: {answer.body[:100]}"


@pytest.mark.parametrize("command", ["token ada", "revoke token mallory"])
def test_a_command_waits_until_a_paused_leader_doubts_its_tokens(tmp_path, command):
    run_in_own_network(SETUP, __file__, tmp_path, command)


if __name__ == "__main__":
    ask_the_former_leader(Path(sys.argv[1]), sys.argv[2])

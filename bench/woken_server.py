#!/usr/bin/python3
"""A server that was paused while a run was deleted, and its name used again, answers from the deleted run as it wakes.
DRIFTWELL=... unshare -n sh -c 'ip link set lo up; woken_server.py ROUNDS [no-pause]'"""
import os, signal, sys, tempfile, threading, time, json, contextlib
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../tests"))
from support.stored_steps import pool_of
from support.program import wait_until
pause = "no-pause" not in sys.argv; stale = 0
with tempfile.TemporaryDirectory() as folder, pool_of(folder, "abcde") as labs:
    labs.operate("submit", "--ic", "plummer:n=1000", "--name", "main")
    def submit(seed):
        done = labs.operate("submit", "--ic", f"plummer:n=600,seed={seed}", "--name", "x", "--share", .3, "--steps", 20, "--keep-every", 10, "--json")
        return json.loads(done.stdout)["id"]
    old = submit(0)
    for number in range(1, int(sys.argv[1]) + 1):
        wait_until(lambda: all(labs.request_succeeds(n, "/v1/runs/x/steps/20/sums") for n in "abcde"), "x")
        labs.wait_for_members(*"abcde"); leader = labs.status()["leader"]
        asleep = [n for n in "edcba" if n != leader][:2]
        for n in asleep * pause: labs.servers[n].signal(signal.SIGSTOP); time.sleep(.3)
        labs.operate("delete", "x"); new = submit(number); answers = []
        def ask(n):
            with contextlib.suppress(OSError):
                a = labs.request(n, "/v1/runs/x/steps/10/sums"); answers.append((n, a.status, a.headers["Driftwell-Run-Id"]))
        threads = []
        for k in range(30):
            if k == 3:
                for n in asleep: labs.servers[n].signal(signal.SIGCONT)
            for n in asleep: threads.append(threading.Thread(target=ask, args=(n,))); threads[-1].start()
            time.sleep(.03)
        for t in threads: t.join()
        wrong = [a[0] for a in answers if a[1:] == (200, old)]; stale += bool(wrong); old = new
        print("round", number, "answers from the deleted run:", len(wrong), set(wrong), flush=True)
print("rounds with stale answers:", stale); sys.exit(stale > 0)

#!/usr/bin/python3
"""Usage: tidy.py BUILD_FOLDER JOBS FILE...

Runs clang-tidy on those source files, which must have been built, the largest first. A clean result is remembered in
the user's cache, under a key of all that it depends on: the program, its settings, the compiler's flags, and the text
of the file and of every header that it includes. So a file is checked once, whichever checkout it is in.
"""

import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "driftwell/tidy"
TIDY = ["clang-tidy", "--quiet", "--extra-arg=-Wno-error", "--extra-arg=-Wno-unknown-warning-option"]


def output_of(*command: str | Path) -> str:
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


@functools.cache
def checksum(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def inputs_of_objects(build: Path) -> dict[str, list[Path]]:
    """The files that the compiler read for each object file."""
    inputs = {}
    for record in output_of("ninja", "-C", build, "-t", "deps").split("\n\n"):
        head, *names = record.strip().splitlines() or [""]
        if head.endswith("(VALID)"):
            inputs[head.partition(": ")[0]] = [build / name.strip() for name in names]
    return inputs


def marks_of_clean_results(build: Path) -> dict[Path, Path]:
    """For each source whose object file is newer than all its inputs, the file in the cache that says it is clean."""
    settings = [*TIDY, output_of("clang-tidy", "--version"), checksum(ROOT / ".clang-tidy")]
    modified = functools.cache(lambda path: path.stat().st_mtime_ns if path.exists() else float("inf"))
    inputs, marks = inputs_of_objects(build), {}
    for entry in json.loads((build / "compile_commands.json").read_text()):
        words = entry["command"].split()
        target = words[words.index("-o") + 1]
        if target in inputs and max(map(modified, inputs[target])) <= modified(build / target):
            key = [*settings, entry["command"].replace(str(ROOT), ""), *map(checksum, inputs[target])]
            marks[Path(entry["file"])] = CACHE / hashlib.sha256("\n".join(key).encode()).hexdigest()
    return marks


def is_clean(build: Path, source: Path, mark: Path | None) -> bool:
    if mark and mark.exists():
        return True
    done = subprocess.run([*TIDY, "-p", str(build), str(source)], capture_output=True, text=True)
    if done.returncode != 0:
        print(done.stdout + done.stderr, flush=True)
    elif mark:
        mark.touch()
    return done.returncode == 0


def main() -> int:
    build, jobs = Path(sys.argv[1]).resolve(), int(sys.argv[2])
    sources = sorted((Path(name).resolve() for name in sys.argv[3:]), key=lambda path: -path.stat().st_size)
    CACHE.mkdir(parents=True, exist_ok=True)
    marks = marks_of_clean_results(build)
    with ThreadPoolExecutor(jobs) as threads:
        verdicts = list(threads.map(lambda source: is_clean(build, source, marks.get(source)), sources))
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main())

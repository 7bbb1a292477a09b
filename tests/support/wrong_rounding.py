"""Servers whose processors round wrongly in some threads. The program itself is unchanged."""

import os
import subprocess
from pathlib import Path

from support.program import BINARY

ACTIVE_RUN, SIDE_RUNS, QUERIES = "compute", "side run", "small queries, wide queries, bulk queries"


def rounding_wrongly(folder, *threads):
    """What a process needs in its environment."""
    library = folder / "wrong_rounding.so"
    if not library.exists():
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-lm"], check=True)
    return {"LD_PRELOAD": str(library), "WRONG_ROUNDING": " ".join(threads)}


def add_server_that_rounds_wrongly(labs, name, *threads):
    """Adds it to a Consortium, in a lab of its own. Returns its environment."""
    environment = {**os.environ, **rounding_wrongly(labs.folder, *threads)}
    labs.launch(name, [BINARY, "server", *labs.flags(name, labs.invite(name))], env=environment)
    labs.wait_for_members(*labs.servers)
    return environment

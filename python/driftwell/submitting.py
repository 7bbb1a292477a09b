"""Submitting runs, from NumPy arrays or from a model. The `driftwell` program checks the particles and signs the requests."""

import json
import logging
import os
import shutil
import subprocess
import tempfile
from collections.abc import Mapping, Set
from pathlib import Path
from typing import Any

import numpy as np

from .errors import BadRequest, DriftwellError, NotAllowed, warn_of_doubt
from .quantities import in_run_units, in_units_of_input, refuse_units, without_unit
from .run import connect, known_run
from .servers import decoded, parse_address

TYPES = 6
BAD_INPUT = 2  # The program's exit status.
INPUT_NAME = "particles.hdf5"
DOUBT_ATTRIBUTE = "Driftwell/Doubt"  # The note about a marked file names it.


def submit(coordinates=None, velocities=None, masses=None, ids=None, types=1, time=0.0, pool=None, scratch=None, *,
           ic=None, vary=None, key=None, token=None, **settings):
    """Adds a run of these particles, or of `ic`, to a pool, and returns its Run. It needs the `driftwell` program, which
    is looked for in $DRIFTWELL and then on the PATH, and for arrays also h5py.

    coordinates, velocities: arrays of shape (n, 3).
    masses, types: one value for all particles, or one for each. Types are GADGET's, from 0 to 5.
    ids: unique whole numbers; by default 1 to n.
    ic: a model such as "galaxy:n=1e5", or a file, in place of the arrays.
    vary: keys of that model with their values, such as {"seed": [1, 2, 3]}. The result is then a list, with a Run for
        each combination. If the pool takes only the first few, the error has those as its `runs`.
    pool: the operator's folder, or a server's URL; by default $DRIFTWELL_POOL, or else $DRIFTWELL_URL.
    key, token: for a URL, a submitter's key file and its token; by default $DRIFTWELL_KEY and $DRIFTWELL_TOKEN.
    scratch: a folder with room for two copies of the particles.
    settings: the flags of `driftwell submit`, with `_` for `-`. Arrays need `softening`, `dt` and `G`. For example:
        name="stream", until=2.5, keep_every=50, external=["nfw:mass=80,scale=16"]

    Arrays and settings that carry units, as those of `Answer.quantity` do, are converted to the run's units. These are
    the arrays' own if G agrees with them, and otherwise kpc, 1e10 solar masses and km/s, unless `unit_length`,
    `unit_mass` or `unit_velocity` names another. With `ic` they are that input's own. Plain numbers are in
    the run's units. The program's notes about the input are logged as warnings, and a file that is marked as not sound
    gives a DoubtWarning.
    """
    pool, environment, open_pool = _reach(pool, key, token)
    if isinstance(coordinates, (str, os.PathLike)) and ic is None:
        ic, coordinates = coordinates, None
    if [array is None for array in (coordinates, velocities, masses)] != [ic is not None] * 3:
        raise BadRequest("give either coordinates, velocities and masses, or ic")
    if ic is None:
        settings = in_run_units(dict(settings, coordinates=coordinates, velocities=velocities, masses=masses, time=time))
        coordinates, velocities, masses, time = map(settings.pop, ("coordinates", "velocities", "masses", "time"))
        columns = _columns(coordinates, velocities, masses, ids, types)
    elif time != 0:
        raise BadRequest("time goes with arrays; a file or a model has its own")
    else:
        settings = in_units_of_input(settings, lambda plain: _units_of_input(ic, plain, vary))
    any_run = open_pool()  # From here on, a run that has been added is returned even if its servers fail.

    def open_runs(added: list[dict[str, Any]]) -> list[Any]:
        return [known_run(any_run, run["id"], run["name"]) for run in added]

    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        if ic is None:
            ic = Path(folder, INPUT_NAME)
            _write_gadget(ic, columns, time)
        flags = ["--pool", pool, "--ic", ic, "--scratch", folder, *_flags(dict(settings, vary=_variations(vary) or None))]
        try:
            added = _run_program("submit", *flags, environment=environment)
        except DriftwellError as error:
            error.runs = open_runs(getattr(error, "printed", []))
            raise
    for note in dict.fromkeys(note for run in added for note in run.get("notes", [])):
        if DOUBT_ATTRIBUTE in note:
            warn_of_doubt(note)
        else:
            logging.getLogger("driftwell").warning(note.rpartition(f"{INPUT_NAME}: ")[2])
    runs = open_runs(added)
    return runs[0] if vary is None else runs


def _reach(pool, key, token):
    """The value of --pool, the variables that the program needs, and a function that connects to the pool."""
    pool = str(pool or os.environ.get("DRIFTWELL_POOL") or os.environ.get("DRIFTWELL_URL") or ".")
    is_url, ca = "://" in pool, None
    if is_url:
        pool, linked_token = parse_address(pool)
        key, token = key or os.environ.get("DRIFTWELL_KEY"), token or linked_token or os.environ.get("DRIFTWELL_TOKEN")
        if not key or not token:
            raise NotAllowed("submitting to a URL needs key= and token=, or DRIFTWELL_KEY and DRIFTWELL_TOKEN")
    elif Path(pool, "token").is_file():
        token, ca = Path(pool, "token").read_text(), Path(pool, "keys/pool.pem")
    else:
        raise DriftwellError("give the operator's folder as pool=, or a server's URL, or set DRIFTWELL_POOL")

    def open_pool() -> Any:
        return connect([pool] if is_url else _urls_of(pool), token, ca=ca)

    return pool, {"DRIFTWELL_KEY": str(key)} if is_url else {}, open_pool


def _urls_of(folder: str) -> list[str]:
    """Members choose their own URLs, so plain ones count only in a pool that has no other, or if `run` has made them."""
    urls = [server["url"] for server in _run_program("status", "--from", folder)[0]["servers"]]
    if (local := Path(folder, "servers.json")).is_file():
        return [server["url"] for server in json.loads(local.read_text())]
    return [url for url in urls if url.startswith("https://")] or urls


def _units_of_input(ic: Any, plain_settings: dict[str, Any], vary: Any) -> Any:
    variations = _variations(vary) or []
    for variation in [variations] if isinstance(variations, str) else variations:
        if (key := variation.partition("=")[0].strip()) in ("G", "unit_length", "unit_mass"):
            raise BadRequest(f"varying {key} gives the runs different units, so the settings must be plain numbers")
    return _run_program("submit", "--print-units", "--ic", ic, *_flags(plain_settings))[0]


def _variations(vary):
    if not isinstance(vary, Mapping):
        return vary
    for values in vary.values():
        refuse_units(values)
    return [f"{key}={values if isinstance(values, str) or not np.iterable(values) else ','.join(map(str, values))}"
            for key, values in vary.items()]


def _whole_numbers(name, values):
    array = np.asarray(without_unit(values))
    if array.dtype.kind not in "iu" or (array < 0).any():
        raise BadRequest(f"{name} must be an array of whole numbers that are not negative")
    return array.astype(np.uint64)


def _columns(coordinates, velocities, masses, ids, types):
    coordinates, velocities = np.asarray(coordinates, np.float64), np.asarray(velocities, np.float64)
    if coordinates.ndim != 2 or coordinates.shape[1] != 3 or velocities.shape != coordinates.shape:
        raise BadRequest(f"coordinates and velocities must both have the shape (n, 3), "
                         f"not {coordinates.shape} and {velocities.shape}")
    count = len(coordinates)

    def for_each(name, values):
        if values.shape not in ((), (count,)):
            raise BadRequest(f"{name} has the shape {values.shape}, but there are {count} particles")
        return np.broadcast_to(values, count)

    types = for_each("types", _whole_numbers("types", types))
    if (types >= TYPES).any():
        raise BadRequest(f"types must be from 0 to {TYPES - 1}")
    ids = np.arange(1, count + 1) if ids is None else ids
    return {"Coordinates": coordinates, "Velocities": velocities, "types": types,
            "Masses": for_each("masses", np.asarray(masses, np.float64)),
            "ParticleIDs": for_each("ids", _whole_numbers("ids", ids))}


def _write_gadget(path, columns, time):
    import h5py

    types = columns.pop("types")
    counts = np.array([(types == kind).sum() for kind in range(TYPES)], np.uint64)
    with h5py.File(path, "w") as file:
        file.create_group("Header").attrs.update(NumPart_ThisFile=counts, NumPart_Total=counts, Time=float(time),
                                                 MassTable=np.zeros(TYPES), NumFilesPerSnapshot=1)
        for kind in np.flatnonzero(counts):
            for name, values in columns.items():
                file[f"PartType{kind}/{name}"] = values[types == kind]


def _flags(settings):
    for name, value in settings.items():
        flag, value = "--" + name.replace("_", "-"), decoded(value)
        if isinstance(value, (Mapping, Set)):
            raise BadRequest(f"give {name} as one value or as a list, and not as a {type(value).__name__}")
        if isinstance(value, (bool, np.bool_)) or value is None:
            yield from [flag] if value else []
        elif isinstance(value, str) or not np.iterable(value):
            yield f"{flag}={value}"
        elif len(value := list(value)) == 0:  # To leave the flag out would keep what the input has.
            if name != "external":
                raise BadRequest(f"{name} is an empty list; give it a value, or leave it out")
            yield f"{flag}=none"
        elif all(isinstance(item, str) for item in value):  # A flag that may be repeated.
            yield from (f"{flag}={item}" for item in value)
        else:
            yield f"{flag}={','.join(map(str, value))}"


def _run_program(*arguments, environment=None):
    """The lines of JSON that it prints."""
    program = os.environ.get("DRIFTWELL") or shutil.which("driftwell")
    if not program:
        raise DriftwellError("the driftwell program is not on the PATH; name it in DRIFTWELL")
    done = subprocess.run([program, *map(str, arguments), "--json"], capture_output=True, text=True,
                          env={**os.environ, **(environment or {})})
    printed = [json.loads(line) for line in done.stdout.splitlines()]
    if done.returncode != 0:
        complaint = done.stderr.strip().rpartition("\n")[2].removeprefix("driftwell: ")
        error = (BadRequest if done.returncode == BAD_INPUT else DriftwellError)(complaint)
        error.printed = printed
        raise error
    return printed

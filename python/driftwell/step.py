"""The queries about one committed step."""

import contextlib
import io
import json
import shutil
import tempfile
import threading
import time
import weakref
from pathlib import Path
from typing import Any, Callable, Optional

import numpy as np

from .answers import Answer, Expansion, Picture
from .errors import BadRequest, DriftwellError, NotFound, StepGone
from .files import whole_file
from .quantities import lengths_in, refuse_units, without_unit
from .servers import BeingRecomputed, ForkSafeLock, decoded
from .units import dimensions_of

# A pin is short and renewed: a script that dies holds the pool's disks for a minute.
PIN_S = 60
RENEW_EVERY_S = 15
REPLAY_POLL_S = 0.25
IDS_IN_A_TABLE = "ids is a table; give only its column of IDs, or flatten it if it holds nothing else"


def _id_text(one: Any) -> str:
    """Floating point is exact only up to the precision of its own type, which a server cannot know."""
    if not isinstance(one, (float, np.floating)) or not one.is_integer():
        return str(decoded(one))
    if one >= 2 ** (np.finfo(type(one)).nmant + 1):
        raise BadRequest(f"the ID {one} is in floating point and may have been rounded; keep IDs as integers")
    return str(int(one))


def id_list(ids: Any) -> Any:
    """The body that selects these IDs, or None to select by no IDs."""
    if ids is None:
        return None
    if isinstance(ids := without_unit(decoded(ids)), str):
        return ids
    # A list never goes through NumPy, which would round one that mixes IDs above and below 2**63.
    if hasattr(ids, "__array__"):
        array = np.asanyarray(ids)
        if sum(length > 1 for length in array.shape) > 1 or len(array.dtype.names or ()) > 1:
            raise BadRequest(IDS_IN_A_TABLE)
        array = (array[array.dtype.names[0]] if array.dtype.names else array).ravel()
        ids = list(array) if array.dtype.kind == "f" else array.tolist()
    items = list(ids) if np.iterable(ids) else [ids]
    rows = [item for item in items if isinstance(item, (list, tuple, np.ndarray))]
    if not rows:
        return " ".join(map(_id_text, items))
    if len(items) > 1 and any(np.size(row) > 1 for row in rows):
        raise BadRequest(IDS_IN_A_TABLE)
    return " ".join(map(id_list, items))


def point_list(points: Any, routes: Any, step: Any) -> str:
    """The body that gives these points, for a query about that step of the run and later ones."""

    def ask_units() -> Any:
        file = io.BytesIO()
        routes.fetch(file, "status")
        run = json.load(file)["run"]
        if run is None:
            raise NotFound("the pool has no run yet that is its default")
        if run["parent"] and str(step).isdigit() and int(step) < run["first_step"]:
            raise BadRequest("the steps before a branch have its parent's units, so give the points as plain numbers")
        return run["units"]

    array = np.asarray(lengths_in("points", points, ask_units), np.float64)
    if array.ndim not in (1, 2) or array.shape[-1] != 3:
        raise BadRequest(f"points must have the shape (n, 3), not {array.shape}")
    return " ".join(map(repr, array.ravel().tolist()))


def cut_list(cuts):
    """Spells {quantity: (low, high)} as the API does. None or an infinity leaves that side open."""

    def limit(value, open_end):
        value = without_unit(value)
        if value is None or value == open_end:
            return ""
        return str(-np.sign(open_end) * np.finfo(float).max if np.isinf(value) else value)

    for limits in cuts.values():
        refuse_units(limits)
    return [f"{quantity}:{limit(low, -np.inf)}:{limit(high, np.inf)}" for quantity, (low, high) in cuts.items()] or None


class Step:
    """One committed step, or with the name "latest", whichever is the latest when a query is asked.

    Every query takes these keywords to select particles, and they combine:

        sphere=(x, y, z, r), or (centre, r)
        box=(xmin, ymin, zmin, xmax, ymax, zmax), or (low corner, high corner)
        types=[2, 3]   GADGET's: 1 halo, 2 disc, 3 bulge
        sample=0.01    a share of the particles, the same ones in every step
        ids=[...]      up to 100,000 of them; unknown ones are left out
        id_range=(first, last)
        galaxy=2       one galaxy of an encounter
        group=7, debris=7, not_group=7   what one of `groups` holds, what it has lost, or all but what it holds
        since=40, sources=[(1, 500)]   with those, as for `groups`; `centres` and `bound` also heed `sources`
        cut={"z": (-1, 1), "R": (5, None)}   ranges of any quantities

    The quantities are x, y, z, vx, vy, vz, lx, ly, lz, r, vr, speed, the cylindrical R, phi, vR and vphi, and vlos along
    the line of sight. They refer to the frame given by the keywords `centre`, `velocity` and `pole`: see `frame`.
    `potential` and `energy` are for each unit of mass. With observer=(x, y, z, vx, vy, vz) in that frame, there are also
    l and b in degrees, distance, and pm_l (with cos b) and pm_b in mas/yr, and vlos is seen from there.
    """

    def __init__(self, servers, step, replay=False, pinned=False):
        self._servers = servers
        self.step = step
        self._may_replay = replay
        self._is_pinned = pinned  # The pool then restores it unasked.
        self._highest = 0  # Of the steps that the name has stood for.
        self._highest_lock = ForkSafeLock()

    def __repr__(self):
        return f"<step {self.step} of {self._servers.name} at {self._servers.url}>"

    def record(self):
        """The step's `step`, `time`, `n`, `digest`, energies and momenta, as a dict."""
        return self._json("")

    def particles(self, fields=None, **selection):
        """`coordinates`, `velocities`, `masses`, `ids` and `types`, or only those in `fields`. `potential` is computed
        if it is among them."""
        return self._arrays("/particles", dict(selection, fields=fields))

    def save(self, path, fields=None, **selection):
        """Writes the particles to a GADGET HDF5 file, without holding them in memory. Returns the step's number."""
        with whole_file(path) as file:
            return int(self._fetch(file, "/particles", dict(selection, fields=fields, format="hdf5"))["Driftwell-Step"])

    def yt(self, fields=None, **selection):
        """The particles as a yt dataset, whose domain is a cube around them in open space. It always has their masses,
        since yt cannot open gas without them."""
        import yt

        from .yt_frontend import cube_around

        if fields is not None:
            names = fields.split(",") if isinstance(fields := decoded(fields), str) else map(decoded, fields)
            fields = list(dict.fromkeys([*names, "masses"]))
        folder = tempfile.mkdtemp(prefix="driftwell-")
        try:
            path = Path(folder, "cutout.hdf5")
            self.save(path, fields, **selection)
            if cube_around(path) is None:
                raise BadRequest("yt needs at least one particle, with its coordinates, and this selects none")
            dataset = yt.load(path)
        except BaseException:
            shutil.rmtree(folder)
            raise
        weakref.finalize(dataset, shutil.rmtree, folder, ignore_errors=True)
        return dataset

    def frame(self, radius, **selection):
        """The frame of a disc, as keywords for other queries. Its `centre` and `velocity` are the selection's, as
        `centres` finds them. The direction of angular momentum (`pole`) is that of all that lies within `radius` of
        there. Select the bulge too if there is one, since it marks the centre best."""
        if selection.get("pole") is not None:
            raise BadRequest("a frame finds its own pole, so leave that out")
        peak = self.centres(count=1, **selection)
        if len(peak.centres) == 0:
            raise BadRequest("the selection has too few particles to have a centre")
        same_step = Step(self._servers, peak.step, self._may_replay)
        centre = peak.centres[0]
        # A cut refers to the selection's own frame, so it must not be moved to the frame that is being found.
        selection = dict(selection, sphere=(centre, radius))
        if all(selection.get(name) is None for name in ("group", "debris", "not_group")):
            selection["sources"] = None  # They have only helped to find the centre.
        if not selection.get("cut"):
            selection["centre"] = centre
        sphere = same_step.sums(**selection)
        if sphere.mass == 0:
            raise BadRequest("the selection has no mass within that radius of its densest point")
        velocity = peak.velocities[0]
        if selection.get("cut"):
            origin = np.zeros(3) if selection.get("centre") is None else selection["centre"]
            spin = sphere.angular_momentum - np.cross(sphere.centre_of_mass - origin, sphere.momentum)
        else:
            spin = same_step.sums(**dict(selection, velocity=velocity)).angular_momentum
        if not spin.any():
            raise BadRequest("the selection has no angular momentum within that radius")
        return dict(centre=centre, velocity=velocity, pole=spin / np.linalg.norm(spin))

    def sums(self, centre=None, velocity=None, **selection):
        """`count`, `mass`, `type_counts`, `type_masses`, `centre_of_mass`, `mean_velocity`, `momentum`,
        `angular_momentum` and `kinetic_energy`; the last three in the frame of `centre`, `velocity` and `pole`."""
        return self._arrays("/sums", dict(selection, centre=centre, velocity=velocity))

    def profile(self, centre, rmax, rmin=None, bins=32, scale="log", kinematics=False, velocity=None, **selection):
        """`edges`, `count`, `mass` and `density` of shells. `kinematics` adds `radial_velocity`, `radial_dispersion`
        and `tangential_speed`, relative to `velocity`. `mean=["vphi"]` adds `mean_vphi` and `dispersion_vphi`.

        With geometry="cylindrical" the bins are rings about `pole`, and have a `surface_density`. `fourier=6` then adds
        `fourier_amplitude` and `fourier_phase`, indexed [ring, m]."""
        return self._arrays("/profile", dict(selection, centre=centre, rmax=rmax, rmin=rmin, bins=bins, scale=scale,
                                             kinematics=kinematics, velocity=velocity))

    def shape(self, centre: Any, rmax: float, rmin: Optional[float] = None, bins: int = 8, scale: str = "log",
              **selection: Any) -> Answer:
        """The `axis_ratios` b/a and c/a of ellipsoidal shells, whose long axes reach to the `edges`. `axes` is indexed
        [shell, axis, xyz], with the long axis first. It also has `count`, `mass` and `converged`."""
        return self._arrays("/shape", dict(selection, centre=centre, rmax=rmax, rmin=rmin, bins=bins, scale=scale))

    def pattern_speed(self, centre: Any, rmax: float, rmin: float = 0, m: int = 2, **selection: Any) -> Answer:
        """A bar's `pattern_speed`, its `angle` in radians and its `amplitude`, between two cylindrical radii, in the
        frame of `centre`, `velocity` and `pole`. For another pattern, `m` is the number of its arms."""
        return self._arrays("/pattern-speed", dict(selection, centre=centre, rmax=rmax, rmin=rmin, m=m))

    def histogram(self, x, xrange, y=None, yrange=None, **options):
        """`mass` and `count`, indexed [x, y], with `x_edges` and `y_edges`. `x` and `y` name quantities. Also takes
        xbins, ybins, xscale="log", yscale, mean, centre, velocity and pole."""
        return self._arrays("/histogram", dict(options, x=x, xrange=xrange, y=y, yrange=yrange))

    def projection(self, axis="z", centre=None, width=None, pixels=512, weight="mass", **selection):
        """Surface `density`, bottom row first, seen along "x", "y", "z" or any direction, with its `centre`, `width`,
        `height`, and the directions `right` and `up`. `pixels` may be (columns, rows), and `weight` "count".
        `mean="vlos"` adds a velocity map, as `mean_vlos` and `dispersion_vlos`. With a `pole`, `axis` is in that frame.
        "y" looks from (0, -1, 0), and a velocity map needs that written out.
        With exact=False, a large run may answer from a fixed sample, and `sample` then gives its share, or else 1."""
        parameters = dict(selection, axis=axis, centre=centre, width=width, pixels=pixels, weight=weight)
        return self._arrays("/projection", parameters)

    def picture(self, axis="z", centre=None, width=None, pixels=768, vmin=None, vmax=None, **selection):
        """The projection as a Picture, on a logarithmic scale from the density `vmin` to `vmax`. A large run gives it
        sooner with exact=False."""
        file = io.BytesIO()
        headers = self._fetch(file, "/projection", dict(selection, axis=axis, centre=centre, width=width, pixels=pixels,
                                                        vmin=vmin, vmax=vmax, format="png"))

        def numbers(name):
            return tuple(map(float, headers[f"Driftwell-{name}"].split(",")))

        return Picture(file.read(), int(headers["Driftwell-Step"]), numbers("Centre"), *numbers("Width"),
                       *numbers("Range"), float(headers.get("Driftwell-Sample", 1)))

    def centres(self, count=2, **selection):
        """At most `count` `centres`, densest first, with their `velocities`, `radii` and `densities`. A system with fewer
        than `resolution_count` particles, or less than `resolution_mass`, may have been missed."""
        return self._arrays("/centres", dict(selection, count=count))

    def bound(self, count=None, members=False, **selection):
        """The most massive system in the selection that its own gravity holds together: its `mass`, `type_masses`,
        `centre` and `velocity`. It is measured in a sample of about `count` particles. `members` adds the `ids` of the
        bound ones. A system below `resolution_count` particles, or `resolution_mass`, may have been missed."""
        return self._arrays("/bound", dict(selection, count=count, members=members))

    def groups(self, min_count: int = 50, since: Any = None, sources: Any = None,
               hubble: Optional[float] = None) -> Answer:
        """The catalogue of self-bound systems, heaviest first: their `ids`, `hosts`, `counts`, `masses`, `type_masses`,
        `centres`, `velocities` and `half_mass_radii`. Each is what is left of a galaxy, of a clump of the step `since`
        (by default the run's first), or of one of `sources`, which are ranges of IDs such as [(1, 500), (501, 900)].
        A system has the same ID in every step: its rank by mass in the step `since`. `absent_ids` are those that are no
        group in this step, `absent_merged` says which have merged, and `absent_heirs` who was offered their particles.

        `m200`, `vmax` and `vmax_radii` go by each group's own members. `hubble` is in km/s/Mpc, and 70 by default."""
        return self._arrays("/groups", dict(min_count=min_count, since=since, sources=sources, hubble=hubble))

    def nearest(self, centre, count=1, **selection):
        """The `count` particles nearest to `centre`, nearest first, with their `distances`."""
        return self._arrays("/nearest", dict(selection, centre=centre, count=count))

    def rotation_curve(self, centre, rmax, count=16, velocity=None, pole=None):
        """The `circular_speed` at `count` evenly spaced `radii` in the frame's plane, from the force of all particles."""
        return self._arrays("/rotation-curve", dict(centre=centre, rmax=rmax, count=count, velocity=velocity, pole=pole))

    def field(self, points: Any) -> Answer:
        """The `acceleration` and the `potential` at up to 10,000 points, given as an array of shape (n, 3). They are
        direct sums over all particles, and include external potentials. Points that carry a unit are converted."""
        with tempfile.TemporaryFile() as file:
            self._fetch(file, "/field", dict(format="npz"), body=point_list(points, self._servers, self.step))
            return Answer.from_archive(file)

    def expansion(self, scale: float, nmax: int = 14, lmax: int = 6, **selection: Any) -> Expansion:
        """The selected particles' potential in the basis of Hernquist and Ostriker, with that scale radius, in the frame
        of `centre` and `pole`. Its `to_galpy()` gives a potential in which to integrate orbits."""
        with tempfile.TemporaryFile() as file:
            self._fetch(file, "/expansion", dict(selection, scale=scale, nmax=nmax, lmax=lmax, format="npz"))
            return Expansion.from_archive(file)

    def force_check(self, count=None, **selection):
        """For operators: the forces that took this step to the next, beside direct summation."""
        return self._arrays("/force-check", dict(selection, count=count))

    @contextlib.contextmanager
    def pin(self):
        """Keeps the step for as long as the `with` lasts, and gives it with a fixed number.

        A thread renews the pin. If that is held up for a minute, as by a long call of compiled code, the step may go.
        The next query then recomputes it, with the same bits, unless `at` was told not to replay."""
        pin = self._renew_pin()
        pinned = Step(self._servers, pin["step"])
        ended = threading.Event()

        def renew():
            while not ended.wait(RENEW_EVERY_S):
                # If the step is lost for good, the next query says so, in the thread that can act on it.
                with contextlib.suppress(DriftwellError):
                    pin.update(pinned._renew_pin())

        threading.Thread(target=renew, name="driftwell pin", daemon=True).start()
        try:
            yield Step(self._servers, pinned.step, replay=self._may_replay or self.step == "latest", pinned=True)
        finally:
            ended.set()
            pinned._release(pin.get("pin"))

    def _replay(self):
        """Returns the number of the replay's pin."""

        def report(method, **parameters):
            file = io.BytesIO()
            self._servers.fetch(file, f"steps/{self.step}/replay", parameters, method)
            return json.load(file)

        progress = report("POST", seconds=PIN_S)
        pin = progress.get("pin")  # Older servers give no number.
        with self._servers.pool.progress_bar(desc=f"recomputing step {self.step}", total=progress["steps"],
                                             unit="step") as bar:
            while progress["stage"] == "computing":
                time.sleep(REPLAY_POLL_S)
                progress = report("GET")
                bar.update(progress["steps_done"] - bar.n)
        if progress["stage"] == "failed":
            raise StepGone(f"the replay of step {self.step} failed: {progress['failure']}")
        return pin

    def _replay_for(self, ask: Callable[[], Any]) -> Any:
        """A slow answer can outlast the replay's pin. If it has to begin again, so must the replay."""
        while True:
            pin, began = self._replay(), time.monotonic()
            try:
                return ask()
            except StepGone:
                if time.monotonic() - began < PIN_S / 2:
                    raise
            finally:
                self._release(pin)

    def _release(self, pin):
        """A token may pin only 32 steps, so this gives the pin's place back. The step still stays for as long as anybody
        with this token has asked."""
        if pin is not None and not self._is_pinned:
            with contextlib.suppress(DriftwellError):
                self._servers.fetch(io.BytesIO(), f"steps/{self.step}/pin", {"pin": pin, "if_ending": 1}, "DELETE",
                                    once=True)  # The pin soon ends by itself.

    def _renew_pin(self):
        return self._json("/pin", "POST", seconds=PIN_S)

    def _json(self, query, method="GET", **parameters):
        file = io.BytesIO()
        self._fetch(file, query, parameters, method)
        return json.load(file)

    def _arrays(self, query, parameters):
        with tempfile.TemporaryFile() as file:
            self._fetch(file, query, dict(parameters, format="npz"))
            return Answer.from_archive(file, **dimensions_of(query[1:], parameters))

    def _fetch(self, file, query, parameters, method="GET", body=None):
        body = body or id_list(parameters.pop("ids", None))
        if isinstance(parameters.get("cut"), dict):
            parameters["cut"] = cut_list(parameters["cut"])

        def ask(step, **options):
            return self._servers.fetch(file, f"steps/{step}{query}", parameters, method if body is None else "POST",
                                       body, **options)

        highest = self._highest
        try:
            # A replay is followed with a progress bar, for however long it takes.
            headers = ask(self.step, waits_for_step=self._is_pinned or not self._may_replay)
        except (StepGone, BeingRecomputed):
            if not self._may_replay:
                raise
            headers = self._replay_for(lambda: ask(self.step))
        if int(headers["Driftwell-Step"]) < highest:
            try:
                headers = ask(highest)
            except (NotFound, StepGone):  # This server is far behind, or that step has gone.
                self._highest = 0
                headers = ask(self.step)
        with self._highest_lock:
            self._highest = max(self._highest, int(headers["Driftwell-Step"]))
        return headers

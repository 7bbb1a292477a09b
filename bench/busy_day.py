"""The extra people of the busy day: those who keep the live page open, and those who run the guides' examples in loops.

docs/concepts/performance.md defines them. Each gets a function `ask(query)`, which tries as a researcher does, and
returns the outcome with the answer's headers and body. It needs only the standard library.
"""

import concurrent.futures
import json
import math
import time

from query_mix import Query

# For every 200 researchers.
VIEWERS = 50
SCRIPTS = 20

PAGE_PICTURE = "page picture"
KINDS = [PAGE_PICTURE, "page framing", "page polling", "guide centres", "guide bound", "guide sums", "guide rings",
         "guide map", "guide movie"]

HALO, DISC, BULGE = 1, 2, 3

# These follow web/main.js, web/sky.js and web/photographer.js.
STATUS_REST_S, REST_S_PER_SERVER, HISTORY_REST_S, RUNS_REST_S = 0.7, 0.002, 2.5, 2
LIVE_REST_S, LIVE_REST_S_PER_SERVER, MAX_LIVE_REST_S = 0.4, 0.01, 3
AIM_EVERY_S, OUTGROWN, MARGIN = 5, 1.3, 1.3
CENTRE_STEP_PIXELS, SIDE_STEP_PIXELS, HAZE_PIXEL = 64, 128, 4
# The page's picture in common windows, in pixels.
CANVAS_SIZES = [(900, 560), (1000, 660), (1400, 800), (1400, 900)]

MEAN_REST_BETWEEN_EXAMPLES_S = 5
MOVIE_FRAMES = 20


def snap(centre, width, size):
    """The view that the page asks for in place of the one that it shows, as in web/photographer.js."""
    wanted = width / size[0]
    octave = 2 ** math.floor(math.log2(wanted))
    pixel = next(octave * step for step in (1, 1.5, 2) if octave * step >= wanted)
    pixels = [SIDE_STEP_PIXELS * math.ceil((side * wanted / pixel + CENTRE_STEP_PIXELS) / SIDE_STEP_PIXELS)
              for side in size]
    spacing = CENTRE_STEP_PIXELS * pixel
    return [spacing * round(x / spacing) for x in centre], pixels[0] * pixel, pixels


class PageViewer:
    """One open page that nobody touches. `watch` and `poll` each run on a thread of their own."""

    def __init__(self, load, make_asker, random):
        self._load = load
        self._ask_for_light, self._ask_for_haze, self._ask_for_news = (make_asker() for _ in range(3))
        self._opens_after_s = random.uniform(0, 10)
        self._size = random.choice(CANVAS_SIZES)
        self._centre = self._width = None
        self._aimed_at = -math.inf
        self._framings = {}

    def poll(self):
        rests_s = {"status": STATUS_REST_S + REST_S_PER_SERVER * len(self._load.pool.urls),
                   "history": HISTORY_REST_S, "runs": RUNS_REST_S}
        due = dict.fromkeys(rests_s, time.monotonic() + self._opens_after_s)
        while self._load.sleep_until(max(due[route := min(due, key=due.get)], time.monotonic())):
            parameters = {"from": 1, "points": 240} if route == "history" else {}
            self._ask_for_news(Query("page polling", route, parameters, about_step=False))
            due[route] = time.monotonic() + rests_s[route]

    def watch(self):
        shown = None
        rest_s = self._opens_after_s
        least_rest_s = min(LIVE_REST_S + LIVE_REST_S_PER_SERVER * len(self._load.pool.urls), MAX_LIVE_REST_S)
        with concurrent.futures.ThreadPoolExecutor(1) as haze_thread:
            while self._load.sleep_until(time.monotonic() + rest_s):
                began = time.monotonic()
                answer = self._ask_for_light(Query("page polling", "steps/latest", {}, about_step=False))
                step = json.loads(answer.body)["step"] if answer.body else shown
                if step != shown and self._centre is None:
                    self._ask_for_light(Query("page framing", f"steps/{step}/sums", {}, about_step=False))
                    self._aim(step)
                if step != shown and self._centre is not None and self._take(step, haze_thread):
                    shown = step
                    if time.monotonic() > self._aimed_at + AIM_EVERY_S:
                        self._aim(step)
                rest_s = max(least_rest_s, time.monotonic() - began)

    def _projection(self, kind, step, **parameters):
        inexact = dict(exact="false") if self._load.survey.has_inexact_pictures else {}
        return Query(kind, f"steps/{step}/projection", parameters | inexact | dict(axis="z", palette="grey"),
                     about_step=False)

    def _aim(self, step):
        steps = [step, *self._load.survey.kept[:1]]
        pixels = [8 * math.ceil(8 * side / max(self._size)) for side in self._size]
        for each in steps:
            if each not in self._framings:
                answer = self._ask_for_light(self._projection("page framing", each, pixels=pixels, types=[DISC, BULGE]))
                if not answer.body:
                    return
                self._framings[each] = answer.headers
        self._aimed_at = time.monotonic()
        width = MARGIN * max(float(self._framings[each]["Driftwell-Width"]) for each in steps)
        if self._centre is None or width > OUTGROWN * self._width:
            self._centre = [float(x) for x in self._framings[step]["Driftwell-Centre"].split(",")]
            self._width = width

    def _take(self, step, haze_thread):
        """A picture is two layers, which are asked for together. It counts as one query, as slow as the slower."""
        centre, width, pixels = snap(self._centre, self._width, self._size)

        def layer(types, pixel):
            return self._projection(PAGE_PICTURE, step, centre=centre, width=width, types=types,
                                    pixels=[side // pixel for side in pixels])

        haze = haze_thread.submit(self._ask_for_haze, layer([HALO], HAZE_PIXEL), is_recorded=False)
        outcomes = [self._ask_for_light(layer([DISC, BULGE], 1), is_recorded=False).outcome, haze.result().outcome]
        worse = max(outcomes, key=lambda each: (each.status != 200, each.first_status != 200, each.latency_s))
        worse.latency_s = max(each.latency_s for each in outcomes)
        worse.size = sum(each.size for each in outcomes)
        self._load.outcomes.append(worse)
        return worse.status == 200


class Unanswered(Exception):
    """An example cannot go on without the answer."""


class Script:
    """Someone who runs one example of docs/using/researchers.md or python/examples again and again."""

    def __init__(self, load, ask, random, number):
        self._load = load
        self._ask = ask
        self._random = random
        examples = [self._centres, self._bound_mass, self._disc_profile, self._velocity_map, self._movie]
        self._example = examples[number % len(examples)]

    def work(self):
        while self._load.sleep_until(time.monotonic() + self._random.expovariate(1 / MEAN_REST_BETWEEN_EXAMPLES_S)):
            try:
                self._example()
            except Unanswered:
                pass

    def _get(self, kind, step, route, **parameters):
        if not self._load.sleep_until(time.monotonic()):
            raise Unanswered
        answer = self._ask(Query(kind, f"steps/{step}/{route}", parameters, about_step=False))
        if not answer.body:
            raise Unanswered
        return json.loads(answer.body) if "json" in answer.headers["Content-Type"] else answer.headers

    def _centres(self):
        return self._get("guide centres", "latest", "centres", count=2)

    def _bound_mass(self):
        found = self._centres()
        self._get("guide bound", found["step"], "bound", sphere=[*self._random.choice(found["centres"]), 20])

    def _frame(self):
        """As `Step.frame` of the Python package."""
        stars = [DISC, BULGE]
        found = self._get("guide centres", "latest", "centres", count=1, types=stars)
        step, centre = found["step"], found["centres"][0]
        sphere = dict(centre=centre, sphere=[*centre, 10], types=stars)
        velocity = self._get("guide sums", step, "sums", **sphere)["mean_velocity"]
        pole = self._get("guide sums", step, "sums", velocity=velocity, **sphere)["angular_momentum"]
        return step, dict(centre=centre, velocity=velocity, pole=pole)

    def _disc_profile(self):
        step, frame = self._frame()
        self._get("guide rings", step, "profile", rmax=self._random.uniform(10, 20), bins=15, scale="linear",
                  geometry="cylindrical", mean=["vphi", "vR"], fourier=2, types=[DISC], format="npz", **frame)

    def _velocity_map(self):
        step, frame = self._frame()
        self._get("guide map", step, "projection", axis=[0, -1, 1], width=self._random.uniform(20, 40), pixels=64,
                  mean="vlos", types=[DISC], format="npz", **frame)

    def _movie(self):
        steps = self._load.survey.kept[-MOVIE_FRAMES:] or ["latest"]
        view = dict(axis=self._random.choice("xyz"), types=[DISC, BULGE], pixels=600)
        middle = self._get("guide movie", steps[len(steps) // 2], "projection", width=self._random.uniform(60, 140),
                           **view)
        vmin, vmax = middle["Driftwell-Range"].split(",")
        for step in steps:
            self._get("guide movie", step, "projection", centre=middle["Driftwell-Centre"],
                      width=middle["Driftwell-Width"], vmin=vmin, vmax=vmax, **view)

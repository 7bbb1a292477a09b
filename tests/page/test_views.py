"""The page's ways of looking at a run, and its layout in small windows."""

import itertools
import json
import signal
import time
from urllib.parse import parse_qsl, urlsplit

import numpy as np
import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.select import Select

import driftwell as client
from support.browser import Page
from support.pool import Pool
from support.program import wait_until
from support.runs import Runs
from support.stand_in import json_answer, stand_in

IC = "encounter:n=12000,1.black_hole_mass=1e-3,2.x=60,2.y=40,2.z=30,2.vx=-900"


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool(tmp_path_factory.mktemp("views") / "run", "--ic", IC, "--dt", 2e-4, "--substeps", 5, "--steps", 20,
              "--keep-every", 2, "--stay") as started:
        started.wait_for_step(20)
        yield started


@pytest.fixture(scope="module")
def browser():
    with Page(1280, 720) as opened:
        yield opened


@pytest.fixture
def page(browser, tmp_path):
    resize(browser, 1280, 720)
    yield browser
    browser.driver.save_screenshot(str(tmp_path / "last.png"))
    browser.driver.get("about:blank")
    assert browser.script_errors() == []


def resize(page, width, height):
    page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                dict(width=width, height=height, deviceScaleFactor=1, mobile=width < 900))


def visit(page, pool, view="", step=20, url=None):
    page.driver.get(f"{url or pool.servers[0].url}/#token={pool.token}&{view}")
    wait_until(lambda: page.text("#moment span") == f"step {step}", "the picture")


def chosen(page, name):
    """The numbers that the address bar has under that name."""
    fields = dict(parse_qsl(urlsplit(page.driver.current_url).fragment))
    return np.array(fields.get(name, "nan").split(","), float)


def nucleus(pool, step, galaxy):
    return client.connect(pool.servers[0].url, pool.token).at(step).centres(1, galaxy=galaxy).centres[0]


def pixels(page):
    """Every fourth pixel of the picture, as [row, column, channel]."""
    return np.array(page.driver.execute_script("""
        const sky = document.querySelector('#sky'), small = new OffscreenCanvas(sky.width >> 2, sky.height >> 2);
        small.getContext('2d').drawImage(sky, 0, 0, small.width, small.height);
        const row = (_, y) => [...small.getContext('2d').getImageData(0, y, small.width, 1).data];
        return Array.from({length: small.height}, row);""")).reshape(page.each("#sky", "e.height >> 2")[0], -1, 4)


def test_a_turn_keeps_the_galaxy_in_sight_and_a_link_shows_the_same(page, pool):
    x, y, z = nucleus(pool, 20, 2)
    visit(page, pool, f"centre={x},{y},-200&width=20")
    page.find("#turn").click()
    ActionChains(page.driver).drag_and_drop_by_offset(page.find("#sky"), 120, -200).perform()
    wait_until(lambda: chosen(page, "angles").tolist() == [-120, 40], "the turn")
    wait_until(lambda: abs(chosen(page, "centre")[-1] - z) < 1, "the centre to have the galaxy's depth")
    page.find("#types [value='1']").click()
    page.find("#slider").send_keys(Keys.LEFT, Keys.LEFT)
    page.wait_for("#moment span", "step 18")
    picture = pixels(page)
    assert picture[len(picture) // 3:-len(picture) // 3, :, :3].max() == 255
    page.find("#share").click()
    link = page.find("#link input").get_attribute("value")
    assert pool.token not in link and "run=" in link
    page.driver.get("about:blank")
    page.driver.get(link)
    wait_until(lambda: np.array_equal(pixels(page), picture), "the same picture")


def test_the_camera_follows_a_galaxy_through_time(page, pool):
    now, then = nucleus(pool, 20, 2), nucleus(pool, 0, 2)
    assert np.linalg.norm(now - then) > 5
    visit(page, pool, f"centre={now[0] + 5},{now[1]},0&width=40")
    page.find("#follow").click()
    wait_until(lambda: np.linalg.norm(chosen(page, "centre") - now) < 1, "the nucleus")
    page.find("#slider").send_keys(Keys.HOME)
    wait_until(lambda: np.linalg.norm(chosen(page, "centre") - then) < 1, "the nucleus at step 0")


def test_the_side_of_a_disc_that_recedes_is_red(page, pool):
    centre = nucleus(pool, 20, 1)
    spin = client.connect(pool.servers[0].url, pool.token).frame(10, galaxy=1, types=[2, 3])["pole"][2]
    assert abs(spin) > 0.5
    visit(page, pool, "centre={},{},{}&width=30&angles=0,0&types=2".format(*centre))
    page.find("#velocity").click()
    page.wait_for("#colours", "km/s")
    left, right = np.array_split(pixels(page) @ [1, 0, -1, 0], 2, axis=1)
    assert spin * right.sum() > 0 > spin * left.sum(), "seen from +x with y to the right, it turns away at y > 0"


def test_a_still_picture_has_one_exposure_and_zooming_ends(page, pool):
    visit(page, pool)
    first = page.text("#colours")
    page.find("#fit").send_keys("-" * 40)
    wait_until(lambda: page.text("#colours") != first and chosen(page, "width") > 1e4, "a far view")
    assert chosen(page, "width") < 1e5
    page.find("#fit").click()
    wait_until(lambda: page.text("#colours") == first, "the first exposure")
    page.find("#fit").send_keys("+" * 40)
    wait_until(lambda: 0.01 < chosen(page, "width") < 2, "the closest view")


def test_stopping_a_movie_stays_on_its_frame(page, pool):
    held = []

    def respond(target):
        if "/steps/4/projection" in target:
            held.append(target)
            wait_until(lambda: "go" in held, "the stop")
        return pool.request(target)

    with stand_in(respond) as url:
        visit(page, pool, url=url)
        page.find("#play").click()
        wait_until(lambda: held, "the third frame to be asked for")
        page.find("#play").click()
        held.append("go")
        wait_until(lambda: chosen(page, "step") == 2, "the address of the second frame")
        assert page.text("#moment span") == "step 2"


def test_charts_are_drawn_against_simulated_time(page, pool):
    visit(page, pool)
    Select(page.find("#quantity")).select_by_visible_text("Virial ratio")
    status = pool.status()
    page.wait_for("#energy-now", f"{-2 * status['kinetic'] / status['potential']:.3g}")
    assert page.each("#energy-chart text", "e.textContent")[-2:] == ["0 Myr", "10"]


def test_a_bad_token_can_be_replaced(page, pool):
    page.driver.get(f"{pool.servers[0].url}/#token={pool.token}”")
    page.wait_for("#door", "wrong")
    page.find("#door input").send_keys("false", Keys.ENTER)
    wait_until(lambda: page.each("#door input", "e.value") == [""], "an empty field")
    page.find("#door input").send_keys(pool.token, Keys.ENTER)
    page.wait_for("#moment span", "step 20")


def test_on_a_phone_nothing_covers_anything_else(page, pool, tmp_path):
    def respond(target):
        answer = pool.request(target)
        if answer.status == 200 and "/status" in target:
            status = json.loads(answer.body)
            status["run"].update(state="failed", failure="a particle would leave the grid, " * 4)
            return json_answer(status)
        if answer.status == 200 and target.startswith("/v1/runs?"):
            return json_answer({"runs": [{"id": name, "name": name * 30, "stage": "queued"} for name in "ab"]})
        return answer

    with stand_in(respond) as url:
        visit(page, pool, url=url)
        page.wait_for("#notice", "The run has failed")
        page.wait_for("#runs", "queued")
        assert page.each("#types button")[-1] == "Black holes"
        for width, height in (1280, 800), (667, 375), (844, 390), (320, 640), (390, 720):
            resize(page, width, height)
            wait_until(lambda: page.each("#sky", "e.width == e.clientWidth") == [True], "the picture's new size")
            page.driver.save_screenshot(str(tmp_path / f"{width}.png"))
            kinds = "#stage", "#slider", "#stage button", "header, nav .group, #notice, .keys p, .timeline > *"
            [stage], [slider], buttons, parts = (page.each(one, "e.getBoundingClientRect().toJSON()") for one in kinds)
            assert len(parts) == 12 and stage["width"] >= 0.6 * width and slider["width"] > 150, width
            assert all(0 <= part["left"] and part["right"] <= stage["right"] and part["bottom"] <= stage["bottom"]
                       for part in parts), width
            for a, b in itertools.combinations(parts, 2):
                assert (min(a["right"], b["right"]) <= max(a["left"], b["left"])
                        or min(a["bottom"], b["bottom"]) <= max(a["top"], b["top"])), width
            assert width > 900 or min(button["height"] for button in buttons) >= 34

        page.each("#pool", "e.scrollIntoView()")
        row = page.each("#pool [data-server].row", "e.getBoundingClientRect().toJSON()")[0]
        for kind, points in ("touchStart", [dict(x=row["x"] + 20, y=row["y"] + 5)]), ("touchEnd", []):
            page.driver.execute_cdp_cmd("Input.dispatchTouchEvent", dict(type=kind, touchPoints=points))
        page.wait_for("#pool-detail", "server-1 in")


def test_the_chosen_run_outlasts_a_reload_but_its_step_stays_with_it(page, start_pool):
    runs = Runs(start_pool("--ic", "plummer:n=300", "--name", "first", "--steps", 4, "--keep-every", 2, "--stay"))
    runs.operate("submit", "--ic", "plummer:n=300", "--name", "second", "--steps", 6, "--keep-every", 2)
    runs.wait_for("second")
    visit(page, runs.pool, "step=2", step=2)
    page.wait_for("#runs", "first")
    Select(page.find("#runs")).select_by_index(1)
    page.wait_for("#moment span", "step 4")
    page.driver.refresh()
    page.wait_for("#title", "first")
    runs.operate("delete", "first")
    page.wait_for("#notice", "has been deleted")
    page.wait_for("#moment span", "step 6")


def test_a_hung_server_holds_the_picture_no_longer_than_the_panels(page, start_pool):
    pool = start_pool("--ic", "plummer:n=300", "--steps", 2, "--keep-every", 1, "--stay")
    pool.wait_for_step(2)
    own = next(server for server in pool.servers if server.name != pool.status()["leader"])
    visit(page, pool, step=2, url=own.url)
    # The page's own timers tell how long it waits, however slowly a crowded machine runs it.
    page.driver.execute_script("""
        const start = setTimeout;
        window.waits = [];
        window.setTimeout = (task, ms) => start(() => {
            waits.push([ms, `${task}`.includes('giveUpOn')]);
            task();
        }, ms);
    """)
    own.signal(signal.SIGSTOP)
    began = time.monotonic()
    page.find("#slider").send_keys(Keys.HOME)
    page.wait_for("#moment span", "step 0")
    assert time.monotonic() - began < 15, "that is how long a picture may take"
    waits = page.driver.execute_script("return waits")
    for_answers = sum(ms for ms, is_for_an_answer in waits if is_for_an_answer)
    assert max([for_answers] + [ms for ms, _ in waits]) < 15_000, "that is how long a picture may take"

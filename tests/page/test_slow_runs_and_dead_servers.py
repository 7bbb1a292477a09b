"""The page when steps or answers take long, and when its servers die. A stand-in holds back the slow answers."""

import json
import threading
from urllib.parse import parse_qsl, urlsplit

import pytest
from selenium.webdriver import Keys

from support.browser import Page
from support.pool import Pool
from support.program import TIMEOUT_S, wait_until
from support.runs import Runs
from support.stand_in import json_answer, stand_in

SMALL = "--ic", "plummer:n=1000", "--steps", 4, "--keep-every", 2, "--stay"


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool(tmp_path_factory.mktemp("slow") / "run", "--ic", "encounter:n=6000,2.x=60,2.y=0", "--name", "pair",
              "--dt", 1e-3, "--steps", 12, "--keep-every", 2, "--servers", 2, "--stay") as started:
        started.wait_for_step(12)
        yield started


@pytest.fixture(scope="module")
def browser():
    with Page(1280, 720) as opened:
        yield opened


@pytest.fixture
def page(browser, tmp_path):
    resize(browser, 1280)
    yield browser
    browser.driver.save_screenshot(str(tmp_path / "last.png"))
    browser.driver.get("about:blank")
    assert browser.script_errors() == []


def resize(page, width):
    page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                dict(width=width, height=720, deviceScaleFactor=1, mobile=width < 900))


def visit(page, pool, view="", step=12, url=None):
    page.driver.get(f"{url or pool.servers[0].url}/#token={pool.token}&{view}")
    wait_for_step(page, step)


def wait_for_step(page, step):
    wait_until(lambda: page.text("#moment span") == f"step {step}", f"the picture of step {step}")


def fields_of(url):
    return dict(parse_qsl(urlsplit(url).fragment))


def link(page):
    return page.find("#link input").get_attribute("value")


def record(page, expression):
    """From now on, `seen` has each value that the expression takes."""
    page.driver.execute_script(f"""
        window.seen = [];
        const look = () => seen.includes({expression}) || seen.push({expression});
        new MutationObserver(look).observe(document.body, {{subtree: true, childList: true, attributes: true}});""")
    return lambda: page.driver.execute_script("return seen")


def only_this_server(answer, target, **changes):
    """So that the page stays with the stand-in, whatever fails."""
    if answer.status != 200 or "/status" not in target:
        return answer
    status = json.loads(answer.body)
    return json_answer({**status, "servers": [{**server, "url": ""} for server in status["servers"]], **changes})


def test_a_replacement_is_noticed_before_its_first_step_ends(start_pool, page):
    runs = Runs(start_pool(*SMALL, "--name", "w", "--servers", 2))
    old = runs.wait_for("w")["id"]
    old_status, first_step_lasts = runs.pool.request(f"/v1/runs/{old}/status"), True

    def respond(target):
        answer = runs.pool.request(target)
        if first_step_lasts and target.startswith(f"/v1/runs/{old}/status"):
            return old_status
        run = json.loads(answer.body).get("run") if target.startswith("/v1/status") else None
        if first_step_lasts and run and run["id"] != old:
            return only_this_server(answer, target, run={**run, "replaces": old})
        return only_this_server(answer, target)

    with stand_in(respond) as url:
        visit(page, runs.pool, step=4, url=url)
        runs.operate("submit", "--replace", "--run", "w", "--name", "w", "--ic", "plummer:n=500", "--steps", 3)
        page.wait_for("#notice", "“w” is being replaced")
        first_step_lasts = False
        page.wait_for("#notice", "“w” has been deleted or replaced")


@pytest.mark.parametrize("button", ["#follow", "#axes [value=x]"])
def test_pictures_go_on_while_a_galaxy_is_looked_for(page, pool, button):
    asked, may_answer = [], threading.Event()

    def respond(target):
        if "/centres" in target:
            asked.append(target)
            may_answer.wait(2 * TIMEOUT_S)
        return only_this_server(pool.request(target), target)

    with stand_in(respond) as url:
        try:
            visit(page, pool, "centre=55,0,-200&width=80", url=url)
            page.find(button).click()
            wait_until(lambda: asked, "the look-up")
            page.find("#slider").send_keys(Keys.HOME)
            wait_for_step(page, 0)
            assert "Looking for the galaxy" in page.text("#moment em")
        finally:
            may_answer.set()
        wait_until(lambda: abs(float(fields_of(page.driver.current_url)["centre"].split(",")[2])) < 20, "its depth")
        wait_until(lambda: not page.text("#moment em"), "the remark to go")
        assert len(asked) == 1


def test_look_ups_that_are_no_longer_wanted_leave_the_connections_free(page, pool):
    asked, may_answer = [], threading.Event()

    def respond(target):
        if "/centres" in target:
            asked.append(target)
            may_answer.wait(2 * TIMEOUT_S)
        return only_this_server(pool.request(target), target)

    with stand_in(respond) as url:
        try:
            visit(page, pool, url=url)
            for count in range(7):  # A browser has six connections to a server.
                page.find("#follow").click()
                wait_until(lambda: len(asked) > count, "the look-up")
                page.find("#follow").click()
            page.find("#slider").send_keys(Keys.HOME)
            wait_for_step(page, 0)
        finally:
            may_answer.set()


def test_a_request_that_times_out_ends_no_other(page, pool):
    may_answer = threading.Event()

    def respond(target):
        if "slow" in target:
            may_answer.wait(TIMEOUT_S)
            return json_answer({})
        if "release" in target:
            may_answer.set()
        return only_this_server(pool.request(target), target)

    with stand_in(respond) as url:
        visit(page, pool, url=url)
        outcomes = page.driver.execute_async_script("""
            import('./api.js').then(async ({Api}) => {
              const api = new Api(), outcome = (call) => call.then(() => 'answered', (error) => error.message);
              const patient = outcome(api.json('slow-1')), hasty = outcome(api.json('slow-2', {}, {timeoutMs: 3000}));
              await api.json('status');
              await hasty;
              await outcome(api.json('release'));
              arguments[0]([await hasty, await patient]);
            });""")
    assert outcomes == ["no answer", "answered"]


def test_with_one_server_left_the_link_names_it_and_the_page_says_its_reason(start_pool, page):
    pool = start_pool(*SMALL, "--servers", 3, "--labs", 3)
    pool.wait_for_step(4)
    visit(page, pool, step=4)
    notices = record(page, "document.querySelector('#notice strong').textContent")
    *dead, survivor = pool.servers
    for server in dead:
        server.kill()
    page.wait_for("#notice", "no majority")
    for _ in range(8):
        page.requests()
        wait_until(lambda: any("/status" in url for url in page.requests()), "another attempt")
        page.find("#share").click()
        assert link(page).startswith(survivor.url)
        page.find("#link input").send_keys(Keys.ESCAPE)
    assert "No server answers" not in notices()
    survivor.kill()
    page.wait_for("#notice", "No server answers")
    page.find("#share").click()
    assert "does not answer" in page.text("#link")


def test_a_refusal_stays_on_show_however_many_servers_are_dead(page, pool):
    """The pictures' requests turn to other servers too, so the status may miss the one that answers again and again."""
    refused = None

    def respond(target):
        if refused is not None:
            refused.append(target)
            return json_answer({"error": "there is no majority"}, 503)
        answer = pool.request(target)
        if "/status" not in target:
            return answer
        server = json.loads(answer.body)["servers"][0]
        return json_answer({**json.loads(answer.body), "servers": [{**server, "url": dead} for dead in others]})

    with stand_in(json_answer) as first, stand_in(json_answer) as second, stand_in(json_answer) as third:
        others = [first, second, third]  # They lack the headers for another site's page, so they count as silent.
        with stand_in(respond) as url:
            visit(page, pool, url=url)
            notices, refused = record(page, "document.querySelector('#notice strong').textContent"), []
            page.wait_for("#notice", "there is no majority")
            wait_until(lambda: sum("/status" in target for target in refused) >= 4, "further rounds")
            assert "No server answers" not in notices()
            page.driver.get("about:blank")
    page.driver.get_log("browser")  # It has the complaints about those headers.


def test_the_remark_on_a_missing_step_goes_for_good(page, pool):
    visit(page, pool, "step=999999")
    page.wait_for("#moment em", "is not kept")
    page.find("#slider").send_keys(Keys.HOME)
    wait_for_step(page, 0)
    page.find("#live").click()
    wait_for_step(page, 12)
    assert not page.text("#moment em")


def test_a_link_keeps_wide(page, pool):
    visit(page, pool)
    page.find("#expand").click()
    page.find("#share").click()
    made = link(page)
    page.driver.get("about:blank")
    page.driver.get(made)
    wait_for_step(page, 12)
    assert not page.each("aside") and page.each("#expand", "e.ariaPressed") == ["true"]


@pytest.mark.parametrize("button", ["#play", "#live"])
def test_a_picture_at_rest_has_the_colours_of_its_link(page, pool, button):
    view = "centre=0,0,0&width=30"
    visit(page, pool, f"{view}&step=12")
    colours = page.text("#colours")
    page.find("#slider").send_keys(Keys.HOME)
    wait_for_step(page, 0)
    assert page.text("#colours") != colours
    page.find(button).click()
    wait_for_step(page, 12)
    wait_until(lambda: page.text("#colours") == colours, "the exposure of a still")


def test_the_dialog_says_whether_it_has_copied(page, pool):
    visit(page, pool)
    page.find("#share").click()
    for clipboard, said in (("{writeText: async (text) => window.copied = text}", "Copied"), ("undefined", "by hand"),
                            ("{writeText: () => Promise.reject(new Error())}", "by hand")):
        page.driver.execute_script(
            f"Object.defineProperty(navigator, 'clipboard', {{value: {clipboard}, configurable: true}})")
        page.find("#link-copy").click()
        page.wait_for("#link", said)
    assert page.driver.execute_script("return copied") == link(page)
    page.find("#link-close").click()
    assert not page.each("#link")


def test_follow_in_empty_space_says_so(page, pool):
    visit(page, pool, "centre=9000,9000,0&width=5")
    page.find("#follow").click()
    page.wait_for("#moment em", "no galaxy in view")
    page.find("#fit").click()
    wait_until(lambda: not page.text("#moment em"), "the remark to go")


@pytest.mark.parametrize("width", [320, 390, 430])
def test_on_a_phone_the_text_is_legible_and_the_picture_keeps_its_height(page, pool, width):
    resize(page, width)
    visit(page, pool, "step=0", step=0)
    wait_until(lambda: page.text("#energy-now"), "the chart")
    assert min(page.each("aside *, #stage *", "e.textContent ? parseFloat(getComputedStyle(e).fontSize) : 99")) >= 12
    assert page.each("html", "e.scrollWidth") == [width]
    heights = record(page, "document.querySelector('#sky').clientHeight")
    page.find("#play").click()
    wait_for_step(page, 12)
    page.find("#velocity").click()
    page.wait_for("#colours", "km/s")
    assert len(heights()) == 1


def test_a_queued_branch_shows_its_parents_steps(start_pool, page):
    runs = Runs(start_pool(*SMALL, "--name", "parent", "--servers", 2))
    runs.wait_for("parent")
    runs.operate("submit", "--name", "endless", "--ic", "plummer:n=300")
    runs.wait_for("endless", "advancing")
    runs.operate("submit", "--run", "parent", "--branch", 4, "--name", "child", "--steps", 9)
    visit(page, runs.pool, "run=child", step=2)
    page.wait_for("#notice", "The run is queued")
    assert page.brightness("#sky")[250:-200].max() > 200
    page.find("#slider").send_keys(Keys.HOME)
    wait_for_step(page, 0)

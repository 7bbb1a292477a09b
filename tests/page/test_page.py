"""The live page in Chromium, against real pools. Screenshots are left in each test's folder."""

import re
import time
from urllib.parse import parse_qs, urlsplit

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.select import Select

from support.browser import Page, large_status
from support.program import wait_until
from support.stand_in import json_answer, stand_in

IC = "merger:n=2e4,seed=31"


@pytest.fixture
def page(tmp_path):
    with Page() as opened:
        yield opened
        opened.driver.save_screenshot(str(tmp_path / "last.png"))
        assert opened.script_errors() == []


def pictured_step(page):
    found = re.fullmatch(r"step ([\d,]+)", page.text("#moment span"))
    return int(found[1].replace(",", "")) if found else -1


def centre_x(view):
    return float(view["centre"].split(",")[0])


def wait_for_projection(page, what, condition):
    """Returns the parameters of the next projection to be fetched that meets the condition."""

    def fetched():
        queries = [parse_qs(urlsplit(url).query) for url in page.requests() if "/projection" in url]
        views = [{name: values[0] for name, values in query.items()} for query in queries if "centre" in query]
        return next(filter(condition, views), None)

    return wait_until(fetched, what)


def test_the_printed_link_shows_a_merger_that_can_be_explored(start_pool, page):
    pool = start_pool("--ic", IC, "--steps", 30, "--keep-every", 10, "--stay", "--print-link")
    pool.wait_for_step(30)
    page.driver.get(re.search(r"http://\S+#token=\S+", pool.log.read_text())[0])
    wait_until(lambda: pictured_step(page) == 30, "the picture")
    assert pool.token not in page.driver.current_url
    assert page.each("#types button") == ["Halo", "Disc", "Bulge"]
    assert 0.001 < (page.brightness("#sky")[200:-200] > 160).mean() < 0.2
    page.wait_for("#state", "finished")
    page.wait_for("#phase-key", "forces")
    wait_until(lambda: page.each(".chart .bold", "e.points.length") == [30, 30], "the charts")

    first = wait_for_projection(page, "the first view", lambda view: True)
    page.find("#zoom-in").click()
    wait_for_projection(page, "a zoom", lambda view: float(view["width"]) < float(first["width"]))
    ActionChains(page.driver).drag_and_drop_by_offset(page.find("#sky"), 100, 0).perform()
    wait_for_projection(page, "a pan", lambda view: centre_x(view) < centre_x(first) - 1)
    page.find("#axes [value=x]").click()
    page.find("#types [value='3']").click()
    wait_for_projection(page, "the disc along x", lambda view: (view["axis"], view["types"]) == ("x", "2"))

    page.find("#slider").send_keys(Keys.HOME, Keys.RIGHT)
    wait_until(lambda: pictured_step(page) == 10, "a kept step")
    page.find("#play").click()
    wait_until(lambda: page.each("#live", "e.ariaPressed") == ["true"] and pictured_step(page) == 30, "the play to end")


def test_it_asks_for_a_token(start_pool, page):
    pool = start_pool("--ic", "plummer:n=500", "--steps", 0, "--stay")
    page.driver.get(pool.servers[0].url)
    page.wait_for("#door", "needs a token")
    page.find("#door input").send_keys("wrong", Keys.ENTER)
    page.wait_for("#door", "wrong")
    page.find("#door input").clear()
    page.find("#door input").send_keys(pool.token, Keys.ENTER)
    wait_until(lambda: pictured_step(page) == 0, "the picture")


def test_it_goes_on_through_deaths_and_says_whom_the_run_waits_for(start_pool, page, tmp_path):
    pool = start_pool("--ic", IC, "--servers", 4, "--labs", 4)
    own, second, *others = pool.servers
    page.driver.get(f"{own.url}/#token={pool.token}")
    page.wait_for("#servers", "4 / 4")

    own.kill()
    died_at = pool.step
    wait_until(lambda: pictured_step(page) > died_at + 10, "pictures from another server")
    page.wait_for("#pool .row.down", own.name)
    page.wait_for("#servers", "3 / 4")
    page.driver.save_screenshot(str(tmp_path / "one_dead.png"))

    second.kill()
    page.wait_for("#notice", "no majority")
    page.wait_for("#notice", f"waits for {own.name} and {second.name}")
    page.driver.save_screenshot(str(tmp_path / "waiting.png"))

    waited_at = pool.step
    second.start()
    wait_until(lambda: pictured_step(page) > waited_at + 10 and not page.text("#notice"), "the run to go on")

    for server in second, *others:
        server.kill()
    page.wait_for("#notice", "No server answers")


def test_dead_servers_do_not_hide_what_a_long_wait_is_for(start_pool, page):
    pool = start_pool("--ic", IC, "--servers", 3, "--labs", 3)
    own, *others = pool.servers
    page.driver.get(f"{own.url}/#token={pool.token}")
    page.wait_for("#servers", "3 / 3")
    for server in others:
        server.kill()
    page.wait_for("#notice", "out of touch")
    end = time.monotonic() + 6  # The page tries each server in that time.
    while time.monotonic() < end:
        assert "no majority" in page.text("#notice")


def test_a_thousand_servers_fit_on_a_screen(start_pool, page):
    pool = start_pool("--ic", IC, "--steps", 5, "--stay")
    pool.wait_for_step(5)
    status = large_status(wait_until(lambda: "costs" in (status := pool.status() or {}) and status, "a status"))
    with stand_in(lambda target: json_answer(status) if "/status" in target else pool.request(target)) as url:
        page.driver.get(f"{url}/#token={pool.token}")
        page.wait_for("#pool-summary", "1,000 servers in 40 labs")
        tiles = page.each(".tiles i", "e.getBoundingClientRect().toJSON()")
        assert len(tiles) == 1000 and min(min(tile["width"], tile["height"]) for tile in tiles) >= 6
        assert page.each("#pool", "e.scrollHeight <= e.clientHeight + 1") == [True]
        assert "25 down: node1.lab8" in page.text("#pool-detail")
        assert "<b>wrong</b>" in page.text("#alerts")

        pointer = ActionChains(page.driver)
        pointer.w3c_actions.pointer_action.move_to_location(round(tiles[333]["x"]) + 3, round(tiles[333]["y"]) + 3)
        pointer.perform()
        page.wait_for("#pool-detail", "node9.lab14 in lab14 · barred")


def test_a_menu_chooses_among_the_runs(start_pool, page, driftwell):
    pool = start_pool("--ic", IC, "--name", "parent", "--steps", 6, "--keep-every", 2, "--stay")
    pool.wait_for_step(6)
    page.driver.get(f"{pool.servers[0].url}/#token={pool.token}")
    wait_until(lambda: pictured_step(page) == 6, "the first run")
    driftwell("submit", "--pool", pool.dir, "--branch", 2, "--name", "child", "--steps", 3)
    wait_until(lambda: pictured_step(page) == 3, "the branch")
    page.wait_for("#title", "child · from step 2 of parent")
    wait_until(lambda: page.each(".chart .bold", "e.points.length") == [3, 3], "the branch's charts")

    options = ["Newest run", "parent (finished)", "child (finished)"]
    wait_until(lambda: page.each("#runs", "[...e.options].map(option => option.text)") == [options], "the menu")
    Select(page.find("#runs")).select_by_index(1)
    wait_until(lambda: pictured_step(page) == 6, "the parent")
    wait_until(lambda: page.each(".chart .bold", "e.points.length") == [6, 6], "the parent's charts")
    driftwell("delete", "parent", "--pool", pool.dir)
    wait_until(lambda: pictured_step(page) == 3, "the branch again")


def test_nothing_of_one_run_stays_under_the_name_of_another(start_pool, page, driftwell):
    pool = start_pool("--ic", "merger:n=2000", "--name", "first", "--steps", 6, "--stay")
    pool.wait_for_step(6)
    is_busy = False

    def respond(target):
        if is_busy and ("/history" in target or "/steps/" in target):
            return json_answer({"error": "send fewer requests"}, 429)
        return pool.request(target)

    def figures():
        return page.text("#energy-now"), page.each(".chart .bold", "e.points.length"), page.text("#ruler, #colours")

    with stand_in(respond) as url:
        page.driver.get(f"{url}/#token={pool.token}")
        wait_until(lambda: all(figures()), "the first run's figures")
        is_busy = True
        driftwell("submit", "--pool", pool.dir, "--name", "second", "--ic", "plummer:n=500", "--steps", 4)
        page.wait_for("#title", "second")
        assert not any(figures())
        is_busy = False
        wait_until(lambda: figures()[1] == [4, 4], "the second run's charts")
        for name in "first", "second":
            driftwell("delete", name, "--pool", pool.dir)
        page.wait_for("#notice", "no run")
        assert not any(figures())


def test_a_phone_shows_the_whole_colour_bar_and_the_state(start_pool, page):
    pool = start_pool("--ic", "galaxy:n=2000,black_hole_mass=1e-3", "--steps", 2, "--stay")
    pool.wait_for_step(2)
    page.driver.get(f"{pool.servers[0].url}/#token={pool.token}")
    wait_until(lambda: pictured_step(page) == 2, "the picture")
    for width in 390, 360, 320:
        page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                    dict(width=width, height=720, deviceScaleFactor=1, mobile=True))
        keys, [state], groups = (page.each(selector, "e.getBoundingClientRect().toJSON()")
                                 for selector in ("#colours span, #colours i", "#state", "nav .group"))
        assert len(keys) == 2 and all(0 <= key["left"] and key["right"] <= width for key in keys), width
        assert all(state["right"] <= group["left"] or state["top"] >= group["bottom"] or state["bottom"] <= group["top"]
                   for group in groups), width


def test_loads_are_shown_only_for_a_run_that_advances(start_pool, page, driftwell):
    pool = start_pool("--ic", "merger:n=2000", "--name", "first")
    page.driver.get(f"{pool.servers[0].url}/#token={pool.token}")
    wait_until(lambda: page.each("#pool .load"), "the loads")
    driftwell("pause", "--pool", pool.dir)
    page.wait_for("#state", "paused")
    assert not page.each("#pool .load")

    driftwell("submit", "--pool", pool.dir, "--name", "second", "--ic", "merger:n=2000")
    page.wait_for("#title", "second")
    wait_until(lambda: page.each("#pool .load"), "the second run's loads")
    page.wait_for("#runs", "second (advancing)")
    Select(page.find("#runs")).select_by_index(1)
    page.wait_for("#title", "first")
    wait_until(lambda: page.each("#pool .row.working", "e.dispatchEvent(new Event('pointermove', {bubbles: true}))"),
               "a working server")
    assert not page.each("#pool .load") and "no load from this run" in page.text("#pool-detail")


def test_offline_the_panels_do_not_claim_that_all_is_well(start_pool, page):
    pool = start_pool("--ic", "merger:n=2000")
    page.driver.get(f"{pool.servers[0].url}/#token={pool.token}")
    page.wait_for("#pool-detail", "Every server is well")
    page.driver.set_network_conditions(offline=True, latency=0, throughput=0)
    page.wait_for("#notice", "No server answers")
    assert page.each("#pace, #servers") == ["–", "–"] and "These figures are old" in page.text("aside")
    assert not page.each("#pool .row") and "not known" in page.text("#pool-detail")
    page.driver.delete_network_conditions()
    page.wait_for("#servers", "3 / 3")
    assert "These figures are old" not in page.text("aside")

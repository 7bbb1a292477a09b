"""The page and its links show only what is true of the chosen run and step."""

from urllib.parse import parse_qsl, urlsplit

import numpy as np
import pytest
from selenium.webdriver.support.select import Select

import driftwell as client
from support.browser import Page
from support.pool import Pool
from support.program import wait_until
from support.runs import Runs

IC = "encounter:n=12000,2.x=60,2.y=0,2.vz=600"
SMALL = "--ic", "plummer:n=1000", "--steps", 4, "--keep-every", 2
PLAIN_DIGITS = str.maketrans("−⁻⁰¹²³⁴⁵⁶⁷⁸⁹", "--0123456789")


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Pool(tmp_path_factory.mktemp("true") / "run", "--ic", IC, "--name", "pair", "--dt", 2e-4, "--steps", 20,
              "--keep-every", 2, "--stay") as started:
        started.wait_for_step(20)
        yield started


@pytest.fixture
def page():
    with Page(1280, 720) as opened:
        yield opened
        assert opened.script_errors() == []


def visit(page, pool, view="", step=20):
    page.driver.get(f"{pool.servers[0].url}/#token={pool.token}&{view}")
    wait_until(lambda: page.text("#moment span") == f"step {step}", "the picture")


def fields_of(url):
    return dict(parse_qsl(urlsplit(url).fragment))


def centre_in(url):
    return np.array(fields_of(url).get("centre", "nan").split(","), float)


def link(page):
    page.find("#share").click()
    return page.find("#link input").get_attribute("value")


def nucleus(pool, galaxy):
    return client.connect(pool.servers[0].url, pool.token).at(20).centres(1, galaxy=galaxy).centres[0]


def test_steps_that_are_not_sound_are_marked(start_pool, page):
    runs = Runs(start_pool(*SMALL, "--servers", 4, "--labs", 4, "--stay"))
    runs.wait_for("run-1")
    visit(page, runs.pool, "step=2", step=2)
    assert not page.text("#moment em") and not page.text("#doubts")
    runs.operate("revoke", "server", runs.pool.servers[3].name)
    page.wait_for("#moment em", "not sound: unconfirmed")
    page.wait_for("#doubts", "unconfirmed")


def test_it_names_a_run_that_is_replaced_or_deleted(start_pool, page):
    runs = Runs(start_pool(*SMALL, "--name", "first", "--stay"))
    runs.wait_for("first")
    visit(page, runs.pool, "step=2", step=2)
    runs.operate("submit", "--replace", "--name", "first", "--ic", "plummer:n=500", "--steps", 3)
    page.wait_for("#notice", "“first” has been deleted or replaced")
    page.wait_for("#moment span", "step 3")
    page.find("#notice").click()
    wait_until(lambda: not page.text("#notice"), "the notice to close")
    runs.operate("delete", "first")
    page.wait_for("#notice", "“first” has been deleted or replaced")


def test_a_link_may_name_a_run(page, pool):
    visit(page, pool, "run=pair")
    wait_until(lambda: fields_of(page.driver.current_url)["run"] == pool.status()["run"]["id"], "the run's ID")
    page.driver.get("about:blank")
    visit(page, pool, "run=piar")
    page.wait_for("#notice", "There is no run “piar”")


def test_a_link_keeps_the_framing_of_a_followed_galaxy(page, pool):
    centre = nucleus(pool, 2)
    visit(page, pool, "step=20&centre={},{},0&width=40".format(*centre))
    page.find("#follow").click()
    wait_until(lambda: "follow" in fields_of(page.driver.current_url), "the nucleus")
    page.find("#sky").send_keys("\ue012" * 3)  # The left arrow.
    wait_until(lambda: np.linalg.norm(centre_in(page.driver.current_url) - centre) > 5, "the pan")
    made = link(page)
    page.driver.get("about:blank")
    page.driver.get(made)
    page.wait_for("#moment span", "step 20")
    np.testing.assert_allclose(centre_in(link(page)), centre_in(made), atol=1e-6)


def test_a_link_made_while_playing_has_the_step_on_show(page, pool):
    visit(page, pool, "step=0", step=0)
    page.find("#play").click()
    caption, made = wait_until(lambda: page.driver.execute_script("""
        const caption = document.querySelector('#moment span').textContent;
        if (caption === 'step 0') return null;
        document.querySelector('#share').click();
        return [caption, document.querySelector('#link input').value];"""), "the next picture")
    assert caption == f"step {fields_of(made).get('step', 20)}"


def test_a_step_that_is_not_kept_is_said_to_be_missing(page, pool):
    visit(page, pool, "step=25")
    assert page.text("#moment em") == "Step 25 is not kept."


def test_velocities_count_from_the_mean_of_what_is_seen(page, pool):
    """The other galaxy, which is 600 km/s faster, lies just outside the window."""
    width = 28
    visit(page, pool, "velocity=1&centre={},{},0&width={}".format(*nucleus(pool, 1)[:2], width))
    assert page.text("#colours").endswith("without the halo")
    middle = page.driver.execute_async_script("""
        const density = [[1, 1, 0, 9], [1, 1, 0, 9]], mean_vlos = [[10, 30, 0, 600], [10, 30, 0, 600]];
        import('./paint.js')
            .then((paint) => paint.colourVelocities({density, mean_vlos}, {middle: [-1, 0], sides: [2, 2]}))
            .then(({limit}) => arguments[0](limit));""")
    assert middle == pytest.approx(20)


def test_empty_space_has_no_range_of_colours(page, pool):
    visit(page, pool, "centre=9000,9000,0&width=5")
    assert not page.text("#colours")


def test_a_branchs_energy_error_is_its_own(start_pool, page):
    runs = Runs(start_pool(*SMALL, "--name", "parent", "--stay"))
    runs.wait_for("parent")
    runs.operate("submit", "--branch", 2, "--name", "softer", "--softening", 3, "--steps", 8)
    runs.wait_for("softer")
    energies = {commit["step"]: commit.get("energy") for commit in runs.get("softer", "history")["commits"]}
    assert abs(energies[8] / energies[1] - 1) > 0.01
    visit(page, runs.pool, step=8)
    wait_until(lambda: page.each("#energy-chart .bold", "e.points.length") == [8], "the chart")
    mantissa, _, exponent = page.text("#energy-now").translate(PLAIN_DIGITS).partition("×10")
    drift = (energies[2] - energies[1]) / abs(energies[1]) + (energies[8] - energies[3]) / abs(energies[3])
    assert float(mantissa) * 10**int(exponent) == pytest.approx(drift, rel=0.5)


def test_without_its_server_and_without_a_majority(start_pool, page):
    runs = Runs(start_pool(*SMALL, "--name", "first", "--stay"))
    runs.wait_for("first")
    runs.operate("submit", "--name", "second", "--ic", "plummer:n=500", "--steps", 3)
    visit(page, runs.pool, step=3)
    page.wait_for("#runs", "second (finished)")
    own, *others = runs.pool.servers
    own.kill()
    page.wait_for("#servers", "2 / 3")
    assert link(page).startswith(tuple(server.url for server in others))
    page.find("#link button").click()

    for server in others:
        server.kill()
    page.wait_for("#notice", "No server answers")
    wait_until(lambda: "finished" not in page.text("#runs"), "the menu to drop the stages")
    page.find("#axes [value=x]").click()
    wait_until(lambda: page.text("#moment") == "no new picture", "the old picture to go")
    Select(page.find("#runs")).select_by_index(1)
    wait_until(lambda: not page.text("#title"), "the other run's title to go")


def test_a_link_may_have_numbers_with_exponents(page, pool):
    visit(page, pool, "centre=1e+1,0,0&width=2.5e+1")
    url = link(page)
    assert float(fields_of(url)["width"]) == 25 and list(centre_in(url)) == [10, 0, 0]


def test_on_a_phone_no_control_covers_the_picture_and_the_menu_is_whole(pool):
    with Page(390, 720) as page:
        page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                    dict(width=390, height=720, deviceScaleFactor=1, mobile=True))
        visit(page, pool)
        wait_until(lambda: page.text("#energy-now"), "the chart")
        [top], [sky], [footer], [menu] = (page.each(part, "e.getBoundingClientRect().toJSON()")
                                          for part in ("#top", "#sky", "footer", "#quantity"))
        assert top["bottom"] <= sky["top"] and sky["bottom"] <= footer["top"] and sky["height"] > 280
        [whole] = page.each("#quantity", "(e.style.flex = 'none', e.getBoundingClientRect().width)")
        assert menu["width"] == whole

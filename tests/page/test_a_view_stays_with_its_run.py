"""What a viewer has chosen in one run is never shown in another, or taken away by another."""

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.select import Select

from support.browser import Page
from support.program import wait_until
from support.runs import Runs

SMALL = "--ic", "plummer:n=500", "--steps", 4, "--keep-every", 2


@pytest.fixture
def page():
    with Page(1280, 720) as opened:
        yield opened
        assert opened.script_errors() == []


@pytest.fixture
def runs(start_pool):
    started = Runs(start_pool(*SMALL, "--name", "first", "--stay"))
    started.wait_for("first")
    return started


def visit(page, runs, view="", step=4):
    page.driver.get(f"{runs.pool.servers[0].url}/#token={runs.pool.token}&{view}")
    wait_until(lambda: page.text("#moment span") == f"step {step}", "the picture")


def submit_second(runs):
    runs.operate("submit", "--ic", "plummer:n=300", "--steps", 6, "--keep-every", 2, "--name", "second")
    runs.wait_for("second")


def test_a_copied_address_opens_the_same_run(runs, page):
    visit(page, runs)
    page.find("#slider").send_keys(Keys.HOME)
    address = wait_until(lambda: "step=0" in page.driver.current_url and page.driver.current_url, "the address")
    page.driver.get("about:blank")
    submit_second(runs)
    page.driver.get(address)
    page.wait_for("#moment span", "step 0")
    assert page.text("#title").startswith("first")


@pytest.mark.parametrize("control, keys, field", [("#slider", Keys.HOME, "step=0"), ("#fit", "+", "width=")])
def test_a_newer_run_takes_no_view_away(runs, page, control, keys, field):
    visit(page, runs)
    page.find(control).send_keys(keys)
    wait_until(lambda: field in page.driver.current_url, "the view")
    address = page.driver.current_url
    submit_second(runs)
    page.wait_for("#runs", "second (finished)")
    page.requests()
    polls = []
    wait_until(lambda: polls.extend(url for url in page.requests() if "/status" in url) or len(polls) > 2, "statuses")
    assert page.text("#title").startswith("first") and page.driver.current_url == address
    Select(page.find("#runs")).select_by_visible_text("Newest run")
    page.wait_for("#moment span", "step 6")


def test_another_runs_failure_has_its_name(runs, page):
    runs.operate("submit", "--ic", "collapse:n=200", "--dt", 1e30, "--name", "wild", "--steps", 3, check=False)
    visit(page, runs, "run=first")
    page.wait_for("#alerts", "would leave the grid")
    assert "The run wild has failed" in page.text("#alerts")


def test_a_replacement_of_the_same_name_is_called_new(runs, page):
    visit(page, runs)
    runs.operate("submit", "--replace", "--name", "first", "--ic", "plummer:n=300", "--steps", 3)
    page.wait_for("#notice", "a new run of the same name")


def test_the_arrows_work_at_once_and_a_switch_at_0_is_off(runs, page):
    visit(page, runs, "velocity=0&wide=0")
    assert page.each("#velocity, #expand", "e.ariaPressed") == ["false", "false"]
    ActionChains(page.driver).send_keys(Keys.RIGHT).perform()
    wait_until(lambda: "centre=" in page.driver.current_url, "the view to move")
    ActionChains(page.driver).send_keys(Keys.TAB).perform()
    assert page.each("#sky:focus", "getComputedStyle(e).outlineStyle") == ["solid"]


def test_a_queued_branch_says_that_it_shows_an_earlier_step(runs, page):
    runs.operate("submit", "--name", "endless", "--ic", "plummer:n=300")
    runs.wait_for("endless", "advancing")
    runs.operate("submit", "--run", "first", "--branch", 4, "--name", "child", "--steps", 9)
    visit(page, runs, "run=child", step=2)
    assert "has not begun" in page.text("#moment em")


def test_the_servers_stay_listed_without_a_majority(runs, page):
    visit(page, runs)
    for server in runs.pool.servers[1:]:
        server.kill()
    page.wait_for("#notice", "The pool cannot answer yet")
    assert page.each("#pool [data-server].row .trouble") == ["unknown"] * 3

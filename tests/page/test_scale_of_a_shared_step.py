"""The live page gives a step the same scale under its own run and under a branch with other units."""

from selenium.webdriver import Keys

from support.browser import Page
from support.pool import Pool
from support.runs import Runs


def test_a_shared_step_has_the_parents_scale(tmp_path):
    with Pool(tmp_path / "run", "--ic", "merger:n=2000", "--name", "a", "--steps", 20, "--keep-every", 10, "--stay",
              "--servers", 3) as pool, Page(1000, 700) as page:
        pool.wait_for_step(20)
        Runs(pool).operate("submit", "--branch", 20, "--name", "b", "--steps", 30, "--unit-length", 3.085678e18,
                           "--unit-mass", 1.989e40)
        Runs(pool).wait_for("b")
        page.driver.get(f"{pool.servers[0].url}/#token={pool.token}")
        page.wait_for("#moment span", "step 30")
        assert page.text("#ruler span").endswith(" pc")
        page.find("input[type=range]").send_keys(Keys.HOME)
        page.wait_for("#moment span", "step 0")
        assert page.text("#ruler span").endswith(" kpc")
        assert page.script_errors() == []

"""Headless Chromium on the live page."""

import io
import os
import shutil

import numpy as np
from PIL import Image
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from support.program import wait_until


class Page:
    """Use it in a `with`."""

    def __init__(self, width=1600, height=900):
        options = webdriver.ChromeOptions()
        # No name resolves, so the page could not work if it needed anything from outside.
        flags = ["--headless=new", "--disable-gpu", "--disable-dev-shm-usage", "--no-proxy-server",
                 "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        for flag in flags + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        options.ignore_local_proxy_environment_variables()
        self.driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                    dict(width=width, height=height, deviceScaleFactor=1, mobile=False))

    def find(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def each(self, selector, expression="e.innerText"):
        """The expression for every visible match, in one call, as the page replaces its elements all the time."""
        matches = "[...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility())"
        return self.driver.execute_script(f"return {matches}.map(e => {expression})", selector)

    def text(self, selector):
        return "\n".join(self.each(selector))

    def wait_for(self, selector, text):
        wait_until(lambda: text in self.text(selector), f"{selector} to say {text!r}")

    def requests(self):
        """The URLs that were fetched since the last call."""
        return self.driver.execute_script("const names = performance.getEntriesByType('resource').map(e => e.name);"
                                          "performance.clearResourceTimings(); return names")

    def brightness(self, selector):
        return np.asarray(Image.open(io.BytesIO(self.find(selector).screenshot_as_png)).convert("L"))

    def script_errors(self):
        return [entry["message"] for entry in self.driver.get_log("browser") if entry["source"] != "network"]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.driver.quit()


def large_status(status, labs=40, servers_a_lab=25):
    """A real status, as a far larger pool with some trouble in it would give it."""
    random = np.random.default_rng(5)
    step_s = sum(status["costs"]["seconds"].values())
    cuts = np.cumsum([0, *random.uniform(0.5, 1.5, labs * servers_a_lab)])
    cuts /= cuts[-1]
    servers = []
    for index in range(labs * servers_a_lab):
        lab, place = divmod(index, servers_a_lab)
        state = "down" if lab == 7 else {100: "catching_up", 333: "barred", 612: "idle"}.get(index, "working")
        servers.append({**status["servers"][0], "name": f"node{place + 1}.lab{lab + 1}", "lab": f"lab{lab + 1}",
                        "url": "", "state": state, "busy_s": step_s * random.beta(8, 2.5),
                        "ranges": [list(cuts[index:index + 2])] if state == "working" else []})
    return {**status, "servers": servers, "leader": servers[0]["name"],
            "alerts": ["node9.lab14 computed <b>wrong</b> forces, and is given no more work"]}

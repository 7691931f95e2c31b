"""Drives the console in headless Chromium."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webdriver import WebDriver
from selenium.webdriver.remote.webelement import WebElement

from program import wait_until
from running_plant import TIMEOUT_S


class Console:
    def __init__(self, driver: WebDriver) -> None:
        self.driver = driver

    def find_element(self, selector: str) -> WebElement:
        return wait_until(lambda: self.driver.find_elements(By.CSS_SELECTOR, selector))[0]

    def read_texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.innerText)"
        return list(self.driver.execute_script(script, selector))

    def wait_for_text(self, selector: str, *parts: str) -> None:
        """Waits until one element that matches `selector` contains all `parts`."""
        wait_until(lambda: any(all(part in text for part in parts) for text in self.read_texts(selector)), TIMEOUT_S)

    def open_page(self, route: str) -> None:
        self.driver.execute_script("location.hash = arguments[0]", f"#/{route}")

    def set_viewport(self, width: int, height: int) -> None:
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)  # type: ignore[attr-defined]

    def select_option(self, selector: str, value: str) -> None:
        self.find_element(f'{selector} option[value="{value}"]').click()

    def read_chart(self) -> list[list[float | None]]:
        """Returns the rows that the page's first chart draws, or [] before it exists."""
        script = "return import('./chart.js').then(({graphs}) => graphs[0]?.rawData_ ?? [])"
        return list(self.driver.execute_script(script))

    def enter_setpoint(self, text: str) -> None:
        self.wait_for_text("form", "Allowed")
        self.find_element("#setpoint-value").clear()
        self.find_element("#setpoint-value").send_keys(text)
        self.find_element("#setpoint-submit").click()

    def confirm_write(self) -> None:
        self.find_element("#confirm").click()


@contextmanager
def open_console(url: str) -> Iterator[Console]:
    """Downloads go to the current directory. No name resolves, so the console must need no other host."""
    options = webdriver.ChromeOptions()
    for argument in ["--headless=new", "--no-sandbox", "--no-proxy-server", "--window-size=1500,1100",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.*"]:
        options.add_argument(argument)
    options.add_experimental_option("prefs", {"download.default_directory": str(Path.cwd())})
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        driver.get(url)
        yield Console(driver)
        assert [entry for entry in driver.get_log("browser") if entry["source"] in ("javascript", "security")] == []

"""The HTML report in headless Chromium."""

from pathlib import Path

import pytest
from programs import wait_until
from recorded_runs import record_run, run_bench, start_recording
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webelement import WebElement

# Lines are the only opaque, strongly coloured pixels of a chart.
COUNT_LINE_PIXELS = """
return [...document.querySelectorAll(".plot")].map((plot) => {
  const canvas = plot.querySelector("canvas");
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
  const isLinePixel = (red, index) =>
    index % 4 === 0 && data[index + 3] > 128 && Math.abs(red - data[index + 2]) > 80;
  return data.filter(isLinePixel).length;
});
"""


def open_report(browser: webdriver.Chrome, directory: Path, *arguments: object) -> None:
    run_bench(directory, "report", *arguments)
    browser.get((directory / "curlew-report.html").as_uri())


def find_elements(browser: webdriver.Chrome, selector: str) -> list[WebElement]:
    return browser.find_elements(By.CSS_SELECTOR, selector)


def read_texts(browser: webdriver.Chrome, selector: str) -> list[str]:
    script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)"
    return browser.execute_script(script, selector)


def test_shows_verdicts_tables_and_charts(browser: webdriver.Chrome, tmp_path: Path) -> None:
    score = record_run(tmp_path, "run")
    open_report(browser, tmp_path)

    assert read_texts(browser, "h1 .badge") == ["passed"]
    expected_statuses = [status.replace("_", " ") for status in score["promises"].values()]
    assert read_texts(browser, ".promises .badge") == expected_statuses
    headline = float(read_texts(browser, ".headlines strong")[0].rstrip("%"))
    assert headline == pytest.approx(100 * score["within_target"], abs=1e-4)
    assert read_texts(browser, ".sites td:first-child") == ["a", "b"]
    assert read_texts(browser, ".servers td:first-child") == ["a1", "b1"]
    expected_hosts = [str(host["host"]) for host in score["worst_hosts"]]
    assert read_texts(browser, ".hosts td:first-child") == expected_hosts
    pixel_counts = browser.execute_script(COUNT_LINE_PIXELS)
    assert len(pixel_counts) == len(find_elements(browser, ".fault")) == 7
    assert all(pixel_counts)


def test_pointer_shows_values_and_zooms_all(browser: webdriver.Chrome, tmp_path: Path) -> None:
    record_run(tmp_path, "run")
    open_report(browser, tmp_path)
    plot = find_elements(browser, ".plot")[0]
    initial_width = find_elements(browser, ".fault")[-1].rect["width"]

    webdriver.ActionChains(browser).move_to_element(plot).perform()
    assert all(read_texts(browser, ".legend b")[:6])
    drag = webdriver.ActionChains(browser).click_and_hold(plot)
    drag.move_by_offset(-100, 0).move_by_offset(-400, 0).release().perform()
    assert find_elements(browser, ".fault")[-1].rect["width"] > 1.5 * initial_width


def test_compares_runs_and_names_what_is_missing(browser: webdriver.Chrome, tmp_path: Path) -> None:
    record_run(tmp_path, "finished")
    with start_recording(tmp_path, "killed") as recording:
        recording.wait_for_acknowledgements()
    open_report(browser, tmp_path, "--last", 2)

    assert read_texts(browser, "nav a") == ["Side by side", "finished", "killed"]
    assert read_texts(browser, ".promises tr:first-child .badge") == ["passed", "incomplete"]
    assert min(browser.execute_script(COUNT_LINE_PIXELS)) > 0
    find_elements(browser, "nav a")[2].click()
    wait_until(lambda: read_texts(browser, "h1 .badge") == ["incomplete"], "the second run's view")
    assert "shard 0 (hosts 0-3) did not finish" in read_texts(browser, ".defect")[0]


def test_names_stay_text(browser: webdriver.Chrome, tmp_path: Path) -> None:
    text = "</script><!--<u>Zürich &amp; \"'{{REPORT_DATA}}"
    record_run(tmp_path, "run", "--text", text)
    open_report(browser, tmp_path)
    webdriver.ActionChains(browser).move_to_element(find_elements(browser, ".plot")[3]).perform()

    assert find_elements(browser, "u") == []
    assert read_texts(browser, "h1")[0].startswith(f"{text}example")
    assert read_texts(browser, ".sites td")[0] == f"{text}a"
    assert text in find_elements(browser, ".fault")[0].get_property("title")

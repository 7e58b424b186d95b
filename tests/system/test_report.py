"""The HTML report in headless Chromium."""

import base64
import json
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
from programs import SOURCE_DIRECTORY, run_program, wait_until
from recorded_runs import record_run, run_bench, start_recording
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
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

LIST_CLIPPED_ELEMENTS = """
return [...document.querySelectorAll("html, .card")]
  .filter((element) => element.scrollWidth > element.clientWidth)
  .map((element) => element.textContent.slice(0, 80));
"""

FAULT_SCENARIO = """
name = "faults"
route_floors = true
duration = "10m"
warmup = "2m"
site = [{name = "a", hosts = 12}]
server = [{name = "a1", site = "a"}, {name = "a2", site = "a"}, {name = "a3", site = "a"}]
link = [{between = ["a", "a"], delay = "20us"}]
event = [
  {kind = "route_change", at = "4m", duration = "3m", hosts = [0, 5], forward = "3ms"},
  {kind = "route_change", at = "4m", duration = "3m", hosts = [6, 11], reverse = "10us"},
  {kind = "server_error", at = "8m", duration = "2m", servers = ["a3"], step = "200ms"},
]
"""


@pytest.fixture(scope="module")
def comparison_url(tmp_path_factory: pytest.TempPathFactory) -> str:
    """Returns a report whose second run follows the liar, and so breaks a promise on every host."""
    directory = tmp_path_factory.mktemp("comparison")
    (directory / "faults.toml").write_text(FAULT_SCENARIO)
    run_bench(directory, "simulate", "faults.toml")
    run_bench(directory, "simulate", "faults.toml", "--estimator", "mean", exit_code=1)
    run_bench(directory, "report", "--last", 2)
    return (directory / "curlew-report.html").as_uri()


def open_view(browser: webdriver.Chrome, url: str) -> None:
    browser.get("about:blank")  # A change of only the fragment would render asynchronously.
    browser.get(url)


def open_report(browser: webdriver.Chrome, directory: Path, *arguments: object) -> None:
    run_bench(directory, "report", *arguments)
    browser.get((directory / "curlew-report.html").as_uri())


def find_elements(browser: webdriver.Chrome, selector: str) -> list[WebElement]:
    return browser.find_elements(By.CSS_SELECTOR, selector)


def read_texts(browser: webdriver.Chrome, selector: str) -> list[str]:
    script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)"
    return browser.execute_script(script, selector)


def drag_on_chart(browser: webdriver.Chrome, plot: WebElement, right: int, down: int) -> None:
    drag = webdriver.ActionChains(browser).click_and_hold(plot)
    drag.move_by_offset(right // 4, down // 4).move_by_offset(right, down).release().perform()


def print_first_page(browser: webdriver.Chrome) -> tuple[bytes, np.ndarray]:
    """Returns the A4 document, and the RGB pixels of its first page."""
    options = {"paperWidth": 8.27, "paperHeight": 11.69, "printBackground": False}
    pdf = base64.b64decode(browser.execute_cdp_cmd("Page.printToPDF", options)["data"])
    image = subprocess.check_output(["pdftoppm", "-singlefile", "-r", "150"], input=pdf)
    _, size, _, data = image.split(b"\n", 3)
    width, height = map(int, size.split())
    return pdf, np.frombuffer(data, np.uint8).reshape(height, width, 3).astype(int)


def test_shows_verdicts_tables_and_charts(browser: webdriver.Chrome, tmp_path: Path) -> None:
    score = record_run(tmp_path, "run")
    open_report(browser, tmp_path)

    assert read_texts(browser, "h1 .badge") == ["passed", "50 us goal missed"]
    assert read_texts(browser, "h1 .neutral") == ["passed"]
    assert not score["goal_met"]
    assert read_texts(browser, ".missed-goal")[0].startswith("50 us goal missed: ")
    assert score["bound_terms_us"] is None and not find_elements(browser, ".bound-term")
    expected_statuses = [status.replace("_", " ") for status in score["promises"].values()]
    assert read_texts(browser, ".promises .badge") == expected_statuses
    headline = float(read_texts(browser, ".headlines strong")[0].rstrip("%"))
    assert headline == pytest.approx(100 * score["within_target"], abs=1e-4)
    assert read_texts(browser, ".sites td:first-child") == ["a", "b"]
    assert read_texts(browser, ".servers td:first-child") == ["a1", "b1"]
    expected_hosts = [str(host["host"]) for host in score["worst_hosts"]]
    assert read_texts(browser, ".hosts td:first-child") == expected_hosts
    pixel_counts = browser.execute_script(COUNT_LINE_PIXELS)
    assert len(pixel_counts) == len(find_elements(browser, ".fault")) == 9
    assert all(pixel_counts)


def test_shows_a_met_goal_and_the_terms(browser: webdriver.Chrome, tmp_path: Path) -> None:
    scenario_path = SOURCE_DIRECTORY / "scenarios/six-local.toml"
    arguments = ("simulate", scenario_path, "--hosts", 3, "--duration", "5m", "--json")
    score = json.loads(run_program("curlew-bench", *arguments, cwd=tmp_path).stdout)
    open_report(browser, tmp_path)

    assert read_texts(browser, "h1 .badge") == ["passed", "50 us goal met"]
    assert not find_elements(browser, ".neutral, .missed-goal")
    sizes_us = [float(text.split()[0]) for text in read_texts(browser, ".bound-term > span")]
    assert sizes_us == pytest.approx(list(score["bound_terms_us"].values()), rel=0.01, abs=0.001)


def test_pointer_shows_values_and_zooms_all(browser: webdriver.Chrome, tmp_path: Path) -> None:
    record_run(tmp_path, "run")
    open_report(browser, tmp_path)
    plot = find_elements(browser, ".plot")[0]
    initial_width = find_elements(browser, ".fault")[-1].rect["width"]

    webdriver.ActionChains(browser).move_to_element(plot).perform()
    assert all(read_texts(browser, ".legend b")[:6])
    drag_on_chart(browser, plot, -400, 0)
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
    expected_badges = ["incomplete", "50 us goal unknown"]
    wait_until(lambda: read_texts(browser, "h1 .badge") == expected_badges, "the second run's view")
    assert "shard 0 (4 of 4 hosts) did not finish" in read_texts(browser, ".defect")[0]


def test_names_stay_text(browser: webdriver.Chrome, tmp_path: Path) -> None:
    text = "</script><!--<u>Zürich &amp; \"'{{REPORT_DATA}}"
    record_run(tmp_path, "run", "--text", text)
    open_report(browser, tmp_path)
    webdriver.ActionChains(browser).move_to_element(find_elements(browser, ".plot")[5]).perform()

    assert find_elements(browser, "u") == []
    assert read_texts(browser, "h1")[0].startswith(f"{text}example")
    assert read_texts(browser, ".sites td")[0] == f"{text}a"
    assert text in find_elements(browser, ".fault")[0].get_property("title")


def test_shows_when_and_where_a_promise_broke(
    browser: webdriver.Chrome, comparison_url: str
) -> None:
    open_view(browser, comparison_url + "#run-2")

    # The detour breaks the bound promise, and the liar the second promise.
    assert [text[:4] for text in read_texts(browser, ".violation")] == ["0:04", "0:08"]
    assert sorted(map(int, read_texts(browser, ".failing-hosts td:first-child"))) == [*range(12)]
    assert "Coverage" in read_texts(browser, ".chart h3")
    labels = read_texts(browser, ".figures .term, .quantiles .term")
    assert {"Bound within 100 us", "Rate bound, ppb", "Route-compensated answers"} < set(labels)
    assert set(labels) < set(read_texts(browser, "dt"))
    assert "_" not in "".join(labels)


def test_separates_and_names_overlapping_faults(
    browser: webdriver.Chrome, comparison_url: str
) -> None:
    open_view(browser, comparison_url + "#run-1")

    first, second, _ = (marker.rect for marker in find_elements(browser, ".large .fault"))
    assert first["y"] + first["height"] <= second["y"]
    webdriver.ActionChains(browser).move_to_element(find_elements(browser, ".plot")[0]).perform()
    assert read_texts(browser, ".active-faults li") == [
        "route change, 0:04:00 to 0:07:00: forward 3ms, hosts 0 to 5",
        "route change, 0:04:00 to 0:07:00: reverse 10us, hosts 6 to 11",
    ]


def test_comparison_gives_differences_and_ratios(
    browser: webdriver.Chrome, comparison_url: str
) -> None:
    open_view(browser, comparison_url)

    def read_row(label: str) -> list[float]:
        rows = [row.text for row in find_elements(browser, ".promises tr")]
        text = next(row for row in rows if row.startswith(label)).removeprefix(label)
        return [float(number) for number in re.findall(r"-?[\d.]+", text.replace(",", ""))]

    first, second, difference = read_row("Answered")
    assert difference == pytest.approx(second - first, rel=0.01)
    first, second, ratio = read_row("Error, us (p99.9)")
    assert ratio == pytest.approx(second / first, rel=0.02)


@pytest.mark.parametrize("fragment", ["", "#run-2"])
def test_nothing_is_clipped_at_390_px(
    browser: webdriver.Chrome, comparison_url: str, fragment: str
) -> None:
    metrics = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    try:
        open_view(browser, comparison_url + fragment)
        for summary in find_elements(browser, "details:not([open]) summary"):
            summary.click()
        wait_until(lambda: not browser.execute_script(LIST_CLIPPED_ELEMENTS), "the tables to fit")
        assert all(300 < plot.rect["width"] < 390 for plot in find_elements(browser, ".plot"))
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_tap_shows_values_drag_zooms_and_swipe_scrolls(
    browser: webdriver.Chrome, comparison_url: str
) -> None:
    def touch_screen(points: list[dict[str, float]]) -> None:
        for index, point in enumerate(points):
            event = {"type": "touchMove" if index else "touchStart", "touchPoints": [point]}
            browser.execute_cdp_cmd("Input.dispatchTouchEvent", event)
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})

    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    try:
        open_view(browser, comparison_url + "#run-1")
        script = """const plot = document.querySelector(".plot");
            plot.scrollIntoView({block: "center"});
            const {x, y, width, height} = plot.getBoundingClientRect();
            return [x + width / 8, y + height / 2, scrollY];"""
        x, y, initial_scroll = browser.execute_script(script)

        touch_screen([{"x": x, "y": y}])
        wait_until(lambda: all(read_texts(browser, ".legend b")[:6]), "the tapped values")
        labels = read_texts(browser, ".dygraph-axis-label-x")
        touch_screen([{"x": x + 20 * step, "y": y} for step in range(10)])
        wait_until(lambda: read_texts(browser, ".dygraph-axis-label-x") != labels, "the zoom")
        touch_screen([{"x": x, "y": y - 20 * step} for step in range(10)])
        wait_until(
            lambda: browser.execute_script("return scrollY") > initial_scroll + 100, "the scroll"
        )
    finally:
        browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": False})


def test_prints_the_whole_run_after_a_zoom(browser: webdriver.Chrome, comparison_url: str) -> None:
    open_view(browser, comparison_url + "#run-2")
    _, expected_pixels = print_first_page(browser)
    plot = find_elements(browser, ".plot")[0]
    drag_on_chart(browser, plot, -300, 0)
    drag_on_chart(browser, plot, 0, 80)
    webdriver.ActionChains(browser).move_to_element(find_elements(browser, "h1")[0]).perform()
    zoomed_labels = read_texts(browser, ".large .dygraph-axis-label-x")

    # Only the antialiasing of a redrawn canvas may differ.
    assert np.abs(print_first_page(browser)[1] - expected_pixels).max() < 100
    assert read_texts(browser, ".large .dygraph-axis-label-x") == zoomed_labels
    assert "0:09:00" not in zoomed_labels


def test_prints_whole_charts_fault_bars_and_the_verdict(
    browser: webdriver.Chrome, comparison_url: str
) -> None:
    open_view(browser, comparison_url + "#run-2")
    screen_width = find_elements(browser, ".plot")[0].rect["width"]
    pdf, pixels = print_first_page(browser)
    height, width, _ = pixels.shape

    def find_pixels(color: str) -> tuple[np.ndarray, ...]:
        return np.nonzero(np.abs(pixels - list(bytes.fromhex(color))).max(axis=2) < 8)

    # The liar's bar and the error line both end at the end of the time axis, inside the margin.
    line_end, bar_end = (find_pixels(color)[1].max() for color in ("0072b2", "d9a520"))
    assert line_end == pytest.approx(bar_end, abs=10)
    assert 0.8 * width < bar_end < 0.92 * width
    assert find_pixels("9b1111")[0].min() < 0.15 * height
    text = subprocess.check_output(["pdftotext", "-", "-"], input=pdf).decode()
    assert text.count("Scenario time (h:mm:ss)") == len(find_elements(browser, ".plot"))
    assert "step 200ms" in text
    assert find_elements(browser, ".plot")[0].rect["width"] == screen_width


def test_shift_drag_pans_every_chart(browser: webdriver.Chrome, comparison_url: str) -> None:
    open_view(browser, comparison_url + "#run-1")
    plot = find_elements(browser, ".plot")[0]
    drag_on_chart(browser, plot, -300, 0)
    last_marker_x = find_elements(browser, ".fault")[-1].rect["x"]
    pan = webdriver.ActionChains(browser).key_down(Keys.SHIFT).click_and_hold(plot)
    pan.move_by_offset(-50, 0).move_by_offset(-200, 0).release().key_up(Keys.SHIFT).perform()
    assert find_elements(browser, ".fault")[-1].rect["x"] < last_marker_x - 50


def test_list_of_faults_stays_in_the_window(browser: webdriver.Chrome, comparison_url: str) -> None:
    open_view(browser, comparison_url + "#run-1")
    plot = find_elements(browser, ".plot")[-1]
    browser.execute_script("arguments[0].scrollIntoView({block: 'end'})", plot)
    webdriver.ActionChains(browser).move_to_element(plot).perform()
    script = """const list = document.querySelector(".active-faults:not(:empty)");
        const {top, bottom} = list.getBoundingClientRect();
        return [top, innerHeight - bottom];"""
    assert min(browser.execute_script(script)) >= 0


def test_comparison_has_the_evidence_and_explains_absent_figures(
    browser: webdriver.Chrome, comparison_url: str
) -> None:
    open_view(browser, comparison_url)
    evidence = read_texts(browser, ".evidence td:last-child")
    assert len(evidence) == 2 and "only answers while one or two servers lied" in evidence[1]
    assert any("Needs Curlew's history" in text for text in read_texts(browser, ".promises small"))
    assert "Honest width" in read_texts(browser, "dt")


def test_twelve_sites_have_distinct_colours_and_print_as_rows(
    browser: webdriver.Chrome, tmp_path: Path
) -> None:
    names = [f"a-site-with-a-long-name-{index}" for index in range(12)]
    text = 'name = "sites"\nduration = "2m"\nwarmup = "1m"\n'
    text += '[[site]]\nname = "core"\nhosts = 0\n[[server]]\nname = "s"\nsite = "core"\n'
    for name in names:
        text += f'[[site]]\nname = "{name}"\nhosts = 1\n'
        text += f'[[link]]\nbetween = ["core", "{name}"]\ndelay = "20us"\n'
    (tmp_path / "sites.toml").write_text(text)
    run_bench(tmp_path, "simulate", "sites.toml")
    open_report(browser, tmp_path)
    script = """const legend = [...document.querySelectorAll(".chart")]
          .find((chart) => chart.querySelector("h3").textContent === "Largest error, us")
          .querySelector(".legend");
        return [...legend.querySelectorAll(".swatch")].map((swatch) => swatch.style.color);"""
    colors = browser.execute_script(script)
    assert len(set(colors)) == len(colors) > 12
    browser.execute_script("document.body.style.fontFamily = 'DejaVu Sans'")
    browser.execute_script("dispatchEvent(new Event('beforeprint'))")
    assert not find_elements(browser, ".stacked")
    assert not browser.execute_script(LIST_CLIPPED_ELEMENTS)

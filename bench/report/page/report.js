// Lays out one view for each run, and one that compares them. html_report.cpp writes the data.

const report = JSON.parse(document.getElementById("report-data").textContent);

const PROMISE_TITLES = [
  "1. The bound holds true time",
  "2. Two liars cannot break the bound",
  "3. Time never goes backward",
  "4. A restart resumes from the saved rate",
  "5. No acknowledged result is lost",
];

const CHART_HELP =
  "Bars above a chart mark the faults; point at one for details. " +
  "Drag to zoom, double-click to reset.";

function listQuantileLines(run, figure, name, colors) {
  return ["max", "p99", "p50"].map((quantile, index) => ({
    run,
    column: `${figure}.${quantile}`,
    label: `${name} ${quantile}`,
    color: colors[index],
    isDashed: quantile === "p50",
  }));
}

/** Returns one line for each row of `table`, whose first cell names a site or a server. */
function listNamedLines(run, table, kind, figure) {
  return table.rows.map(([name], index) => ({
    run,
    column: `${kind}.${name}.${figure}`,
    label: name,
    color: getSeriesColor(index),
  }));
}

function createRunSummary(run) {
  const createHeadline = ([label, figure]) =>
    createElement("div.card", createElement("strong", figure), label);
  const promiseRows = run.promises.map((promise, index) => [
    PROMISE_TITLES[index],
    createBadge(promise.status),
    promise.evidence,
  ]);
  return [
    createElement("h1", `${run.scenario} · ${run.estimator}`, createBadge(run.verdict)),
    createElement("p.note", `${run.settings} · run ${run.id}`),
    ...run.defects.map((defect) => createElement("p.defect", defect)),
    createElement("div.grid.headlines", run.headlines.map(createHeadline)),
    createTable("promises.prose", ["Promise", "Verdict", "Evidence"], promiseRows),
  ];
}

function createRunView(run, charts) {
  const errorColors = ["#7fbfe6", "#0072b2", "#0072b2"];
  const boundColors = ["#f0ae7a", "#d55e00", "#d55e00"];
  const createChart = (title, lines, options) => charts.createChart({ title, lines, ...options });
  const createRunTable = (name) => createTable(name, run[name].headings, run[name].rows);
  const errorLines = [
    ...listQuantileLines(run, "bound_us", "bound", boundColors),
    ...listQuantileLines(run, "error_us", "error", errorColors),
  ];
  const shareLines = [
    { run, column: "within_target", label: "within 50 us", color: getSeriesColor(0) },
    { run, column: "availability", label: "answered", color: getSeriesColor(1), isDashed: true },
  ];
  const listSiteLines = (figure) => listNamedLines(run, run.sites, "site", figure);
  const listServerLines = (figure) => listNamedLines(run, run.servers, "server", figure);
  const faultRows = run.faults.map((fault) => [
    formatScenarioTime(fault.start_s),
    formatScenarioTime(fault.end_s),
    fault.kind,
    fault.details,
  ]);
  return [
    ...createRunSummary(run),
    createElement("h2", "Fleet over time"),
    createElement("p.note", CHART_HELP),
    createGrid(createChart("Error and bound, us", errorLines, { isLarge: true, hasTarget: true })),
    createGrid(
      createChart("Share of all probes", shareLines, { isShare: true }),
      createChart("Rate error, ppb", listQuantileLines(run, "rate_error_ppb", "", errorColors)),
    ),
    createElement("h2", "Sites"),
    createGrid(
      createChart("Largest error, us", listSiteLines("max_error_us"), { hasTarget: true }),
      createChart("Within 50 us", listSiteLines("within_target"), { isShare: true }),
    ),
    createRunTable("sites"),
    createElement("h2", "Worst hosts"),
    createRunTable("hosts"),
    createElement("h2", "Server queues"),
    createGrid(
      createChart("Mean wait, us", listServerLines("mean_wait_us")),
      createChart("Longest wait, us", listServerLines("max_wait_us")),
    ),
    createRunTable("servers"),
    createElement("h2", "All figures"),
    createTable("figures", ["Figure", "Value"], run.figures),
    createElement("h2", "Scenario"),
    createDetails("Faults", createTable("prose", ["Start", "End", "Kind", "Details"], faultRows)),
    createDetails("Scenario file", createElement("pre", run.scenario_text)),
  ];
}

/** Names a run by what distinguishes it from the others. */
function getRunLabel(run) {
  const keys = ["scenario", "mode", "estimator"].filter((key) =>
    report.runs.some((other) => other[key] !== run[key]),
  );
  const isUnique = report.runs.every(
    (other) => other === run || keys.some((key) => other[key] !== run[key]),
  );
  return [...keys, ...(isUnique ? [] : ["id"])].map((key) => run[key]).join(" · ");
}

function createComparisonView(charts) {
  const { runs } = report;
  const labels = runs.map(getRunLabel);
  const createChart = (title, column, options) => {
    const lines = runs.map((run, index) => ({
      run,
      column,
      label: labels[index],
      color: getSeriesColor(index),
    }));
    return charts.createChart({ title, lines, ...options });
  };
  const createRow = (label, createCell) => [label, ...runs.map(createCell)];
  const summaryRows = [
    createRow("Verdict", (run) => createBadge(run.verdict)),
    ...runs[0].headlines.map(([label], index) =>
      createRow(label, (run) => createElement("b", run.headlines[index][1])),
    ),
    ...PROMISE_TITLES.map((title, index) =>
      createRow(title, (run) => createBadge(run.promises[index].status)),
    ),
  ];
  const figureRows = [createRow("Settings", (run) => run.settings), ...report.figures];
  return [
    createElement("h1", "Side by side"),
    createElement("p.note", [...new Set(runs.map((run) => run.scenario))].join(", ")),
    ...runs.flatMap((run, index) =>
      run.defects.map((defect) => createElement("p.defect", `${labels[index]}: ${defect}`)),
    ),
    createTable("promises", ["", ...labels], summaryRows),
    createElement("h2", "Fleet over time"),
    createElement("p.note", CHART_HELP),
    createGrid(createChart("Error p99, us", "error_us.p99", { isLarge: true, hasTarget: true })),
    createGrid(
      createChart("Within 50 us", "within_target", { isShare: true }),
      createChart("Answered", "availability", { isShare: true }),
      createChart("Bound p99, us", "bound_us.p99"),
      createChart("Rate error p99, ppb", "rate_error_ppb.p99"),
    ),
    createElement("h2", "All figures"),
    createTable("figures", ["Figure", ...labels], figureRows),
  ];
}

function findCommonFaults() {
  const isCommon = new Set(report.runs.map((run) => JSON.stringify(run.faults))).size === 1;
  return isCommon ? report.runs[0].faults : [];
}

function createLink(label, fragment, isCurrent) {
  return Object.assign(createElement("a", label), {
    href: fragment,
    ariaCurrent: isCurrent ? "page" : null,
  });
}

let visibleCharts = null;

function showSelectedView() {
  const { runs } = report;
  const getFragment = (run) => `#run-${runs.indexOf(run) + 1}`;
  const selected = runs.find((run) => runs.length === 1 || getFragment(run) === location.hash);
  if (runs.length > 1) {
    const links = runs.map((run) =>
      createLink(getRunLabel(run), getFragment(run), run === selected),
    );
    document
      .querySelector("nav")
      .replaceChildren(createLink("Side by side", "#", !selected), ...links);
  }
  visibleCharts?.destroyCharts();
  visibleCharts = new ChartGroup(selected ? selected.faults : findCommonFaults());
  const view = selected
    ? createRunView(selected, visibleCharts)
    : createComparisonView(visibleCharts);
  document.querySelector("main").replaceChildren(...view);
  visibleCharts.drawCharts();
}

window.addEventListener("hashchange", showSelectedView);
showSelectedView();

// Lays out one view for each run, and one that compares them. html_report.cpp writes the data.

const report = JSON.parse(document.getElementById("report-data").textContent);

const PROMISE_TITLES = [
  "1. The bound holds true time",
  "2. Two liars in any 3 minutes cannot break the bound",
  "3. Time never goes backward",
  "4. A restart resumes from the saved rate",
  "5. No acknowledged result is lost",
];

const MAX_EXPANDED_HOST_COUNT = 50;

function createChartHelp() {
  const interactionHelp = createElement(
    "span.interaction-help",
    " Point at or tap a chart for its values and faults. Drag to zoom, double-click to reset.",
  );
  return createElement("p.note", "Bars above a chart mark the faults.", interactionHelp);
}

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

/** Returns the broken promises whose times are known, in the form of faults. */
function listViolations(run) {
  const kind = "first to last violation of a promise";
  return run.promises
    .map((promise, index) => ({ ...promise, kind, details: PROMISE_TITLES[index] }))
    .filter((violation) => violation.start_s !== null)
    .map((violation) => ({ ...violation, isViolation: true }));
}

function createFailingHosts(run) {
  const { headings, hosts } = run.failing_hosts;
  if (hosts.length === 0) {
    return [];
  }
  const findNumber = (name) => run.promises.findIndex((promise) => promise.name === name) + 1;
  const rows = hosts.map((host) => [
    ...host.cells,
    host.broken_promises.map(findNumber).join(", "),
    host.first_violation_s === null ? "-" : formatScenarioTime(host.first_violation_s),
  ]);
  const details = createDetails(
    `Every host that broke a promise (${hosts.length})`,
    createTable("failing-hosts", [...headings, "Broken promises", "First violation"], rows),
  );
  details.open = hosts.length <= MAX_EXPANDED_HOST_COUNT;
  return [details];
}

/** A run that keeps its promises and misses the goal must not look like a success. */
function createVerdictBadge(run) {
  const badge = createBadge(run.verdict);
  badge.classList.toggle("neutral", run.verdict === "passed" && run.goal.status === "missed");
  return badge;
}

function createBoundTerms(run) {
  const heading = createElement("h2", "What the bound consists of");
  if (run.bound_terms.length === 0) {
    const reason = "This run has no terms. Only simulate records them, for Curlew's answers.";
    return [heading, createElement("p.note", reason)];
  }
  const totalUs = run.bound_terms.reduce((sum, term) => sum + term.size_us, 0);
  const createRow = (term) => {
    const percentage = (100 * term.size_us) / totalUs;
    const bar = createElement("div.term-bar");
    bar.style.width = `${percentage}%`;
    return createElement(
      "div.bound-term",
      createElement("strong", term.label),
      createElement("span", `${term.text} us (${percentage.toFixed(0)}%)`),
      createElement("div.term-track", bar),
      createElement("small", term.definition),
    );
  };
  const summary = `The terms add up to the mean bound of sampled answers, ${totalUs.toFixed(1)} us.`;
  return [
    heading,
    createElement("p.note", summary),
    createElement("div.card", run.bound_terms.map(createRow)),
  ];
}

function createRunSummary(run) {
  const promiseRows = run.promises.map((promise, index) => [
    PROMISE_TITLES[index],
    [
      createBadge(promise.status),
      promise.start_s === null ? "" : createElement("small.violation", formatTimeSpan(promise)),
    ],
    promise.evidence,
  ]);
  return [
    createElement(
      "h1",
      `${run.scenario} · ${run.estimator} `,
      createVerdictBadge(run),
      " ",
      createElement(`span.badge.${run.goal.status}`, `50 us goal ${run.goal.status}`),
    ),
    createElement("p.note", `${run.settings} · run ${run.id}`),
    ...run.defects.map((defect) => createElement("p.defect", defect)),
    createElement(run.goal.status === "missed" ? "p.missed-goal" : "p.note", run.goal.text),
    createHeadlines(run),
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
    { run, column: "recorded_within_target", label: "recorded within 50 us", color: getSeriesColor(2) },
  ];
  const listLine = (column, label) => [{ run, column, label, color: getSeriesColor(0) }];
  const worstHostRows = run.worst_hosts.hosts.map((host) => host.cells);
  const listSiteLines = (figure) => listNamedLines(run, run.sites, "site", figure);
  const listServerLines = (figure) => listNamedLines(run, run.servers, "server", figure);
  const faultRows = run.faults.map((fault) => [
    formatFaultKind(fault.kind),
    formatScenarioTime(fault.start_s),
    formatScenarioTime(fault.end_s),
    formatFaultDetails(fault.details),
  ]);
  return [
    ...createRunSummary(run),
    createElement("h2", "Fleet over time"),
    createChartHelp(),
    createGrid(createChart("Error and bound, us", errorLines, { isLarge: true, hasTarget: true })),
    createGrid(
      createChart("Share of all probes", shareLines, { isShare: true }),
      createChart("Coverage", listLine("coverage", "all answers"), { isShare: true }),
      createChart("Bound within 50 us", listLine("bound_within_target", "all probes"), {
        isShare: true,
      }),
      createChart("Rate error, ppb", listQuantileLines(run, "rate_error_ppb", "", errorColors)),
    ),
    ...createBoundTerms(run),
    createElement("h2", "Sites"),
    createGrid(
      createChart("Largest error, us", listSiteLines("max_error_us"), { hasTarget: true }),
      createChart("Within 50 us", listSiteLines("within_target"), { isShare: true }),
    ),
    createRunTable("sites"),
    createElement("h2", "Worst hosts"),
    createElement(
      "p.note",
      "Ranked by backward steps, broken promises, coverage, share within 50 us and largest error. " +
        "After the first ten come any other hosts that are the worst by one figure.",
    ),
    createTable("hosts", run.worst_hosts.headings, worstHostRows),
    ...createFailingHosts(run),
    createElement("h2", "Server queues"),
    createGrid(
      createChart("Mean wait, us", listServerLines("mean_wait_us")),
      createChart("Longest wait, us", listServerLines("max_wait_us")),
    ),
    createRunTable("servers"),
    createElement("h2", "All figures"),
    ...createFigureTables(run),
    ...createDefinitions([run]),
    createElement("h2", "Scenario"),
    createDetails("Faults", createTable("prose", ["Kind", "Start", "End", "Details"], faultRows)),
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
    createRow("Verdict", createVerdictBadge),
    createRow("50 us goal", (run) => createBadge(run.goal.status)),
    ...compareFigures(runs, HEADLINE_LABELS),
    ...PROMISE_TITLES.map((title, index) =>
      createRow(title, (run) => createBadge(run.promises[index].status)),
    ),
  ];
  const evidenceRows = runs.flatMap((run, runIndex) =>
    run.promises.flatMap(({ status, evidence }, index) =>
      status === "broken" ? [[labels[runIndex], PROMISE_TITLES[index], evidence]] : [],
    ),
  );
  const settingRows = runs.map((run, index) => [labels[index], run.settings, run.id]);
  return [
    createElement("h1", "Side by side"),
    createElement("p.note", [...new Set(runs.map((run) => run.scenario))].join(", ")),
    ...runs.flatMap((run, index) =>
      run.defects.map((defect) => createElement("p.defect", `${labels[index]}: ${defect}`)),
    ),
    createElement(
      "p.note",
      `Small figures compare a run with ${labels[0]}: a ratio, or for a share a difference in ` +
        "percentage points (pp). Errors and bounds cover answered probes only, so read them " +
        "beside the share answered.",
    ),
    createTable("promises", ["", ...labels], summaryRows),
    evidenceRows.length > 0
      ? createTable("evidence.prose", ["Run", "Broken promise", "Evidence"], evidenceRows)
      : "",
    createElement("h2", "Fleet over time"),
    createChartHelp(),
    createGrid(createChart("Error p99, us", "error_us.p99", { isLarge: true, hasTarget: true })),
    createGrid(
      createChart("Within 50 us", "within_target", { isShare: true }),
      createChart("Recorded within 50 us", "recorded_within_target", { isShare: true }),
      createChart("Answered", "availability", { isShare: true }),
      createChart("Coverage", "coverage", { isShare: true }),
      createChart("Bound within 50 us", "bound_within_target", { isShare: true }),
      createChart("Bound p99, us", "bound_us.p99"),
      createChart("Rate error p99, ppb", "rate_error_ppb.p99"),
    ),
    createElement("h2", "All figures"),
    createTable("figures", ["Figure", ...labels], compareFigures(runs)),
    createTable("prose", ["Run", "Settings", "Identifier"], settingRows),
    ...createDefinitions(runs),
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
  visibleCharts = new ChartGroup(
    selected ? [...selected.faults, ...listViolations(selected)] : findCommonFaults(),
  );
  const view = selected
    ? createRunView(selected, visibleCharts)
    : createComparisonView(visibleCharts);
  document.querySelector("main").replaceChildren(...view);
  fitTables();
  visibleCharts.drawCharts();
}

let detailsOpenedForPrint = [];

/** No script runs once the browser has laid out the paper, so the page takes its width first. */
function setPrintLayout(isPrinting) {
  if (document.body.classList.contains("printing") === isPrinting) {
    return;
  }
  document.body.classList.toggle("printing", isPrinting);
  if (isPrinting) {
    detailsOpenedForPrint = [...document.querySelectorAll("details:not([open])")];
  }
  detailsOpenedForPrint.forEach((details) => details.toggleAttribute("open", isPrinting));
  fitTables();
  visibleCharts.setPrintLayout(isPrinting);
}

window.addEventListener("beforeprint", () => setPrintLayout(true));
window.addEventListener("afterprint", () => setPrintLayout(false));
matchMedia("print").addEventListener("change", (event) => setPrintLayout(event.matches));
window.addEventListener("resize", fitTables);
window.addEventListener("hashchange", showSelectedView);
showSelectedView();

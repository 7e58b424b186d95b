// Tabulates, compares and defines the figures of bench/score/figures.cpp.

const QUANTILE_NAMES = ["p50", "p99", "p99.9", "max"];

const HEADLINE_LABELS = [
  "Within 50 us",
  "Recorded within 50 us",
  "Proved within 50 us",
  "Refined within 50 us",
  "Answered",
  "Coverage, worst host",
  "Error, us (p99.9)",
  "Bound, us (p99)",
];

const ABSENCE_REASONS = {
  "Refined within 50 us": "Needs Curlew's history.",
};

const GENERAL_DEFINITIONS = [
  ["Answer", "A time, and an interval that should hold true time."],
  ["p50, p99, p99.9", "The value that 50%, 99% or 99.9% of the observations do not exceed."],
  ["Scenario time", "Time since the start of the run, including its warmup."],
  ["Backward steps", "Answers earlier than a previous answer of the same host."],
  ["Honest width", "The width that a host's proved interval would have if the liars were silent."],
  ["Wait", "Time that a request spends in a server's queue."],
];

/** Maps labels to figures with one value, giving each quantile its own entry. */
function indexFigures(run) {
  return new Map(
    run.figures.flatMap((figure) =>
      figure.quantiles
        ? figure.quantiles.map((value, index) => [
            `${figure.label} (${QUANTILE_NAMES[index]})`,
            { ...figure, ...value },
          ])
        : [[figure.label, figure]],
    ),
  );
}

function createTerm(label, figure) {
  return Object.assign(createElement("span.term", label), { title: figure?.definition ?? "" });
}

function describeAbsence(label) {
  return ABSENCE_REASONS[label] ?? "Not observed.";
}

function createHeadlines(run) {
  const figures = indexFigures(run);
  const createHeadline = (label) => {
    const figure = figures.get(label);
    const value = createElement("strong", figure?.text ?? "-");
    const reason = figure ? "" : createElement("small", describeAbsence(label));
    return createElement("div.card", value, createTerm(label, figure), reason);
  };
  return createElement("div.grid.headlines", HEADLINE_LABELS.map(createHeadline));
}

function createFigureTables(run) {
  const listRows = (hasQuantiles) =>
    run.figures
      .filter((figure) => "quantiles" in figure === hasQuantiles)
      .map((figure) => [
        createTerm(figure.label, figure),
        ...(figure.quantiles ?? [figure]).map((value) => value.text),
      ]);
  return [
    createTable("quantiles", ["Distribution", ...QUANTILE_NAMES], listRows(true)),
    createTable("figures", ["Figure", "Value"], listRows(false)),
  ];
}

/** Shares differ by percentage points, and other figures by a ratio where there is one. */
function formatChange(figure, firstFigure) {
  const formatNumber = (value, signDisplay) =>
    value.toLocaleString("en-US", { maximumSignificantDigits: 3, signDisplay });
  const difference = figure.number - firstFigure.number;
  if (difference === 0) {
    return "equal";
  }
  if (figure.is_share) {
    return `${formatNumber(100 * difference, "always")} pp`;
  }
  return firstFigure.number > 0
    ? `×${formatNumber(figure.number / firstFigure.number)}`
    : formatNumber(difference, "always");
}

/** Returns table rows for `labels`, or else for every figure. Changes refer to the first run. */
function compareFigures(runs, labels) {
  const columns = runs.map(indexFigures);
  labels ??= [...new Set(columns.flatMap((column) => [...column.keys()]))];
  return labels.map((label) => {
    const figures = columns.map((column) => column.get(label));
    const createCell = (figure, index) =>
      index > 0 && figure && figures[0]
        ? [figure.text, createElement("small.change", formatChange(figure, figures[0]))]
        : (figure?.text ?? ["-", createElement("small", describeAbsence(label))]);
    return [createTerm(label, figures.find(Boolean)), ...figures.map(createCell)];
  });
}

function createDefinitions(runs) {
  const definitions = new Map([
    ...GENERAL_DEFINITIONS,
    ...runs.flatMap((run) => run.figures.map(({ label, definition }) => [label, definition])),
  ]);
  const createEntry = ([label, definition]) =>
    createElement("div", createElement("dt", label), createElement("dd", definition));
  return [
    createElement("h2", "Definitions"),
    createElement("dl.card", [...definitions].map(createEntry)),
  ];
}

// Draws time series with dygraphs, and marks the faults above and behind them.

// The Okabe-Ito colours, which stay distinct with colour-vision deficiency.
const SERIES_COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#333333"];
const FAULT_COLORS = ["#8d6cc4", "#d9a520", "#3aa6a6", "#7a8699", "#e58fb4", "#5f9e3c", "#8a5a3c"];
const VIOLATION_COLOR = "#b71c1c";
const FAULT_SHADE = "#40609009";
const TARGET_COLOR = "#6b7685";
const TARGET_MICROSECONDS = 50;

// Seconds between labels of the time axis.
const TICK_INTERVALS = [
  1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 43200,
];
const SECONDS_PER_DAY = 86400;
const PIXELS_PER_TICK = 64;
const MIN_TOUCH_ZOOM_PIXELS = 30;
const MAX_LISTED_FAULTS_PER_KIND = 6;

function getSeriesColor(index) {
  // Past the palette, hues advance by the golden angle, so that no two lines share a colour.
  return SERIES_COLORS[index] ?? `hsl(${Math.round(index * 137.5)}, 65%, ${index % 2 ? 30 : 50}%)`;
}

function formatScenarioTime(seconds) {
  const formatPart = (value) => String(Math.floor(value) % 60).padStart(2, "0");
  return `${Math.floor(seconds / 3600)}:${formatPart(seconds / 60)}:${formatPart(seconds)}`;
}

function formatTimeSpan({ start_s, end_s }) {
  return [...new Set([start_s, end_s].map(formatScenarioTime))].join(" to ");
}

function formatFaultKind(kind) {
  return kind.replaceAll("_", " ");
}

/** Turns 'queue_mean = "500us", hosts = [30, 39]' into "queue mean 500us, hosts 30 to 39". */
function formatFaultDetails(details) {
  // Only `sites` and `servers` take lists. Any other pair is a range.
  const pattern = /"((?:[^"\\]|\\.)*)"|\b(sites|servers) =|(\w+) =(?: \["?(.+?)"?, "?(.+?)"?\])?/g;
  return details.replace(pattern, (_match, text, listKey, key, low, high) => {
    if (!key) {
      return listKey ?? text;
    }
    const range = low ? ` ${[...new Set([low, high])].join(" to ")}` : "";
    return key.replaceAll("_", " ") + range;
  });
}

function describeFault(fault) {
  return `${formatFaultKind(fault.kind)}, ${formatTimeSpan(fault)}: ${formatFaultDetails(fault.details)}`;
}

function formatChartValue(value, isShare) {
  const options = isShare
    ? { style: "percent", maximumFractionDigits: 4 }
    : { maximumSignificantDigits: 3 };
  return value.toLocaleString("en-US", options);
}

function listTicks(low, high, interval, formatLabel) {
  const ticks = [];
  for (let index = Math.ceil(low / interval); index * interval <= high; ++index) {
    ticks.push({ v: index * interval, label: formatLabel(index * interval) });
  }
  return ticks;
}

function listTimeTicks(low, high, pixelCount) {
  const minInterval = ((high - low) * PIXELS_PER_TICK) / pixelCount;
  const interval =
    TICK_INTERVALS.find((candidate) => candidate >= minInterval) ??
    Math.ceil(minInterval / SECONDS_PER_DAY) * SECONDS_PER_DAY;
  return listTicks(low, high, interval, formatScenarioTime);
}

/** Shares get a linear axis up to 100%, and other figures a logarithmic one of whole decades. */
function buildValueAxis(rows, isShare, hasTarget) {
  const values = rows.flatMap((row) => row.slice(1)).filter(Number.isFinite);
  if (hasTarget) {
    values.push(TARGET_MICROSECONDS);
  }
  const lowest = values.reduce((left, right) => Math.min(left, right));
  const highest = values.reduce((left, right) => Math.max(left, right));
  if (isShare) {
    return {
      valueRange: [Math.min(lowest, 0.999), 1],
      axisLabelFormatter: (value) => formatChartValue(value, true),
    };
  }
  const lowExponent = Math.floor(Math.log10(lowest));
  const highExponent = Math.max(Math.ceil(Math.log10(highest)), lowExponent + 1);
  const ticks = listTicks(lowExponent, highExponent, 1, (power) => formatChartValue(10 ** power));
  return {
    logscale: true,
    valueRange: [10 ** lowExponent, 10 ** highExponent],
    ticker: () => ticks.map((tick) => ({ ...tick, v: 10 ** tick.v })),
  };
}

/** Joins the lines by time. dygraphs draws across a null, and leaves a gap at a NaN. */
function joinLines(lines, isShare) {
  const rows = new Map();
  lines.forEach(({ run, column }, lineIndex) => {
    run.series.time_s.forEach((time, index) => {
      if (!rows.has(time)) {
        rows.set(time, [time, ...lines.map(() => null)]);
      }
      const value = run.series[column][index];
      rows.get(time)[lineIndex + 1] = value === null || (value <= 0 && !isShare) ? NaN : value;
    });
  });
  return [...rows.values()].sort((left, right) => left[0] - right[0]);
}

function createLegendEntry({ label, color, isDashed }) {
  const swatch = createElement(isDashed ? "i.swatch.dashed" : "i.swatch");
  swatch.style.color = color;
  return createElement("span", swatch, label, " ", createElement("b"));
}

/** Distributes `faults` over the fewest lanes in which none overlap. */
function assignLanes(faults) {
  const lanes = [];
  for (const fault of [...faults].sort((left, right) => left.start_s - right.start_s)) {
    const freeLane = lanes.find((lane) => lane.at(-1).end_s < fault.start_s);
    freeLane ? freeLane.push(fault) : lanes.push([fault]);
  }
  return lanes;
}

function groupFaults(faults) {
  return [...new Set(faults.map((fault) => fault.kind))].map((kind, index) => {
    const members = faults.filter((fault) => fault.kind === kind);
    // Past the palette, hues advance by the golden angle, so that no two kinds share a colour.
    const color = FAULT_COLORS[index] ?? `hsl(${index * 137.5} 55% 30%)`;
    return {
      label: formatFaultKind(kind),
      color: members[0].isViolation ? VIOLATION_COLOR : color,
      lanes: assignLanes(members),
    };
  });
}

/** Shades the faults of `group` on the canvas, and returns their lanes of markers. */
function markFaults(group, canvas, area, graph) {
  const shading = new Path2D(); // One path, so that overlapping faults do not darken it.
  const createMarker = (fault) => {
    const left = graph.toDomXCoord(fault.start_s);
    const width = graph.toDomXCoord(fault.end_s) - left;
    shading.rect(left, area.y, width, area.h);
    const marker = Object.assign(createElement("span.fault"), { title: describeFault(fault) });
    Object.assign(marker.style, {
      left: `${left - area.x}px`,
      width: `${width}px`,
      background: group.color,
    });
    return marker;
  };
  const element = createElement(
    "div.fault-group",
    group.lanes.map((lane) => createElement("div.fault-row", lane.map(createMarker))),
  );
  Object.assign(element.style, { marginLeft: `${area.x}px`, width: `${area.w}px` });
  canvas.fillStyle = FAULT_SHADE;
  canvas.fill(shading);
  return element;
}

function markTarget(canvas, area, graph) {
  const top = Math.round(graph.toDomYCoord(TARGET_MICROSECONDS));
  canvas.fillStyle = TARGET_COLOR;
  canvas.fillRect(area.x, top, area.w, 1);
}

/** Leaves touches to the browser, which scrolls on a swipe and reports a tap as a mouse movement. */
function buildInteractionModel() {
  const handlers = Object.entries(Dygraph.defaultInteractionModel);
  return Object.fromEntries(handlers.filter(([name]) => !name.startsWith("touch")));
}

/** Calls `zoomTo` after a sideways drag of one finger. The browser cancels one that scrolls. */
function addTouchZoom(plot, graph, zoomTo) {
  let startX = null;
  const getOffset = (event) => event.clientX - plot.getBoundingClientRect().x;
  plot.addEventListener("pointerdown", (event) => {
    startX = event.pointerType === "touch" && event.isPrimary ? getOffset(event) : null;
  });
  plot.addEventListener("pointerup", (event) => {
    if (startX !== null && Math.abs(getOffset(event) - startX) >= MIN_TOUCH_ZOOM_PIXELS) {
      const times = [startX, getOffset(event)].map((offset) => graph.toDataXCoord(offset));
      zoomTo(Math.min(...times), Math.max(...times));
    }
  });
}

/** Shows `list` above its chart if it would end below the window. */
function keepInWindow(list) {
  list.classList.remove("above");
  const { bottom, height } = list.getBoundingClientRect();
  if (bottom > innerHeight) {
    const chartTop = list.parentElement.getBoundingClientRect().top;
    // Without room above the chart either, the list covers its top.
    list.style.marginBottom = `${Math.min(0, chartTop - height)}px`;
    list.classList.add("above");
  }
}

/** The charts of one view, which zoom together. */
class ChartGroup {
  #drawFunctions = [];
  #graphs = [];
  #faults;
  #faultGroups;
  #zoomWindow = null;
  #valueRanges = new Map();

  constructor(faults) {
    this.#faults = faults;
    this.#faultGroups = groupFaults(faults);
  }

  /** Each line has a `run`, the name of one `column` of its series, a `label` and a `color`. */
  createChart({ title, lines, isShare = false, isLarge = false, hasTarget = false }) {
    const card = createElement(isLarge ? "div.card.chart.large" : "div.card.chart");
    card.append(createElement("span.cursor-time"), createElement("h3", title));
    const rows = joinLines(lines, isShare);
    if (!rows.some((row) => row.slice(1).some(Number.isFinite))) {
      card.append(createElement("p.note", isShare ? "Not recorded." : "No value above zero."));
      return card;
    }
    const targetLines = hasTarget ? [{ label: "50 us target", color: TARGET_COLOR }] : [];
    card.append(
      createElement("div.legend", [...lines, ...targetLines].map(createLegendEntry)),
      createElement("div.fault-rows"),
      createElement("div.plot"),
      createElement("div.axis-title", "Scenario time (h:mm:ss)"),
      createElement("ul.active-faults"),
    );
    if (isLarge) {
      card.append(
        createElement("div.legend.fault-legend", this.#faultGroups.map(createLegendEntry)),
      );
    }
    this.#drawFunctions.push(() => this.#drawChart(card, lines, rows, { isShare, hasTarget }));
    return card;
  }

  /** Call this once the charts are in the document, where dygraphs can measure them. */
  drawCharts() {
    this.#graphs = this.#drawFunctions.map((drawChart) => drawChart());
  }

  /** Paper shows the whole run. The screen then gets its zoom back. */
  setPrintLayout(isPrinting) {
    this.#graphs.forEach((graph) => graph.resize());
    this.#showWindow(isPrinting ? null : this.#zoomWindow);
  }

  destroyCharts() {
    this.#graphs.forEach((graph) => graph.destroy());
  }

  /** Null shows the whole run. dygraphs also zooms the value axis, which this undoes. */
  #showWindow(dateWindow) {
    for (const graph of this.#graphs) {
      const y = { valueRange: this.#valueRanges.get(graph) };
      graph.updateOptions({ dateWindow, axes: { y } });
    }
  }

  /** Returns list items for the faults that are active in the period of row `rowIndex`. */
  #listActiveFaults(rows, rowIndex) {
    const [start, end] = [rows[rowIndex][0], rows[rowIndex + 1]?.[0] ?? Infinity];
    const active = this.#faults.filter(
      (fault) => fault.start_s < end && (fault.end_s > start || fault.start_s >= start),
    );
    const texts = groupFaults(active).flatMap(({ label, lanes }) => {
      const faults = lanes.flat();
      return faults.length > MAX_LISTED_FAULTS_PER_KIND
        ? `${label}: ${faults.length} faults`
        : faults.map(describeFault);
    });
    return texts.map((text) => createElement("li", text));
  }

  #drawChart(card, lines, rows, { isShare, hasTarget }) {
    const showValues = ([time, ...values], activeFaults = []) => {
      card.querySelector(".active-faults").replaceChildren(...activeFaults);
      keepInWindow(card.querySelector(".active-faults"));
      card.querySelector(".cursor-time").textContent = values.length
        ? formatScenarioTime(time)
        : "";
      card
        .querySelector(".legend")
        .querySelectorAll("b")
        .forEach((element, index) => {
          const value = values[index];
          element.textContent = Number.isFinite(value) ? formatChartValue(value, isShare) : "";
        });
    };
    // dygraphs writes labels as HTML, so it gets generated names and this page draws the legend.
    const series = lines.map(({ color, isDashed }, index) => [
      `line${index}`,
      { color, strokePattern: isDashed ? [3, 3] : null },
    ]);
    const valueAxis = buildValueAxis(rows, isShare, hasTarget);
    const zoomTo = (low, high) => {
      this.#zoomWindow = [low, high];
      this.#showWindow(this.#zoomWindow);
    };
    const plot = card.querySelector(".plot");
    const chart = new Dygraph(plot, rows, {
      labels: ["time", ...series.map(([name]) => name)],
      series: Object.fromEntries(series),
      legend: "never",
      interactionModel: buildInteractionModel(),
      pixelRatio: Math.max(2, devicePixelRatio), // Enough for a printer.
      rightGap: 20,
      strokeWidth: 1.5,
      yRangePad: 8,
      gridLineColor: "#aab2bd",
      axisLineColor: "#aab2bd",
      axes: {
        x: { ticker: listTimeTicks },
        y: { axisLabelWidth: 58, ...valueAxis },
      },
      highlightCallback: (_event, _time, _points, rowIndex) =>
        showValues(rows[rowIndex], this.#listActiveFaults(rows, rowIndex)),
      unhighlightCallback: () => showValues([]),
      zoomCallback: zoomTo,
      underlayCallback: (canvas, area, graph) => {
        const faultRows = this.#faultGroups.map((group) => markFaults(group, canvas, area, graph));
        card.querySelector(".fault-rows").replaceChildren(...faultRows);
        if (hasTarget) {
          markTarget(canvas, area, graph);
        }
      },
    });
    addTouchZoom(plot, chart, zoomTo);
    // dygraphs pans on a drag with Shift or Alt, and has no callback for that.
    plot.addEventListener("mousedown", (event) => {
      if (event.shiftKey || event.altKey) {
        window.addEventListener("mouseup", () => zoomTo(...chart.xAxisRange()), { once: true });
      }
    });
    this.#valueRanges.set(chart, valueAxis.valueRange);
    return chart;
  }
}

// The charts of both pages. Each fills the width of its container.

const chartHeight = 170;
const chartMargin = { left: 46, right: 14, top: 16, bottom: 22 };
const histogramBinCountMax = 60;
const labeledBandCountMax = 20;
const labelGap = 4;

// Returns the multiples of 1, 2 or 5 times a power of ten that cover 0 to maximum in at most about stepCount steps.
function computeTicks(maximum, stepCount, stepMin = 0) {
  const limit = maximum > 0 ? maximum : 1;
  const roughStep = Math.max(limit / stepCount, stepMin);
  const power = 10 ** Math.floor(Math.log10(roughStep));
  const step = power * [1, 2, 5, 10].find((factor) => factor * power >= roughStep);
  return Array.from({ length: Math.ceil(limit / step) + 1 }, (_, index) => index * step);
}

class Plot {
  constructor(container, xMax, { xMin = 0, height = chartHeight, left = chartMargin.left } = {}) {
    Object.assign(this, { xMin, xMax, left, top: chartMargin.top, bottom: height - chartMargin.bottom });
    this.right = container.clientWidth - chartMargin.right;
    this.svg = createSvg("svg", { width: container.clientWidth, height });
    container.replaceChildren(this.svg);
  }

  scaleX(value) {
    return this.left + (this.right - this.left) * Math.min((value - this.xMin) / (this.xMax - this.xMin), 1);
  }

  scaleY(value) {
    return this.bottom - (this.bottom - this.top) * value / this.yMax;
  }

  addShape(tag, attributes, tooltip) {
    this.svg.append(createSvg(tag, attributes, tooltip ? createSvg("title", {}, tooltip) : []));
  }

  addText(x, y, text, anchor = "middle", color = "muted") {
    this.svg.append(createSvg("text", { x, y, "text-anchor": anchor, class: `colored ${color}` }, text));
  }

  addXAxis(formatTick) {
    for (const tick of computeTicks(this.xMax, (this.right - this.left) / 60).filter((value) => value <= this.xMax)) {
      this.addText(this.scaleX(tick), this.bottom + 16, formatTick(tick));
    }
  }

  addYAxis(maximum, stepMin) {
    const ticks = computeTicks(maximum, 4, stepMin);
    this.yMax = ticks.at(-1);
    for (const tick of ticks) {
      const y = this.scaleY(tick);
      this.addShape("line", { class: "gridline", x1: this.left, x2: this.right, y1: y, y2: y });
      this.addText(this.left - 6, y + 4, tick.toLocaleString("en-US", { notation: "compact" }), "end");
    }
  }

  // A count that is not 0 stays visible beside a far larger one.
  addBar(start, end, count, color, tooltip) {
    const height = count > 0 ? Math.max(this.bottom - this.scaleY(count), 2) : 0;
    const width = Math.max(this.scaleX(end) - this.scaleX(start) - 1, 1);
    this.addShape("rect", { class: `bar ${color}`, x: this.scaleX(start), y: this.bottom - height, width, height },
      tooltip);
  }

  // bands: [{start, end, color, label, tooltip, isLabelInside}], by start. A label above the plot moves right to avoid
  // the previous one.
  addBands(bands) {
    let labelEnd = 0;
    for (const { start, end, color, label, tooltip, isLabelInside } of bands) {
      const x = this.scaleX(start);
      const width = Math.max(this.scaleX(end) - x, 2);
      this.addShape("rect", { class: `band ${color}`, x, y: this.top, width, height: this.bottom - this.top }, tooltip);
      if (isLabelInside) {
        this.addText(x + 3, this.top + 12, label, "start", color);
      } else if (bands.length <= labeledBandCountMax) {
        const labelStart = Math.max(x, labelEnd);
        this.addText(labelStart, this.top - 4, label, "start", color);
        labelEnd = labelStart + this.svg.lastChild.getComputedTextLength() + labelGap;
      }
    }
  }
}

// series: [{label, color, values}], each with values spread evenly over durationS, or at the times in timesS.
function drawTimeline(container, series, { durationS, timesS, bands = [], formatTime = (time) => `${time} s` }) {
  const plot = new Plot(container, durationS);
  plot.addYAxis(findMaximum(series.flatMap(({ values }) => values)), 1);
  plot.addXAxis(formatTime);
  plot.addBands(bands);
  const times = timesS ?? series[0].values.map((_, index, values) => (index + 0.5) * durationS / values.length);
  for (const { color, values } of series.toReversed()) {
    const points = values.map((value, index) => `${plot.scaleX(times[index])},${plot.scaleY(value)}`);
    plot.addShape("polyline", { class: `series ${color}`, points: points.join(" ") });
  }
  container.append(createLegend(series));
  addReadout(container, plot, series, times, formatTime);
}

// The legend shows the values nearest to the pointer, whose position outlasts a redraw.
function addReadout(container, plot, series, times, formatTime) {
  const cursor = plot.svg.appendChild(createSvg("path", { class: "limit muted" }));
  const drawReadout = (clientX) => {
    container.readoutClientX = clientX;
    const distances = times.map((time) => Math.abs(plot.scaleX(time) + plot.svg.getBoundingClientRect().x - clientX));
    const index = distances.indexOf(-findMaximum(distances.map((distance) => -distance)));
    cursor.setAttribute("d", index < 0 ? "" : `M${plot.scaleX(times[index])} ${plot.top}V${plot.bottom}`);
    container.lastChild.replaceWith(createLegend(index < 0 ? series : [
      { label: formatTime(Math.floor(times[index])), color: "" },
      ...series.map(({ label, color, values }) => ({ label: `${label}: ${formatNumber(values[index])}`, color }))]));
  };
  container.onpointerdown = container.onpointermove = (event) => drawReadout(event.clientX);
  container.onmouseleave = () => drawReadout(NaN);
  if (Number.isFinite(container.readoutClientX)) {
    drawReadout(container.readoutClientX);
  }
}

// bins: [[milliseconds, count]] in ascending order. Values above limitMs get the failure color.
function drawHistogram(container, bins, limitMs = Infinity) {
  if (bins.length === 0) {
    drawPlaceholder(container, "Nothing was measured");
    return;
  }
  const maximum = Math.max(bins.at(-1)[0], Number.isFinite(limitMs) ? 1.2 * limitMs : 1);
  const binWidth = computeTicks(maximum, histogramBinCountMax, 1)[1];
  // Bin i holds the values above (i - 1) * binWidth and up to i * binWidth, so 0 has a bin of its own.
  const counts = new Array(Math.ceil(maximum / binWidth) + 1).fill(0);
  for (const [value, count] of bins) {
    counts[Math.ceil(Math.max(value, 0) / binWidth)] += count;
  }
  const plot = new Plot(container, counts.length * binWidth, { xMin: -binWidth });
  plot.addYAxis(findMaximum(counts), 1);
  plot.addXAxis((tick) => formatNumber(tick));
  counts.forEach((count, index) => {
    const end = index * binWidth;
    plot.addBar(end - binWidth, end, count, end > limitMs ? "failure" : "accent",
      `up to ${formatNumber(end, " ms")}: ${formatNumber(count)}`);
  });
  if (Number.isFinite(limitMs)) {
    const x = plot.scaleX(limitMs);
    plot.addShape("line", { class: "limit muted", x1: x, x2: x, y1: plot.top, y2: plot.bottom });
    plot.addText(x, plot.top - 4, `limit ${limitMs} ms`);
  }
}

// buckets: [{label, count, color}]
function drawBuckets(container, buckets) {
  const plot = new Plot(container, buckets.length);
  plot.addYAxis(findMaximum(buckets.map(({ count }) => count)), 1);
  buckets.forEach(({ label, count, color }, index) => {
    plot.addBar(index + 0.1, index + 0.9, count, color, `${label}: ${formatNumber(count)}`);
    plot.addText(plot.scaleX(index + 0.5), plot.bottom + 16, label);
    if (count > 0) {
      plot.addText(plot.scaleX(index + 0.5), plot.scaleY(count) - 4, formatNumber(count), "middle", color);
    }
  });
}

// rows: [{label, values}], each with load ratios spread evenly over durationS. A null value leaves a gap.
function drawHeatmap(container, rows, durationS) {
  const rowHeight = Math.max(15, Math.min(40, 340 / rows.length));
  const height = rows.length * rowHeight + chartMargin.top + chartMargin.bottom;
  const plot = new Plot(container, durationS, { height, left: 84 });
  plot.addXAxis((time) => `${time} s`);
  rows.forEach(({ label, values }, rowIndex) => {
    const y = plot.top + rowIndex * rowHeight;
    const width = (plot.right - plot.left) / values.length;
    plot.addText(plot.left - 6, y + rowHeight / 2 + 3, truncateText(label, 11), "end");
    values.forEach((value, index) => value === null || plot.addShape("rect", {
      class: `bar ${getLoadColor(value)}`, x: plot.left + index * width, y, width, height: rowHeight - 2,
      opacity: Math.min(0.12 + value, 1), "shape-rendering": "crispEdges",
    }, `${label}: ${formatNumber(100 * value, "%", 0)}`));
  });
}

// The report page. report is the content of report.json.

const { report, sites, flows } = JSON.parse(getElement("data").textContent);
const heatmapRowCountMax = 24;

function getPeakLoad(site) {
  return Math.max(findMaximum(site.loads), 0);
}

const busiestSites = sites.toSorted((first, second) => getPeakLoad(second) - getPeakLoad(first));

function drawVerdict() {
  const createBanner = (color, ...children) => createHtml("div", { class: `banner ${color}` }, ...children);
  const banners = report.have_promises_held ? [createBanner("success", "All promises held.")]
    : Object.entries(report.violations).map(([promise, { count, examples }]) =>
      createBanner("failure", `Violated: ${promise} (count ${formatNumber(count)})`,
        createHtml("ul", {}, examples.map((example) => createHtml("li", {}, example)))));
  for (const [guards, conditions] of [[report.guards, "the reference link"],
    [report.real_conditions_guards, "real conditions"]]) {
    const missedCount = Object.values(guards).filter((guard) => !guard.has_passed).length;
    if (missedCount > 0) {
      banners.push(createBanner("warning",
        `${missedCount} of ${Object.keys(guards).length} guards for ${conditions} did not pass.`));
    }
  }
  getElement("verdict").replaceChildren(...banners);
}

function drawSummary() {
  const { scenario } = report;
  getElement("scenario-name").textContent = scenario.name;
  getElement("scenario-summary").textContent = `${formatNumber(scenario.player_count)} players, ` +
    `${scenario.site_count} sites, ${scenario.duration_s} s, strategy ${scenario.strategy}, seed ${scenario.seed}`;

  const formatMs = (name) => formatNumber(report[name], " ms");
  const freezeColor = report.freeze_p99_ms > freezeLimitMs ? "failure" : "success";
  drawTiles(getElement("tiles"), [
    { label: "Handover freeze p99", value: formatMs("freeze_p99_ms"),
      color: report.freeze_p99_ms === null ? "" : freezeColor,
      note: `${formatMs("freeze_nothing_excluded_p99_ms")} with nothing excluded, ` +
        `${formatMs("freeze_with_late_decodes_p99_ms")} with late decodes` },
    { label: "Handovers", value: formatNumber(report.handover_count),
      note: `${report.handover_cancelled_count} cancelled, ${report.handover_refused_count} refused` },
    { label: "Overlap p99", value: formatMs("overlap_p99_ms"), note: `p50 ${formatMs("overlap_p50_ms")}` },
    { label: "Tap latency p99", value: formatMs("tap_latency_p99_ms"), note: `p50 ${formatMs("tap_latency_p50_ms")}` },
    { label: "Pose age p99", value: formatMs("pose_age_p99_ms"), note: `p50 ${formatMs("pose_age_p50_ms")}` },
    { label: "Recoveries", value: formatNumber(report.recovery_count), note: `longest ${formatMs("recovery_max_ms")}` },
  ]);
}

function createGuardRow([name, { value, min, max, has_passed: hasPassed }]) {
  const result = value === null ? ["not measured", "muted"] : hasPassed ? ["pass", "success"] : ["fail", "failure"];
  return [name, createBadge(...result), formatNumber(value, "", 3), max === undefined ? `≥ ${min}` : `≤ ${max}`];
}

function drawTables() {
  drawTable(getElement("guards"), ["Figure", "Result", "Value", "Limit"],
    Object.entries(report.guards).map(createGuardRow));
  drawTable(getElement("real-guards"), ["Figure", "Result", "Value", "Limit"],
    Object.entries(report.real_conditions_guards).map(createGuardRow));
  drawTable(getElement("attempts"), ["Kind", "Outcome", "Reason", "Count"],
    Object.entries(report.attempts).flatMap(([kind, outcomes]) =>
      Object.entries(outcomes).flatMap(([outcome, reasons]) =>
        Object.entries(reasons).map(([reason, count]) => [kind, outcome, reason, formatNumber(count)]))));
  getElement("fault-card").hidden = report.faults.length === 0;
  drawTable(getElement("faults"), ["Number", "Action", "Target", "Start", "End"], report.faults.map((fault, index) => [
    index + 1, fault.action, fault.target, formatNumber(fault.start_us / 1e6, " s"),
    formatNumber((fault.end_us ?? NaN) / 1e6, " s")]));
  drawTable(getElement("sites"), ["Site", "Peak load", "Peak instances", "max_sessions"], busiestSites.map((site) => [
    site.id, formatNumber(100 * getPeakLoad(site), "%", 0), formatNumber(site.peak_instance_count),
    formatNumber(site.max_sessions)]));
  drawTable(getElement("figures"), ["Figure", "Value"], Object.entries(report)
    .filter(([, value]) => value === null || typeof value === "number")
    .map(([name, value]) => [name, formatNumber(value, "", 3)]));
}

function drawTimelines() {
  const { duration_s: durationS, warmup_s: warmupS } = report.scenario;
  const bands = report.faults.map((fault, index) => ({
    start: fault.start_us / 1e6, end: (fault.end_us ?? Infinity) / 1e6, color: "failure", label: index + 1,
    tooltip: `${fault.action} ${fault.target}`,
  }));
  if (warmupS > 0) {
    bands.unshift({ start: 0, end: warmupS, color: "muted", label: "warm-up" });
  }
  const drawSeries = (id, ...series) => drawTimeline(getElement(id),
    series.map(([name, label, color]) => ({ label, color, values: report.timelines[name] })),
    { durationS: Math.ceil(durationS), bands });
  drawSeries("attempt-timeline", ["handover_completed", "completed", "accent"],
    ["handover_cancelled", "cancelled", "warning"], ["handover_refused", "refused", "secondary"],
    ["recovery_completed", "recoveries", "failure"]);
  drawSeries("gap-timeline", ["gap_max_ms", "of any player, with nothing excluded", "accent"]);
  drawSeries("frame-timeline", ["frames", "displayed", "accent"], ["predicted_frames", "predicted", "warning"],
    ["missed_refreshes", "missed refreshes", "failure"]);
  drawSeries("latency-timeline", ["tap_latency_mean_ms", "tap latency", "accent"],
    ["pose_age_mean_ms", "pose age", "secondary"]);
}

function drawCharts() {
  const { distributions, guards } = report;
  drawHistogram(getElement("freeze"), distributions.freeze_ms, freezeLimitMs);
  drawHistogram(getElement("tap-latency"), distributions.tap_latency_ms, guards.tap_latency_p99_ms.max);
  drawHistogram(getElement("pose-age"), distributions.pose_age_ms, guards.pose_age_p99_ms.max);
  drawTimelines();
  drawMap(getElement("map"), sites.map((site) => ({
    ...site, instanceCount: site.peak_instance_count, load: getPeakLoad(site),
    description: `up to ${site.peak_instance_count} instances`,
  })), flows);
  drawHeatmap(getElement("site-load"),
    busiestSites.slice(0, heatmapRowCountMax).map((site) => ({ label: site.id, values: site.loads })),
    report.scenario.duration_s);
}

drawVerdict();
drawSummary();
drawTables();
drawCharts();
addEventListener("resize", drawCharts);

// The report page. report is the content of report.json.

const { report, sites, flows, link_events: linkEvents } = JSON.parse(getElement("data").textContent);
const heatmapRowCountMax = 24;
const freezeLimitMs = 15;
const events = [
  ...report.faults.map((fault) => ({
    ...fault, start_s: fault.start_us / 1e6, end_s: (fault.end_us ?? Infinity) / 1e6, color: "failure",
  })),
  ...linkEvents.map((event) => ({ ...event, color: "secondary" })),
].sort((first, second) => first.start_s - second.start_s);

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
    // No guard applies to a run with faults.
    if (missedCount > 0 && report.faults.length === 0) {
      banners.push(createBanner("warning",
        `${missedCount} of ${Object.keys(guards).length} guards for ${conditions} did not pass.`));
    }
  }
  getElement("verdict").replaceChildren(...banners);
}

function createGapTile() {
  const gap = report.longest_gap;
  return { label: "Longest gap between frames", value: formatNumber(gap?.length_ms ?? 0, " ms", 0),
    note: gap ? `at ${gap.time_s} s on ${gap.site_id}; ${gap.cause.replace("_", " ")}` : "" };
}

function createMissedRefreshTile() {
  const totalCount = computeSum(report.timelines.missed_refreshes);
  const excludedCount = totalCount - report.missed_refresh_count;
  const excludedNote = excludedCount > 0 ? `${formatNumber(excludedCount)} in faults, outages and the warm-up` : "";
  return { label: "Missed refreshes in all", value: formatNumber(totalCount),
    note: [formatCounts(report.freezes.missed_refreshes), excludedNote].filter(Boolean).join("; ") };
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
    { label: "Recoveries", value: formatNumber(computeSum(Object.values(report.attempts.recovery?.completed ?? {}))),
      note: `ungated switches. Edge faults made ${report.recovery_count} gaps, up to ${formatMs("recovery_max_ms")}` },
    createMissedRefreshTile(),
    createGapTile(),
  ]);
}

function createGuardRow([name, { value, min, max, has_passed: hasPassed }]) {
  const miss = report.faults.length > 0 ? ["does not apply", "muted"] : ["fail", "failure"];
  const result = value === null ? ["not measured", "muted"] : hasPassed ? ["pass", "success"] : miss;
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
  const gateFailures = Object.entries(report.gate_failures);
  if (gateFailures.length > 0) {
    drawTable(getElement("gate-failures"), ["Failed limit of the gate", "Most frequent region", "Count"],
      gateFailures.map(([limit, entry]) => [limit, entry.most_frequent_region, formatNumber(entry.count)]));
  }
  drawTable(getElement("freeze-figures"), ["Figure", "p99", "Population"], [
    ["Headline", "freeze_p99_ms", "Completed handovers, without the gaps of edge faults and outages"],
    ["With faults and outages", "freeze_with_faults_and_outages_p99_ms", "Completed handovers, with every gap"],
    ["Nothing excluded", "freeze_nothing_excluded_p99_ms", "Also cancelled handovers and recoveries, with every gap"],
  ].map(([label, name, population]) => [label, formatNumber(report[name], " ms"), population]));
  drawTable(getElement("worst-freezes"), ["Freeze", "Cause", "Time", "Player", "From", "To"],
    report.freezes.worst.map((freeze) => [formatNumber(freeze.freeze_ms, " ms"), freeze.cause,
      formatNumber(freeze.start_s, " s"), freeze.player_id, freeze.source_site_id, freeze.destination_site_id]));
  getElement("fault-card").hidden = events.length === 0;
  drawTable(getElement("faults"), ["Number", "Action", "Target", "Start", "End"], events.map((event, index) => [
    index + 1, event.action, event.target, formatNumber(event.start_s, " s"), formatNumber(event.end_s, " s")]));
  drawTable(getElement("sites"), ["Server", "Peak load", "Peak instances", "max_sessions"], busiestSites.map((site) => [
    site.id, formatNumber(100 * getPeakLoad(site), "%", 0), formatNumber(site.peak_instance_count),
    formatNumber(site.max_sessions)]));
  drawTable(getElement("figures"), ["Figure", "Value"], Object.entries(report)
    .filter(([, value]) => value === null || typeof value === "number")
    .map(([name, value]) => [name, formatNumber(value, "", 3)]));
}

function drawTimelines() {
  const { duration_s: durationS, warmup_s: warmupS } = report.scenario;
  const bands = events.map(({ start_s: start, end_s: end, color, action, target }, index) =>
    ({ start, end, color, label: index + 1, tooltip: `${action} ${target}` }));
  if (warmupS > 0) {
    bands.unshift({ start: 0, end: warmupS, color: "muted", label: "warm-up", isLabelInside: true });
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
  drawMap(getElement("map"), groupByPosition(sites).map((servers) => {
    const instanceCount = computeSum(servers.map((server) => server.peak_instance_count));
    return { ...servers[0], servers, instanceCount, load: findMaximum(servers.map(getPeakLoad)),
      description: `up to ${instanceCount} instances` };
  }), flows);
  drawHeatmap(getElement("site-load"),
    busiestSites.slice(0, heatmapRowCountMax).map((site) => ({ label: site.id, values: site.loads })),
    report.scenario.duration_s);
}

drawVerdict();
drawSummary();
drawTables();
drawCharts();
addEventListener("resize", drawCharts);

// The dashboard page. docs/dashboard.md describes the requests.

const clusterPollIntervalMs = 1000;
const playerPollIntervalMs = 33;
const requestTimeoutMs = 5000;
const historyDurationS = 300;
const currentDurationS = 10;
const refreshesPerS = 60;
const missedShareMax = 0.0005;
const frozenHandoverShareMax = 0.01;
const feedLagMaxS = 0.5;
const namedServerCountMax = 5;
const clickDistanceMax = 10;
// In the order of the site table.
const siteStateColors = {
  unreachable: "failure", "not ready": "failure", slow: "warning", draining: "muted", drained: "muted",
  ready: "success",
};
const causeColors = {
  network: "accent", edge_late: "failure", feed: "warning", reference_lost: "secondary", client_late: "quaternary",
  edge_failed: "text", restore: "tertiary", unknown: "muted",
};
const scoreLabels = {
  mean_luma_difference: ["Mean luma", "≤"],
  block_luma_difference_max: ["Block luma", "≤"],
  block_chroma_difference_max: ["Block chroma", "≤"],
  window_ssim_min: ["Window SSIM", "≥"],
  cell_luma_difference_max: ["Cell luma", "≤"],
  cell_chroma_difference_max: ["Cell chroma", "≤"],
  detail_ratio_max: ["Detail ratio", "≤"],
};

let cluster = null;
let player = null;
let comparedPair = null;
let projectOnMap = null;
let mapPress = {};
const playerMarker = createSvg("circle", { class: "player", r: 7 });

// The token is in the URL's fragment, which a browser never sends.
async function sendRequest(path, options = {}) {
  const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
  const response = await fetch(path, { ...options, headers, signal: AbortSignal.timeout(requestTimeoutMs) })
    .catch((error) => Promise.reject(new Error(`The dashboard's server is unreachable: ${error.message}`)));
  if (!response.ok) {
    throw new Error(response.status === 401
      ? "The token is missing or wrong. Open the URL that twinrender dashboard printed."
      : await response.text() || `The dashboard's server has answered with status ${response.status}.`);
  }
  return response.json();
}

// A hidden page sends no requests, so its demo player leaves.
async function pollRepeatedly(poll, handleError, intervalMs) {
  for (;;) {
    const delayMs = document.hidden ? intervalMs : await poll().then(() => intervalMs, (error) => {
      handleError(error.message);
      return clusterPollIntervalMs;
    });
    await new Promise((resolve) => setTimeout(resolve, delayMs));
  }
}

function showError(message, color = "failure") {
  getElement("error").className = `banner ${color}`;
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
}

function formatSecondsAsMs(seconds) {
  return formatNumber((seconds ?? NaN) * 1000, " ms");
}

function getLoad(site) {
  return site.load ?? 0;
}

function listSamples(durationS, endUnixS = cluster.unix_s) {
  return cluster.history.filter(({ unix_s: time }) => time > endUnixS - durationS && time <= endUnixS);
}

// Any other session without an edge may be that of a device that was switched off.
function countPlayersWithoutPicture(sample) {
  return sample.frozen_session_count + sample.lost_session_count;
}

function isPictureLost(sample) {
  return sample.is_outage || countPlayersWithoutPicture(sample) > 0;
}

function isComplete(sample) {
  return sample.has_leader && !sample.has_unreachable_edge;
}

// Returns an empty text if no server matches.
function describeMatchingServers(isMatch, formatSentence) {
  const ids = cluster.sites.filter(isMatch).map((site) => site.id);
  const remainder = ids.length > namedServerCountMax ? ` and ${ids.length - namedServerCountMax} more` : "";
  return ids.length === 0 ? "" : formatSentence(ids.slice(0, namedServerCountMax).join(", ") + remainder);
}

function describeFullDrain() {
  const states = cluster.sites.map((site) => site.state);
  return states.includes("draining") && !states.includes("ready")
    ? "Nobody can join, since every server that could admit players drains. " +
      "Run `twinrender drain SITE --cancel`, or start another server."
    : "";
}

// Returns the banner's text and color. It is red only while players may lack a picture or cannot join.
function describeIncident() {
  const sample = cluster.history.at(-1);
  if (sample.is_outage) {
    return [cluster.outage, "failure"];
  }
  if (!sample.has_leader) {
    return ["No leader answers, so the number of players without a picture is unknown.", "failure"];
  }
  const lostCount = countPlayersWithoutPicture(sample);
  const fullDrain = describeFullDrain();
  const sentences = [
    fullDrain,
    describeMatchingServers((site) => site.state !== "drained" && (site.feed_lag_s ?? Infinity) > feedLagMaxS,
      (ids) => `No answer or no feed: ${ids}.`),
    lostCount > 0 ? `${formatNumber(lostCount)} open sessions have lost their server, and the figures omit their players.`
      : sample.has_unreachable_edge && "No open session depends on them.",
    sample.refused_player_count > 0 &&
      `Joins are refused: at least ${formatNumber(sample.refused_player_count)} players find the nearby servers full.`,
    describeMatchingServers((site) => site.state === "drained",
      (ids) => `Drained and exited: ${ids}. Start each again, or delete its table from the configuration.`),
  ];
  const isFailure = fullDrain || lostCount + sample.refused_player_count > 0;
  return [sentences.filter(Boolean).join(" "), isFailure ? "failure" : "warning"];
}

// Returns what the players have seen during samples.
function summarizePlayers(samples) {
  const sumValues = (getValue) => computeSum(samples.map(getValue));
  const sumCounts = (name) => {
    const sums = {};
    for (const [key, count] of samples.flatMap((sample) => Object.entries(sample[name]))) {
      sums[key] = (sums[key] ?? 0) + count;
    }
    return { total: computeSum(Object.values(sums)), text: formatCounts(sums) };
  };
  const missed = sumCounts("missed_refresh_counts");
  const refreshCount = refreshesPerS * sumValues((sample) => sample.session_count * sample.duration_s);
  return {
    missedShare: missed.total / Math.max(refreshCount, missed.total, 1), missedCauses: missed.text,
    handoverCount: sumValues((sample) => sample.handover_count),
    frozenHandoverCount: sumValues((sample) => sample.frozen_handover_count),
    frozenSessionCountMax: findMaximum(samples.map(countPlayersWithoutPicture)),
    hasLostPicture: samples.some((sample) => isPictureLost(sample) || sample.has_restore),
    recoveries: sumCounts("recovery_counts"),
  };
}

// A tile shows the current figure, in the failure color while it is bad and in the warning color afterwards. The success
// color needs data on every open session.
function createPlayerTiles() {
  const samples = listSamples(historyDurationS);
  const windows = samples.map((sample) => summarizePlayers(listSamples(currentDurationS, sample.unix_s)));
  const [latest, current, recent] = [samples.at(-1), windows.at(-1), summarizePlayers(samples)];
  const observedS = Math.min(computeSum(samples.map((sample) => sample.duration_s)), historyDurationS);
  const period = observedS < 60 ? formatNumber(observedS, " s", 0) : formatNumber(observedS / 60, " min");
  const isKnown = isComplete(latest) && latest.unserved_session_count === 0;
  const baseColor = recent.hasLostPicture ? "warning" : isKnown ? "success" : "muted";
  const hasReports = !cluster.outage && cluster.sites.some((site) => !site.error);
  const createTile = (label, formatValue, isBad, causes = "") => ({
    label: `${label}, ${currentDurationS} s`, value: hasReports ? formatValue(current) : "–",
    note: `${period}: ${formatValue(recent)}${causes && ` (${causes})`}` +
      (baseColor === "success" && !samples.some((sample) => sample.has_lost_reports) ? "" : "; may be incomplete"),
    color: cluster.outage || isBad(current) ? "failure" : windows.some(isBad) ? "warning" : baseColor,
  });
  const missingCount = formatNumber(latest.frozen_session_count + latest.unserved_session_count);
  return [
    { label: "Without a picture, now",
      value: cluster.outage ? "all players" : latest.unserved_session_count > 0 ? `up to ${missingCount}`
        : latest.has_leader || isPictureLost(latest) ? missingCount : "unknown",
      note: `${period}: up to ${formatNumber(recent.frozenSessionCountMax)} players in a failure`,
      color: isPictureLost(latest) ? "failure" : baseColor },
    createTile("Missed refreshes", ({ missedShare }) => formatNumber(100 * missedShare, "%", 3),
      ({ missedShare }) => missedShare > missedShareMax, recent.missedCauses),
    createTile("Frozen handovers",
      (sums) => `${formatNumber(sums.frozenHandoverCount)} of ${formatNumber(sums.handoverCount)}`,
      (sums) => sums.frozenHandoverCount > frozenHandoverShareMax * sums.handoverCount),
    createTile("Recoveries", ({ recoveries }) => formatNumber(recoveries.total),
      ({ recoveries }) => recoveries.total > 0, recent.recoveries.text),
  ];
}

function drawClusterTiles() {
  const { sites, logic_nodes: logicNodes, leader_id: leaderId } = cluster;
  const countSites = (state) => sites.filter((site) => site.state === state).length;
  const slowCount = sites.filter((site) => site.is_slow).length;
  const readyNodeCount = logicNodes.filter((node) => node.is_ready).length;
  const refusedCount = cluster.history.at(-1).refused_player_count;
  const refusedCountMax = findMaximum(listSamples(historyDurationS).map((sample) => sample.refused_player_count));
  const rates = listSamples(currentDurationS).map((sample) => sample.handovers_per_s);
  drawTiles(getElement("tiles"), [
    ...createPlayerTiles(),
    { label: "Sessions", value: formatNumber(cluster.history.at(-1).session_count),
      note: `${formatNumber(computeSum(sites.map((site) => site.twin_count ?? 0)))} twins` +
        (refusedCountMax > 0 ? `; joins refused to at least ${formatNumber(refusedCountMax)} players in 5 min` : ""),
      color: refusedCount > 0 ? "failure" : refusedCountMax > 0 ? "warning" : undefined },
    { label: "Handovers per second", value: formatNumber(computeSum(rates) / rates.length),
      note: `${formatNumber(computeSum(cluster.freeze_buckets.map(({ count }) => count)))} since ` +
        formatClockTime(cluster.totals_start_unix_s) },
    { label: "Servers ready", value: `${countSites("ready")} of ${sites.length}`,
      note: `${countSites("unreachable")} unreachable, ${slowCount} slow, ${countSites("draining")} draining` +
        (countSites("drained") > 0 ? `, ${countSites("drained")} drained` : ""),
      color: describeFullDrain() ? "failure" : siteStateColors[findWorstState(sites)] },
    { label: "Logic nodes ready", value: `${readyNodeCount} of ${logicNodes.length}`,
      note: leaderId ? `node ${leaderId} leads` : "no leader",
      color: !leaderId ? "failure" : readyNodeCount < logicNodes.length ? "warning" : "success" },
  ]);
}

function isAboveFreezeLimit({ upper_bound_ms: bound }) {
  return bound === null || bound > 0;
}

function drawClusterCharts() {
  getElement("freeze-note").textContent =
    `Since ${formatClockTime(cluster.totals_start_unix_s)}: handovers by upper bound in ms`;
  drawBuckets(getElement("freeze"), cluster.freeze_buckets.map((bucket) => ({
    label: bucket.upper_bound_ms?.toLocaleString("en-US", { notation: "compact" }) ?? "∞",
    count: bucket.count, color: isAboveFreezeLimit(bucket) ? "failure" : "success",
  })));
  const history = listSamples(historyDurationS);
  const options = {
    durationS: historyDurationS,
    timesS: history.map(({ unix_s: time }) => time - cluster.unix_s + historyDurationS),
    formatTime: (time) => time === historyDurationS ? "now" : `${time - historyDurationS} s`,
  };
  const drawSeries = (id, name, label) => drawTimeline(getElement(id),
    [{ label, color: "accent", values: history.map((sample) => sample[name]) }], options);
  drawSeries("handover-timeline", "handovers_per_s", "completed or cancelled");
  drawSeries("session-timeline", "session_count", "served by reachable sites");
  drawTimeline(getElement("missed-timeline"), Object.entries(causeColors).map(([label, color]) => ({
    label, color, values: history.map((sample) => sample.missed_refresh_counts[label] / sample.duration_s || 0),
  })), options);
}

function listStates(site) {
  return [site.state, ...site.is_slow ? ["slow"] : [], ...site.are_migrations_paused ? ["migrations paused"] : []];
}

function findWorstState(servers) {
  const states = servers.flatMap(listStates);
  return Object.keys(siteStateColors).find((state) => states.includes(state));
}

function createSiteRow(site) {
  const states = listStates(site).flatMap((state) => [createBadge(state, siteStateColors[state] ?? "warning"), " "])
    .slice(0, -1);
  return site.error ? [site.id, states, site.error] : [
    site.id, states,
    formatNumber(100 * getLoad(site), "%", 0), `${site.instance_count} of ${site.capacity}`,
    formatNumber(100 * site.utilization, "%", 0), formatSecondsAsMs(site.feed_lag_s)];
}

function describeServers(servers) {
  const counts = {};
  servers.flatMap(listStates).forEach((state) => counts[state] = (counts[state] ?? 0) + 1);
  return formatCounts(counts);
}

// A filter is an id as a JSON string, which selects all servers of its site, or else a part of an id or the start of a
// word of a state.
function createSiteMatcher(filter) {
  const namedSite = cluster.sites.find((site) => filter === JSON.stringify(site.id));
  const text = filter.toLowerCase();
  const isStateMatch = (state) => state.startsWith(text) || (state !== "not ready" && state.includes(` ${text}`));
  return (site) => namedSite ? getPositionKey(site) === getPositionKey(namedSite)
    : site.id.toLowerCase().includes(text) || listStates(site).some(isStateMatch);
}

function drawSites() {
  const filter = getElement("site-filter").value.trim();
  const isMatch = createSiteMatcher(filter);
  const getRank = (site) => Object.keys(siteStateColors).indexOf(findWorstState([site]));
  const listedSites = cluster.sites.filter(isMatch)
    .sort((first, second) => getRank(first) - getRank(second) || getLoad(second) - getLoad(first));
  drawTable(getElement("sites"), ["Server", "State", "Load", "Instances", "CPU", "Feed lag"],
    listedSites.map(createSiteRow), "No server matches");

  projectOnMap = drawMap(getElement("map"), groupByPosition(cluster.sites).map((servers) => {
    const state = findWorstState(servers);
    const instanceCount = computeSum(servers.map((server) => server.instance_count ?? 0));
    return {
      ...servers[0], servers, instanceCount, load: findMaximum(servers.map(getLoad)),
      isUnreachable: servers.every((server) => server.error),
      color: state === "ready" ? undefined : siteStateColors[state],
      isSelected: filter ? servers.some(isMatch) : state !== "ready",
      isHighlighted: Boolean(filter) && servers.some(isMatch),
      description: `${describeServers(servers)}; ${instanceCount} instances`,
    };
  }), cluster.flows, [
    { label: "a server drains or has drained", color: "muted" }, { label: "is slow", color: "warning" },
    { label: "is not ready or unreachable (✕: all)", color: "failure" },
    ...player ? [{ label: "demo player", color: "text" }] : []]);
  drawPlayerMarker();
}

// An undefined siteId clears the filter.
function selectSite(siteId) {
  getElement("site-filter").value = JSON.stringify(siteId) ?? "";
  getSelection().removeAllRanges();
  drawSites();
  if (siteId !== undefined) {
    getElement("sites").scrollIntoView({ block: "nearest" });
  }
}

function createLogicRow(node) {
  return node.error ? [node.id, createBadge("unreachable", "failure"), node.error] : [
    node.id, node.is_ready ? createBadge("ready", "success") : createBadge("not ready", "warning"), node.role,
    node.consensus.term, formatNumber(node.statistics.applied_tick), node.statistics.subscribed_edge_count,
    `${node.replica.rules_version} of ${node.replica.rules_version_max}`,
    formatSecondsAsMs(node.consensus.is_ready_leader ? node.commit_latency.p99 : null)];
}

function describeReason({ reason, gate_failure: failure }) {
  return failure ? `${reason}: ${failure.limit} at ${failure.width}x${failure.height}+${failure.left}+${failure.top}` : reason;
}

function createAttemptRow(attempt) {
  return [
    formatClockTime(attempt.unix_s), attempt.kind,
    attempt.source_site_id, attempt.destination_site_id,
    createBadge(attempt.outcome, attempt.outcome === "completed" ? "success" : "warning"), describeReason(attempt),
    formatSecondsAsMs(attempt.freeze), formatSecondsAsMs(attempt.switched_after),
    formatNumber(attempt.matched_frame_count > 0 ? attempt.window_ssim_min : null, "", 3),
    createSessionButton(attempt.session_id)];
}

function createFreezeRow(freeze) {
  return [formatClockTime(freeze.unix_s), freeze.frozen_site_id,
    createBadge(freeze.cause, causeColors[freeze.cause] ?? "muted"), formatFreeze(freeze, 1),
    createSessionButton(freeze.session_id)];
}

function drawConditions() {
  const createRows = (kind, nodes) => nodes.flatMap((node) => (node.conditions ?? []).map((condition) => [
    `${kind}:${node.id}`, createBadge(condition.code, condition.is_failure ? "failure" : "warning"),
    condition.message]));
  const rows = [...createRows("logic", cluster.logic_nodes), ...createRows("edge", cluster.sites)];
  getElement("conditions-card").hidden = rows.length === 0;
  drawTable(getElement("conditions"), ["Node", "Condition", "Details"], rows);
}

function describeIncidentSample() {
  const countListed = (isMatch) => formatNumber(cluster.incidents.filter(isMatch).length);
  const recoveryCount = computeSum(Object.values(cluster.recovery_counts));
  const frozenCount = computeSum(cluster.freeze_buckets.filter(isAboveFreezeLimit).map(({ count }) => count));
  return `Lists ${countListed(({ kind, outcome }) => kind === "recovery" && outcome === "completed")} of ` +
    `${formatNumber(recoveryCount)} completed recoveries and ` +
    `${countListed(({ kind, outcome }) => kind === "handover" && ["completed", "cancelled"].includes(outcome))} of ` +
    `${formatNumber(frozenCount)} frozen handovers since ${formatClockTime(cluster.totals_start_unix_s)}. ` +
    "The timelines have all.";
}

function drawCluster() {
  getElement("content").hidden = false;
  getElement("update-time").textContent = `Updated ${formatClockTime(cluster.unix_s)}`;
  drawClusterTiles();
  drawConditions();
  if (comparedPair) {
    drawPair(comparedPair);
  }
  drawSites();
  drawClusterCharts();
  drawTable(getElement("logic"), ["Node", "State", "Role", "Term", "Tick", "Edges", "Rules", "Commit p99"],
    cluster.logic_nodes.map(createLogicRow));
  getElement("incident-sample").textContent = describeIncidentSample();
  for (const name of ["incidents", "attempts"]) {
    drawTable(getElement(name),
      ["Time", "Kind", "From", "To", "Outcome", "Reason", "Freeze", "Switch after", "SSIM", "Session"],
      cluster[name].map(createAttemptRow), "None yet");
  }
  drawTable(getElement("freezes"), ["Time", "Server", "Cause", "Freeze", "Session"],
    cluster.freezes.map(createFreezeRow), "None yet");
}

function drawPlayerMarker() {
  if (projectOnMap && player?.position) {
    const [cx, cy] = projectOnMap(player.position);
    getElement("map").firstChild.append(fillElement(playerMarker, { cx, cy }, []));
  }
}

function showFrame(name, png, caption) {
  getElement(`${name}-frame`).src = `data:image/png;base64,${png}`;
  getElement(`${name}-caption`).textContent = caption;
}

function drawPair(pair) {
  showFrame("source", pair.source_png, `Source: ${pair.source_site_id}`);
  showFrame("twin", pair.twin_png, `Twin: ${pair.twin_site_id}`);
  const labels = Object.entries(scoreLabels).filter(([name]) => name in pair.scores);
  const scores = labels.map(([name, [label, relation]]) => {
    const { value, limit } = pair.scores[name];
    const hasPassed = relation === "≤" ? value <= limit : value >= limit;
    // The gate has further checks.
    const color = pair.matched_frame_count > 0 ? "success" : hasPassed ? "muted" : "failure";
    return { label, cell: [createBadge(formatNumber(value, "", 3), color),
      ` ${relation} ${formatNumber(limit, "", 3)}`] };
  });
  drawTable(getElement("scores"), scores.map(({ label }) => label), [scores.map(({ cell }) => cell)]);
  getElement("pair-status").textContent = "Source and twin are the last pair that the gate compared: " +
    `tick ${formatNumber(pair.tick)}, consecutive matches ${pair.matched_frame_count}.`;
}

function describeTap(tap) {
  if (!tap) {
    return "Click the displayed frame to tap.";
  }
  return tap.tick
    ? `Tap ${tap.number} acknowledged at tick ${formatNumber(tap.tick)} after ${formatSecondsAsMs(tap.latency_s)}.`
    : `Tap ${tap.number} sent.`;
}

async function pollPlayer() {
  player = await sendRequest(`api/player?known_pair_tick=${comparedPair?.tick ?? 0}`);
  getElement("player-phase").replaceChildren(
    createBadge(player.phase, player.error ? "failure" : player.phase === "playing" ? "success" : "accent"));
  getElement("displayed-frame").classList.toggle("stale", player.phase === "no frames");
  if (player.displayed_png) {
    showFrame("displayed", player.displayed_png, `Displayed: ${player.site_id}, tick ${formatNumber(player.tick)}`);
  }
  if (player.pair) {
    comparedPair = player.pair;
    drawPair(player.pair);
  }
  getElement("tap-status").textContent = player.error ?? describeTap(player.tap);
  drawPlayerMarker();
}

async function pollCluster() {
  cluster = await sendRequest("api/cluster");
  getElement("content").classList.remove("stale");
  const [incident, color] = describeIncident();
  showError(`${incident} ${cluster.error}`.trim(), cluster.error ? "failure" : color);
  drawCluster();
}

getElement("tap").addEventListener("click", (event) => {
  // A click from the keyboard has no position.
  const x = event.detail === 0 ? 0.5 : Math.min(Math.max(event.offsetX / event.currentTarget.clientWidth, 0), 1);
  sendRequest("api/tap", { method: "POST", body: JSON.stringify({ x }) }).catch((error) => showError(error.message));
});
// A redraw between press and release would suppress a click event. A touch that scrolls ends without pointerup.
getElement("map").addEventListener("pointerdown", (event) => {
  mapPress = { x: event.clientX, y: event.clientY, siteId: event.target.closest(".site")?.dataset.id };
});
getElement("map").addEventListener("pointerup", (event) => {
  if (event.button === 0 && Math.hypot(event.clientX - mapPress.x, event.clientY - mapPress.y) <= clickDistanceMax) {
    selectSite(mapPress.siteId);
  }
});
getElement("site-filter").addEventListener("input", drawSites);
addEventListener("resize", () => cluster && drawCluster());

pollRepeatedly(pollCluster, (message) => {
  showError(message);
  getElement("content").classList.add("stale");
}, clusterPollIntervalMs);
if (JSON.parse(getElement("data").textContent).has_demo_player) {
  pollRepeatedly(pollPlayer, () => getElement("player-phase").replaceChildren(), playerPollIntervalMs);
} else {
  getElement("player-card").hidden = true;
  getElement("map-card").classList.remove("half");
}

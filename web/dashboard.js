// The dashboard page. docs/dashboard.md describes the requests.

const clusterPollIntervalMs = 1000;
const playerPollIntervalMs = 33;
const requestTimeoutMs = 5000;
const historyDurationS = 100;
const clickDistanceMax = 10;
// In the order of the site table.
const siteStateColors = { unreachable: "failure", "not ready": "warning", draining: "muted", ready: "success" };
const scoreLabels = {
  mean_luma_difference: ["Mean luma", "≤"],
  block_luma_difference_max: ["Block luma", "≤"],
  block_chroma_difference_max: ["Block chroma", "≤"],
  window_ssim_min: ["Window SSIM", "≥"],
};

let cluster = null;
let player = null;
let knownPairTick = 0;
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
      ? "The token is missing or wrong. Open the URL that twinrender dashboard printed." : await response.text());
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

function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = !message;
}

function formatSecondsAsMs(seconds) {
  return formatNumber((seconds ?? NaN) * 1000, " ms");
}

function getLoad(site) {
  return site.load ?? 0;
}

function drawClusterTiles() {
  const { sites, logic_nodes: logicNodes, freeze_buckets: buckets, leader_id: leaderId } = cluster;
  const countSites = (state) => sites.filter((site) => site.state === state).length;
  const readyNodeCount = logicNodes.filter((node) => node.is_ready).length;
  const handoverCount = computeSum(buckets.map(({ count }) => count));
  const frozenCount = computeSum(buckets.filter(isAboveFreezeLimit).map(({ count }) => count));
  const latest = cluster.history.at(-1);
  const recentRates = cluster.history.slice(-10).map((sample) => sample.handovers_per_s);
  drawTiles(getElement("tiles"), [
    { label: "Sessions", value: formatNumber(latest.session_count),
      note: `${formatNumber(computeSum(sites.map((site) => site.twin_count ?? 0)))} twins` },
    { label: "Handovers per second", value: formatNumber(computeSum(recentRates) / recentRates.length),
      note: `${formatNumber(handoverCount)} in all` },
    { label: `Freeze within ${freezeLimitMs} ms`,
      value: formatNumber(Math.floor(1e4 * (1 - frozenCount / handoverCount)) / 100, "%", 2),
      note: `${formatNumber(frozenCount)} above`,
      color: handoverCount === 0 ? "" : frozenCount > handoverCount / 100 ? "failure" : "success" },
    { label: "Sites ready", value: `${countSites("ready")} of ${sites.length}`,
      note: `${countSites("unreachable")} unreachable, ${countSites("draining")} draining`,
      color: siteStateColors[Object.keys(siteStateColors).find(countSites)] },
    { label: "Logic nodes ready", value: `${readyNodeCount} of ${logicNodes.length}`,
      note: leaderId ? `node ${leaderId} leads` : "no leader",
      color: !leaderId ? "failure" : readyNodeCount < logicNodes.length ? "warning" : "success" },
  ]);
}

function isAboveFreezeLimit({ upper_bound_ms: bound }) {
  return bound === null || bound > freezeLimitMs;
}

function drawClusterCharts() {
  drawBuckets(getElement("freeze"), cluster.freeze_buckets.map((bucket) => ({
    label: bucket.upper_bound_ms?.toLocaleString("en-US", { notation: "compact" }) ?? "∞",
    count: bucket.count, color: isAboveFreezeLimit(bucket) ? "failure" : "success",
  })));
  const history = cluster.history.filter(({ unix_s: time }) => time > cluster.unix_s - historyDurationS);
  const options = {
    durationS: historyDurationS,
    timesS: history.map(({ unix_s: time }) => time - cluster.unix_s + historyDurationS),
    formatTime: (time) => time === historyDurationS ? "now" : `${time - historyDurationS} s`,
  };
  const drawSeries = (id, name, label) => drawTimeline(getElement(id),
    [{ label, color: "accent", values: history.map((sample) => sample[name]) }], options);
  drawSeries("handover-timeline", "handovers_per_s", "completed or cancelled");
  drawSeries("session-timeline", "session_count", "served by reachable sites");
}

function createSiteRow(site) {
  const state = createBadge(site.state, siteStateColors[site.state]);
  return site.error ? [site.id, state, site.error] : [
    site.id, site.are_migrations_paused ? [state, " ", createBadge("migrations paused", "warning")] : state,
    formatNumber(100 * getLoad(site), "%", 0), `${site.instance_count} of ${site.capacity}`,
    formatNumber(100 * site.utilization, "%", 0), formatSecondsAsMs(site.feed_lag_s)];
}

// A filter is a whole id as a JSON string, or else a part of an id or the start of a state.
function drawSites() {
  const filter = getElement("site-filter").value.trim();
  const isMatch = (site) => filter === JSON.stringify(site.id) || site.id.toLowerCase().includes(filter.toLowerCase()) ||
    site.state.startsWith(filter.toLowerCase());
  const getRank = (site) => Object.keys(siteStateColors).indexOf(site.state);
  const listedSites = cluster.sites.filter(isMatch)
    .sort((first, second) => getRank(first) - getRank(second) || getLoad(second) - getLoad(first));
  drawTable(getElement("sites"), ["Site", "State", "Load", "Instances", "CPU", "Feed lag"],
    listedSites.map(createSiteRow), "No site matches");

  projectOnMap = drawMap(getElement("map"), cluster.sites.map((site) => ({
    ...site, instanceCount: site.instance_count ?? 0, load: getLoad(site), isUnreachable: Boolean(site.error),
    color: site.state === "ready" ? undefined : site.error ? "failure" : "muted",
    isSelected: filter ? isMatch(site) : Boolean(site.error), isHighlighted: Boolean(filter) && isMatch(site),
    description: site.error ?? `${site.state}, ${site.instance_count} of ${site.capacity} instances`,
  })), cluster.flows, [
    { label: "not ready or draining", color: "muted" }, { label: "✕ unreachable", color: "failure" },
    ...player ? [{ label: "demo player", color: "secondary" }] : []]);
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

function createAttemptRow(attempt) {
  return [
    attempt.unix_s ? new Date(1000 * attempt.unix_s).toLocaleTimeString("en-GB") : "earlier", attempt.kind,
    attempt.source_site_id, attempt.destination_site_id,
    createBadge(attempt.outcome, attempt.outcome === "completed" ? "success" : "warning"), attempt.reason,
    formatSecondsAsMs(attempt.freeze), formatSecondsAsMs(attempt.switched_after),
    formatNumber(attempt.matched_frame_count > 0 ? attempt.window_ssim_min : null, "", 3), attempt.session_id];
}

function drawConditions() {
  const createRows = (kind, nodes) => nodes.flatMap((node) => (node.conditions ?? []).map((condition) => [
    `${kind}:${node.id}`, createBadge(condition.code, condition.is_failure ? "failure" : "warning"),
    condition.message]));
  const rows = [...createRows("logic", cluster.logic_nodes), ...createRows("edge", cluster.sites)];
  getElement("conditions-card").hidden = rows.length === 0;
  drawTable(getElement("conditions"), ["Node", "Condition", "Details"], rows);
}

function drawCluster() {
  getElement("content").hidden = false;
  getElement("update-time").textContent = `Updated ${new Date(1000 * cluster.unix_s).toLocaleTimeString("en-GB")}`;
  drawClusterTiles();
  drawConditions();
  drawSites();
  drawClusterCharts();
  drawTable(getElement("logic"), ["Node", "State", "Role", "Term", "Tick", "Edges", "Rules", "Commit p99"],
    cluster.logic_nodes.map(createLogicRow));
  drawTable(getElement("attempts"),
    ["Time", "Kind", "From", "To", "Outcome", "Reason", "Freeze", "Switch after", "SSIM", "Session"],
    cluster.attempts.map(createAttemptRow), "None yet");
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
  const scores = Object.entries(scoreLabels).map(([name, [label, relation]]) => {
    const { value, limit } = pair.scores[name];
    const hasPassed = relation === "≤" ? value <= limit : value >= limit;
    return { label, cell: [createBadge(formatNumber(value, "", 3), hasPassed ? "success" : "failure"),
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
  player = await sendRequest(`api/player?known_pair_tick=${knownPairTick}`);
  getElement("player-phase").replaceChildren(
    createBadge(player.phase, player.error ? "failure" : player.phase === "playing" ? "success" : "accent"));
  getElement("displayed-frame").classList.toggle("stale", player.phase === "no frames");
  if (player.displayed_png) {
    showFrame("displayed", player.displayed_png, `Displayed: ${player.site_id}, tick ${formatNumber(player.tick)}`);
  }
  if (player.pair) {
    knownPairTick = player.pair.tick;
    drawPair(player.pair);
  }
  getElement("tap-status").textContent = player.error ?? describeTap(player.tap);
  drawPlayerMarker();
}

async function pollCluster() {
  cluster = await sendRequest("api/cluster");
  getElement("content").classList.remove("stale");
  showError(cluster.error);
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

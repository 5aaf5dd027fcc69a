// The map of sites and handovers on both pages.

const mapHeight = 380;
const mapPadding = 44;
const labeledSiteCountMax = 30;
const metersPerDegree = 111195;
// The colors of warnings and failures are reserved for a server's state.
const loadLevels = [
  { label: "load below 70%", color: "success", limit: 0.7 },
  { label: "below 90%", color: "tertiary", limit: 0.9 },
  { label: "90% or more", color: "secondary", limit: Infinity },
];

function getLoadColor(load) {
  return loadLevels.find(({ limit }) => load < limit).color;
}

function getPositionKey({ latitude, longitude }) {
  return `${latitude},${longitude}`;
}

// Returns the servers of each site.
function groupByPosition(servers) {
  return [...Map.groupBy(servers, getPositionKey).values()];
}

// Returns an equirectangular projection that fits every position into the map.
function createProjection(positions, width) {
  const origin = positions[0];
  const toMeters = ({ latitude, longitude }) => [
    ((longitude - origin.longitude + 540) % 360 - 180) * metersPerDegree * Math.cos(origin.latitude * Math.PI / 180),
    (origin.latitude - latitude) * metersPerDegree,
  ];
  const axes = [width, mapHeight].map((size, axisIndex) => {
    const values = positions.map((position) => toMeters(position)[axisIndex]);
    const [low, high] = [-findMaximum(values.map((value) => -value)), findMaximum(values)];
    return { size, center: (low + high) / 2, scale: (size - 2 * mapPadding) / Math.max(high - low, 100) };
  });
  const pixelsPerMeter = Math.min(axes[0].scale, axes[1].scale);
  const project = (position) => toMeters(position).map((meters, axisIndex) =>
    axes[axisIndex].size / 2 + (meters - axes[axisIndex].center) * pixelsPerMeter);
  return { project, pixelsPerMeter };
}

function createScaleBar(pixelsPerMeter) {
  const meters = computeTicks(50 / pixelsPerMeter, 1)[1];
  return createSvg("g", { class: "muted", transform: `translate(12 ${mapHeight - 10})` },
    createSvg("path", { class: "series", d: `M0 -4V0H${meters * pixelsPerMeter}V-4` }),
    createSvg("text", { x: 4, y: -6 }, meters < 1000 ? `${meters} m` : `${meters / 1000} km`));
}

// The curve bends to one side, so that the two directions between a pair of sites stay apart.
function createFlow([x1, y1], [x2, y2], width, tooltip) {
  const control = `${(x1 + x2) / 2 - (y2 - y1) / 7} ${(y1 + y2) / 2 + (x2 - x1) / 7}`;
  return createSvg("path", { class: "flow", d: `M${x1} ${y1}Q${control} ${x2} ${y2}`, "stroke-width": width },
    createSvg("title", {}, tooltip));
}

function createSiteMarker(site, [x, y], radius, hasLabel) {
  const arm = radius * 0.45;
  const suffix = site.servers.length > 1 ? ` +${site.servers.length - 1}` : "";
  return createSvg("g", {
    class: `site ${site.color ?? getLoadColor(site.load)}${site.isHighlighted ? " highlighted" : ""}`,
    "data-id": site.id, transform: `translate(${x} ${y})`,
  },
  createSvg("title", {}, `${site.id}${suffix}: ${site.description}`),
  createSvg("circle", { r: radius }),
  site.isUnreachable ? createSvg("path", { d: `M${-arm} ${-arm}L${arm} ${arm}M${-arm} ${arm}L${arm} ${-arm}` }) : [],
  hasLabel ? createSvg("text", { y: radius + 13, "text-anchor": "middle" }, truncateText(site.id, 14) + suffix) : []);
}

// sites: [{id, servers, latitude, longitude, instanceCount, load, description, color, isUnreachable, isSelected,
// isHighlighted}], where color overrides that of the load. flows: [{source_site_id, destination_site_id, count}].
// Returns the projection's function.
function drawMap(container, sites, flows, extraLegend = []) {
  if (sites.length === 0) {
    drawPlaceholder(container, "No sites");
    return null;
  }
  const width = container.clientWidth;
  const { project, pixelsPerMeter } = createProjection(sites, width);
  const points = new Map(sites.flatMap((site) => site.servers.map(({ id }) => [id, project(site)])));
  const radiusMax = Math.max(3, Math.min(22, 0.3 * Math.min(width, mapHeight) / Math.sqrt(sites.length)));
  const getEndpoints = (flow) => [flow.source_site_id, flow.destination_site_id].map((id) => points.get(id));
  const siteFlows = [...Map.groupBy(flows, (flow) => String(getEndpoints(flow))).values()]
    .map((group) => ({ ...group[0], count: computeSum(group.map(({ count }) => count)) }));
  const flowCountMax = findMaximum(siteFlows.map(({ count }) => count));
  const flowPaths = siteFlows
    .filter((flow) => getEndpoints(flow).every(Boolean))
    .map(({ source_site_id: source, destination_site_id: destination, count }) =>
      createFlow(points.get(source), points.get(destination), 1 + radiusMax / 6 * count / flowCountMax,
        `${source} → ${destination}: ${count}`));

  const instanceCountMax = Math.max(findMaximum(sites.map((site) => site.instanceCount)), 1);
  const selectedSites = sites.filter((site) => site.isSelected);
  const markers = [...sites.filter((site) => !site.isSelected), ...selectedSites].map((site) => {
    const share = site.isUnreachable ? 0.5 : site.instanceCount / instanceCountMax;
    const hasLabel = (site.isSelected ? selectedSites : sites).length <= labeledSiteCountMax;
    return createSiteMarker(site, points.get(site.id), radiusMax * (0.45 + 0.55 * Math.sqrt(share)), hasLabel);
  });
  container.replaceChildren(
    createSvg("svg", { class: "map", width, height: mapHeight }, flowPaths, markers, createScaleBar(pixelsPerMeter)),
    createLegend([...loadLevels, { label: "handovers", color: "accent" }, ...extraLegend]));
  return project;
}

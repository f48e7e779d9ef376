// The health line and the headline figures.

import { createElement, getElement } from "./dom.js";
import { countEdges, findInterval } from "./edges.js";
import { formatBytes, formatDays, formatDuration, formatNumber, formatPercent } from "./format.js";
import { countResults, findVersionWarnings, formatVersion } from "./functions.js";

const MIN_DISK_DAYS = 1;

/**
 * Returns the nodes whose stores grow, the first to be full first.
 * @param {NodeSummary[]} nodes
 */
function listGrowingDisks(nodes) {
  return nodes
    .flatMap(({ name, disk_days_left }) => (disk_days_left === null ? [] : [{ name, days: disk_days_left }]))
    .sort((left, right) => left.days - right.days);
}

/**
 * Returns undefined unless a disk has less than `MIN_DISK_DAYS` left.
 * @param {NodeSummary[]} nodes
 */
function describeDiskWarning(nodes) {
  const [first, ...others] = listGrowingDisks(nodes).filter(({ days }) => days < MIN_DISK_DAYS);
  const suffix = others.length ? `, and ${others.length} more within a day` : "";
  return first && `the disk of ${first.name} will be full in ${formatDays(first.days)} at its recent growth${suffix}`;
}

/**
 * @param {"good" | "warning" | "error"} severity
 * @param {string} text
 */
export function setHealth(severity, text) {
  const health = getElement("health");
  health.className = severity;
  // Screen readers announce every write to this live region.
  if (health.textContent !== text) health.textContent = text;
}

/**
 * @param {Overview} overview
 * @returns {["good" | "warning" | "error", string]}
 */
export function describeHealth(overview) {
  const { nodes, outages, failing_versions, under_replicated_shards } = overview;
  const readyCount = nodes.filter((node) => node.state === "ready").length;
  const memberCount = nodes.filter((node) => node.state !== "removed").length;
  const allOutages = [...outages, ...failing_versions];
  const problems = [
    ...allOutages.map((outage) => `Outage: ${outage}`),
    readyCount < memberCount && `${readyCount} of ${memberCount} nodes ready`,
    under_replicated_shards && `${formatNumber(under_replicated_shards)} shards under-replicated`,
    ...findVersionWarnings(overview).values(),
    describeDiskWarning(nodes),
  ].filter(Boolean);
  if (problems.length === 0) return ["good", `All ${memberCount} nodes ready`];
  return [allOutages.length ? "error" : "warning", problems.join(" · ")];
}

/**
 * Returns the results per second from each source, over each version's own window.
 * @param {RecentTraffic[]} versions
 */
export function computeSourceRates(versions) {
  const sumRates = (/** @type {keyof ResultSources} */ source) =>
    versions.reduce((sum, { results, window_seconds }) => sum + results[source] / window_seconds, 0);
  return { run: sumRates("run"), merged: sumRates("merged"), cached: sumRates("cached"), stored: sumRates("stored") };
}

/**
 * @param {string} label
 * @param {string | undefined | null} value
 * @param {string} detail
 */
function createTile(label, value, detail, isWarning = false) {
  return createElement(
    "div",
    "card",
    createElement("dt", "muted", label),
    createElement("dd", isWarning ? "value badge warning" : "value", value ?? "–"),
    createElement("dd", "muted", detail),
  );
}

/** @param {Overview} overview */
function describeFailureTotals(overview) {
  const { totalCount, silentCount } = countEdges(overview);
  if (silentCount === totalCount) return "totals unknown";
  const scope = silentCount ? `on ${totalCount - silentCount} of ${totalCount} edge routers` : "in total";
  return `${formatNumber(overview.totals.busy)} busy, ${formatNumber(overview.totals.failures)} failed ${scope}`;
}

/**
 * Returns one tile for all repairs, or none if there is no repair.
 * @param {Repair[]} repairs
 */
function createRepairTiles(repairs) {
  if (!repairs.length) return [];
  /** @param {"copied_bytes" | "remaining_bytes" | "bytes_per_second"} key */
  const sumField = (key) => repairs.reduce((sum, repair) => sum + repair[key], 0);
  const seconds = Math.max(...repairs.map((repair) => repair.remaining_seconds ?? Infinity));
  const copiedBytes = sumField("copied_bytes");
  const amounts = `${formatBytes(copiedBytes)} of ${formatBytes(copiedBytes + sumField("remaining_bytes"))}`;
  const receivers = repairs.length === 1 ? repairs[0]?.node : `${repairs.length} nodes`;
  return [
    createTile(
      "Repair left",
      Number.isFinite(seconds) ? formatDuration(seconds * 1000) : null,
      `${amounts} to ${receivers}, ${formatBytes(sumField("bytes_per_second"))}/s`,
    ),
  ];
}

/**
 * @param {Overview} overview
 * @param {string} versionName
 */
export function renderTiles(overview, versionName) {
  const interval = findInterval(overview);
  const { nodes, device_connections, pending_entries, recent_traffic } = overview;
  const traffic = recent_traffic.find((version) => formatVersion(version) === versionName);
  const rates = computeSourceRates(recent_traffic);
  const [firstFull] = listGrowingDisks(nodes);
  const usedSlots = nodes.reduce((sum, node) => sum + node.used_slots, 0);
  const totalSlots = nodes.reduce((sum, node) => sum + node.total_slots, 0);
  getElement("tiles").replaceChildren(
    createTile(
      "Requests/s",
      interval && formatNumber(interval.totals.requests / interval.seconds),
      `${formatNumber(device_connections)} device connections`,
    ),
    createTile(
      "p99 latency",
      traffic?.latency && formatDuration(traffic.latency.p99_ms),
      traffic ? `${versionName}, last ${formatDuration(Math.round(traffic.window_seconds) * 1000)}` : versionName,
    ),
    createTile(
      "Work saved",
      countResults(rates) ? formatPercent(1 - rates.run / countResults(rates)) : null,
      "of recent results ran nothing",
    ),
    createTile(
      "Slots in use",
      formatPercent(usedSlots / (totalSlots || 1)),
      `${formatNumber(usedSlots)} of ${formatNumber(totalSlots)}`,
    ),
    createTile(
      "Disk left",
      firstFull && formatDays(firstFull.days),
      firstFull ? `on ${firstFull.name}` : "no store has grown recently",
      firstFull && firstFull.days < MIN_DISK_DAYS,
    ),
    createTile("Pending entries", formatNumber(pending_entries), "in all routers"),
    createTile(
      "Busy or failed/s",
      interval && formatNumber((interval.totals.busy + interval.totals.failures) / interval.seconds),
      describeFailureTotals(overview),
    ),
    ...createRepairTiles(overview.repairs),
  );
}

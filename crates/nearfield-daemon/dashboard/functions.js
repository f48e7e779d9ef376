// The tables of function versions, of their stages, and of the slowest requests.

import { createElement } from "./dom.js";
import { describeEmptyList, findInterval } from "./edges.js";
import { formatBytes, formatDuration, formatNumber, formatPercent, formatTime } from "./format.js";
import { createDigest, renderRows } from "./tables.js";

const STAGES = ["upload", "queue", "claim", "run", "store"];
/** A share of failures or of refusals is highlighted from this fraction of the replies, and from this count. */
const MIN_HIGHLIGHTED_FRACTION = 0.05;
const MIN_HIGHLIGHTED_COUNT = 5;

/** @param {{ function: string, version: string }} version */
export function formatVersion(version) {
  return `${version.function} ${version.version}`;
}

/** @param {ResultSources} results */
export function countResults({ run, merged, cached, stored }) {
  return run + merged + cached + stored;
}

/**
 * Returns the share of the replies that are failures, or `busy` refusals.
 * @param {RecentTraffic} traffic
 * @param {"failures" | "busy"} kind
 */
function describeShare(traffic, kind) {
  const fraction = traffic[kind] / (countResults(traffic.results) + traffic.busy + traffic.failures);
  const isHighlighted = fraction >= MIN_HIGHLIGHTED_FRACTION && traffic[kind] >= MIN_HIGHLIGHTED_COUNT;
  return { text: `${formatNumber(100 * fraction)}%`, isHighlighted };
}

/**
 * Describes each highlighted share of the serving versions that are not already an outage, by `formatVersion`.
 * @param {Overview} overview
 */
export function findVersionWarnings({ versions, recent_traffic }) {
  const names = new Set(versions.filter((version) => version.gets_requests && !version.is_failing).map(formatVersion));
  /** @type {Map<string, string>} */
  const warnings = new Map();
  for (const traffic of recent_traffic.filter((traffic) => names.has(formatVersion(traffic)))) {
    const [failures, busy] = [describeShare(traffic, "failures"), describeShare(traffic, "busy")];
    const parts = [failures.isHighlighted && `failed ${failures.text}`, busy.isHighlighted && `refused ${busy.text}`];
    const text = parts.filter(Boolean).join(" and ");
    if (text)
      warnings.set(
        formatVersion(traffic),
        `version ${traffic.version} of ${traffic.function} has ${text} of its recent calls`,
      );
  }
  return warnings;
}

/**
 * @param {RecentTraffic} traffic
 * @param {"failures" | "busy"} kind
 */
function createShareCell(traffic, kind) {
  const { text, isHighlighted } = describeShare(traffic, kind);
  return isHighlighted ? createElement("span", `badge ${kind === "busy" ? "warning" : "error"}`, text) : text;
}

/**
 * @param {VersionSummary} version
 * @param {boolean} hasWarning
 */
function createVersionCell({ version, is_active, gets_requests, share_ppm, is_failing }, hasWarning) {
  const share = share_ppm < 1e6 ? `, ${share_ppm / 1e4}%` : "";
  const text = `${version} (${gets_requests ? `${is_active ? "active" : "canary"}${share}` : "inactive"})`;
  return is_failing || hasWarning ? createElement("span", `badge ${is_failing ? "error" : "warning"}`, text) : text;
}

/**
 * @param {RecentTraffic | undefined} traffic
 * @param {boolean} isMeasured
 */
function formatTraffic(traffic, isMeasured) {
  if (!traffic || !isMeasured) return [isMeasured ? "0" : "unknown", "–", "–", "–", "–", "–"];
  const { results, latency, replies_per_second, window_seconds } = traffic;
  return [
    replies_per_second.toLocaleString("en-US", { maximumSignificantDigits: 3 }),
    countResults(results) ? formatPercent(results.merged / countResults(results)) : "–",
    latency ? formatDuration(latency.p99_ms) : "–",
    createShareCell(traffic, "failures"),
    createShareCell(traffic, "busy"),
    formatDuration(Math.round(window_seconds) * 1000),
  ];
}

/**
 * @param {SavedResults | null} saved
 * @param {VersionSummary} version
 */
function formatSavedResults(saved, version) {
  if (!saved) return "unknown";
  const results = saved.versions.find((other) => formatVersion(other) === formatVersion(version));
  return `${saved.is_estimate ? "~" : ""}${formatNumber(results?.count ?? 0)} (${formatBytes(results?.bytes ?? 0)})`;
}

/** @param {Overview} overview */
export function renderVersions(overview) {
  const { versions, recent_traffic } = overview;
  const trafficByVersion = new Map(recent_traffic.map((traffic) => [formatVersion(traffic), traffic]));
  const warnings = findVersionWarnings(overview);
  const hasWarning = (/** @type {VersionSummary} */ version) => warnings.has(formatVersion(version));
  // The table shows only its first rows, so a function with a problem comes first, with all its versions.
  const problems = versions.filter((version) => hasWarning(version) || (version.gets_requests && version.is_failing));
  const problemFunctions = new Set(problems.map((version) => version.function));
  const getRank = (/** @type {VersionSummary} */ version) => (problemFunctions.has(version.function) ? 0 : 1);
  const sortedVersions = [...versions].sort((left, right) => getRank(left) - getRank(right));
  const rows = sortedVersions.map((version) => {
    const workers = `${version.ready_workers} of ${version.expected_workers}${version.dead_workers ? `, ${version.dead_workers} dead` : ""}`;
    const isDegraded =
      version.dead_workers > 0 || (version.gets_requests && version.ready_workers === 0 && !version.starts_on_demand);
    return [
      version.function,
      createVersionCell(version, hasWarning(version)),
      ...formatTraffic(trafficByVersion.get(formatVersion(version)), findInterval(overview) !== null),
      isDegraded ? createElement("span", "badge error", workers) : workers,
      formatNumber(version.running),
      formatNumber(version.queued),
      formatSavedResults(overview.saved_results, version),
    ];
  });
  renderRows("versions", rows, "No function is deployed.");

  const stageRows = recent_traffic
    .filter(({ results }) => results.run > 0)
    .map((traffic) => [
      formatVersion(traffic),
      ...STAGES.map((stage) => {
        const latency = traffic.stage_latency[stage];
        return latency ? `${formatDuration(latency.p50_ms)} / ${formatDuration(latency.p99_ms)}` : "–";
      }),
    ]);
  renderRows("stages", stageRows, "Nothing has run recently.");
}

/** @param {Overview} overview */
export function renderSlowRequests(overview) {
  const rows = overview.slow_requests.map((request) => {
    const [stage, stageUs] = Object.entries(request.stage_us).sort(([, left], [, right]) => right - left)[0] ?? ["", 0];
    return [
      formatTime(request.unix_ms),
      formatDuration(request.latency_us / 1000),
      request.function,
      createDigest(request.params_sha256),
      request.device,
      request.edge,
      `${request.node} (${request.source})`,
      // A merged request has the stages of the run that it joined, which began before it.
      stageUs && stageUs <= request.latency_us ? `${stage}: ${formatDuration(stageUs / 1000)}` : "–",
    ];
  });
  renderRows("slow-requests", rows, describeEmptyList(overview, "No result in the last minute."));
}

// The tables of function versions, of their stages, and of the slowest requests.

import { createElement } from "./dom.js";
import { formatDuration, formatNumber, formatPercent, formatTime } from "./format.js";
import { renderRows } from "./tables.js";

const STAGES = ["upload", "queue", "claim", "run", "store"];

/** @param {{ function: string, version: string }} version */
export function formatVersion(version) {
  return `${version.function} ${version.version}`;
}

/** @param {ResultSources} results */
export function countResults({ run, merged, cached, stored }) {
  return run + merged + cached + stored;
}

/** @param {RecentTraffic | undefined} traffic */
function formatTraffic(traffic) {
  if (!traffic) return ["0", "–", "–", "–", "–", "–"];
  const { results, busy, failures, latency, window_seconds } = traffic;
  const replyCount = countResults(results) + busy + failures;
  return [
    (replyCount / window_seconds).toLocaleString("en-US", { maximumSignificantDigits: 3 }),
    formatPercent(results.merged / (countResults(results) || 1)),
    latency ? formatDuration(latency.p99_ms) : "–",
    `${formatNumber((100 * failures) / replyCount)}%`,
    `${formatNumber((100 * busy) / replyCount)}%`,
    formatDuration(Math.round(window_seconds) * 1000),
  ];
}

/** @param {Overview} overview */
export function renderVersions({ versions, recent_traffic }) {
  const trafficByVersion = new Map(recent_traffic.map((traffic) => [formatVersion(traffic), traffic]));
  const rows = versions.map((version) => {
    const workers = `${version.ready_workers} of ${version.expected_workers}`;
    return [
      version.function,
      version.gets_requests ? version.version : `${version.version} (inactive)`,
      ...formatTraffic(trafficByVersion.get(formatVersion(version))),
      version.dead_workers ? createElement("span", "badge error", `${workers}, ${version.dead_workers} dead`) : workers,
      formatNumber(version.running),
      formatNumber(version.queued),
    ];
  });
  renderRows("versions", rows, "No compute node reports a function.");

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

/** @param {SlowRequest[]} requests */
export function renderSlowRequests(requests) {
  const rows = requests.map((request) => {
    const [stage, stageUs] = Object.entries(request.stage_us).sort(([, left], [, right]) => right - left)[0] ?? ["", 0];
    return [
      formatTime(request.unix_ms),
      formatDuration(request.latency_us / 1000),
      request.function,
      createElement("code", "", request.params_sha256.slice(0, 8)),
      request.device,
      request.edge,
      `${request.node} (${request.source})`,
      stageUs ? `${stage}: ${formatDuration(stageUs / 1000)}` : "–",
    ];
  });
  renderRows("slow-requests", rows, "No result in the last minute.");
}

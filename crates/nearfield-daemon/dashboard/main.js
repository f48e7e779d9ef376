// Polls the controller while the page is visible, and renders each response.

import { renderChart, WINDOW_MS } from "./chart.js";
import { getElement, getInputValue } from "./dom.js";
import { findInterval } from "./edges.js";
import { formatDuration, formatNumber, formatTime } from "./format.js";
import { formatVersion, renderSlowRequests, renderVersions } from "./functions.js";
import { renderNodes } from "./nodes.js";
import { fetchOverview, renderSites } from "./sites.js";
import { computeSourceRates, describeHealth, renderTiles, setHealth } from "./summary.js";
import { renderExecutions, renderFailures, renderScrollHints, renderSources } from "./tables.js";

/** The controller reuses a poll of the nodes for 1.5 s, so every second request only shows that it still answers. */
const POLL_INTERVAL_MS = 1000;
const STALE_TIMEOUT_MS = 3000;
/** A controller's restart is shorter than this. */
const OUTAGE_TIMEOUT_MS = 10_000;

/** @type {import("./chart.js").Sample[]} */
let samples = [];
/** @type {Overview | undefined} */
let overview;
/** Until the viewer chooses a version, the latency is that of the busiest one. */
let hasChosenVersion = false;
/** When `overview` arrived, by `performance.now()`. */
let receivedAt = 0;
let staleTimer = 0;

/** @param {Overview} next */
function recordOverview(next) {
  overview = next;
  samples = samples.filter(({ time }) => time >= next.unix_ms - WINDOW_MS && time < next.unix_ms);
  const interval = findInterval(next);
  if (!interval) return;
  samples.push({ time: next.unix_ms, interval, traffic: next.recent_traffic });
  const select = /** @type {HTMLSelectElement} */ (getElement("function"));
  const busiestFirst = [...next.recent_traffic].sort(
    (left, right) => right.replies_per_second - left.replies_per_second,
  );
  for (const name of busiestFirst.map(formatVersion)) {
    if (![...select.options].some((option) => option.value === name)) select.add(new Option(name, name));
  }
  const [busiest] = busiestFirst;
  if (!hasChosenVersion && busiest?.replies_per_second) select.value = formatVersion(busiest);
}

function renderPage() {
  if (!overview) return;
  const versionName = getInputValue("function");
  getElement("function").hidden = !versionName;
  getElement("updated").textContent = `Leader ${overview.leader ?? "none"} · updated ${formatTime(overview.unix_ms)}`;
  const findLatency = (/** @type {import("./chart.js").Sample} */ { traffic }) =>
    traffic.find((version) => formatVersion(version) === versionName)?.current_latency;
  renderTiles(overview, versionName);
  renderChart(
    "rate",
    samples,
    overview.unix_ms,
    [
      { label: "requests", color: "good", getValue: ({ interval: { totals, seconds } }) => totals.requests / seconds },
      {
        label: "executions",
        color: "primary",
        getValue: ({ interval: { totals, seconds } }) => totals.executions / seconds,
      },
      {
        label: "busy or failed",
        color: "error",
        getValue: ({ interval: { totals, seconds } }) => (totals.busy + totals.failures) / seconds,
      },
    ],
    formatNumber,
  );
  renderChart(
    "latency",
    samples,
    overview.unix_ms,
    [
      { label: "p50", color: "primary", getValue: (sample) => findLatency(sample)?.p50_ms },
      { label: "p99", color: "warning", getValue: (sample) => findLatency(sample)?.p99_ms },
    ],
    formatDuration,
  );
  renderSources(computeSourceRates(overview.recent_traffic));
  renderVersions(overview);
  renderSlowRequests(overview);
  renderNodes(overview);
  renderExecutions(overview.executions);
  renderFailures(overview);
  renderScrollHints();
}

/**
 * @param {"warning" | "error"} severity
 * @param {string} text
 */
function markStale(severity, text) {
  clearTimeout(staleTimer);
  getElement("overview").classList.add("stale");
  setHealth(severity, text);
}

/** @param {string} cause */
function reportSilentController(cause) {
  if (!overview) return markStale("error", `This controller is not responding (${cause})`);
  const text = `Stale: no update from this controller since ${formatTime(overview.unix_ms)} (${cause})`;
  const [lastSeverity, lastText] = describeHealth(overview);
  if (lastSeverity === "error") return markStale("error", `${text} · ${lastText}`);
  markStale(performance.now() - receivedAt < OUTAGE_TIMEOUT_MS ? "warning" : "error", text);
}

async function refreshPage() {
  const main = getElement("overview");
  try {
    const response = await fetchOverview(new URLSearchParams(location.search).get("site"));
    if (response.status === 401 || response.status === 403) {
      return markStale("error", `Access denied: ${(await response.json()).error.message}. Reload to log in again.`);
    }
    if (response.status === 404) return markStale("error", (await response.json()).error.message);
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    /** @type {Overview} */
    const next = await response.json();
    receivedAt = performance.now();
    clearTimeout(staleTimer);
    staleTimer = window.setTimeout(reportSilentController, STALE_TIMEOUT_MS, "waiting for a response");
    main.hidden = false;
    main.classList.remove("stale");
    recordOverview(next);
    setHealth(...describeHealth(next));
    renderSites(next);
    renderPage();
  } catch (error) {
    reportSilentController(error instanceof Error ? error.message : String(error));
  }
}

getElement("filter").addEventListener("input", renderPage);
getElement("function").addEventListener("change", () => {
  hasChosenVersion = true;
  renderPage();
});
addEventListener("resize", renderPage);

for (;;) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}

// Polls the controller while the page is visible, and renders each response.

import { renderChart, WINDOW_MS } from "./chart.js";
import { getElement, getInputValue } from "./dom.js";
import { formatDuration, formatNumber, formatTime } from "./format.js";
import { countResults, formatVersion, renderSlowRequests, renderVersions } from "./functions.js";
import { renderNodes } from "./nodes.js";
import { computeSourceRates, renderHealth, renderTiles, setHealth } from "./summary.js";
import { renderExecutions, renderFailures, renderSources } from "./tables.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;

/** @type {import("./chart.js").Sample[]} */
let samples = [];
/** @type {Overview | undefined} */
let overview;

/** @param {Overview} next */
function recordOverview(next) {
  overview = next;
  samples = samples.filter(({ time }) => time >= next.unix_ms - WINDOW_MS && time < next.unix_ms);
  if (!next.interval) return;
  samples.push({ time: next.unix_ms, interval: next.interval, traffic: next.recent_traffic });
  const select = /** @type {HTMLSelectElement} */ (getElement("function"));
  const busiestFirst = [...next.recent_traffic].sort(
    (left, right) => countResults(right.results) - countResults(left.results),
  );
  for (const name of busiestFirst.map(formatVersion)) {
    if (![...select.options].some((option) => option.value === name)) select.add(new Option(name, name));
  }
}

function renderPage() {
  if (!overview) return;
  const versionName = getInputValue("function");
  getElement("function").hidden = !versionName;
  getElement("updated").textContent = `Leader ${overview.leader ?? "none"} · updated ${formatTime(overview.unix_ms)}`;
  const findLatency = (/** @type {import("./chart.js").Sample} */ { traffic }) =>
    traffic.find((version) => formatVersion(version) === versionName)?.latency;
  renderTiles(overview, versionName);
  renderChart(
    "rate",
    samples,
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
    [
      { label: "p50", color: "primary", getValue: (sample) => findLatency(sample)?.p50_ms },
      { label: "p99", color: "warning", getValue: (sample) => findLatency(sample)?.p99_ms },
    ],
    formatDuration,
  );
  renderSources(computeSourceRates(overview.recent_traffic));
  renderVersions(overview);
  renderSlowRequests(overview.slow_requests);
  renderNodes(overview);
  renderExecutions(overview.executions);
  renderFailures(overview.recent_failures);
}

async function refreshPage() {
  const main = getElement("overview");
  try {
    const response = await fetch(`${location.origin}/v1/overview`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (response.status === 401 || response.status === 403) {
      main.classList.add("stale");
      return setHealth("error", `Access denied: ${(await response.json()).error.message}. Reload to log in again.`);
    }
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    /** @type {Overview} */
    const next = await response.json();
    main.hidden = false;
    main.classList.remove("stale");
    recordOverview(next);
    renderHealth(next);
    renderPage();
  } catch (error) {
    main.classList.add("stale");
    setHealth("error", `This controller is not responding (${error instanceof Error ? error.message : error})`);
  }
}

getElement("filter").addEventListener("input", renderPage);
getElement("function").addEventListener("change", renderPage);
addEventListener("resize", renderPage);

for (;;) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}

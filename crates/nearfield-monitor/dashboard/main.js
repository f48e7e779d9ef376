// Polls the controller while the page is visible, and renders each response.

import { renderChart, WINDOW_MS } from "./chart.js";
import { getElement, getInputValue } from "./dom.js";
import { formatDuration, formatNumber, formatTime } from "./format.js";
import { renderNodes } from "./nodes.js";
import { renderHealth, renderTiles, setHealth } from "./summary.js";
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
  samples.push({ time: next.unix_ms, interval: next.interval });
  const select = /** @type {HTMLSelectElement} */ (getElement("function"));
  const busiestFirst = Object.entries(next.interval.latency).sort(([, left], [, right]) => right.count - left.count);
  for (const [name] of busiestFirst) {
    if (![...select.options].some((option) => option.value === name)) select.add(new Option(name, name));
  }
}

function renderPage() {
  if (!overview) return;
  const functionName = getInputValue("function");
  getElement("function").hidden = !functionName;
  getElement("updated").textContent =
    `Leader ${overview.leader ?? "unknown"} · updated ${formatTime(overview.unix_ms)}`;
  renderTiles(overview, functionName);
  renderChart(
    "rate",
    samples,
    [
      { label: "requests", color: "good", getValue: ({ totals, seconds }) => totals.requests / seconds },
      { label: "executions", color: "primary", getValue: ({ totals, seconds }) => totals.executions / seconds },
      {
        label: "busy or failed",
        color: "error",
        getValue: ({ totals, seconds }) => (totals.busy + totals.failures) / seconds,
      },
    ],
    formatNumber,
  );
  renderChart(
    "latency",
    samples,
    [
      { label: "p50", color: "primary", getValue: ({ latency }) => latency[functionName]?.p50_ms },
      { label: "p99", color: "warning", getValue: ({ latency }) => latency[functionName]?.p99_ms },
    ],
    formatDuration,
  );
  renderSources(overview.totals);
  renderNodes(overview);
  renderExecutions(overview.executions);
  renderFailures(overview.recent_failures);
}

async function refreshPage() {
  const main = getElement("overview");
  try {
    const response = await fetch(`${location.origin}/v1/overview`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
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

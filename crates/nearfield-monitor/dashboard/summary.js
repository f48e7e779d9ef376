// The health line and the headline figures.

import { createElement, getElement } from "./dom.js";
import { formatDuration, formatNumber, formatPercent } from "./format.js";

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

/** @param {Overview} overview */
export function renderHealth({ nodes, leader, under_replicated_shards, unavailable_shards }) {
  const readyCount = nodes.filter((node) => node.state === "ready").length;
  const problems = [
    readyCount < nodes.length && `${readyCount} of ${nodes.length} nodes ready`,
    !leader && "no controller leader",
    unavailable_shards && `${formatNumber(unavailable_shards)} shards unavailable`,
    under_replicated_shards && `${formatNumber(under_replicated_shards)} shards under-replicated`,
  ].filter(Boolean);
  if (problems.length === 0) setHealth("good", `All ${nodes.length} nodes ready`);
  else setHealth(unavailable_shards ? "error" : "warning", problems.join(" · "));
}

/**
 * @param {string} label
 * @param {string | undefined | null} value
 * @param {string} detail
 */
function createTile(label, value, detail) {
  return createElement(
    "div",
    "card",
    createElement("dt", "muted", label),
    createElement("dd", "value", value ?? "–"),
    createElement("dd", "muted", detail),
  );
}

/**
 * @param {Overview} overview
 * @param {string} functionName
 */
export function renderTiles({ interval, totals, nodes, device_connections, pending_entries }, functionName) {
  const latency = interval?.latency[functionName];
  const savedCount = totals.merged + totals.cache_hits + totals.storage_hits;
  const usedSlots = nodes.reduce((sum, node) => sum + node.used_slots, 0);
  const totalSlots = nodes.reduce((sum, node) => sum + node.total_slots, 0);
  getElement("tiles").replaceChildren(
    createTile(
      "Requests per second",
      interval && formatNumber(interval.totals.requests / interval.seconds),
      `${formatNumber(device_connections)} device connections`,
    ),
    createTile("p99 latency", latency && formatDuration(latency.p99_ms), functionName),
    createTile(
      "Work saved",
      formatPercent(savedCount / (savedCount + totals.executions || 1)),
      `${formatNumber(savedCount)} executions avoided`,
    ),
    createTile(
      "Slots in use",
      formatPercent(usedSlots / (totalSlots || 1)),
      `${formatNumber(usedSlots)} of ${formatNumber(totalSlots)}`,
    ),
    createTile("Pending entries", formatNumber(pending_entries), "in all routers"),
    createTile(
      "Busy and failed per second",
      interval && formatNumber((interval.totals.busy + interval.totals.failures) / interval.seconds),
      `${formatNumber(totals.busy)} busy, ${formatNumber(totals.failures)} failed in total`,
    ),
  );
}

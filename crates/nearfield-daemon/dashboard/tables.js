// The tables of answer sources, executions and failures.

import { createElement, getElement } from "./dom.js";
import { describeEmptyList, describeSilentEdges } from "./edges.js";
import { formatDuration, formatPercent, formatTime } from "./format.js";

/**
 * Leaves the rows as they are while the viewer has selected text in them, and says so in their heading.
 * @param {string} id
 * @param {(Node | string)[][]} rows
 * @param {string} emptyText
 */
export function renderRows(id, rows, emptyText) {
  const selection = getSelection();
  const heading = getElement(id).closest(".card")?.querySelector(".heading");
  heading?.querySelector(".paused")?.remove();
  if (selection && !selection.isCollapsed && getElement(id).contains(selection.anchorNode)) {
    heading?.append(createElement("p", "paused badge warning", "Paused while text is selected"));
    return;
  }
  const createCell = (/** @type {Node | string} */ content) => createElement("td", "", content);
  const placeholder = Object.assign(createElement("td", "muted", emptyText), { colSpan: 5 });
  const cellRows = rows.length ? rows.map((row) => row.map(createCell)) : [[placeholder]];
  getElement(id).replaceChildren(...cellRows.map((cells) => createElement("tr", "", ...cells)));
}

/**
 * @param {number} fraction
 * @param {string} color
 */
function createBarCells(fraction, color) {
  return [Object.assign(createElement("progress", color), { value: fraction }), formatPercent(fraction)];
}

/**
 * Shows the start of `digest`. A click selects all of it, which `nearfield inspect` needs.
 * @param {string} digest
 */
export function createDigest(digest) {
  return Object.assign(createElement("code", "digest", digest), { title: digest });
}

/** @param {ResultSources} rates */
export function renderSources(rates) {
  const sources = [
    { label: "Executed", count: rates.run, color: "primary" },
    { label: "Merged", count: rates.merged, color: "good" },
    { label: "Router cache", count: rates.cached, color: "good" },
    { label: "Storage", count: rates.stored, color: "good" },
  ];
  const total = sources.reduce((sum, { count }) => sum + count, 0);
  const rows = total ? sources.map(({ label, count, color }) => [label, ...createBarCells(count / total, color)]) : [];
  renderRows("sources", rows, "No recent result.");
}

/** @param {Execution[]} executions */
export function renderExecutions(executions) {
  getElement("execution-count").textContent = `${executions.length} running`;
  const rows = executions.map((execution) => [
    execution.attempt > 1 ? `${execution.function} (rerun)` : execution.function,
    createDigest(execution.params_sha256),
    execution.node,
    formatDuration(execution.elapsed_ms),
    ...(execution.fraction === null ? ["not reported", ""] : createBarCells(execution.fraction, "primary")),
  ]);
  renderRows("executions", rows, "Nothing has been running for more than a second.");
}

/** @param {Overview} overview */
export function renderFailures(overview) {
  getElement("failure-note").textContent = overview.recent_failures.length ? describeSilentEdges(overview) : "";
  const rows = overview.recent_failures.map((failure) => [
    formatTime(failure.unix_ms),
    failure.device || "unknown",
    failure.params_sha256
      ? createElement("span", "", `${failure.function} ${failure.version} `, createDigest(failure.params_sha256))
      : failure.function,
    createElement("span", `badge ${failure.code === "busy" ? "warning" : "error"}`, failure.code),
    failure.node,
    failure.message,
  ]);
  renderRows("failures", rows, describeEmptyList(overview, "No failures."));
}

/** Says below each scrolling box what it hides, since most browsers show no scroll bar at rest. */
export function renderScrollHints() {
  for (const box of document.querySelectorAll(".scroll")) {
    const hiddenParts = [
      box.scrollHeight > box.clientHeight && `all ${box.querySelectorAll("tbody tr, li").length} rows`,
      box.scrollWidth > box.clientWidth && "all columns",
    ].filter(Boolean);
    const card = box.parentElement;
    const hint = card?.querySelector(".scroll-hint") ?? card?.appendChild(createElement("p", "scroll-hint muted"));
    if (hint) hint.textContent = hiddenParts.length ? `Scroll to see ${hiddenParts.join(" and ")}` : "";
  }
}

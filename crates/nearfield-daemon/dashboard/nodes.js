// The node grid: one cell per node, grouped by zone and role, and a list of the nodes with a problem.

import { createElement, getElement, getInputValue } from "./dom.js";
import { formatNumber, formatPercent } from "./format.js";

const ROLE_GROUPS = [
  { label: "Edge routers", roles: ["edge"] },
  { label: "Compute nodes", roles: ["compute"] },
  { label: "Zone routers and controllers", roles: ["zone-router", "controller"] },
  { label: "Witnesses", roles: ["witness"] },
];

/** The node that was last tapped, since a touch screen shows no title. */
let selectedName = "";

/** @param {Overview} overview */
export function renderNodes({ nodes, interval }) {
  const filter = getInputValue("filter");
  const detail = getElement("node-detail");
  const getRate = (/** @type {NodeSummary} */ node) =>
    interval ? (interval.requests_by_node[node.name] ?? 0) / interval.seconds : 0;
  /** @type {Map<string, number>} */
  const peakRates = new Map();
  for (const node of nodes) peakRates.set(node.role, Math.max(peakRates.get(node.role) ?? 1, getRate(node)));

  /** @param {NodeSummary} node */
  function createCell(node) {
    const cell = createElement("button", `cell ${node.state}`);
    const load = node.total_slots
      ? node.used_slots / node.total_slots
      : getRate(node) / (peakRates.get(node.role) ?? 1);
    const facts = [node.reason ?? node.state];
    if (node.state !== "unreachable" && node.role !== "controller") {
      facts.push(`${formatNumber(getRate(node))} requests/s`, `${formatNumber(node.pending_entries)} pending`);
    }
    if (node.total_slots) facts.push(`${node.used_slots} of ${node.total_slots} slots`);
    cell.title = `${node.name}: ${facts.join(", ")}`;
    cell.style.setProperty("--load", formatPercent(load));
    cell.classList.toggle("filtered", !node.name.includes(filter));
    cell.addEventListener("click", () => {
      selectedName = node.name;
      detail.textContent = cell.title;
    });
    if (node.name === (filter || selectedName)) detail.textContent = cell.title;
    return cell;
  }

  /** @param {string} zone */
  function createZone(zone) {
    const members = nodes.filter((node) => node.zone === zone && node.state !== "removed");
    const readyCount = members.filter((node) => node.state === "ready").length;
    const summary = createElement("span", "muted", ` · ${readyCount} of ${members.length} ready`);
    const section = createElement("section", "", createElement("h3", "", zone, summary));
    for (const { label, roles } of ROLE_GROUPS) {
      const cells = members.filter((node) => roles.includes(node.role)).map(createCell);
      if (cells.length === 0) continue;
      section.append(
        createElement("h4", "muted", `${label} (${cells.length})`),
        createElement("div", "cells", ...cells),
      );
    }
    return section;
  }

  detail.textContent = "";
  const zones = [...new Set(nodes.map((node) => node.zone))].sort();
  getElement("zones").replaceChildren(...zones.map(createZone));
  getElement("problems").replaceChildren(
    ...nodes
      .filter((node) => node.state !== "ready" && node.state !== "removed")
      .map((node) =>
        createElement(
          "li",
          node.state,
          createElement("span", "badge", node.name),
          ` in ${node.zone} is ${node.state.replace("-", " ")}: ${node.reason}`,
        ),
      ),
  );
}

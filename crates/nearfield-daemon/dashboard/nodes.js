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
/** The names, zones and roles in the grid. Its elements are kept until these change, so they keep the focus. */
let layoutKey = "";
/** @type {Map<string, HTMLButtonElement>} By node name. */
const cells = new Map();
/** @type {Map<string, HTMLElement>} By zone. */
const zoneSummaries = new Map();

/** @param {NodeSummary} node */
function createCell({ name }) {
  const cell = createElement("button", "cell");
  cell.addEventListener("click", () => {
    selectedName = name;
    getElement("node-detail").textContent = cell.title;
  });
  cells.set(name, cell);
  return cell;
}

/**
 * @param {string} zone
 * @param {NodeSummary[]} members
 */
function createZone(zone, members) {
  const summary = createElement("span", "muted");
  zoneSummaries.set(zone, summary);
  const section = createElement("section", "", createElement("h3", "", zone, summary));
  for (const { label, roles } of ROLE_GROUPS) {
    const group = members.filter((node) => node.zone === zone && roles.includes(node.role)).map(createCell);
    if (group.length === 0) continue;
    section.append(createElement("h4", "muted", `${label} (${group.length})`), createElement("div", "cells", ...group));
  }
  return section;
}

/** @param {NodeSummary[]} members */
function updateLayout(members) {
  const key = JSON.stringify(members.map(({ name, zone, role }) => [name, zone, role]));
  if (key === layoutKey) return;
  layoutKey = key;
  const [focusedName = ""] = [...cells].find(([, cell]) => cell === document.activeElement) ?? [];
  cells.clear();
  zoneSummaries.clear();
  const zones = [...new Set(members.map((node) => node.zone))].sort();
  getElement("zones").replaceChildren(...zones.map((zone) => createZone(zone, members)));
  cells.get(focusedName)?.focus({ preventScroll: true });
}

/** @param {Overview} overview */
export function renderNodes({ nodes, interval }) {
  const members = nodes.filter((node) => node.state !== "removed");
  updateLayout(members);
  const filter = getInputValue("filter");
  const getRate = (/** @type {NodeSummary} */ node) =>
    interval ? (interval.requests_by_node[node.name] ?? 0) / interval.seconds : 0;
  /** @type {Map<string, number>} */
  const peakRates = new Map();
  for (const node of members) peakRates.set(node.role, Math.max(peakRates.get(node.role) ?? 1, getRate(node)));

  for (const node of members) {
    const cell = cells.get(node.name);
    if (!cell) continue;
    const load = node.total_slots
      ? node.used_slots / node.total_slots
      : getRate(node) / (peakRates.get(node.role) ?? 1);
    const facts = [node.reason ?? node.state];
    if (node.state !== "unreachable" && node.role !== "controller") {
      facts.push(`${formatNumber(getRate(node))} requests/s`, `${formatNumber(node.pending_entries)} pending`);
    }
    if (node.total_slots) facts.push(`${node.used_slots} of ${node.total_slots} slots`);
    cell.className = `cell ${node.state}`;
    cell.title = `${node.name}: ${facts.join(", ")}`;
    cell.style.setProperty("--load", formatPercent(load));
    cell.classList.toggle("filtered", !node.name.includes(filter));
  }
  for (const [zone, summary] of zoneSummaries) {
    const zoneMembers = members.filter((node) => node.zone === zone);
    const readyCount = zoneMembers.filter((node) => node.state === "ready").length;
    summary.textContent = ` · ${readyCount} of ${zoneMembers.length} ready`;
  }
  getElement("node-detail").textContent = cells.get(filter || selectedName)?.title ?? "";
  getElement("problems").replaceChildren(
    ...members
      .filter((node) => node.state !== "ready")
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

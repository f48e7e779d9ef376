// The links to every site's page, each with that site's health.

import { createElement, getElement } from "./dom.js";
import { describeHealth } from "./summary.js";

const REQUEST_TIMEOUT_MS = 10_000;

/** @type {Map<string, HTMLAnchorElement>} */
const links = new Map();

/** @param {string | null} site Null selects the site of the controller that serves the page. */
export function fetchOverview(site) {
  const query = site === null ? "" : `?site=${encodeURIComponent(site)}`;
  return fetch(`${location.origin}/v1/overview${query}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
}

/**
 * @param {HTMLAnchorElement} link
 * @param {string} site
 * @param {Overview} shown
 */
async function updateLink(link, site, shown) {
  let [severity, text] = ["error", "no report"];
  try {
    [severity, text] = describeHealth(site === shown.site ? shown : await (await fetchOverview(site)).json());
  } catch {
    // The page's own request reports a controller that does not respond.
  }
  link.className = `card ${severity}`;
  link.textContent = link.title = `${site}: ${text}`;
}

/** @param {Overview} overview */
export function renderSites(overview) {
  const navigation = getElement("sites");
  navigation.hidden = overview.sites.length < 2;
  for (const [site, link] of links) {
    if (!overview.sites.includes(site) && links.delete(site)) link.remove();
  }
  for (const site of navigation.hidden ? [] : overview.sites) {
    const link = links.get(site) ?? navigation.appendChild(createElement("a", "card", site));
    links.set(site, link);
    link.href = `?site=${site}`;
    link.ariaCurrent = site === overview.site ? "page" : null;
    void updateLink(link, site, overview);
  }
}

// Only edge routers know the devices' traffic, so it is unknown where they do not answer.

/** A longer interval spans a time without viewers, so its average is not the present rate. */
const MAX_INTERVAL_SECONDS = 15;

/** @param {Overview} overview */
export function countEdges({ nodes }) {
  const edges = nodes.filter((node) => node.role === "edge");
  return { totalCount: edges.length, silentCount: edges.filter((node) => node.state === "unreachable").length };
}

/**
 * Returns the traffic since the previous poll, or null if it is unknown.
 * @param {Overview} overview
 */
export function findInterval(overview) {
  const { totalCount, silentCount } = countEdges(overview);
  const { interval } = overview;
  return silentCount < totalCount && interval && interval.seconds <= MAX_INTERVAL_SECONDS ? interval : null;
}

/**
 * Returns an empty text if every edge router answers.
 * @param {Overview} overview
 */
export function describeSilentEdges(overview) {
  const { totalCount, silentCount } = countEdges(overview);
  return silentCount ? `Unknown for ${silentCount} of ${totalCount} edge routers, which do not answer.` : "";
}

/**
 * @param {Overview} overview
 * @param {string} completeText The text if every edge router answers.
 */
export function describeEmptyList(overview, completeText) {
  return describeSilentEdges(overview) || completeText;
}

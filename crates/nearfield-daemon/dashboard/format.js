/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: value < 100 ? 1 : 0 });
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds === 0) return "0";
  if (milliseconds < 1) return `${Math.round(milliseconds * 1000)} µs`;
  if (milliseconds < 1000) return `${formatNumber(milliseconds)} ms`;
  return `${formatNumber(milliseconds / 1000)} s`;
}

/** @param {number} days */
export function formatDays(days) {
  return days < 1 ? `${formatNumber(days * 24)} hours` : `${formatNumber(days)} days`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  return `${formatNumber(byteCount / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB", "PB", "EB"][exponent]}`;
}

/** @param {number} fraction */
export function formatPercent(fraction) {
  return `${Math.round(fraction * 100)}%`;
}

/** @param {number} unixMilliseconds */
export function formatTime(unixMilliseconds) {
  const date = new Date(unixMilliseconds);
  const isToday = date.toDateString() === new Date().toDateString();
  return date.toLocaleString("en-GB", { dateStyle: isToday ? undefined : "medium", timeStyle: "medium" });
}

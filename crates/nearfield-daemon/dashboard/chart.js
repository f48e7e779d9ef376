// Line charts of the last minute.

import { createElement, getElement } from "./dom.js";

export const WINDOW_MS = 60_000;
const MARGIN = { left: 50, right: 4, top: 8, bottom: 20 };

/**
 * @typedef {{ time: number, interval: Interval, traffic: RecentTraffic[] }} Sample
 * @typedef {{ label: string, color: string, getValue: (sample: Sample) => number | undefined }} Series
 */

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/**
 * Returns a round distance between grid lines that covers `maximum` in at most four steps.
 * @param {number} maximum
 */
function chooseStep(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 4));
  return magnitude * ([1, 2, 5].find((factor) => factor * magnitude * 4 >= maximum) ?? 10);
}

/**
 * @param {string} name Prefix of the ids of the chart and its legend.
 * @param {Sample[]} samples
 * @param {number} endTime
 * @param {Series[]} seriesList
 * @param {(value: number) => string} formatValue
 */
export function renderChart(name, samples, endTime, seriesList, formatValue) {
  const chart = getElement(`${name}-chart`);
  const right = chart.clientWidth - MARGIN.right;
  const bottom = chart.clientHeight - MARGIN.bottom;
  const values = seriesList.flatMap(({ getValue }) => samples.map((sample) => getValue(sample) ?? 0));
  const maximum = Math.max(0, ...values) || 1;
  const step = chooseStep(maximum);
  const stepCount = Math.ceil(maximum / step);
  const getX = (/** @type {number} */ age) => right - (age / WINDOW_MS) * (right - MARGIN.left);
  const getY = (/** @type {number} */ value) => bottom - (value / (step * stepCount)) * (bottom - MARGIN.top);

  const shapes = [];
  for (let index = 0; index <= stepCount; index++) {
    const y = getY(index * step);
    shapes.push(
      createShape("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }),
      createShape("text", { x: MARGIN.left - 7, y: y + 4, "text-anchor": "end" }, formatValue(index * step)),
    );
  }
  shapes.push(
    createShape("text", { x: MARGIN.left, y: bottom + 16 }, `${WINDOW_MS / 1000} s ago`),
    createShape("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now"),
  );
  for (const { color, getValue } of seriesList.toReversed()) {
    let path = "";
    let isConnected = false;
    for (const sample of samples) {
      const [time, value] = [sample.time, getValue(sample)];
      if (value !== undefined) path += `${isConnected ? "L" : "M"}${getX(endTime - time)},${getY(value)}h0`;
      isConnected = value !== undefined;
    }
    shapes.push(createShape("path", { d: path, class: color }));
  }
  chart.replaceChildren(...shapes);
  getElement(`${name}-legend`).replaceChildren(
    ...seriesList.map(({ color, label }) => createElement("li", color, label)),
  );
}

/** A line chart of the last minutes. A missing value leaves a gap. */

import { createElement, createSvgElement, setChildren } from "../core/dom.js";
import { createCard, createHint } from "./layout.js";

/** @typedef {{ timeMs: number, values: (number | undefined)[] }} Sample One value for each series. */

const PLOT = { left: 66, right: 550, top: 10, bottom: 150 };
const MIN_WINDOW_MS = 60_000;
const MAX_WINDOW_MS = 600_000;
// Samples further apart than this were not taken in a row, for example because the tab was hidden.
export const MAX_SAMPLE_GAP_MS = 15_000;

export class Chart {
  /** @type {Sample[]} */
  #samples = [];
  #plot = createSvgElement("svg", { viewBox: "0 0 560 174", role: "img" });
  #legend = createElement("div", { class: "legend" });

  /** @param {{ title: string, hint: string, seriesNames: string[], formatValue: (value: number) => string, axisBase?: number }} options */
  constructor(options) {
    this.options = options;
    this.element = createCard(options.title, this.#legend, this.#plot, createHint(options.hint));
    this.#plot.ariaLabel = `${options.title} over time`;
    this.#plot.addEventListener("pointermove", (event) => this.#showLegend(this.#findSample(event)));
    this.#plot.addEventListener("pointerleave", () => this.#showLegend());
    this.#draw();
  }

  /** @param {Sample["values"]} values */
  addSample(values) {
    const timeMs = Date.now();
    this.#samples = [...this.#samples.filter((sample) => sample.timeMs > timeMs - MAX_WINDOW_MS), { timeMs, values }];
    this.#draw();
  }

  #getWindow() {
    const endMs = this.#samples.at(-1)?.timeMs ?? Date.now();
    const startMs = Math.min(this.#samples[0]?.timeMs ?? endMs, endMs - MIN_WINDOW_MS);
    /** @param {number} timeMs */
    const getX = (timeMs) => PLOT.left + ((timeMs - startMs) / (endMs - startMs)) * (PLOT.right - PLOT.left);
    return { startMs, endMs, getX };
  }

  #draw() {
    const { seriesNames, formatValue, axisBase = 1000 } = this.options;
    const { startMs, endMs, getX } = this.#getWindow();
    const values = this.#samples.flatMap((sample) => sample.values.map((value) => value ?? 0));
    const maxValue = computeAxisLimit(Math.max(1, ...values), axisBase);
    /** @param {number} value */
    const getY = (value) => PLOT.bottom - (value / maxValue) * (PLOT.bottom - PLOT.top);
    const grid = [0, maxValue / 2, maxValue].flatMap((value) => [
      createSvgElement("path", { class: "grid", d: `M${PLOT.left} ${getY(value)}H${PLOT.right}` }),
      createSvgElement("text", { x: PLOT.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
    ]);
    const times = [
      createSvgElement("text", { x: PLOT.left, y: PLOT.bottom + 18 }, formatClock(startMs)),
      createSvgElement("text", { x: PLOT.right, y: PLOT.bottom + 18, "text-anchor": "end" }, formatClock(endMs)),
    ];
    const lines = seriesNames.map((_, seriesIndex) => {
      const segments = this.#samples.map(({ timeMs, values }, index) => {
        const [value, previous] = [values[seriesIndex], this.#samples[index - 1]];
        const isConnected = previous?.values[seriesIndex] !== undefined && timeMs - previous.timeMs < MAX_SAMPLE_GAP_MS;
        // "h0" draws an isolated sample as a dot.
        return value === undefined ? "" : `${isConnected ? "L" : "M"}${getX(timeMs)} ${getY(value)}h0`;
      });
      return createSvgElement("path", { class: `line series-${seriesIndex}`, d: segments.join("") });
    });
    setChildren(this.#plot, grid, times, lines);
    this.#showLegend();
  }

  /** @param {PointerEvent} event */
  #findSample(event) {
    const { x } = new DOMPoint(event.clientX, event.clientY).matrixTransform(this.#plot.getScreenCTM()?.inverse());
    const { getX } = this.#getWindow();
    return this.#samples.find((sample) => getX(sample.timeMs) >= x);
  }

  /** @param {Sample} [selectedSample] The default is the latest. */
  #showLegend(selectedSample) {
    const items = this.options.seriesNames.map((name, index) => {
      const value = (selectedSample ?? this.#samples.at(-1))?.values[index];
      const text = createElement("strong", {}, value === undefined ? "–" : this.options.formatValue(value));
      return createElement("span", { class: `series-${index}` }, `${name} `, text);
    });
    setChildren(this.#legend, items, selectedSample && createHint(`at ${formatClock(selectedSample.timeMs)}`));
  }
}

/**
 * Returns a round number that is at least `value`.
 * @param {number} value At least 1.
 * @param {number} base The ratio of one unit to the next: 1000 or 1024.
 */
function computeAxisLimit(value, base) {
  const unit = base ** Math.floor(Math.log(value) / Math.log(base));
  return unit * ([1, 2, 4, 6, 10, 20, 40, 60, 100, 200, 400, 600].find((step) => step * unit >= value) ?? base);
}

/** @param {number} timeMs */
function formatClock(timeMs) {
  return `${new Date(timeMs).toISOString().slice(11, 19)} UTC`;
}

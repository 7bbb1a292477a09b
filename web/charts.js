// Energy error and pace over the whole run, and where the time of the last few steps went.

import {element, find, pixelsPerRem, shape} from './dom.js';
import {brief, duration, percent, roundDown, scientific} from './format.js';

const PACE_WINDOW = 12;  // Commits.
const PHASE_WINDOW = 10;

// Work is warm and waiting is cool. A phase that is not listed here is shown under its own name.
const PHASES = {
  forces: ['forces', '#ffb566'], tree: ['tree', '#f58b5c'], drift: ['drift', '#ffe1a8'], kick: ['kick', '#e56b7f'],
  migrate: ['migration', '#c9a27a'], audit: ['audit', '#b5838d'], hedge: ['hedged walks', '#9ccf7a'],
  wait_remote_mass: ['wait: far mass', '#4f8ff0'], wait_top: ['wait: tree top', '#8fc1ff'],
  wait_migrants: ['wait: migrants', '#8478e8'], wait_plan: ['wait: leader', '#4fb8c9'],
};
const OTHER_PHASE_COLOUR = '#66708f';

// Round values that enclose these, and zero.
function ticksFor(values) {
  const low = Math.min(0, ...values), high = Math.max(0, ...values);
  const gap = high > low ? roundDown((high - low) / 1.6) : 1, first = Math.floor(low / gap);
  return Array.from({length: Math.max(Math.ceil(high / gap) - first, 1) + 1}, (_, i) => (first + i) * gap);
}

// `lines` maps a class of line to a value for each of `steps`. The last line sets the scale and ends in a dot.
function plot(svg, steps, lines, label) {
  const main = Object.values(lines).at(-1), rem = pixelsPerRem();
  if (steps.length < 2 || !main.every(Number.isFinite)) return svg.replaceChildren();
  const ticks = ticksFor(main), [low, high] = [ticks[0], ticks.at(-1)];
  const left = rem * (0.5 + 0.52 * Math.max(...ticks.map((tick) => label(tick).length)));
  const top = 0.5 * rem, bottom = svg.clientHeight - 1.4 * rem, right = svg.clientWidth;
  const x = (step) => left + (right - left) * step / steps.at(-1);
  const y = (value) => bottom - (bottom - top) * (Math.min(value, high) - low) / (high - low);
  const stepTicks = ticksFor(steps).filter((step) => Number.isInteger(step) && step <= steps.at(-1));

  svg.replaceChildren(
      ...ticks.flatMap((tick) => [
        shape('line', {x1: left, x2: right, y1: y(tick), y2: y(tick)}),
        shape('text', {x: left - 0.5 * rem, y: y(tick) + 0.3 * rem, 'text-anchor': 'end'}, label(tick)),
      ]),
      ...stepTicks.map((step) =>
        shape('text', {x: x(step), y: bottom + 1.3 * rem, 'text-anchor': 'middle'}, step ? brief(step) : 'step 0')),
      ...Object.entries(lines).map(([name, values]) =>
        shape('polyline', {class: name, points: values.map((value, i) => [x(steps[i]), y(value)]).join(' ')})),
      shape('circle', {cx: right, cy: y(main.at(-1)), r: 0.22 * rem}));
}

const sum = (values) => values.reduce((total, value) => total + value, 0);

// `commits` start at step 1, the first with an energy.
export function showHistory(commits) {
  const steps = commits.map((commit) => commit.step);
  const errors = commits.map(({energy}) => (energy - commits[0].energy) / Math.abs(commits[0].energy));
  plot(find('#energy-chart'), steps, {bold: errors}, scientific);
  find('#energy-now').textContent = Number.isFinite(errors.at(-1)) ? scientific(errors.at(-1)) : '';

  const intervals = commits.map((commit) => commit.interval_s);
  const pace = (window) => intervals.map((_, i) => {
    const recent = intervals.slice(Math.max(0, i + 1 - window), i + 1);
    return 3600 * recent.length / Math.max(sum(recent), 1e-6);
  });
  plot(find('#pace-chart'), steps, {faint: pace(1), bold: pace(PACE_WINDOW)}, brief);
}

let recentCosts = [], costedRunId;

export function showPhases({run, step, costs}) {
  if (!costs || run?.id !== costedRunId) recentCosts = [];
  costedRunId = run?.id;
  if (costs && step !== recentCosts.at(-1)?.step) recentCosts = [...recentCosts, {step, ...costs}].slice(-PHASE_WINDOW);

  const phases = [...new Set([...Object.keys(PHASES), ...Object.keys(costs?.seconds ?? {})])].map((phase) => {
    const [name, background] = PHASES[phase] ?? [phase.replaceAll('_', ' '), OTHER_PHASE_COLOUR];
    return {name, background, seconds: sum(recentCosts.map(({seconds}) => seconds[phase] ?? 0)) / recentCosts.length};
  }).filter(({seconds}) => seconds > 0);
  const total = sum(phases.map(({seconds}) => seconds));

  find('#phase-total').textContent = total ? `${duration(total)} on the mean server` : '';
  find('#phase-bar').replaceChildren(...phases.map(({name, background, seconds}) =>
    element('i', {title: `${name}: ${duration(seconds)}`, style: {background, flex: 100 * seconds / total}})));
  find('#phase-key').replaceChildren(...phases.map(({name, background, seconds}) =>
    element('li', {}, element('i', {style: {background}}), name, element('b', {}, percent(seconds / total)))));
}

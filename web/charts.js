// The energies against simulated time, the pace against the steps, and where the time of the last few steps went.

import {element, find, shape} from './dom.js';
import {brief, duration, figure, percent, roundDown, scientific, timeUnitFor} from './format.js';

const PACE_WINDOW = 12;  // Commits.
const PHASE_WINDOW = 10;

// Work is warm and waiting is cool. A phase that is not listed here is shown under its own name.
const PHASES = {
  forces: ['forces', '#ffb566'], tree: ['tree', '#f58b5c'], drift: ['drift', '#ffe1a8'], kick: ['kick', '#e56b7f'],
  migrate: ['migration', '#c9a27a'], audit: ['audit', '#b5838d'],
  wait_remote_mass: ['wait: far mass', '#4f8ff0'], wait_top: ['wait: tree top', '#8fc1ff'],
  wait_migrants: ['wait: migrants', '#8478e8'], wait_plan: ['wait: leader', '#4fb8c9'],
};
const OTHER_PHASE_COLOUR = '#66708f';

const inErg = (energy, units) => energy * units.mass_g * units.velocity_cm_s ** 2;

// The change since the first commit, over `scaleOf` the two. A branch may have other physics and units than its parent,
// so the jump after each of the steps in `branchings` is left out.
function changes(commits, valueOf, scaleOf, branchings) {
  let first = commits[0], before = 0, change = 0;
  return commits.map((commit, i) => {
    if (branchings.some((step) => commits[i - 1]?.step <= step && step < commit.step)) [first, before] = [commit, change];
    return (change = before + (valueOf(commit) - valueOf(first)) / scaleOf(first, commit));
  });
}

const spinOf = (commit) => Math.hypot(...commit.angular_momentum);

// Each has its label for numbers, and its values from the commits, the run's units and the branchings.
const QUANTITIES = {
  'Energy error': [scientific, (commits, _, branchings) =>
    changes(commits, ({energy}) => energy, (first, now) => Math.max(first.energy_scale, now.energy_scale), branchings)],
  'Kinetic (erg)': [scientific, (commits, units) => commits.map(({kinetic}) => inErg(kinetic, units))],
  'Potential (erg)': [scientific, (commits, units) => commits.map(({potential}) => inErg(potential, units))],
  'Virial ratio': [figure, (commits) => commits.map(({kinetic, potential}) => -2 * kinetic / potential)],
  'Change of |L|': [scientific, (commits, _, branchings) => changes(commits, spinOf, spinOf, branchings)],
};
find('#quantity').append(...Object.keys(QUANTITIES).map((name) => element('option', {}, name)));

// Round values that enclose these, and zero.
function ticksFor(values) {
  const low = Math.min(0, ...values), high = Math.max(0, ...values);
  const gap = high > low ? roundDown((high - low) / 1.6) : 1, first = Math.floor(low / gap);
  return Array.from({length: Math.max(Math.ceil(high / gap) - first, 1) + 1}, (_, i) => (first + i) * gap);
}

// `lines` maps a class of line to a value for each of `places`. The last line sets the scale and ends in a dot.
// `zero` is the label of the place 0, which names their unit.
function plot(svg, places, zero, lines, label) {
  const main = Object.values(lines).at(-1), em = parseFloat(getComputedStyle(svg).fontSize);
  if (places.length < 2 || !main.every(Number.isFinite)) return svg.replaceChildren();
  const ticks = ticksFor(main), [low, high] = [ticks[0], ticks.at(-1)];
  const left = em * (0.6 + 0.61 * Math.max(...ticks.map((tick) => label(tick).length)));
  const top = 0.6 * em, bottom = svg.clientHeight - 1.65 * em, right = svg.clientWidth;
  const [first, last] = [Math.min(0, ...places), Math.max(0, ...places)];
  const x = (place) => left + (right - left) * (place - first) / (last - first);
  const y = (value) => bottom - (bottom - top) * (Math.min(value, high) - low) / (high - low);
  const areWhole = places.every(Number.isInteger);
  const marks = ticksFor(places).filter((mark) => mark >= first && mark <= last && (!areWhole || Number.isInteger(mark)));

  svg.replaceChildren(
      ...ticks.flatMap((tick) => [
        shape('line', {x1: left, x2: right, y1: y(tick), y2: y(tick)}),
        shape('text', {x: left - 0.6 * em, y: y(tick) + 0.35 * em, 'text-anchor': 'end'}, label(tick)),
      ]),
      ...marks.map((mark) =>
        shape('text', {x: x(mark), y: bottom + 1.5 * em, 'text-anchor': 'middle'}, mark ? brief(mark) : zero)),
      ...Object.entries(lines).map(([name, values]) =>
        shape('polyline', {class: name, points: values.map((value, i) => [x(places[i]), y(value)]).join(' ')})),
      shape('circle', {cx: x(places.at(-1)), cy: y(main.at(-1)), r: 0.26 * em}));
}

const sum = (values) => values.reduce((total, value) => total + value, 0);

// `commits` start at step 1, the first with an energy.
export function showHistory(commits, units, branchings) {
  const [label, valuesOf] = QUANTITIES[find('#quantity').value];
  const values = valuesOf(commits, units, branchings);
  const unit = commits.length ? timeUnitFor(Math.max(...commits.map(({time}) => Math.abs(time))), units) : {};
  plot(find('#energy-chart'), commits.map(({time}) => time / unit.size), `0 ${unit.name}`, {bold: values}, label);
  find('#energy-now').textContent = Number.isFinite(values.at(-1)) ? label(values.at(-1)) : '';

  const steps = commits.map((commit) => commit.step);
  const intervals = commits.map((commit) => commit.interval_s);
  const pace = (window) => intervals.map((_, i) => {
    const recent = intervals.slice(Math.max(0, i + 1 - window), i + 1);
    return 3600 * recent.length / Math.max(sum(recent), 1e-6);
  });
  plot(find('#pace-chart'), steps, 'step 0', {faint: pace(1), bold: pace(PACE_WINDOW)}, brief);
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

// The servers by lab: a row for each in a small pool, and a tile for each in a large one.

import {element, find} from './dom.js';
import {counted, duration, inWords, listed, percent} from './format.js';

const MAX_ROWS = 24;
const MAX_NAMED = 4;
const MAX_IN_A_LINE = 28, FEWEST_IN_A_LINE = 12, PIXELS_BETWEEN = 6;  // Of tiles.
const TILE_KEY = 'A tile is a server, filled by its load. The line below marks the lab’s part of the Hilbert curve.';
const ALL_WELL = 'Every server is well. Point at one for its details.';
const NOT_KNOWN = 'The state of the servers is not known.';
const NO_LOAD = 'no load from this run, which is not advancing';
const byName = new Intl.Collator('en', {numeric: true}).compare;

export const isUp = (server) => ['working', 'idle', 'draining'].includes(server.state);
const isWell = (server) => ['working', 'idle'].includes(server.look);
const inPlainWords = (look) => (look === 'awaited' ? 'waited for' : look.replace('_', ' '));
const cssPercent = (share) => `${100 * share}%`;

function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) groups.set(keyOf(item), [...(groups.get(keyOf(item)) ?? []), item]);
  return [...groups];
}

// Adds each server's `look`, its `load` as the share of a step in which it computes, and its `duties`. The busy
// times are those of the pool's last step, of whichever run, so the load is null unless the shown run advances.
function annotate({servers, leader, waiting, waiting_for: awaited, costs, run}) {
  const stepSeconds = Object.values(costs?.seconds ?? {}).reduce((total, seconds) => total + seconds, 0);
  const hasLoads = run?.stage === 'advancing' && !waiting && stepSeconds > 0;
  return servers.map((server) => ({
    ...server,
    look: awaited.includes(server.name) ? 'awaited' : server.state,
    load: server.state === 'working' && hasLoads ? Math.min(server.busy_s / stepSeconds, 1) : null,
    duties: [server.name === leader && 'leader', server.voter && 'voter', server.relay && 'relay'].filter(Boolean),
  })).sort((a, b) => byName(a.lab, b.lab) || byName(a.name, b.name));
}

function mark(server, tag, style, ...children) {
  const made = element(tag, {className: server.look, style}, ...children);
  made.dataset.server = server.name;
  return made;
}

const track = (className, marks) => element('div', {className: `track ${className}`}, ...marks);
const cell = (...children) => element('span', {}, ...children);
const heading = (...titles) => element('div', {className: 'row heading'}, ...titles.map((title) => cell(title)));
const reason = (server) => inPlainWords(server.look) + (server.why ? `: ${server.why}` : '');

function curveOf(servers) {
  return track('curve', servers.flatMap((server) => server.ranges.map(([from, to]) =>
    mark(server, 'i', {left: cssPercent(from), width: cssPercent(to - from)}))));
}

function loadOf(server) {
  return server.load === null ? cell('–') : track('load', [mark(server, 'i', {width: cssPercent(server.load)})]);
}

function serverRow(server, isFirst) {
  const work = server.look === 'working' ?
    [loadOf(server), curveOf([server])] :
    [element('span', {className: 'trouble'}, reason(server))];
  const name = cell(server.name, element('small', {}, server.duties[0] ?? ''));
  const row = mark(server, 'div', {}, cell(isFirst ? server.lab : ''), name, ...work);
  row.className += isFirst ? ' row first' : ' row';
  return row;
}

function labRow(lab, servers) {
  const tile = (server) => mark(server, 'i', {'--fill': cssPercent(server.look === 'working' ? server.load ?? 0 : 1)});
  const tiles = element('div', {className: 'tiles'}, ...servers.map(tile));
  return element('div', {className: 'row'}, cell(lab), tiles, curveOf(servers));
}

// A lab takes one line if its tiles can still be told apart, and the lines share the height of two columns.
function sizeTiles(pool, labs) {
  const inLine = Math.min(Math.max(FEWEST_IN_A_LINE, ...labs.map(([, servers]) => servers.length)), MAX_IN_A_LINE);
  const lines = labs.reduce((total, [, servers]) => total + Math.ceil(servers.length / inLine), 0);
  pool.style.setProperty('--tile-width', `calc(99.9% / ${inLine} - 1px)`);
  const height = pool.clientHeight / (lines / 2 + 2) - PIXELS_BETWEEN;
  pool.style.setProperty('--tile-height', `clamp(0.4rem, ${height}px, 1.6rem)`);
}

function describe(server) {
  const work = server.state !== 'working' ? [] : [
    `${inWords(server.particles)} particles in ${counted(server.owned, 'slice')}`,
    server.load === null ? NO_LOAD : `busy ${duration(server.busy_s)} a step (${percent(server.load)})`,
    `curve ${listed(server.ranges.map((range) => range.map((end) => (100 * end).toFixed(1)).join('–') + '%'), 2)}`,
  ];
  return [`${server.name} in ${server.lab}`, reason(server), ...server.duties, ...work].join(' · ');
}

function listTroubles(servers) {
  return groupBy(servers.filter((server) => !isWell(server)), (server) => server.look).map(([look, some]) =>
    element('span', {className: `trouble ${look}`},
            `${some.length} ${inPlainWords(look)}: ${listed(some.map((server) => server.name), MAX_NAMED)}. `));
}

export class PoolPanel {
  #pool = find('#pool');
  #servers = [];
  #chosen = null;  // The name of the server under the pointer.

  constructor() {
    for (const kind of ['pointermove', 'pointerdown']) {
      this.#pool.addEventListener(kind, ({target}) => this.#choose(target.closest('[data-server]')?.dataset.server));
    }
    // A finger leaves as soon as it has tapped.
    this.#pool.addEventListener('pointerleave', ({pointerType}) => pointerType === 'touch' || this.#choose(null));
  }

  update(status) {
    this.#servers = annotate(status);
    const labs = groupBy(this.#servers, (server) => server.lab);
    if (this.#pool.classList.toggle('large', this.#servers.length > MAX_ROWS)) {
      sizeTiles(this.#pool, labs);
      this.#pool.replaceChildren(heading(TILE_KEY), ...labs.map(([lab, servers]) => labRow(lab, servers)));
    } else {
      const rows = labs.flatMap(([, servers]) => servers.map((server, i) => serverRow(server, i === 0)));
      this.#pool.replaceChildren(heading('lab', 'server', 'load', 'part of the Hilbert curve'), ...rows);
    }
    find('#pool-summary').textContent = `${counted(this.#servers.length, 'server')} in ${counted(labs.length, 'lab')}`;
    this.#choose(this.#chosen);
  }

  // Nothing is known about the servers while none of them answers for the pool.
  // Those that are given stay on the list.
  forgetStates(listed) {
    const servers = listed.map(({name, lab}) => ({name, lab, state: 'unknown', ranges: []}));
    if (servers.length) return this.update({servers, waiting_for: []});
    this.#servers = [];
    this.#pool.replaceChildren();
    this.#choose(null);
  }

  #choose(name) {
    this.#chosen = name;
    for (const part of this.#pool.querySelectorAll('i')) part.classList.toggle('chosen', part.dataset.server === name);
    const chosen = this.#servers.find((server) => server.name === name), troubles = listTroubles(this.#servers);
    const otherwise = troubles.length ? troubles : [this.#servers.length ? ALL_WELL : NOT_KNOWN];
    find('#pool-detail').replaceChildren(...(chosen ? [describe(chosen)] : otherwise));
  }
}

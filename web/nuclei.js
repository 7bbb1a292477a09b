// Finds the galaxy at which a view looks, and finds it again in other steps. A `view` is {centre, width, sight, types}.

import {cross, dot, minus} from './vectors.js';

const CANDIDATES = 4;
const PATIENTLY = {timeoutMs: 240000};  // To give up would throw the pool's work away, and no picture waits.
// A nucleus is known by the slowest of the particles near it. They stay there, and cost the pool little to look up.
const NEAR = 150, SLOWEST = 21;

const least = (items, sizeOf) => [...items].sort((a, b) => sizeOf(a) - sizeOf(b));
const median = (values) => least(values, (value) => value)[values.length >> 1];

// The {place, velocity} of the nucleus that appears nearest to the middle, or undefined.
async function nucleusIn(api, step, {centre, width, sight, types}) {
  const parameters = {centre, pole: sight, cut: `R::${width / 2}`, types, count: CANDIDATES};
  const {centres, velocities} = await api.json(`steps/${step}/centres`, parameters, PATIENTLY);
  const found = centres.map((place, i) => ({place, velocity: velocities[i]}));
  return least(found, ({place}) => Math.hypot(...cross(minus(place, centre), sight)))[0];
}

// How far toward the viewer that nucleus lies from the view's centre.
export async function depthOfView(api, step, view) {
  const nucleus = await nucleusIn(api, step, view);
  return nucleus ? dot(minus(nucleus.place, view.centre), view.sight) : 0;
}

// The IDs of a few particles of that nucleus. They are text, since an ID may have more digits than a number holds.
export async function nucleusNear(api, step, view) {
  const nucleus = await nucleusIn(api, step, view);
  if (!nucleus) return [];
  const parameters = {centre: nucleus.place, types: view.types, count: NEAR};
  const text = await (await api.get(`steps/${step}/nearest`, parameters, PATIENTLY)).body.text();
  const ids = /"ids":\[(.*?)\]/.exec(text)[1].split(','), {velocities} = JSON.parse(text);
  const slowest = least(velocities.keys(), (i) => Math.hypot(...minus(velocities[i], nucleus.velocity)));
  return slowest.slice(0, SLOWEST).map((i) => ids[i]);
}

// Where those particles are, or null if the run has none of them.
export async function placeOf(api, step, ids) {
  if (ids.length === 0) return null;
  const parameters = {ids, fields: 'coordinates', format: 'json'};
  const {coordinates} = await api.json(`steps/${step}/particles`, parameters, PATIENTLY);
  return coordinates.length ? [0, 1, 2].map((axis) => median(coordinates.map((place) => place[axis]))) : null;
}

// Takes pictures of one run. The halo is a haze behind the rest, which it would otherwise drown.

import {HAZE, LIGHT, colourIn, decode, smooth} from './paint.js';

const HALO = 1;
const MAX_PIXELS = 1400;  // Along a side. Every pixel costs the pool something.
const HAZE_PIXEL = 4;      // In pixels of the light.
const MARGIN = 1.3;        // Around the API's own framing, as room for tidal tails.
const WHITE_SHARE = 0.6;   // Of the peak density.
const WHITE_EASING = 0.35; // How far the exposure follows the peak from one picture to the next.
export const PICTURE_TIMEOUT_MS = 15000;
const MAX_REMEMBERED = 256;

function layersOf(types) {
  const luminous = types.filter((type) => type !== HALO);
  if (luminous.length === 0) return [{types, look: {...LIGHT, decades: 3.5, grain: 12}, pixel: 2}];
  const light = {types: luminous, look: LIGHT, pixel: 1};
  return types.includes(HALO) ? [light, {types: [HALO], look: HAZE, pixel: HAZE_PIXEL}] : [light];
}

export class Photographer {
  #api;
  #whites = new Map();      // By the types of a layer.
  #remembered = new Map();  // Committed steps never change, so playing them again asks the pool for nothing.

  constructor(api) {
    this.#api = api;
  }

  // The {centre, width} that hold most of the light in the first of `steps`, made wide enough for the others too.
  async aim(steps, {axis, types, size}) {
    const pixels = size.map((side) => Math.ceil(64 * side / Math.max(...size)));
    const [light] = layersOf(types);
    const answers = await Promise.all(steps.map((step) => this.#project(step, {axis, pixels, types: light.types})));
    return {
      centre: answers[0].headers.get('Driftwell-Centre').split(',').map(Number),
      width: MARGIN * Math.max(...answers.map(({headers}) => headers.get('Driftwell-Width'))),
    };
  }

  // Gives the layers, the light first, each with its `bitmap`, its `look` and the density that is `white`.
  take(step, {axis, centre, width, types, size}) {
    const scale = Math.min(devicePixelRatio, MAX_PIXELS / Math.max(...size));
    return Promise.all(layersOf(types).map(async ({types, look, pixel}) => {
      const pixels = size.map((side) => Math.ceil(side * scale / pixel));
      const grid = smooth(await decode(await this.#project(step, {axis, centre, width, types, pixels})), look.grain);
      const white = this.#expose(String(types), grid);
      return {bitmap: await colourIn(grid, look, white), look, white};
    }));
  }

  #expose(layer, {values, unit}) {
    const peak = values.reduce((most, value) => Math.max(most, value), 0) * unit * WHITE_SHARE;
    const before = this.#whites.get(layer);
    if (peak > 0) this.#whites.set(layer, before ? before * (peak / before) ** WHITE_EASING : peak);
    return this.#whites.get(layer) ?? 1;
  }

  async #project(step, parameters) {
    const key = JSON.stringify([step, parameters]);
    const answer = this.#remembered.get(key) ??
        await this.#api.get(`steps/${step}/projection`, {...parameters, palette: 'grey'}, PICTURE_TIMEOUT_MS);
    this.#remembered.set(key, answer);
    if (this.#remembered.size > MAX_REMEMBERED) this.#remembered.delete(this.#remembered.keys().next().value);
    return answer;
  }
}

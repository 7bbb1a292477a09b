// Takes pictures of one run. The halo is a haze behind the rest, which it would otherwise drown.

import {DOPPLER, HAZE, LIGHT, colourIn, colourVelocities, decode, smooth} from './paint.js';
import {dot, minus} from './vectors.js';

const HALO = 1;
const MAX_PIXELS = 1400;  // Along a side. Every pixel costs the pool something.
const HAZE_PIXEL = 4;      // In pixels of the light.
const VELOCITY_PIXELS = [4, 8, 16], MAX_VELOCITY_CELLS = 40000;  // The finest of these that gives no more cells.
const MARGIN = 1.3;        // Around the API's own framing, as room for tidal tails.
const WHITE_SHARE = 0.6;   // Of the peak density.
const WHITE_EASING = 0.35; // How far the exposure follows the peak from one step to the next.
const MAX_REMEMBERED = 256;
const CENTRE_STEP_PIXELS = 64, SIDE_STEP_PIXELS = 128;

// A slightly larger view, from a coarse set of them. Pages that look at about the same place then ask the same
// question, which the pool answers once. `pixel` is the least length that a pixel may have.
function snap(centre, sides, pixel) {
  const octave = 2 ** Math.floor(Math.log2(pixel));
  const length = octave * [1, 1.5, 2].find((step) => octave * step >= pixel);
  const pixels = sides.map(
      (side) => SIDE_STEP_PIXELS * Math.ceil((side / length + CENTRE_STEP_PIXELS) / SIDE_STEP_PIXELS));
  const spacing = CENTRE_STEP_PIXELS * length;
  return {centre: centre.map((x) => spacing * Math.round(x / spacing)), width: pixels[0] * length, pixels};
}

function layersOf(types) {
  const luminous = types.filter((type) => type !== HALO);
  if (luminous.length === 0) return [{types, look: {...LIGHT, decades: 3.5, grain: 12}, pixel: 2}];
  const light = {types: luminous, look: LIGHT, pixel: 1};
  return types.includes(HALO) ? [light, {types: [HALO], look: HAZE, pixel: HAZE_PIXEL}] : [light];
}

export const lightOf = (types) => layersOf(types)[0].types;

export class Photographer {
  #api;
  #whites = new Map();      // By the types of a layer.
  #last = {};               // The step and the look of the last picture.
  #remembered = new Map();  // Committed steps never change, so playing them again asks the pool for nothing.

  constructor(api) {
    this.#api = api;
  }

  // The {centre, width} that hold most of the light in the first of `steps`, made wide enough for the others too.
  async aim(steps, {axis, types, size}) {
    const pixels = size.map((side) => 8 * Math.ceil(8 * side / Math.max(...size)));
    const [light] = layersOf(types);
    const answers = await Promise.all(steps.map((step) => this.#project(step, {axis, pixels, types: light.types})));
    return {
      centre: answers[0].headers.get('Driftwell-Centre').split(',').map(Number),
      width: MARGIN * Math.max(...answers.map(({headers}) => headers.get('Driftwell-Width'))),
    };
  }

  // Gives the `centre` and `width` that were taken, and the `layers`, the light first. Each has its `bitmap`, its `look`,
  // the density that is `white`, the share of the particles that are in its `sample`, and whether it `isEmpty`.
  // A velocity map has one layer, with the `limit` of its speeds in place of `white`.
  async take(step, view) {
    const {axis, size} = view, scale = Math.min(devicePixelRatio, MAX_PIXELS / Math.max(...size));
    const lengthPerPixel = view.width / size[0];
    const {centre, width, pixels} = snap(view.centre, size.map((side) => side * lengthPerPixel), lengthPerPixel / scale);
    if (view.showsVelocity) return {centre, width, layers: [await this.#mapVelocities(step, view, centre, width, pixels)]};
    // The exposure is eased only during Play, where it would flicker. Any other picture is always the same.
    const look = String([axis, view.width, view.types]);
    if (!view.isMovie || !(step > this.#last.step) || look !== this.#last.look) this.#whites.clear();
    this.#last = {step, look};
    const layers = await Promise.all(layersOf(view.types).map(async ({types, look, pixel}) => {
      const answer = await this.#project(step, {axis, centre, width, types, pixels: pixels.map((side) => side / pixel)});
      const grid = smooth(await decode(answer), look.grain);
      const white = this.#expose(String(types), grid);
      const sample = Number(answer.headers.get('Driftwell-Sample') ?? 1);
      return {bitmap: await colourIn(grid, look, white), look, white, sample, isEmpty: !grid.values.some((value) => value > 0)};
    }));
    return {centre, width, layers};
  }

  async #mapVelocities(step, view, centre, width, pixels) {
    const {axis, types} = view;
    const pixel = VELOCITY_PIXELS.find((size) => pixels[0] * pixels[1] / size ** 2 <= MAX_VELOCITY_CELLS);
    const answer = await this.#api.json(`steps/${step}/projection`, {
      axis: axis === 'y' ? [0, -1, 0] : axis, centre, width, pixels: pixels.map((side) => side / pixel),
      types: lightOf(types), mean: 'vlos', format: 'json', exact: false,
    });
    // The map reaches beyond the window. This is the window in its cells, from its middle to the right and down.
    const cell = width / pixels[0] * pixel;
    const middle = view.screen.map((direction) => dot(minus(view.centre, centre), direction) / cell);
    const sides = view.size.map((side) => side / view.size[0] * view.width / cell);
    return {...await colourVelocities(answer, {middle, sides}), look: DOPPLER, sample: answer.sample};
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
        await this.#api.get(`steps/${step}/projection`, {...parameters, palette: 'grey', exact: false});
    this.#remembered.set(key, answer);
    if (this.#remembered.size > MAX_REMEMBERED) this.#remembered.delete(this.#remembered.keys().next().value);
    return answer;
  }
}

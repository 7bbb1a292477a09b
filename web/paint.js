// From a projection to colours. A grid is {columns, rows, values}, top row first.

// `colours` run evenly over `decades` of density. Detail is kept where a cell holds more than `grain` particles.
export const LIGHT = {
  decades: 4, grain: 2.5,
  colours: [[0, 0, 0], [10, 13, 36], [32, 42, 104], [92, 80, 160],
            [196, 112, 132], [250, 172, 104], [255, 228, 170], [255, 255, 255]],
};
export const HAZE = {decades: 2.6, grain: 60, colours: [[0, 0, 0], [2, 8, 20], [6, 20, 42], [12, 36, 64]]};
export const DOPPLER = {decades: 4, colours: [[40, 110, 255], [235, 235, 235], [255, 70, 50]]};

const LIMIT_IN_DISPERSIONS = 2;
const COARSEST_LEVEL = 5;
const SHADES = 1024;

const makeGrid = (columns, rows) => ({columns, rows, values: new Float32Array(columns * rows)});

// A grey PNG holds the logarithm of the density in a tenth or less of the bytes of an array.
export async function decode({headers, body}) {
  const [low, high] = headers.get('Driftwell-Range').split(',').map(Number);
  const bitmap = await createImageBitmap(body, {colorSpaceConversion: 'none'});
  const grid = makeGrid(bitmap.width, bitmap.height);
  const context = new OffscreenCanvas(grid.columns, grid.rows).getContext('2d', {willReadFrequently: true});
  context.drawImage(bitmap, 0, 0);
  const {data} = context.getImageData(0, 0, grid.columns, grid.rows);

  // In units of the faintest pixel, which is as a rule one particle.
  let faintest = 255;
  for (let i = 0; i < data.length; i += 4) if (data[i] > 0 && data[i] < faintest) faintest = data[i];
  const counts = Float32Array.from({length: 256}, (_, grey) => grey && (high / low) ** ((grey - faintest) / 255));
  for (let i = 0; i < grid.values.length; ++i) grid.values[i] = counts[data[4 * i]];
  return {...grid, unit: low * (high / low) ** (faintest / 255)};
}

// These two work along rows and transpose, so calling one twice does both directions.
function shrinkAndTurn({columns, rows, values}) {
  const out = makeGrid(rows, Math.ceil(columns / 2)), last = columns - 1;
  for (let y = 0, row = 0; y < rows; ++y, row += columns) {
    for (let x = 0; x < columns; x += 2) {
      const inner = values[row + x] + values[row + Math.min(x + 1, last)];
      const outer = values[row + Math.max(x - 1, 0)] + values[row + Math.min(x + 2, last)];
      out.values[(x >> 1) * rows + y] = (3 * inner + outer) / 8;
    }
  }
  return out;
}

function growAndTurn({columns, rows, values}, length) {
  const out = makeGrid(rows, length);
  for (let y = 0, row = 0; y < rows; ++y, row += columns) {
    for (let x = 0; x < length; ++x) {
      const near = x >> 1, far = x & 1 ? Math.min(near + 1, columns - 1) : Math.max(near - 1, 0);
      out.values[x * rows + y] = (3 * values[row + near] + values[row + far]) / 4;
    }
  }
  return out;
}

// Smooths more where particles are few. Each level of an image pyramid keeps the share n / (n + grain) of its detail,
// where n is the count expected in one of its cells: Wiener's filter for shot noise.
export function smooth(grid, grain, level = 0) {
  if (level === COARSEST_LEVEL) return grid;
  const coarse = smooth(shrinkAndTurn(shrinkAndTurn(grid)), grain, level + 1);
  const {values} = growAndTurn(growAndTurn(coarse, grid.columns), grid.rows);
  const pixelsPerCell = 4 ** level;
  for (let i = 0; i < values.length; ++i) {
    const expected = values[i] * pixelsPerCell;
    values[i] += (grid.values[i] - values[i]) * expected / (expected + grain);
  }
  return {...grid, values};
}

function shadesOf(colours) {
  return Uint8ClampedArray.from({length: 3 * SHADES}, (_, i) => {
    const place = Math.floor(i / 3) / SHADES * (colours.length - 1), stop = Math.floor(place);
    return colours[stop][i % 3] + (colours[stop + 1][i % 3] - colours[stop][i % 3]) * (place - stop);
  });
}

// `white` is the density that gets the look's last colour.
export function colourIn({columns, rows, values, unit}, look, white) {
  const image = new ImageData(columns, rows), shades = shadesOf(look.colours), pixels = image.data;
  const scale = unit / white, shadesPerLog = SHADES / (look.decades * Math.LN10);
  for (let i = 0; i < values.length; ++i) {
    const place = SHADES + Math.log(values[i] * scale) * shadesPerLog;
    const shade = 3 * Math.floor(Math.min(Math.max(place, 0), SHADES - 1));
    for (let channel = 0; channel < 3; ++channel) pixels[4 * i + channel] = shades[shade + channel];
    pixels[4 * i + 3] = 255;
  }
  return createImageBitmap(image);
}

// `answer` is a projection with `mean_vlos`, bottom row first. Velocities are counted from the mean of the `visible`
// part, and faint pixels are dark. Gives the `bitmap`, the `limit` of the speeds that get different colours, and whether
// that part `isEmpty`.
export async function colourVelocities({density, mean_vlos: means}, visible) {
  const masses = [...density].reverse().flat(), speeds = [...means].reverse().flat();
  const cells = [density[0].length, density.length];
  const isVisible = (i) => [i % cells[0], Math.floor(i / cells[0])].every(
      (place, axis) => Math.abs(place + 0.5 - cells[axis] / 2 - visible.middle[axis]) <= visible.sides[axis] / 2);
  const seen = masses.map((mass, i) => (isVisible(i) ? mass : 0));
  const total = seen.reduce((sum, mass) => sum + mass, 0), peak = masses.reduce((a, b) => Math.max(a, b), 0);
  const mean = (valueOf) => seen.reduce((sum, mass, i) => sum + mass * valueOf(speeds[i]), 0) / (total || 1);
  const middle = mean((speed) => speed);
  const limit = LIMIT_IN_DISPERSIONS * Math.sqrt(mean((speed) => (speed - middle) ** 2));
  const image = new ImageData(density[0].length, density.length), shades = shadesOf(DOPPLER.colours);
  masses.forEach((mass, i) => {
    const place = 0.5 + 0.5 * (speeds[i] - middle) / (limit || 1);
    const shade = 3 * Math.floor(Math.min(Math.max(place * SHADES, 0), SHADES - 1));
    const light = mass > 0 ? Math.sqrt(Math.max(1 + Math.log10(mass / peak) / DOPPLER.decades, 0)) : 0;
    image.data.set([...[0, 1, 2].map((channel) => light * shades[shade + channel]), 255], 4 * i);
  });
  return {bitmap: await createImageBitmap(image), limit, isEmpty: total === 0};
}

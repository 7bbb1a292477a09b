// Numbers and quantities, as an audience would read them.

const YEAR_S = 3.15576e7, PARSEC_CM = 3.085678e18, SUN_G = 1.989e33;
// Rising.
const TIMES = [
  ['s', 1], ['days', 86400], ['yr', YEAR_S], ['kyr', 1e3 * YEAR_S], ['Myr', 1e6 * YEAR_S], ['Gyr', 1e9 * YEAR_S],
];
const LENGTHS = [
  ['cm', 1], ['km', 1e5], ['AU', 1.495979e13], ['pc', PARSEC_CM], ['kpc', 1e3 * PARSEC_CM], ['Mpc', 1e6 * PARSEC_CM],
];

const inEnglish = (options) => new Intl.NumberFormat('en', options).format;
const withMinus = (text) => text.replace('-', '−');

export const whole = inEnglish({maximumFractionDigits: 0});
export const brief = inEnglish({notation: 'compact', maximumSignificantDigits: 3});
const spelt = inEnglish({notation: 'compact', compactDisplay: 'long', maximumSignificantDigits: 3});
const threeDigits = inEnglish({maximumSignificantDigits: 3});

export const inWords = (count) => (count < 1e6 ? whole(count) : spelt(count));
export const percent = (share) => `${Math.round(100 * share)}%`;
export const duration = (seconds) => (seconds < 1 ? `${threeDigits(1000 * seconds)} ms` : `${threeDigits(seconds)} s`);
export const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? '' : 's'}`;

export function scientific(value) {
  if (value === 0) return '0';
  const [mantissa, exponent] = value.toExponential(1).split('e').map(Number);
  const raised = [...String(exponent)].map((digit) => '⁰¹²³⁴⁵⁶⁷⁸⁹'[digit] ?? '⁻').join('');
  return `${withMinus(String(mantissa))}×10${raised}`;
}

const isModerate = (value) => Math.abs(value) >= 0.01 && Math.abs(value) < 1e4;
export const figure = (value) => (isModerate(value) ? withMinus(threeDigits(value)) : scientific(value));
const plain = (value) => figure(Number(value.toPrecision(2)));

export function listed(names, most) {
  const more = names.length > most ? [`${whole(names.length - most)} more`] : [];
  return new Intl.ListFormat('en-GB').format([...names.slice(0, most), ...more]);
}

// The largest of 1, 2 and 5 times a power of ten that is at most `value`.
export function roundDown(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([5, 2].find((factor) => factor * power <= value) ?? 1);
}

const suited = (scale, size) => scale.findLast(([, unit]) => unit <= Math.abs(size)) ?? scale[0];

// `units` are a run's, as its status gives them.
export function timeUnitFor(time, units) {
  const runUnitS = units.length_cm / units.velocity_cm_s, [name, unitS] = suited(TIMES, (time || 1e-2) * runUnitS);
  return {name, size: unitS / runUnitS};
}

export function simulatedTime(time, units) {
  const {name, size} = timeUnitFor(time, units);
  return `${withMinus(threeDigits(time / size))} ${name}`;
}

export function velocities(limit, units) {
  const speed = plain(limit * units.velocity_cm_s / 1e5);
  return `−${speed} to ${speed} km/s away`;
}

// A round length of at most `longest`: its name, and its size in the run's unit.
export function roundLength(longest, units) {
  const [name, unit] = suited(LENGTHS, longest * units.length_cm);
  const count = roundDown(longest * units.length_cm / unit);
  return {text: `${plain(count)} ${name}`, length: count * unit / units.length_cm};
}

export function surfaceDensities(low, high, units) {
  const factor = units.mass_g / SUN_G * (PARSEC_CM / units.length_cm) ** 2;
  return `${plain(low * factor)} to ${plain(high * factor)} M☉/pc²`;
}

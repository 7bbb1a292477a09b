// Arithmetic on arrays of three numbers.

export const plus = (a, b) => a.map((part, i) => part + b[i]);
export const minus = (a, b) => a.map((part, i) => part - b[i]);
export const scaled = (a, factor) => a.map((part) => part * factor);
export const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
export const cross = (a, b) => [a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]];

// Making elements. Text from the pool only ever becomes text nodes, never markup.

export const find = (selector) => document.querySelector(selector);

export function element(tag, {className = '', style = {}, ...properties} = {}, ...children) {
  const made = Object.assign(document.createElement(tag), {className}, properties);
  for (const [name, value] of Object.entries(style)) made.style.setProperty(name, value);
  made.append(...children);
  return made;
}

export function shape(tag, attributes, ...children) {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

export const isPressed = (button) => button.getAttribute('aria-pressed') === 'true';
export const setPressed = (button, pressed) => button.setAttribute('aria-pressed', pressed);

export const pixelsPerRem = () => parseFloat(getComputedStyle(document.documentElement).fontSize);
export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// Where the picture looks, and the gestures and keys that move it.

import {cross, dot, minus, plus, scaled} from './vectors.js';

// From where the API looks along each axis, as an azimuth and an elevation in degrees.
export const ANGLES_OF = {x: [0, 0], y: [-90, 0], z: [-90, 90]};
const HIGHEST_DEGREES = 89;  // At a pole, the API would not know the azimuth.
const DEGREES_PER_PIXEL = 0.25;
const ARROWS = {ArrowLeft: [1, 0], ArrowRight: [-1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1]};
const ARROW_PIXELS = 60;
const ZOOM_PER_WHEEL_PIXEL = 0.0015;
export const ZOOM_STEP = 1.5;

export class Camera {
  angles = ANGLES_OF.z;
  centre = null;  // Until it has been aimed.
  width = 0;
  isSteered = false;  // By the viewer, since it was aimed.
  widths = [0, Infinity];  // Zooming stays between these.
  dragTurns = false;
  #canvas;
  #onMove;
  #beforeTurn;
  #pointers = new Map();

  constructor(canvas, onMove, beforeTurn) {
    this.#canvas = canvas;
    this.#onMove = onMove;
    this.#beforeTurn = beforeTurn;
    canvas.addEventListener('pointerdown', (event) => {
      canvas.setPointerCapture(event.pointerId);
      this.#pointers.set(event.pointerId, event);
    });
    canvas.addEventListener('pointermove', (event) => this.#drag(event));
    for (const end of ['pointerup', 'pointercancel']) {
      canvas.addEventListener(end, (event) => this.#pointers.delete(event.pointerId));
    }
    canvas.addEventListener('wheel', (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY * ZOOM_PER_WHEEL_PIXEL), event);
    }, {passive: false});
    canvas.addEventListener('dblclick', (event) => this.zoom(ZOOM_STEP ** 2, event));
    addEventListener('keydown', (event) => this.#press(event));
  }

  // The unit vector toward the viewer. Whole degrees let many pages ask the same question.
  get sight() {
    const [azimuth, elevation] = this.angles.map((degrees) => Math.round(degrees) * Math.PI / 180);
    const exact = [Math.cos(azimuth) * Math.cos(elevation), Math.sin(azimuth) * Math.cos(elevation), Math.sin(elevation)];
    return exact.map((part) => Number(part.toFixed(7)));
  }

  // As the API names it.
  get axis() {
    return Object.keys(ANGLES_OF).find((name) => String(ANGLES_OF[name]) === String(this.angles)) ?? String(this.sight);
  }

  get lengthPerPixel() {
    return this.width / this.#canvas.clientWidth;
  }

  // How far right of the middle of the screen a point is, and how far below, in pixels.
  offsetOf(point) {
    return this.screen.map((direction) => dot(minus(point, this.centre), direction) / this.lengthPerPixel);
  }

  pan(rightPixels, downPixels) {
    if (!this.centre) return;
    const [right, down] = this.screen;
    this.isSteered = true;
    this.centre = minus(this.centre, scaled(plus(scaled(right, rightPixels), scaled(down, downPixels)), this.lengthPerPixel));
    this.#onMove();
  }

  turnTo(angles) {
    this.#beforeTurn();
    this.angles = angles;
    this.#onMove();
  }

  // What lies under the pointer stays there.
  zoom(factor, pointer = null) {
    const x = pointer ? pointer.offsetX - this.#canvas.clientWidth / 2 : 0;
    const y = pointer ? pointer.offsetY - this.#canvas.clientHeight / 2 : 0;
    if (!this.centre) return;
    const [least, most] = [Math.min(this.widths[0], this.width), Math.max(this.widths[1], this.width)];
    factor = this.width / Math.min(Math.max(this.width / factor, least), most);
    this.width /= factor;
    this.pan(x * (1 - factor), y * (1 - factor));
  }

  // The directions to the right and downward.
  get screen() {
    const azimuth = Math.round(this.angles[0]) * Math.PI / 180, right = [-Math.sin(azimuth), Math.cos(azimuth), 0];
    return [right, cross(right, this.sight)];
  }

  #move({shiftKey}, rightPixels, downPixels) {
    if (!shiftKey && !this.dragTurns) return this.pan(rightPixels, downPixels);
    const elevation = this.angles[1] + downPixels * DEGREES_PER_PIXEL;
    this.turnTo([(this.angles[0] - rightPixels * DEGREES_PER_PIXEL) % 360,
                 Math.min(Math.max(elevation, -HIGHEST_DEGREES), HIGHEST_DEGREES)]);
  }

  // Menus and the slider have their own use for the arrows, and the browser has one for keys with Ctrl.
  #press(event) {
    const {key, target} = event;
    if (event.ctrlKey || event.metaKey || event.altKey || target.closest('dialog, select')) return;
    if (key in ARROWS && (target === document.body || target.closest('#sky, nav'))) {
      event.preventDefault();
      this.#move(event, ...ARROWS[key].map((sign) => sign * ARROW_PIXELS));
    }
    if ('+=-'.includes(key)) this.zoom(key === '-' ? 1 / ZOOM_STEP : ZOOM_STEP);
  }

  #drag(event) {
    const before = this.#pointers.get(event.pointerId);
    if (!before) return;
    this.#pointers.set(event.pointerId, event);
    const otherFinger = [...this.#pointers.values()].find((pointer) => pointer !== event);
    if (!otherFinger) return this.#move(event, event.clientX - before.clientX, event.clientY - before.clientY);
    const spread = ({clientX, clientY}) => 1 + Math.hypot(clientX - otherFinger.clientX, clientY - otherFinger.clientY);
    this.zoom(spread(event) / spread(before), otherFinger);
  }
}

// Where the picture looks, and the gestures and keys that move it.

// For each line of sight, the axes that the API draws to the right and upward.
const SCREEN_AXES = {x: [1, 2], y: [0, 2], z: [0, 1]};
const ARROWS = {ArrowLeft: [1, 0], ArrowRight: [-1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1]};
const ARROW_PIXELS = 60;
const ZOOM_PER_WHEEL_PIXEL = 0.0015;
export const ZOOM_STEP = 1.5;

export class Camera {
  axis = 'z';
  centre = null;  // Until it has been aimed.
  width = 0;
  isSteered = false;  // By the viewer, since it was aimed.
  #canvas;
  #onMove;
  #pointers = new Map();

  constructor(canvas, onMove) {
    this.#canvas = canvas;
    this.#onMove = onMove;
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
    canvas.addEventListener('keydown', ({key}) => {
      if (key in ARROWS) this.pan(...ARROWS[key].map((sign) => sign * ARROW_PIXELS));
      if ('+=-'.includes(key)) this.zoom(key === '-' ? 1 / ZOOM_STEP : ZOOM_STEP);
    });
  }

  get lengthPerPixel() {
    return this.width / this.#canvas.clientWidth;
  }

  // How far right of the middle of the screen a point is, and how far below, in pixels.
  offsetOf(point) {
    const [right, up] = SCREEN_AXES[this.axis];
    return [point[right] - this.centre[right], this.centre[up] - point[up]].map((way) => way / this.lengthPerPixel);
  }

  pan(rightPixels, downPixels) {
    if (!this.centre) return;
    const [right, up] = SCREEN_AXES[this.axis];
    this.isSteered = true;
    this.centre = [...this.centre];
    this.centre[right] -= rightPixels * this.lengthPerPixel;
    this.centre[up] += downPixels * this.lengthPerPixel;
    this.#onMove();
  }

  // What lies under the pointer stays there.
  zoom(factor, pointer = null) {
    const x = pointer ? pointer.offsetX - this.#canvas.clientWidth / 2 : 0;
    const y = pointer ? pointer.offsetY - this.#canvas.clientHeight / 2 : 0;
    this.width /= factor;
    this.pan(x * (1 - factor), y * (1 - factor));
  }

  #drag(event) {
    const before = this.#pointers.get(event.pointerId);
    if (!before) return;
    this.#pointers.set(event.pointerId, event);
    const otherFinger = [...this.#pointers.values()].find((pointer) => pointer !== event);
    if (!otherFinger) return this.pan(event.clientX - before.clientX, event.clientY - before.clientY);
    const spread = ({clientX, clientY}) => 1 + Math.hypot(clientX - otherFinger.clientX, clientY - otherFinger.clientY);
    this.zoom(spread(event) / spread(before), otherFinger);
  }
}

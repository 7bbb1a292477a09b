// Keeps the camera on a galaxy: through a turn, and with Follow from step to step. Both need look-ups that may be slow.
// One goes on at a time, beside the pictures, and it moves the camera whenever it ends.

import {ApiError} from './api.js';
import {find, setPressed, sleep} from './dom.js';
import {depthOfView, nucleusNear, placeOf} from './nuclei.js';
import {minus, plus, scaled} from './vectors.js';

const PATIENCE_MS = 1000;  // A picture waits this long for a new look-up, so that a quick one causes no jump.
const FAILURE_REST_MS = 1000;

export class Tracker {
  #camera;
  #onChange;
  // {ids, step, place, offset}: a few particles of a nucleus, where it last was, and how far from it a link has put
  // the centre. Any may yet be unknown.
  #followed = null;
  #turnedFrom = null;  // The view before a turn, until the centre has been moved to the depth of what it showed.
  #centreWithDepth = null;  // The result of that, which stays right until the viewer pans.
  #lookUp = null;  // The AbortController of the one under way.
  #isLate = false;  // Whether pictures have gone on without it.
  #complaint = '';  // Why Follow has switched itself off.

  // `onChange` is called when a look-up has ended for which no picture waits.
  constructor(camera, onChange) {
    this.#camera = camera;
    this.#onChange = onChange;
  }

  get isFollowing() {
    return this.#followed !== null;
  }

  // For the caption.
  get remark() {
    return this.#isLate ? 'Looking for the galaxy…' : this.#complaint;
  }

  // For a link.
  get choices() {
    const {centre} = this.#camera, {ids, place, offset} = this.#followed ?? {};
    return {follow: ids, offset: centre && place ? minus(centre, place) : offset};
  }

  // Takes null to stop, {} for the nucleus nearest to the middle, or the {ids, offset} of a link.
  follow(followed) {
    this.#lookUp?.abort();
    this.#lookUp = null;
    this.#isLate = false;
    this.#complaint = '';
    this.#followed = followed;
    setPressed(find('#follow'), followed !== null);
  }

  // For when the camera is aimed anew.
  reset() {
    this.#turnedFrom = null;
    this.follow(null);
  }

  forgetComplaint() {
    this.#complaint = '';
  }

  // A `view` is {centre, width, sight, types}.
  beforeTurn(view) {
    if (view.centre && view.centre !== this.#centreWithDepth && !this.#followed) this.#turnedFrom ??= view;
  }

  // A camera that has aimed itself needs no look-up after a turn, since it can aim again.
  letCameraAim() {
    if (this.#turnedFrom && !this.#camera.isSteered) this.#camera.centre = this.#turnedFrom = null;
  }

  // Begins what look-up the picture of that step needs, and waits a little for it. `apiWith` gives the run's API for an
  // AbortSignal, and `viewNow` the present view.
  async prepare(step, apiWith, viewNow) {
    if (this.#lookUp || !(this.#turnedFrom || (this.#followed && this.#followed.step !== step))) return;
    const lookUp = this.#lookUp = new AbortController();
    const done = this.#locate(apiWith(lookUp.signal), step, viewNow, lookUp.signal).then(() => {
      if (lookUp !== this.#lookUp) return;
      const wasLate = this.#isLate;
      this.#lookUp = null;
      this.#isLate = false;
      if (wasLate) this.#onChange();
    });
    await Promise.race([done, sleep(PATIENCE_MS)]);
    if (lookUp === this.#lookUp) this.#isLate = true;
  }

  async #locate(api, step, viewNow, signal) {
    try {
      if (this.#turnedFrom) await this.#keepInSight(api, step, viewNow(), signal);
      if (this.#followed) await this.#moveWith(api, step, viewNow(), signal);
    } catch (error) {
      if (signal.aborted) return;
      if (!(error instanceof ApiError)) reportError(error);
      if (![400, 413].includes(error.status)) return sleep(FAILURE_REST_MS);  // The next picture tries again.
      this.#turnedFrom = null;
      if (this.#followed) this.#giveUp(`The pool cannot follow this: ${error.message}.`);
    }
  }

  // Nothing has set the centre's depth along the old line of sight, and after a turn that would show.
  async #keepInSight(api, step, {types}, signal) {
    const before = this.#turnedFrom, depth = await depthOfView(api, step, {...before, types});
    signal.throwIfAborted();
    this.#camera.centre = this.#centreWithDepth = plus(this.#camera.centre, scaled(before.sight, depth));
    this.#turnedFrom = null;
  }

  async #moveWith(api, step, view, signal) {
    const camera = this.#camera, followed = this.#followed;
    followed.ids ??= await nucleusNear(api, step, view);
    const place = await placeOf(api, step, followed.ids);
    signal.throwIfAborted();
    if (!place) {
      return this.#giveUp(followed.ids.length ? 'This run lacks the galaxy to follow.' : 'There is no galaxy in view to follow.');
    }
    camera.centre = plus(place, followed.place ? minus(camera.centre, followed.place) : followed.offset ?? [0, 0, 0]);
    camera.isSteered = true;
    Object.assign(followed, {step, place});
  }

  #giveUp(complaint) {
    this.#followed = null;
    this.#complaint = complaint;
    setPressed(find('#follow'), false);
  }
}

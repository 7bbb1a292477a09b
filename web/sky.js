// The picture of the particles, and its controls. A move shifts the last picture at once, and a new one follows.

import {ApiError} from './api.js';
import {Camera, ZOOM_STEP} from './camera.js';
import {element, find, isPressed, pixelsPerRem, setPressed, sleep} from './dom.js';
import {roundLength, simulatedTime, surfaceDensities, whole} from './format.js';
import {PICTURE_TIMEOUT_MS, Photographer} from './photographer.js';
import {Timeline} from './timeline.js';

const TYPE_NAMES = ['Gas', 'Halo', 'Disc', 'Bulge', 'Stars', 'Boundary'];  // GADGET's.
const SETTLE_MS = 100;  // Lets a gesture go on a little before the pool is asked.
const LIVE_REST_MS = 400, PLAY_REST_MS = 60, FAILURE_REST_MS = 1000;
// To say which step is the latest takes a majority of the servers, and in a large pool it changes less often.
const LIVE_REST_MS_PER_SERVER = 10, MAX_LIVE_REST_MS = 3000;
const AIM_EVERY_MS = 5000, OUTGROWN = 1.3;
const LONGEST_RULER_REM = 11;

export class Sky {
  #pool;
  #api;  // About the run that is shown.
  #canvas = find('#sky');
  #camera = new Camera(this.#canvas, () => this.#changed());
  #timeline = new Timeline(() => this.#changed());
  #photographer;
  #run = null;
  #shown = null;  // {view, step, time, array_units, centre, width, layers}
  #aimedAt = 0;
  #liveRestMs = LIVE_REST_MS;
  #dirty = false;
  #wake = () => {};

  constructor(api) {
    this.#pool = api;
    this.#wireControls();
    new ResizeObserver(() => this.#changed()).observe(this.#canvas);
    this.#keepUp();
  }

  update({run, step, kept, servers}) {
    this.#liveRestMs = Math.min(LIVE_REST_MS + LIVE_REST_MS_PER_SERVER * servers.length, MAX_LIVE_REST_MS);
    const shownRun = step === null ? null : run;
    if (shownRun?.id !== this.#run?.id) {
      this.#run = shownRun;
      this.#api = this.#pool.about(shownRun?.id);
      for (const part of ['#moment b', '#moment span']) find(part).textContent = '';
      for (const key of ['#ruler', '#colours']) find(key).hidden = true;
      this.#photographer = new Photographer(this.#api);
      this.#camera.centre = this.#shown = null;
      find('#types').replaceChildren();
      this.#changed();
    }
    this.#timeline.setKept(kept);
  }

  #wireControls() {
    const onClick = (selector, act) => find(selector).addEventListener('click', ({target}) => {
      if (!target.matches('button')) return;
      act(target);
      this.#changed();
    });
    onClick('#zoom-in', () => this.#camera.zoom(ZOOM_STEP));
    onClick('#zoom-out', () => this.#camera.zoom(1 / ZOOM_STEP));
    onClick('#fit', () => (this.#camera.centre = null));
    onClick('#expand', (button) => setPressed(button, document.body.classList.toggle('wide')));
    onClick('#types', (button) => {
      setPressed(button, !isPressed(button) || this.#types().length === 1);
      this.#camera.isSteered = true;  // Types are compared in one frame.
    });
    onClick('#axes', (chosen) => {
      this.#camera.axis = chosen.value;
      for (const button of find('#axes').children) setPressed(button, button === chosen);
    });
  }

  #types() {
    return [...find('#types').children].filter(isPressed).map((button) => Number(button.value));
  }

  #view() {
    const {axis, centre, width} = this.#camera;
    return {axis, centre, width, types: this.#types(), size: [this.#canvas.clientWidth, this.#canvas.clientHeight]};
  }

  #changed() {
    this.#draw();
    this.#dirty = true;
    this.#wake();
  }

  // One picture at a time. Unless someone is waiting for the next, it rests for as long as the last one took.
  async #keepUp() {
    for (;;) {
      const started = performance.now(), run = this.#run;
      this.#dirty = false;
      let restMs = LIVE_REST_MS;
      try {
        if (this.#run && !document.hidden) await this.#refresh();
        restMs = this.#timeline.playing ? PLAY_REST_MS : Math.max(this.#liveRestMs, performance.now() - started);
      } catch (error) {
        if (!(error instanceof ApiError)) reportError(error);
        const shown = this.#shown ? `step ${whole(this.#shown.step)} · ` : '';
        if (run === this.#run) find('#moment span').textContent = `${shown}no new picture: ${error.message}`;
        await sleep(FAILURE_REST_MS);
      }
      if (!this.#dirty) await Promise.race([sleep(restMs), new Promise((resolve) => (this.#wake = resolve))]);
      if (this.#dirty) await sleep(SETTLE_MS);
    }
  }

  async #refresh() {
    const run = this.#run, wanted = this.#timeline.step;
    const {step, time, array_units = run.units} =
        wanted === this.#shown?.step ? this.#shown : await this.#api.json(`steps/${wanted}`);
    if (run !== this.#run) return;
    if (this.#types().length === 0) await this.#listTypes(step);
    if (run === this.#run && !this.#camera.centre) await this.#aim(step);
    if (run !== this.#run || !this.#camera.centre) return;

    const view = this.#view(), isNewer = step > this.#shown?.step;
    if (step !== this.#shown?.step || JSON.stringify(view) !== JSON.stringify(this.#shown.view)) {
      const picture = await this.#photographer.take(step, view);
      if (run !== this.#run) return;
      for (const layer of this.#shown?.layers ?? []) layer.bitmap.close();
      this.#shown = {view, step, time, array_units, ...picture};
      this.#draw();
    }
    this.#caption();
    if (this.#timeline.playing && this.#timeline.step === wanted) this.#timeline.advance();
    // After the picture, which need not wait for it.
    if (isNewer && !this.#camera.isSteered && performance.now() > this.#aimedAt + AIM_EVERY_MS) await this.#aim(step);
  }

  // Left alone, the camera backs away when the particles spread. The oldest kept step has a say too, or a page opened
  // as two galaxies pass would show only their cores.
  async #aim(step) {
    const camera = this.#camera, run = this.#run;
    const aim = await this.#photographer.aim([step, ...this.#timeline.kept.slice(0, 1)], this.#view());
    if (run !== this.#run) return;
    this.#aimedAt = performance.now();
    const isOutgrown = !camera.isSteered && aim.width > OUTGROWN * camera.width;
    if (!camera.centre || isOutgrown) Object.assign(camera, aim, {isSteered: false});
  }

  async #listTypes(step) {
    const run = this.#run;
    const counts = (await this.#api.json(`steps/${step}/sums`, {}, PICTURE_TIMEOUT_MS)).type_counts;
    if (run !== this.#run) return;
    find('#types').replaceChildren(...TYPE_NAMES.flatMap((name, type) => {
      const button = element('button', {value: type, title: `Type ${type}: ${whole(counts[type])} particles`}, name);
      setPressed(button, true);
      return counts[type] > 0 ? [button] : [];
    }));
  }

  #draw() {
    const {clientWidth, clientHeight} = this.#canvas, context = this.#canvas.getContext('2d');
    if (this.#shown && (!this.#camera.centre || this.#shown.view.axis !== this.#camera.axis)) return;
    Object.assign(this.#canvas, {width: clientWidth * devicePixelRatio, height: clientHeight * devicePixelRatio});
    if (!this.#shown) return;

    const {centre, layers} = this.#shown, [x, y] = this.#camera.offsetOf(centre);
    const width = this.#shown.width / this.#camera.lengthPerPixel;
    context.scale(devicePixelRatio, devicePixelRatio);
    context.globalCompositeOperation = 'screen';
    for (const {bitmap} of layers) {
      const height = width * bitmap.height / bitmap.width;
      context.drawImage(bitmap, x + (clientWidth - width) / 2, y + (clientHeight - height) / 2, width, height);
    }
    const ruler = roundLength(LONGEST_RULER_REM * pixelsPerRem() * this.#camera.lengthPerPixel,
                              this.#shown.array_units);
    showKey('#ruler', ruler.text, {width: `${ruler.length / this.#camera.lengthPerPixel}px`});
  }

  #caption() {
    const {step, time, layers} = this.#shown, [{look, white}] = layers, {units} = this.#run;
    const sample = Math.min(...layers.map((layer) => layer.sample));
    find('#moment b').textContent = simulatedTime(time, units);
    find('#moment span').textContent = `step ${whole(step)}${sample < 1 ? ` · 1 particle in ${1 / sample}` : ''}`;
    const colours = look.colours.map((colour) => `rgb(${colour})`);
    showKey('#colours', surfaceDensities(white / 10 ** look.decades, white, this.#shown.array_units),
            {background: `linear-gradient(to right, ${colours})`});
  }
}

function showKey(selector, text, style) {
  find(selector).hidden = false;
  find(`${selector} span`).textContent = text;
  Object.assign(find(`${selector} i`).style, style);
}

// The picture of the particles, and its controls. A move shifts the last picture at once, and a new one follows.

import {ApiError} from './api.js';
import {ANGLES_OF, Camera, ZOOM_STEP} from './camera.js';
import {element, find, isPressed, pixelsPerRem, setPressed, sleep} from './dom.js';
import {roundLength, simulatedTime, surfaceDensities, velocities, whole} from './format.js';
import {Photographer, lightOf} from './photographer.js';
import {doubtsOf} from './summary.js';
import {Timeline} from './timeline.js';
import {Tracker} from './tracker.js';

const TYPE_NAMES = ['Gas', 'Halo', 'Disc', 'Bulge', 'Stars', 'Black holes'];  // GADGET's.
const SETTLE_MS = 100;  // Lets a gesture go on a little before the pool is asked.
const LIVE_REST_MS = 400, PLAY_REST_MS = 60, FAILURE_REST_MS = 1000;
// To say which step is the latest takes a majority of the servers, and in a large pool it changes less often.
const LIVE_REST_MS_PER_SERVER = 10, MAX_LIVE_REST_MS = 3000;
const AIM_EVERY_MS = 5000, OUTGROWN = 1.3;
const LONGEST_RULER_REM = 11;
const WIDEST_IN_FITS = 200;

export class Sky {
  #pool;
  #api;  // About the run that is shown.
  #canvas = find('#sky');
  #camera = new Camera(this.#canvas, () => this.#moved(), () => this.#tracker.beforeTurn(this.#viewOfLight()));
  #tracker = new Tracker(this.#camera, () => this.#changed());
  #timeline = new Timeline(() => this.#chooseStep(), () => this.#shown?.step);
  #photographer;
  #run = null;
  #latest = 'latest';  // What Live shows. A branch that has yet to begin has only its parent's steps.
  #shown = null;  // {view, step, time, array_units, standing, centre, width, layers}
  #linked = null;  // The choices of a link, until the status of its run arrives.
  #doubts = '';  // Those of the run, as the last status had them.
  #missedStep = null;  // {asked, shown}, if a step that was asked for could not be had.
  #widthOfAll = 0;  // The widest view that has framed the particles.
  #firstTypes;  // Those to show once the run's types are known, or undefined for all.
  #aimedAt = 0;
  #liveRestMs = LIVE_REST_MS;
  #dirty = false;
  #wake = () => {};
  #onTie;

  // `onTie` is called when the viewer or a link has chosen something that makes sense only in the run on show.
  constructor(api, onTie) {
    this.#pool = api;
    this.#onTie = onTie;
    this.#wireControls();
    new ResizeObserver(() => this.#changed()).observe(this.#canvas);
    this.#keepUp();
  }

  update({run, step, kept, servers}) {
    this.#liveRestMs = Math.min(LIVE_REST_MS + LIVE_REST_MS_PER_SERVER * servers.length, MAX_LIVE_REST_MS);
    this.#latest = step === null ? kept.at(-1) : 'latest';
    const shownRun = this.#latest === undefined ? null : run;
    if (shownRun?.id !== this.#run?.id || (this.#linked && shownRun)) {
      this.#run = shownRun;
      this.#api = this.#pool.about(shownRun?.id);
      this.#dropPicture();
      this.#missedStep = null;
      this.#widthOfAll = 0;
      this.#photographer = new Photographer(this.#api);
      this.#camera.centre = null;
      this.#camera.isSteered = false;
      this.#takeChoices(shownRun ? this.#linked : null);
      if (shownRun) this.#linked = null;
      find('#types').replaceChildren();
      this.#changed();
      this.#reportTie();
    }
    this.#doubts = String(doubtsOf(shownRun));
    this.#timeline.setKept(kept);
  }

  // The ID of the run on show if a step, a place or a galaxy of it has been chosen, and otherwise nothing.
  get tiedRunId() {
    const isTied = this.#timeline.step !== 'latest' || this.#camera.isSteered || this.#tracker.isFollowing;
    return (isTied && !this.#linked && this.#run?.id) || '';
  }

  #reportTie() {
    if (this.tiedRunId) this.#onTie(this.tiedRunId);
  }

  #dropPicture() {
    for (const layer of this.#shown?.layers ?? []) layer.bitmap.close();
    this.#shown = null;
    for (const part of ['#moment b', '#moment span', '#moment em']) find(part).textContent = '';
    for (const key of ['#ruler', '#colours']) find(key).hidden = true;
    this.#draw();
  }

  // Shows what `choices` gave, from the next update on.
  open(choices) {
    this.#linked = choices;
  }

  // What the viewer has chosen. With `fixesCamera`, that includes a camera which has aimed itself.
  choices(fixesCamera = false) {
    if (this.#linked) return this.#linked;
    const {angles, axis, centre, width, isSteered} = this.#camera, step = this.#timeline.stepOnShow;
    const buttons = [...find('#types').children];
    return {
      step: step === 'latest' ? null : step,
      angles: axis === 'z' ? null : angles.map(Math.round),
      ...(centre && (isSteered || fixesCamera) ? {centre, width} : {}),
      types: buttons.length === 0 ? this.#firstTypes : buttons.every(isPressed) ? null : this.#types(),
      velocity: isPressed(find('#velocity')) ? 1 : null,
      ...this.#tracker.choices,
      wide: isPressed(find('#expand')) ? 1 : null,
    };
  }

  // Without a link, another run keeps only the line of sight and the kind of map.
  #takeChoices(linked) {
    const {step = 'latest', angles = ANGLES_OF.z, centre, width, types, velocity, follow, offset, wide} = linked ?? {};
    Object.assign(this.#timeline, {step, playing: false});
    this.#firstTypes = types;
    this.#tracker.reset();
    if (follow) this.#tracker.follow({ids: follow, offset});
    if (!linked) return;
    this.#camera.angles = angles;
    if (centre && width) this.#pointCamera({centre, width}, true);
    setPressed(find('#velocity'), Boolean(velocity));
    setWide(Boolean(wide));
  }

  #pointCamera({centre, width}, isSteered) {
    Object.assign(this.#camera, {centre, width, isSteered});
    this.#limitZoom();
  }

  #limitZoom() {
    const widest = WIDEST_IN_FITS * Math.max(this.#camera.width, this.#widthOfAll);
    this.#camera.widths = [Math.min(...this.#run.softening.filter((length) => length > 0)), widest];
  }

  #chooseStep() {
    this.#missedStep = null;
    this.#moved();
  }

  // For all that the viewer does.
  #moved() {
    this.#tracker.forgetComplaint();
    this.#reportTie();
    this.#changed();
  }

  #wireControls() {
    const onClick = (selector, act) => find(selector).addEventListener('click', ({target}) => {
      if (!target.matches('button')) return;
      act(target);
      this.#moved();
    });
    onClick('#zoom-in', () => this.#camera.zoom(ZOOM_STEP));
    onClick('#zoom-out', () => this.#camera.zoom(1 / ZOOM_STEP));
    onClick('#fit', () => {
      this.#camera.centre = null;
      this.#tracker.reset();
    });
    onClick('#turn', (button) => setPressed(button, (this.#camera.dragTurns = !isPressed(button))));
    onClick('#velocity', (button) => setPressed(button, !isPressed(button)));
    onClick('#follow', () => this.#tracker.follow(this.#tracker.isFollowing ? null : {}));
    onClick('#expand', (button) => setWide(!isPressed(button)));
    onClick('#types', (button) => {
      setPressed(button, !isPressed(button) || this.#types().length === 1);
      this.#camera.isSteered = true;  // Types are compared in one frame.
    });
    onClick('#axes', (button) => this.#camera.turnTo(ANGLES_OF[button.value]));
  }

  #types() {
    return [...find('#types').children].filter(isPressed).map((button) => Number(button.value));
  }

  #view() {
    const {axis, centre, width} = this.#camera;
    const size = [this.#canvas.clientWidth, this.#canvas.clientHeight];
    const showsVelocity = isPressed(find('#velocity'));
    return {axis, centre, width, size, types: this.#types(), showsVelocity, isMovie: this.#timeline.playing};
  }

  #viewOfLight() {
    const {centre, width, sight} = this.#camera;
    return {centre, width, sight, types: lightOf(this.#types())};
  }

  #changed() {
    for (const button of find('#axes').children) setPressed(button, button.value === this.#camera.axis);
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
        if (this.#shown && kindOf(this.#shown.view) !== kindOf(this.#view())) this.#dropPicture();
        const shown = this.#shown ? `step ${whole(this.#shown.step)} · ` : '';
        // The reason changes from one server to the next, so it is only the caption's tip.
        const caption = {textContent: `${shown}no new picture`, title: error.message};
        if (run === this.#run) Object.assign(find('#moment span'), caption);
        const asked = this.#timeline.step;
        if (run === this.#run && [404, 410].includes(error.status)) this.#passOverStep();
        if (asked === this.#timeline.step) await sleep(FAILURE_REST_MS);
        else this.#dirty = true;
      }
      if (!this.#dirty) await Promise.race([sleep(restMs), new Promise((resolve) => (this.#wake = resolve))]);
      if (this.#dirty) await sleep(SETTLE_MS);
    }
  }

  #passOverStep() {
    const {step: asked, playing} = this.#timeline;
    this.#timeline.advance();
    if (asked !== 'latest' && !playing) this.#missedStep = {asked, shown: this.#timeline.step};
  }

  async #refresh() {
    const photographer = this.#photographer, wanted = this.#timeline.step, {units} = this.#run;
    const isStale = () => photographer !== this.#photographer || wanted !== this.#timeline.step;
    const doubts = this.#doubts, isKnown = wanted === this.#shown?.step && doubts === this.#shown.doubts;
    const {step, time, standing, array_units = units} =
        isKnown ? this.#shown : await this.#api.json(`steps/${wanted === 'latest' ? this.#latest : wanted}`);
    if (!isStale() && this.#types().length === 0) await this.#listTypes(step);
    this.#tracker.letCameraAim();
    if (!isStale() && !this.#camera.centre) await this.#aim(step);
    if (!isStale() && this.#camera.centre) {
      await this.#tracker.prepare(step, (signal) => this.#pool.about(this.#run.id, signal), () => this.#viewOfLight());
    }
    if (isStale() || !this.#camera.centre) return;

    const view = this.#view(), isNewer = step > this.#shown?.step, {playing} = this.#timeline;
    if (step !== this.#shown?.step || JSON.stringify(view) !== JSON.stringify(this.#shown.view)) {
      const picture = await photographer.take(step, {...view, screen: this.#camera.screen});
      if (photographer !== this.#photographer || (playing && isStale())) return;
      for (const layer of this.#shown?.layers ?? []) layer.bitmap.close();
      this.#shown = {view, step, time, array_units, ...picture};
      this.#draw(true);
    }
    Object.assign(this.#shown, {standing, doubts});
    this.#caption();
    if (this.#timeline.playing && this.#timeline.step === wanted) this.#timeline.advance();
    // After the picture, which need not wait for it.
    const mayOutgrow = isNewer && !this.#camera.isSteered && performance.now() > this.#aimedAt + AIM_EVERY_MS;
    const isAtWidest = this.#camera.width >= this.#camera.widths[1];
    if (mayOutgrow || (isAtWidest && this.#widthOfAll === 0)) await this.#aim(step);
  }

  // Left alone, the camera backs away when the particles spread. The oldest kept step has a say too, or a page opened
  // as two galaxies pass would show only their cores.
  async #aim(step) {
    const camera = this.#camera, run = this.#run;
    const aim = await this.#photographer.aim([step, ...this.#timeline.kept.slice(0, 1)], this.#view());
    if (run !== this.#run) return;
    this.#aimedAt = performance.now();
    const isOutgrown = !camera.isSteered && aim.width > OUTGROWN * camera.width;
    const isFirst = this.#widthOfAll === 0;
    this.#widthOfAll = Math.max(this.#widthOfAll, aim.width);
    if (!camera.centre || isOutgrown) this.#pointCamera(aim, false);
    else if (isFirst) this.#limitZoom();
  }

  async #listTypes(step) {
    const run = this.#run;
    const counts = (await this.#api.json(`steps/${step}/sums`)).type_counts;
    if (run !== this.#run) return;
    const chosen = (this.#firstTypes ?? []).filter((type) => counts[type] > 0);
    find('#types').replaceChildren(...TYPE_NAMES.flatMap((name, type) => {
      const button = element('button', {value: type, title: `Type ${type}: ${whole(counts[type])} particles`}, name);
      setPressed(button, chosen.length === 0 || chosen.includes(type));
      return counts[type] > 0 ? [button] : [];
    }));
  }

  // A picture cannot be turned, so during a turn only a new one is drawn.
  #draw(isNew = false) {
    const {clientWidth, clientHeight} = this.#canvas, context = this.#canvas.getContext('2d');
    if (this.#shown && (!this.#camera.centre || (!isNew && this.#shown.view.axis !== this.#camera.axis))) return;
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
    const {step, time, layers, array_units, standing, view} = this.#shown, {units} = this.#run;
    const [{look, white, limit, isEmpty}] = layers, missed = this.#missedStep;
    const sample = Math.min(...layers.map((layer) => layer.sample));
    find('#moment b').textContent = simulatedTime(time, units);
    find('#moment span').textContent = `step ${whole(step)}${sample < 1 ? ` · 1 particle in ${1 / sample}` : ''}`;
    find('#moment span').title = '';
    find('#moment em').textContent = [
      standing && `This step is not sound: ${standing.replace('_', ' ')}.`,
      missed?.shown === this.#timeline.step && `Step ${whole(missed.asked)} is not kept.`,
      this.#timeline.step === 'latest' && this.#latest === step && 'The branch has not begun, so this is an earlier step.',
      this.#tracker.remark,
    ].filter(Boolean).join(' ');
    const colours = look.colours.map((colour) => `rgb(${colour})`);
    const range = white ? surfaceDensities(white / 10 ** look.decades, white, array_units) : velocities(limit, array_units);
    const leavesOutHalo = view.showsVelocity && lightOf(view.types).length < view.types.length;
    const background = `linear-gradient(to right, ${colours})`;
    showKey('#colours', leavesOutHalo ? `${range}, without the halo` : range, {background});
    find('#colours').hidden = isEmpty;
  }
}

// What the buttons say of a picture. Its place and its width are shown by moving and scaling it.
const kindOf = ({axis, types, showsVelocity}) => JSON.stringify([axis, types, showsVelocity]);

function setWide(isWide) {
  setPressed(find('#expand'), document.body.classList.toggle('wide', isWide));
}

function showKey(selector, text, style) {
  find(selector).hidden = false;
  find(`${selector} span`).textContent = text;
  Object.assign(find(`${selector} i`).style, style);
}

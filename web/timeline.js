// Which step the picture shows: the slider over the kept steps, whose far end is the live one.

import {find, setPressed} from './dom.js';

export class Timeline {
  step = 'latest';
  playing = false;
  kept = [];
  #slider = find('#slider');
  #shownStep;

  // `shownStep` gives the step that the picture has now. While playing, `step` is ahead of that.
  constructor(onChange, shownStep) {
    this.#shownStep = shownStep;
    const choose = (step, playing) => {
      Object.assign(this, {step, playing});
      this.#show();
      onChange();
    };
    this.#slider.addEventListener('input', () => choose(this.kept[this.#slider.valueAsNumber] ?? 'latest', false));
    find('#live').addEventListener('click', () => choose('latest', false));
    find('#play').addEventListener('click', () => {
      if (this.playing) choose(this.stepOnShow, false);
      else choose(this.step === 'latest' ? this.kept[0] : this.step, true);
    });
  }

  get stepOnShow() {
    return this.playing && this.kept.includes(this.#shownStep()) ? this.#shownStep() : this.step;
  }

  setKept(kept) {
    this.kept = kept;
    this.#show();
  }

  // To the next kept step. Playing ends in the present.
  advance() {
    if (this.step !== 'latest') this.step = this.kept.find((step) => step > this.step) ?? 'latest';
    this.playing &&= this.step !== 'latest';
    this.#show();
  }

  #show() {
    const live = this.step === 'latest';
    this.#slider.max = this.kept.length;
    this.#slider.value = live ? this.kept.length : this.kept.findLastIndex((step) => step <= this.step);
    this.#slider.disabled = find('#play').disabled = this.kept.length === 0;
    this.#slider.title = this.kept.length ? '' : 'This run keeps no steps: see --keep-every';
    setPressed(find('#live'), live);
    setPressed(find('#play'), this.playing);
  }
}

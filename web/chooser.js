// Which run the page shows. It follows the pool's default run until the viewer chooses one, or a view of one.

import {element, find} from './dom.js';

export class RunChooser {
  chosenId = '';
  #select = find('#runs');
  #listed = '';
  #runs = [];

  constructor(onChange) {
    this.#select.addEventListener('change', () => {
      this.chosenId = this.#select.value;
      onChange();
    });
  }

  // The empty ID stands for the default run.
  choose(id) {
    this.chosenId = this.#select.value = id;
  }

  // For while no server answers for the pool.
  forgetStages() {
    this.update(this.#runs.map(({id, name}) => ({id, name})));
  }

  // The options are replaced only when they change, as that closes an open menu.
  update(runs) {
    this.#runs = runs;
    const options = [['', 'Newest run'], ...runs.map(({id, name, stage}) => [id, stage ? `${name} (${stage})` : name])];
    this.#select.hidden = runs.length < 2;
    if (JSON.stringify(options) === this.#listed) return;
    this.#listed = JSON.stringify(options);
    this.#select.replaceChildren(...options.map(([value, text]) => element('option', {value}, text)));
    this.#select.value = this.chosenId;
  }
}

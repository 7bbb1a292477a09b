// Which run the page shows. It follows the pool's default run until the viewer chooses one.

import {element, find} from './dom.js';

export class RunChooser {
  chosenId = '';
  #select = find('#runs');
  #listed = '';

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

  // The options are replaced only when they change, as that closes an open menu.
  update(runs) {
    const options = [['', 'Newest run'], ...runs.map(({id, name, stage}) => [id, `${name} (${stage})`])];
    this.#select.hidden = runs.length < 2;
    if (JSON.stringify(options) === this.#listed) return;
    this.#listed = JSON.stringify(options);
    this.#select.replaceChildren(...options.map(([value, text]) => element('option', {value}, text)));
    this.#select.value = this.chosenId;
  }
}

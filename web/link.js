// The run and the view as the fragment of a URL, such as #run=…&step=40&angles=30,20&centre=1,2,3&width=50.

import {find} from './dom.js';

// A fragment may have been cut short or edited, so whatever is malformed is left out.
export function readLink() {
  const fields = new URLSearchParams(location.hash.slice(1).replaceAll('+', '%2B'));  // As in 1e+22.
  const numbers = (name, count) => {
    const values = (fields.get(name) || 'none').split(',').map(Number);
    return values.every(Number.isFinite) && values.length === (count ?? values.length) ? values : undefined;
  };
  const flag = (name) => (['', '0', 'false'].includes(fields.get(name) ?? '') ? undefined : 1);
  const [step] = numbers('step', 1) ?? [], [width] = numbers('width', 1) ?? [], angles = numbers('angles', 2);
  return {
    run: /^[\w.-]+$/.exec(fields.get('run') ?? '')?.[0] ?? '',
    step: Number.isSafeInteger(step) && step >= 0 ? step : undefined,
    angles: Math.abs(angles?.[1]) <= 89 ? angles : undefined,
    centre: numbers('centre', 3),
    width: width > 0 ? width : undefined,
    types: numbers('types'),
    velocity: flag('velocity'),
    follow: /^\d+(,\d+)*$/.exec(fields.get('follow') ?? '')?.[0].split(','),
    offset: numbers('offset', 3),
    wide: flag('wide'),
  };
}

function urlOf(choices, page = location.origin + location.pathname) {
  const fields = Object.entries(choices).filter(([, value]) => String(value ?? '') !== '');
  const fragment = fields.map(([name, value]) => `${name}=${value}`).join('&');
  return page + (fragment && `#${fragment}`);
}

// So that a reload keeps the view.
export function showInAddressBar(choices) {
  if (urlOf(choices) !== location.href) history.replaceState(null, '', urlOf(choices));
}

// The dialog that offers a link. The link names a server that answers, which the page's own may no longer do.
export class LinkDialog {
  #dialog = find('#link');
  #field = find('#link input');
  #api;
  #base = new URL('.', location).href.slice(0, -1);
  #choices = {};

  constructor(api) {
    this.#api = api;
    find('#link-close').addEventListener('click', () => this.#dialog.close());
    this.#dialog.addEventListener('submit', (event) => {
      event.preventDefault();
      this.#copy();
    });
  }

  offer(choices) {
    this.#choices = choices;
    this.#base = this.#api.liveBase ?? this.#base;
    this.#dialog.showModal();
    this.#fill();
  }

  // For whenever the page may have found a server dead.
  update() {
    if (!this.#dialog.open || this.#api.isLive(this.#base) || !this.#api.liveBase) return;
    this.#base = this.#api.liveBase;
    this.#fill();
  }

  #fill() {
    this.#field.value = urlOf(this.#choices, `${this.#base}/`);
    this.#field.select();
    find('#link-result').textContent = this.#api.isLive(this.#base) ? '' : 'This link’s server does not answer now.';
  }

  async #copy() {
    try {
      await navigator.clipboard.writeText(this.#field.value);
      find('#link-result').textContent = 'Copied.';
    } catch {
      this.#field.select();
      find('#link-result').textContent = 'The browser does not let this page copy. The link is selected, so copy it by hand.';
    }
  }
}

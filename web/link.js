// The run and the view as the fragment of a URL, such as #run=…&step=40&angles=30,20&centre=1,2,3&width=50.

// A fragment may have been cut short or edited, so whatever is malformed is left out.
export function readLink() {
  const fields = new URLSearchParams(location.hash.slice(1).replaceAll('+', '%2B'));  // As in 1e+22.
  const numbers = (name, count) => {
    const values = (fields.get(name) || 'none').split(',').map(Number);
    return values.every(Number.isFinite) && values.length === (count ?? values.length) ? values : undefined;
  };
  const [step] = numbers('step', 1) ?? [], [width] = numbers('width', 1) ?? [], angles = numbers('angles', 2);
  return {
    run: /^[\w.-]+$/.exec(fields.get('run') ?? '')?.[0] ?? '',
    step: Number.isSafeInteger(step) && step >= 0 ? step : undefined,
    angles: Math.abs(angles?.[1]) <= 89 ? angles : undefined,
    centre: numbers('centre', 3),
    width: width > 0 ? width : undefined,
    types: numbers('types'),
    velocity: fields.get('velocity'),
    follow: /^\d+(,\d+)*$/.exec(fields.get('follow') ?? '')?.[0].split(','),
    offset: numbers('offset', 3),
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

// `base` is the URL of a server that answers, which the page's own may no longer do.
export function offerLink(base, choices) {
  const dialog = document.querySelector('#link'), field = dialog.querySelector('input');
  field.value = urlOf(choices, `${base}/`);
  dialog.onsubmit = () => navigator.clipboard?.writeText(field.value).catch(() => {});  // It can be copied by hand too.
  dialog.showModal();
  field.select();
}

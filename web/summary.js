// The run in a few words and figures, and what is wrong if anything is.

import {element, find} from './dom.js';
import {inWords, listed, whole} from './format.js';
import {isUp} from './pool.js';

const MAX_AWAITED_NAMES = 8;
const STANDINGS = ['wrong', 'false_energies', 'in_doubt', 'unconfirmed'];

// A sentence for each range of the run's steps that is not sound.
export const doubtsOf = (run) => STANDINGS.flatMap((standing) => run?.[standing]?.why ?? []);

function stateOf({run, step, waiting}) {
  if (run?.state === 'failed') return 'failed';
  if (run?.stage === 'queued') return 'queued';
  if (run && run.last_step !== null && step !== null && step >= run.last_step) return 'finished';
  if (waiting) return 'waiting';
  return run?.state ?? 'idle';
}

function showState(state, headline = '', ...lines) {
  Object.assign(find('#state'), {textContent: state, className: `pill ${state}`});
  find('#notice').hidden = !headline;
  find('#notice strong').textContent = headline;
  find('#notice p').textContent = lines.filter(Boolean).join('\n');
}

function noticeFor(state, {run, waiting, waiting_for: awaited}) {
  if (state === 'failed') return ['The run has failed', run.failure];
  if (state === 'idle') return ['The pool has no run yet', 'An operator can start one with “driftwell submit”.'];
  if (state === 'queued') return ['The run is queued', waiting];
  if (!waiting) return [];
  const headline = state === 'finished' ? 'The pool is waiting' : 'The run is waiting';
  return [headline, waiting, awaited.length && `It waits for ${listed(awaited, MAX_AWAITED_NAMES)}.`];
}

// `goneRun` has the `name` of a run that has gone from under the viewer, and a `text` that says so.
export function showSummary(status, goneRun) {
  const {run, step, n, steps_per_hour: pace, servers, alerts} = status, state = stateOf(status);
  const notice = noticeFor(state, status);
  const shown = run && run.name === goneRun?.name ? 'a new run of the same name' : `the newest run, “${run?.name}”`;
  const instead = run ? [`The page shows ${shown}.`, ...notice] : ['The pool has no run now.'];
  showState(state, ...(goneRun ? [goneRun.text, ...instead, 'Click here to close this.'] : notice));
  find('#doubts').hidden = doubtsOf(run).length === 0;
  find('#doubts').textContent = doubtsOf(run).join('\n');
  find('#stale').hidden = true;
  find('#stale time').textContent = new Date().toLocaleString();
  const origin = run?.parent && `from step ${whole(run.parent.step)} of ${run.parent.name}`;
  find('#title').textContent = find('#title').title = [run?.name, run?.model, origin].filter(Boolean).join(' · ');
  find('#step').textContent = step === null ? '–' : whole(step);
  find('#step-of').textContent = run?.last_step ? `of ${whole(run.last_step)} steps` : 'committed step';
  find('#pace').textContent = pace && ['running', 'finished'].includes(state) ? whole(pace) : '–';
  find('#particles').textContent = n === null ? '–' : inWords(n);
  const isKnown = servers.some((server) => server.state !== 'unknown');  // Only a leader knows.
  find('#servers').textContent = `${isKnown ? whole(servers.filter(isUp).length) : '?'} / ${whole(servers.length)}`;
  find('#alerts').hidden = alerts.length === 0;
  find('#alerts ul').replaceChildren(...[...alerts].reverse().map((alert) => element('li', {}, alert)));
}

export function clearSummary() {
  find('#title').textContent = '';
  find('#doubts').hidden = true;
  for (const figure of ['#step', '#pace', '#particles']) find(figure).textContent = '–';
}

// `refusal` is the ApiError with which a server answers, if one does. With `hasHope`, another may yet answer.
export function showOffline(refusal, hasHope) {
  find('#stale').hidden = !find('#stale time').textContent;
  for (const figure of ['#pace', '#servers']) find(figure).textContent = '–';
  if (refusal) showState('offline', 'The pool cannot answer yet', refusal.message);
  else if (hasHope) showState('offline', 'Some servers do not answer', 'The page is trying the others.');
  else showState('offline', 'No server answers', 'The run may have ended. The page keeps trying.',
                 location.protocol === 'https:' && 'If the server has a new certificate, reload the page to accept it.');
}

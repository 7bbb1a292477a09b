// The live page: polls the pool, and hands what it says to the panels.

import {Api, ApiError} from './api.js';
import {showHistory, showPhases} from './charts.js';
import {RunChooser} from './chooser.js';
import {find, sleep} from './dom.js';
import {offerLink, readLink, showInAddressBar} from './link.js';
import {PoolPanel} from './pool.js';
import {Sky} from './sky.js';
import {showOffline, showSummary} from './summary.js';

const STATUS_REST_MS = 700, REST_MS_PER_SERVER = 2;  // A large pool's status is large.
const RETRY_MS = 300;
const HISTORY_REST_MS = 2500, HISTORY_POINTS = 240;
const RUNS_REST_MS = 2000;
const OFFLINE_AFTER_FAILURES = 5;
const DELETION_SHOWS_MS = 8000;

const api = new Api(), sky = new Sky(api), pool = new PoolPanel();
const chooser = new RunChooser(() => wake());
let status = null, commits = [], plotted = '', wake = () => {};
let deletedAt = -Infinity;  // When the chosen run was found to be gone.

function askForToken(complaint) {
  const door = find('#door');
  find('#door-error').textContent = complaint;
  find('#door input').value = '';
  door.showModal();
  return new Promise((resolve) => door.addEventListener('close', resolve, {once: true}));
}

// `what` names the run and the step for which the commits were fetched.
function plot(fetched, what) {
  commits = fetched.filter((commit) => 'energy' in commit);  // A branch's first step may have none.
  plotted = what;
  showHistory(commits, status?.run?.units);
}

function show(news) {
  api.learn(news.servers.map((server) => server.url));
  // A server that is cut off goes on answering, from the past. Another may know better.
  const isBehind = news.run && news.run.id === status?.run?.id && news.step < status.step;
  if (isBehind || (news.waiting && news.run?.stage !== 'queued')) api.moveOn();
  if (isBehind && !news.waiting) return;
  if (news.run?.id !== status?.run?.id) plot([], '');
  status = isBehind ? {...news, step: status.step} : news;
  showSummary(status, performance.now() < deletedAt + DELETION_SHOWS_MS ? 'The chosen run has been deleted' : '');
  showPhases(status);
  pool.update(status);
  sky.update(status);
  showInAddressBar({run: chooser.chosenId, ...sky.choices()});
}

function openLink() {
  api.takeTokenFromLink();
  const {run, ...view} = readLink();
  chooser.choose(run);
  sky.open(view);
  wake();
}

function leaveDeletedRun() {
  deletedAt = performance.now();
  chooser.choose('');
  sky.open({});
}

function goOffline(error) {
  showOffline(error);
  pool.clear();
}

async function followStatus() {
  for (let failures = 0, refusal = null; ;) {
    try {
      const {chosenId} = chooser, news = await api.about(chosenId).json('status');
      if (chosenId !== chooser.chosenId) continue;
      show(news);
      failures = 0;
      refusal = null;
    } catch (error) {
      // A refusal says what the pool waits for, so it stays on show while the other servers are tried.
      if (error.status >= 500) refusal = {error, until: failures + OFFLINE_AFTER_FAILURES + 2 * (status?.servers.length ?? 0)};
      if (!(error instanceof ApiError)) reportError(error);
      else if (error.status === 401) await askForToken(api.token ? 'That token is wrong, or has been revoked.' : '');
      else if (error.status === 404 && chooser.chosenId) leaveDeletedRun();
      else if (++failures >= OFFLINE_AFTER_FAILURES) goOffline(failures < refusal?.until ? refusal.error : error);
    }
    const isRetry = failures > 0 && failures < OFFLINE_AFTER_FAILURES;
    const restMs = isRetry ? RETRY_MS : STATUS_REST_MS + REST_MS_PER_SERVER * (status?.servers.length ?? 0);
    await Promise.race([sleep(restMs), new Promise((resolve) => (wake = resolve))]);
  }
}

async function followRuns() {
  for (;;) {
    try {
      if (status && !document.hidden) chooser.update((await api.json('runs')).runs);
    } catch (error) {
      if (!(error instanceof ApiError)) reportError(error);
    }
    await sleep(status ? RUNS_REST_MS : RETRY_MS);
  }
}

async function followHistory() {
  const plotAgain = () => plot(commits, plotted);
  new ResizeObserver(plotAgain).observe(find('.pair'));
  find('#quantity').addEventListener('change', plotAgain);
  for (;;) {
    const wanted = status?.run ? `${status.run.id} ${status.step}` : plotted;
    if (wanted === plotted || document.hidden) {
      await sleep(RETRY_MS);
      continue;
    }
    try {
      const {id} = status.run;
      const history = await api.about(id).json('history', {from: 1, points: HISTORY_POINTS});
      if (id !== status.run?.id) continue;
      plot(history.commits, wanted);
    } catch (error) {
      if (!(error instanceof ApiError)) reportError(error);
    }
    await sleep(HISTORY_REST_MS);
  }
}

find('#door form').addEventListener('submit', () => (api.token = find('#door input').value));
addEventListener('hashchange', () => {
  openLink();
  find('#door').close();
});
find('#share').addEventListener('click', () => offerLink({run: status?.run?.id, ...sky.choices(true)}));
openLink();
followStatus();
followRuns();
followHistory();

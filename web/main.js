// The live page: polls the pool, and hands what it says to the panels.

import {Api, ApiError} from './api.js';
import {showHistory, showPhases} from './charts.js';
import {RunChooser} from './chooser.js';
import {find, sleep} from './dom.js';
import {LinkDialog, readLink, showInAddressBar} from './link.js';
import {PoolPanel} from './pool.js';
import {Sky} from './sky.js';
import {clearSummary, showOffline, showSummary} from './summary.js';

const STATUS_REST_MS = 700, REST_MS_PER_SERVER = 2;  // A large pool's status is large.
const RETRY_MS = 300;
const SIGN_OF_LIFE = {timeoutMs: 4000};  // For the status, by which a hung server is found out.
const HISTORY_REST_MS = 2500, HISTORY_POINTS = 240;
const RUNS_REST_MS = 2000;
const OFFLINE_AFTER_FAILURES = 5;

// A newer run must not take the viewer's own view away.
const stayWith = (id) => chooser.chosenId || chooser.choose(id);
const api = new Api(), sky = new Sky(api, stayWith), pool = new PoolPanel(), linkDialog = new LinkDialog(api);
const chooser = new RunChooser(() => {
  goneRun = null;
  wake();
});
let status = null, runs = [], commits = [], plotted = '', wake = () => {};
// {id, name, text}: says which run has gone from under the viewer, until they click on that or choose another.
let goneRun = null;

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
  showHistory(commits, status?.run?.units, status?.run?.branch_steps ?? []);
}

function show(news) {
  api.learn(news.servers.map((server) => server.url));
  // A server that is cut off goes on answering, from the past. Another may know better.
  const isBehind = news.run && news.run.id === status?.run?.id && news.step < status.step;
  if (isBehind || (news.waiting && news.run?.stage !== 'queued')) api.moveOn();
  if (isBehind && !news.waiting) return;
  if (news.run?.id !== status?.run?.id) plot([], '');
  status = isBehind ? {...news, step: status.step} : news;
  if (chooser.chosenId && status.run) chooser.choose(status.run.id);  // A link may have given its name.
  if (goneRun?.id === status.run?.id) goneRun = null;  // Its replacement has failed to start.
  showSummary(status, goneRun);
  showPhases(status);
  pool.update(status);
  sky.update(status);
  showInAddressBar({run: chooser.chosenId || sky.tiedRunId, ...sky.choices()});
}

function openLink() {
  api.takeTokenFromLink();
  const {run, ...view} = readLink();
  goneRun = null;
  chooser.choose(run);
  sky.open(view);
  wake();
}

const sayGone = ({name}) => `The run “${name}” has been deleted or replaced`;

function leaveMissingRun() {
  const {chosenId} = chooser;
  const text = chosenId === status?.run?.id ? sayGone(status.run) : `There is no run “${chosenId}”, or it has been deleted`;
  goneRun = {id: chosenId, name: chosenId === status?.run?.id && status.run.name, text};
  chooser.choose('');
  sky.open({});
}

// The default run changes when a newer one begins, and also when the one on show goes. A run that is replaced lasts
// until its replacement has computed a step.
async function checkFormerDefault(former, successor) {
  const notice = {id: former.id, name: former.name, text: `The run “${former.name}” is being replaced`};
  const isReplaced = successor?.replaces === former.id;
  if (isReplaced) goneRun = notice;
  for (; isReplaced ? goneRun === notice : !chooser.chosenId; await sleep(RUNS_REST_MS)) {
    try {
      await api.about(former.id).json('status');
      if (!isReplaced) return;
    } catch (error) {
      if (error.status !== 404) continue;
      notice.text = sayGone(former);
      if (!isReplaced) goneRun = notice;
      return wake();
    }
  }
}

// The menu must not stand over another run's picture and figures.
function forgetOtherRun() {
  if (!status?.run || !chooser.chosenId || chooser.chosenId === status.run.id) return;
  status = {...status, run: null, step: null, kept: []};
  plot([], '');
  showPhases({});
  clearSummary();
  sky.update(status);
}

// A `refusal` says what the pool waits for, so it stays on show until its server is found dead too.
function goOffline(error, refusal) {
  if (error.status === 0) api.turnToLive();
  showOffline(api.isLive(refusal?.base) ? refusal : null, api.liveBase !== undefined);
  pool.forgetStates((api.isLive(refusal?.base) && status?.servers) || []);
  chooser.forgetStages();
}

async function followStatus() {
  for (let failures = 0, refusal = null, followsDefault = false; ;) {
    try {
      const {chosenId} = chooser, news = await api.about(chosenId).json('status', {}, SIGN_OF_LIFE);
      if (chosenId !== chooser.chosenId) continue;
      if (followsDefault && status?.run && status.run.id !== news.run?.id) checkFormerDefault(status.run, news.run);
      show(news);
      followsDefault = !chosenId;
      failures = 0;
      refusal = null;
    } catch (error) {
      if (error.status && ![401, 404].includes(error.status)) refusal = error;
      if (!(error instanceof ApiError)) reportError(error);
      else if (error.status === 401) await askForToken(api.token ? 'That token is wrong, or has been revoked.' : '');
      else if (error.status === 404 && chooser.chosenId) leaveMissingRun();
      else if (++failures >= OFFLINE_AFTER_FAILURES) goOffline(error, refusal);
      forgetOtherRun();
    }
    linkDialog.update();
    const isRetry = failures > 0 && failures < OFFLINE_AFTER_FAILURES;
    const restMs = isRetry ? RETRY_MS : STATUS_REST_MS + REST_MS_PER_SERVER * (status?.servers.length ?? 0);
    await Promise.race([sleep(restMs), new Promise((resolve) => (wake = resolve))]);
  }
}

async function followRuns() {
  for (;;) {
    try {
      if (status && !document.hidden) {
        ({runs} = await api.json('runs'));
        chooser.update(runs);
        if (status.run?.parent) plot(commits, plotted);
      }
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
find('#notice').addEventListener('click', () => {
  goneRun = null;
  wake();
});
addEventListener('hashchange', () => {
  openLink();
  find('#door').close();
});
find('#share').addEventListener('click', () => linkDialog.offer({run: status?.run?.id, ...sky.choices(true)}));
openLink();
followStatus();
followRuns();
followHistory();

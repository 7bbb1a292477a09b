// The pool's public HTTP API, from whichever of its servers answers.

const TOKEN_KEY = 'driftwell token';
const TIMEOUT_MS = 15000;
const HOME_TURN = 4;

export class ApiError extends Error {
  // A status of 0 means that there was no whole answer. `base` is the URL of the server that was asked.
  constructor(status, message, base) {
    super(message);
    this.status = status;
    this.base = base;
  }
}

const isLoopback = (url) => /^(localhost|127\.[\d.]+|\[::1\])$/.test(url.hostname);

export class Api {
  #bases = [new URL('.', location).href.slice(0, -1)];  // The first is the one to ask.
  #members = new Set();  // The URLs that the last status listed.
  #calls = new Set();  // Those under way, each as {base, controller}.
  // When each server last answered, the most recent last. One that has since been silent is left out.
  #heard = new Map();

  // The URL of the server that answered last, unless all that have answered have since been silent.
  get liveBase() {
    return [...this.#heard.keys()].at(-1);
  }

  isLive(base) {
    return this.#heard.has(base);
  }

  get token() {
    return sessionStorage.getItem(TOKEN_KEY) ?? '';
  }

  set token(token) {
    sessionStorage.setItem(TOKEN_KEY, token.trim());
  }

  // A fragment is never sent to a server. It leaves the address bar too, which a whole lecture hall may be reading.
  takeTokenFromLink() {
    const fields = new URLSearchParams(location.hash.slice(1));
    if (!fields.get('token')) return;
    this.token = fields.get('token');
    fields.delete('token');
    history.replaceState(null, '', location.pathname + (fields.size ? `#${fields}` : ''));
  }

  // Adds servers to fall back on, except where the token would go unencrypted or to the wrong machine.
  // Those that have left the pool are forgotten, since they may have been revoked.
  learn(urls) {
    const members = new Set(urls);
    const staying = this.#bases.filter((base) => members.has(base) || !this.#members.has(base));
    if (staying.length) this.#bases = staying;
    for (const base of this.#heard.keys()) if (!this.#bases.includes(base)) this.#heard.delete(base);
    this.#members = members;
    const known = new Set(this.#bases);
    for (const url of urls) {
      if (known.has(url) || !url.startsWith(`${location.protocol}//`)) continue;
      if (isLoopback(new URL(url)) && !isLoopback(location)) continue;
      // In a random place, so that the viewers of a dead server spread out, and do not try its whole lab in turn.
      this.#bases.splice(1 + Math.floor(Math.random() * this.#bases.length), 0, url);
    }
  }

  // A browser may trust the certificate of the page's own server alone, so that one is never far down the line.
  moveOn() {
    this.#bases.push(this.#bases.shift());
    const home = this.#bases.findIndex((base) => base.startsWith(location.origin));
    if (home > HOME_TURN) this.#bases.splice(HOME_TURN, 0, ...this.#bases.splice(home, 1));
  }

  // Makes `liveBase` the next to be asked.
  turnToLive() {
    const index = this.#bases.indexOf(this.liveBase);
    if (index > 0) this.#bases.unshift(...this.#bases.splice(index, 1));
  }

  // Gives {headers, body}, or throws an ApiError. The next request after a failure goes to another server.
  // A `signal` lets the caller withdraw the request, which is no failure of the server.
  async get(path, parameters = {}, {timeoutMs = TIMEOUT_MS, signal} = {}) {
    // No header can hold other characters, such as those that a message adds to a link.
    if (!/^[ -~]*$/.test(this.token)) throw new ApiError(401, 'the token has a stray character');
    signal?.throwIfAborted();
    const base = this.#bases[0], call = {base, began: performance.now(), controller: new AbortController()};
    const timer = setTimeout(() => this.#giveUpOn(call), timeoutMs), withdraw = () => call.controller.abort();
    signal?.addEventListener('abort', withdraw);
    this.#calls.add(call);
    try {
      const response = await fetch(`${base}/v1/${path}?${new URLSearchParams(parameters)}`, {
        headers: {Authorization: `Bearer ${this.token}`},
        cache: 'no-store',
        signal: call.controller.signal,
      });
      this.#heard.delete(base);
      this.#heard.set(base, performance.now());
      if (!response.ok) throw new ApiError(response.status, (await response.json()).error, base);
      return {headers: response.headers, body: await response.blob()};
    } catch (error) {
      signal?.throwIfAborted();
      const failure = error instanceof ApiError ? error : new ApiError(0, 'no answer', base);
      if (failure.status === 0 && !call.controller.signal.aborted) this.#heard.delete(base);
      if ((failure.status === 0 || failure.status >= 500) && base === this.#bases[0]) this.moveOn();
      throw failure;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener('abort', withdraw);
      this.#calls.delete(call);
    }
  }

  // If its server has answered anything meanwhile, only this call is slow. Otherwise the server hangs, and will not
  // answer the more patient calls either.
  #giveUpOn({base, began, controller}) {
    if (this.#heard.get(base) > began) return controller.abort();
    this.#heard.delete(base);
    for (const call of this.#calls) if (call.base === base) call.controller.abort();
  }

  async json(...request) {
    return JSON.parse(await (await this.get(...request)).body.text());
  }

  // The same two methods, for the routes about one run. With no ID they are about the default run.
  about(runId, signal) {
    const prefix = runId ? `runs/${runId}/` : '';
    return {
      get: (path, parameters, options) => this.get(prefix + path, parameters, {...options, signal}),
      json: (path, parameters, options) => this.json(prefix + path, parameters, {...options, signal}),
    };
  }
}

// The pool's public HTTP API, from whichever of its servers answers.

const TOKEN_KEY = 'driftwell token';
const TIMEOUT_MS = 4000;
const HOME_TURN = 4;

export class ApiError extends Error {
  // A status of 0 means that there was no whole answer.
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

const isLoopback = (url) => /^(localhost|127\.[\d.]+|\[::1\])$/.test(url.hostname);

export class Api {
  #bases = [new URL('.', location).href.slice(0, -1)];  // The first is the one to ask.
  #members = new Set();  // The URLs that the last status listed.
  #calls = new Set();  // Those under way, each as {base, controller}.

  // The URL of the server that is being asked.
  get base() {
    return this.#bases[0];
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

  // Gives {headers, body}, or throws an ApiError. The next request after a failure goes to another server.
  async get(path, parameters = {}, timeoutMs = TIMEOUT_MS) {
    // No header can hold other characters, such as those that a message adds to a link.
    if (!/^[ -~]*$/.test(this.token)) throw new ApiError(401, 'the token has a stray character');
    const base = this.#bases[0], call = {base, controller: new AbortController()};
    const timer = setTimeout(() => this.#giveUpOn(base), timeoutMs);
    this.#calls.add(call);
    try {
      const response = await fetch(`${base}/v1/${path}?${new URLSearchParams(parameters)}`, {
        headers: {Authorization: `Bearer ${this.token}`},
        cache: 'no-store',
        signal: call.controller.signal,
      });
      if (!response.ok) throw new ApiError(response.status, (await response.json()).error);
      return {headers: response.headers, body: await response.blob()};
    } catch (error) {
      const failure = error instanceof ApiError ? error : new ApiError(0, 'no answer');
      if ((failure.status === 0 || failure.status >= 500) && base === this.#bases[0]) this.moveOn();
      throw failure;
    } finally {
      clearTimeout(timer);
      this.#calls.delete(call);
    }
  }

  // A server that hangs will not answer the more patient calls either.
  #giveUpOn(base) {
    for (const call of this.#calls) if (call.base === base) call.controller.abort();
  }

  async json(...request) {
    return JSON.parse(await (await this.get(...request)).body.text());
  }

  // The same two methods, for the routes about one run. With no ID they are about the default run.
  about(runId) {
    const prefix = runId ? `runs/${runId}/` : '';
    return {
      get: (path, ...rest) => this.get(prefix + path, ...rest),
      json: (path, ...rest) => this.json(prefix + path, ...rest),
    };
  }
}

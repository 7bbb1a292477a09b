// Lets a request choose its run. Every route about a run exists twice: as /v1/runs/{run}/..., where {run} is a name or
// an ID, and as /v1/..., which means the default run. The run is chosen once, so an answer is never about two.
//
// A 404 or a 410 is final, so a client gets one only from a view that has all that the pool had committed when the
// request arrived. Handlers need not care: after such a refusal the server catches up and runs the handler again. If it
// cannot catch up, the answer is a 503.
#pragma once

#include "query/answers/step_reader.h"

namespace driftwell {

// Every answer about a run carries both, even a refusal. A name can be given to a later run, and an ID cannot.
constexpr const char* kRunHeader = "Driftwell-Run";
constexpr const char* kRunIdHeader = "Driftwell-Run-Id";
// Marks the 503 of a step that is being replayed, which no other server could answer either.
constexpr const char* kReplayHeader = "Driftwell-Replay";

// A `name_run` may put this capture in the place of "run", with the ID of a run that is no longer listed. The answer
// then names that run, although its handler is given the default one.
constexpr const char* kFormerRunCapture = "former_run";

// Its first argument names the request's run.
using RunHandler = std::function<HttpResponse(const PoolAccess&, const HttpRequest&)>;

// How well a server must know the pool to answer. If it does not, the answer is a 503.
enum class Freshness {
  last_known,  // It has heard from a leader within kViewLasts. The answer may be that old.
  // It hears from a leader now, or a majority says that it has missed nothing that bears on the request's step
  // (engine/view_check.h). This is enough to read that step.
  for_step,
  following,  // It hears from a leader now.
  current,    // It has all that was committed when the request arrived. The step `newest` always needs this.
};

// `route.pattern` is the form without the prefix. `pool` must outlive the routes. If something else in a
// request decides its run, `name_run` returns the request with that run named.
void add_run_route(std::vector<Route>& routes, const PoolAccess& pool, Route route, Freshness freshness,
                   RunHandler handler, std::function<HttpRequest(HttpRequest)> name_run = nullptr);

// The source of the API's description lists only the forms without the prefix. This adds the others, and the headers.
Bytes describe_run_routes(ByteView openapi);

}  // namespace driftwell

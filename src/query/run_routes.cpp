#include "query/run_routes.h"

#include <algorithm>
#include <array>

#include "cluster/catalog/replays.h"
#include "query/answers/parameters.h"

namespace driftwell {
namespace {

constexpr std::string_view kApiRoot = "/v1";
constexpr std::string_view kRunPrefix = "/runs/{run}";

// Only the catalog bears on a request that gives its step by number, and names its run.
Currency currency_needed(const HttpRequest& request) {
  return request.captures.contains("run") && request.captures.at("step") != "latest" ? Currency::catalog
                                                                                     : Currency::steps;
}

// The pool may be between two leaders, which takes seconds, so the view is checked again and again meanwhile.
void require_view_for_step(const PoolAccess& pool, const HttpRequest& request) {
  const auto is_following = [&](const PoolView& view) { return pool.commands.is_following(view); };
  for (ViewPtr view = pool.watch.view(); !is_following(*view);
       view = pool.watch.wait(query_params::kViewCheckIsSharedFor, is_following)) {
    if (pool.engine.check_view(*request.cancellation) >= currency_needed(request)) return;
    if (!pool.commands.may_be_electing(*view)) return pool.commands.require_following();
  }
}

// Throws a 503 unless the view is as fresh as the answer needs. A run's name is among the things that may have changed.
void require_fresh_view(const PoolAccess& pool, Freshness freshness, const HttpRequest& request) {
  pool.watch.trusted_view();
  const auto step = request.captures.find("step");
  // Off by default, since it needs a leader. Turn it on before acting on a status, which then has every confirmed
  // change. The gain was not measured. No journal entry covers it.
  const bool asks_for_current = freshness == Freshness::last_known && Parameters(request).whole("current", 0, 1) == 1U;
  if (freshness == Freshness::current || asks_for_current ||
      (step != request.captures.end() && step->second == "newest")) {
    pool.commands.require_current();
  } else if (freshness == Freshness::following) {
    pool.commands.require_following();
  } else if (freshness == Freshness::for_step) {
    require_view_for_step(pool, request);
  }
}

// Returns a view with the request's run selected. Without a prefix, that is the default run or none.
ViewPtr select_run(const ViewWatch& watch, const HttpRequest& request) {
  ViewPtr view = watch.trusted_view();
  const auto named = request.captures.find("run");
  if (named == request.captures.end()) return view;
  if (const pb::Run* run = find_run_by_name_or_id(*view->config, named->second)) {
    return std::make_shared<PoolView>(view->for_run(run->id()));
  }
  throw HttpError(404, "the pool has no run {}; /v1/runs lists its runs", named->second);
}

// Has the pool recompute the step, and waits a moment for it. Returns why it has not begun, if that is known.
std::string ask_for_owed_step(const PoolAccess& pool, const StepKey& key, const HttpRequest& request) {
  const std::optional<Digest> recorded = pool.digests.find(key.run, key.step, 1).front();
  if (!recorded) return "no server has its digest";
  std::string obstacle = pool.commands.recompute(key, *recorded, request.caller.name, request.path.ends_with("/pin"));
  request.budget->end_turn();
  pool.watch.wait(std::chrono::seconds(1), [&](const PoolView& view) {
    const pb::Run* run = find_run(*view.config, key.run);
    return !run || is_held(*view.config, run_storing(*view.config, *run, key.step).id(), key.step);
  });
  return obstacle;
}

// A step that was promised is never refused for good. If it is no longer stored, the request waits for a replay.
HttpResponse answer_with_owed_steps(const PoolAccess& pool, const RunHandler& handler, const HttpRequest& request) {
  const Instant deadline = pool.watch.now() + kLongestWaitForCopies;
  for (std::string obstacle;;) {
    StepKey owed;
    try {
      return handler(pool, request);
    } catch (const StepIsOwed& error) {
      owed = error.key;
    }
    if (request.cancellation->cancelled()) throw ClientGone();
    if (pool.watch.now() >= deadline) {
      if (find_replay(*pool.watch.view()->config, owed.run, owed.step)) {
        throw BeingReplayed(503, "step {} is no longer stored, so it is being recomputed", owed.step.value);
      }
      throw HttpError(503, "step {} is no longer stored, and it has yet to be recomputed{}{}", owed.step.value,
                      obstacle.empty() ? "" : ": ", obstacle);
    }
    obstacle = ask_for_owed_step(pool, owed, request);
  }
}

// A run always has a latest and a newest step. If the one that this server chose is gone, the server was behind.
HttpResponse answer_or_retry_later(const PoolAccess& pool, const RunHandler& handler, const HttpRequest& request) try {
  return answer_with_owed_steps(pool, handler, request);
} catch (const HttpError& error) {
  const auto step = request.captures.find("step");
  const bool is_chosen_here = step != request.captures.end() && (step->second == "latest" || step->second == "newest");
  if (error.status != 410 || !is_chosen_here) throw;
  throw HttpError(503, "this server has yet to learn the run's {} step", step->second);
}

StringMap headers_naming(const pb::Run& run) {
  return {{kRunHeader, run.name()}, {kRunIdHeader, run_id_text(run.id())}};
}

StringMap run_of_answer(const PoolView& view, const HttpRequest& request) {
  const auto former = request.captures.find(kFormerRunCapture);
  if (former == request.captures.end()) return view.run().id() == 0 ? StringMap() : headers_naming(view.run());
  const pb::Run* run = find_run(*view.config, std::stoull(former->second, nullptr, 16));
  return run ? headers_naming(*run) : StringMap{{kRunIdHeader, former->second}};
}

HttpResponse answer_from_view(const PoolAccess& pool, const RunHandler& handler, const HttpRequest& request) {
  ViewPtr view;
  HttpResponse response;
  try {
    view = select_run(pool.watch, request);
    response = answer_or_retry_later(pool.for_run(view->selected), handler, request);
  } catch (const BeingReplayed& error) {
    response = error_response(error);
    response.headers[kReplayHeader] = "computing";
  } catch (const PinTooLong& error) {
    response = error_response(error);
    response.headers.erase("Retry-After");
  } catch (const std::exception& error) {
    response = error_response(error);
  }
  if (!view) return response;
  for (const auto& [name, value] : run_of_answer(*view, request)) response.headers[name] = value;
  return response;
}

HttpResponse answer_about_run(const PoolAccess& pool, const RunHandler& handler, const HttpRequest& request) {
  HttpResponse first = answer_from_view(pool, handler, request);
  if (first.status != 404 && first.status != 410) return first;
  if (pool.commands.catch_up()) return answer_from_view(pool, handler, request);
  HttpResponse unsure = error_response(503, "this server is out of touch with the pool, so it cannot be sure that " +
                                                Json::parse(first.body).value("error", "this does not exist"));
  unsure.headers.merge(first.headers);
  return unsure;
}

// The run as the request itself names it, which is all that a stranger may learn.
StringMap run_as_given(const HttpRequest& request) {
  const auto given = request.captures.find("run");
  if (given == request.captures.end()) return {};
  if (is_run_id_text(given->second)) return {{kRunIdHeader, given->second}};
  if (flaw_of_name(given->second).empty()) return {{kRunHeader, given->second}};
  return {};
}

// For a request that is refused before its run is chosen. Clients stay with the ID that an answer gives. So an old view
// gives it only if the request has, since a name or the default may mean another run by now.
StringMap run_of_refusal(const PoolView& view, const HttpRequest& request, bool is_fresh) {
  if (!view.config) return run_as_given(request);
  const auto given = request.captures.find("run");
  const bool is_given = given != request.captures.end();
  const pb::Run* run = is_given ? find_run_by_name_or_id(*view.config, given->second) : &view.run();
  if (!run || run->id() == 0) return run_as_given(request);
  StringMap headers = headers_naming(*run);
  if (!is_fresh && !(is_given && given->second == headers[kRunIdHeader])) headers.erase(kRunIdHeader);
  return headers;
}

bool is_about_run(const std::string& path) {
  constexpr std::array kStarts{"/v1/status", "/v1/history", "/v1/record",   "/v1/steps",
                               "/v1/tracks", "/v1/series",  "/v1/snapshots"};
  return std::ranges::any_of(kStarts, [&](const char* start) { return path.starts_with(start); });
}

}  // namespace

void add_run_route(std::vector<Route>& routes, const PoolAccess& pool, Route route, Freshness freshness,
                   RunHandler handler, std::function<HttpRequest(HttpRequest)> name_run) {
  DW_CHECK(route.pattern.starts_with(kApiRoot));
  route.handler = [&pool, freshness, handler = std::move(handler),
                   name_run = std::move(name_run)](const HttpRequest& request) {
    try {
      require_fresh_view(pool, freshness, request);
      if (name_run) return answer_about_run(pool, handler, name_run(request));
    } catch (const HttpError& error) {
      HttpResponse response = error_response(error);
      response.headers.merge(run_of_refusal(*pool.watch.view(), request, /*is_fresh=*/false));
      return response;
    }
    return answer_about_run(pool, handler, request);
  };
  route.refusal_headers = [&pool](const HttpRequest& request) {
    if (request.caller.role == Role::anyone) return run_as_given(request);
    const ViewPtr view = pool.watch.view();
    return run_of_refusal(*view, request, pool.commands.is_following(*view));
  };
  routes.push_back(route);
  route.pattern.insert(kApiRoot.size(), kRunPrefix);
  routes.push_back(std::move(route));
}

Bytes describe_run_routes(ByteView openapi) {
  const Json source = Json::parse(openapi);
  Json document = source;
  for (const auto& entry : source.at("paths").items()) {
    if (!is_about_run(entry.key())) continue;
    Json methods = entry.value();
    for (Json& method : methods) {
      if (!method.is_object()) continue;
      for (const auto& response : method.at("responses").items()) {
        if (response.key() == "default") continue;
        response.value()["headers"][kRunHeader] = {{"$ref", "#/components/headers/run"}};
        response.value()["headers"][kRunIdHeader] = {{"$ref", "#/components/headers/run_id"}};
      }
    }
    document["paths"][entry.key()] = methods;
    methods["parameters"].push_back({{"$ref", "#/components/parameters/run"}});
    document["paths"][std::string(entry.key()).insert(kApiRoot.size(), kRunPrefix)] = std::move(methods);
  }
  return document.dump(1);
}

}  // namespace driftwell

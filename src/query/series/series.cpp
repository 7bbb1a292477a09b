#include "query/series/series.h"

#include <algorithm>
#include <charconv>

#include "cluster/catalog/replays.h"
#include "query/release.h"
#include "query/run_routes.h"
#include "query/series/params.h"
#include "query/series/tables.h"

namespace driftwell {
namespace {

using namespace series_params;
using State = pb::SeriesState;

constexpr const char* kRowsAreSuperseded =
    "the rows of an earlier release are being computed again, and partial=true gives them until then";

// 0 if the text cannot be an ID.
SeriesId id_in(const HttpRequest& request) {
  const std::string& text = request.captures.at("id");
  SeriesId id = 0;
  std::from_chars(text.data(), text.data() + text.size(), id, 16);
  return series_id_text(id) == text ? id : 0;
}

Step last_step_of(const pb::SeriesDefinition& series) { return step_of_row(series, series.rows() - 1); }

// Every row also reads the step that `since` names.
Step last_step_needed(const pb::SeriesDefinition& series) {
  return std::max(last_step_of(series), reference_step_of(series).value_or(Step{0}));
}

// Why the series will not become whole unless an operator acts, or nothing.
std::string obstacle_to(const pb::SeriesDefinition& series, const PoolView& view) {
  const pb::Run& run = view.run();
  const Step last = last_step_needed(series);
  if (last < view.history().end() || last.value < run.first_step()) return "";
  if (run.has_last_step() && last.value > run.last_step()) {
    return fmt::format("the run ends at step {}, so the series waits until it is extended to step {}", run.last_step(),
                       last.value);
  }
  if (run.state() == pb::Run::RUNNING) return "";
  return fmt::format("the run has {} before step {}, so the series waits until it is resumed",
                     run.state() == pb::Run::PAUSED ? "paused" : "ended", last.value);
}

bool awaits_only_a_resume(const pb::SeriesDefinition& series, const PoolView& view) {
  const pb::Run& run = view.run();
  return run.state() == pb::Run::PAUSED && (!run.has_last_step() || last_step_needed(series).value <= run.last_step());
}

Json describe(const pb::SeriesDefinition& series, const State& state) {
  Json parameters = Json::object();
  for (const auto& parameter : series.parameters()) parameters[parameter.name()] = parameter.value();
  Json description{{"id", series_id_text(state.id())},
                   {"order", state.order()},
                   {"query", series.query()},
                   {"from", series.first_step()},
                   {"to", last_step_of(series).value},
                   {"every", series.every()},
                   {"parameters", parameters},
                   {"owner", series.owner()},
                   {"stage", state.stage() == State::OPEN    ? "computing"
                             : state.stage() == State::WHOLE ? "whole"
                                                             : "failed"},
                   {"failure", state.failure()}};
  if (state.release() < number_of_this_release()) {
    description["note"] = state.is_superseded()
                              ? kRowsAreSuperseded
                              : "an earlier release computed its rows; order it again for this release's";
  }
  return description;
}

// A row outlasts its step, and the header that names a step promises that it can be asked for.
bool stays_askable(const PoolAccess& pool, const PoolView& view, Step step) {
  const pb::Run& origin = run_with_step(*view.config, view.run(), step);
  return pool.commands.will_stay({run_storing(*view.config, origin, step).id(), step});
}

HttpError no_such_series(const HttpRequest& request) {
  return {404, "this run has no series '{:.40}'; .../series lists yours", request.captures.at("id")};
}

HttpResponse not_whole_yet(const pb::SeriesDefinition& series, const PoolView& view,
                           const SeriesKeeper::Progress& progress) {
  const std::string obstacle = obstacle_to(series, view);
  const std::string& why = obstacle.empty() ? progress.waiting : obstacle;
  HttpResponse response = error_response(503, fmt::format("the series has {} of its {} rows{}{}", progress.done,
                                                          series.rows(), why.empty() ? "" : "; ", why));
  response.headers["Driftwell-Rows"] = fmt::format("{}/{}", progress.done, series.rows());
  response.headers["Driftwell-Series"] = obstacle.empty() ? "computing" : "blocked";
  if (awaits_only_a_resume(series, view)) response.headers["Driftwell-Paused"] = "true";
  return response;
}

}  // namespace

HttpResponse Series::answer_order(const PoolAccess& pool, const HttpRequest& request) {
  const PoolView view = pool.view();
  if (view.run().id() == 0) throw HttpError(404, "the pool has no run yet that is its default");
  const pb::SeriesDefinition series = read_definition(view, request);
  const SeriesId id = id_of(series);
  request.budget->charge(query_params::kSecondsPerChange);
  const SeriesOrder earlier = orders_.look_up(id);
  // Whoever asks again wants this release's answer.
  const bool is_outdated = earlier.state.release() < number_of_this_release() && !earlier.state.is_superseded();
  const bool stands = earlier.definition && earlier.state.stage() != State::FAILED && !is_outdated;
  if (!request.is_awaited()) throw ClientGone();  // Its client has given up, and may have deleted the series since.
  const State state = stands ? earlier.state : orders_.admit(series, earlier);
  orders_.publish(state, &series);  // An earlier request may have reached only a few servers.
  Json answer = describe(series, state);
  if (const std::string obstacle = obstacle_to(series, view); !obstacle.empty()) answer["note"] = obstacle;
  return json_response(answer, 202);
}

HttpResponse Series::answer_list(const PoolAccess& pool, const HttpRequest& request) {
  Parameters(request).finish();
  orders_.catch_up();
  Json list = Json::array();
  for (const SeriesOrder& order : orders_.undeleted()) {
    const bool may_see = order.definition->owner() == request.caller.name || request.caller.role >= Role::administrator;
    if (may_see && order.definition->run() == pool.run) list.push_back(describe(*order.definition, order.state));
  }
  return json_response({{"series", list}});
}

bool Series::has_any_of(const std::string& owner) {
  orders_.catch_up();
  return std::ranges::any_of(orders_.undeleted(),
                             [&](const SeriesOrder& order) { return order.definition->owner() == owner; });
}

HttpRequest Series::naming_its_run(HttpRequest request) {
  if (!request.captures.contains("id") || id_in(request) == 0) return request;
  const bool names_run = request.captures.contains("run"), is_deletion = request.method == "DELETE";
  if (names_run && !is_deletion) return request;
  SeriesOrder order = orders_.find(id_in(request));
  if (!order.definition) order = orders_.look_up(id_in(request));
  if (!names_run && !order.definition) return request;
  const std::string run = names_run ? request.captures["run"] : run_id_text(order.definition->run());
  request.captures["run"] = run;
  // No route finds a replaced run, and yet its series take their owner's room. A repeated deletion finds no series.
  const ViewPtr view = watch_.view();
  const auto is_it_hidden = [&](const pb::Run& each) { return each.hidden() && run_id_text(each.id()) == run; };
  const bool is_former =
      order.definition ? run == run_id_text(order.definition->run()) && is_dormant(*view->config, *order.definition)
                       : std::ranges::any_of(view->config->runs(), is_it_hidden);
  if (is_deletion && is_former) {
    request.captures.erase("run");
    request.captures[kFormerRunCapture] = run;
  }
  return request;
}

// Neither rows nor a refusal may rest on this server's orders alone, since it may have missed a change.
SeriesOrder Series::look_up(const HttpRequest& request) {
  const SeriesId id = id_in(request);
  if (id == 0) return {};
  if (request.method == "DELETE" || !orders_.find(id).definition)
    request.budget->charge(query_params::kSecondsPerChange);
  return orders_.look_up(id);
}

HttpResponse Series::answer_rows(const PoolAccess& pool, const HttpRequest& request) try {
  Parameters parameters(request);
  const std::string format = parameters.choice("format", {"json", "npz"});
  const std::optional<uint64_t> step = parameters.whole("step", 0, UINT64_MAX);
  SeriesKeeper::Wanted wanted{.even_if_partial = parameters.choice("partial", {"false", "true"}) == "true"};
  parameters.finish();
  const SeriesOrder order = look_up(request);
  if (!order.definition || order.definition->run() != pool.run) throw no_such_series(request);
  const pb::SeriesDefinition& series = *order.definition;
  if (step) {
    if (*step < series.first_step() || Step{*step} > last_step_of(series) ||
        (*step - series.first_step()) % series.every() != 0) {
      throw HttpError(400, "step {} is not one of this series", *step);
    }
    wanted.only_row = static_cast<uint32_t>((*step - series.first_step()) / series.every());
  }

  SeriesKeeper::Progress progress = keeper_.gather(order, wanted);
  const PoolView view = pool.view();
  if (order.state.is_superseded() && !wanted.even_if_partial) {
    progress = {.waiting = progress.waiting.empty() ? kRowsAreSuperseded : progress.waiting};
  } else if (wanted.only_row && progress.rows->has(*wanted.only_row)) {
    HttpResponse response = row_response(view, series, *progress.rows, *wanted.only_row, parameters.text("format"));
    if (stays_askable(pool, view, Step{*step})) response.headers[kStepHeader] = std::to_string(*step);
    return response;
  } else if (!wanted.only_row && (wanted.even_if_partial || progress.rows->is_whole())) {
    if (wanted.even_if_partial || keeper_.has_been_copied(order))
      return series_response(view, series, progress.rows, format, wanted.even_if_partial);
    progress.waiting = "a second server has yet to store them, and partial=true gives them now";
  }
  if (order.state.stage() != State::FAILED) return not_whole_yet(series, view, progress);
  throw HttpError(std::clamp(static_cast<int>(order.state.status()), 400, 413), "the series failed: {}{}",
                  order.state.failure(),
                  order.state.is_superseded() ? "; partial=true gives the rows of an earlier release" : "");
} catch (const DiskError& error) {
  throw HttpError(503, "this server cannot give the series now: {}", error.what());
}

HttpResponse Series::answer_deletion(const PoolAccess& pool, const HttpRequest& request) {
  Parameters parameters(request);
  const std::optional<uint64_t> meant = parameters.whole("order", 0, UINT64_MAX);
  parameters.finish();
  const SeriesOrder order = look_up(request);
  const Json deleted{{"id", series_id_text(id_in(request))}, {"stage", "deleted"}};
  // An order that is gone stays so. This may be a repeated request, whose first answer was lost.
  if (meant.value_or(0) > 0 && !order.definition) {
    if (order.state.serial() > 0) orders_.publish(order.state);  // That request may have reached only a few servers.
    return json_response(deleted);
  }
  if (!order.definition || (order.definition->run() != pool.run && !is_dormant(*pool.view().config, *order.definition)))
    throw no_such_series(request);
  if (order.definition->owner() != request.caller.name && request.caller.role != Role::key_holder) {
    throw HttpError(403, "only the token that asked for a series, or an operator's key, can delete it");
  }
  if (meant && *meant != order.state.order()) {
    const std::string note = fmt::format(
        "the series has been ordered again, and that order stays; to end it, give order={}", order.state.order());
    return json_response({{"id", deleted["id"]}, {"order", order.state.order()}, {"note", note}}, 202);
  }
  if (!request.is_awaited()) throw ClientGone();  // Its client has given up, and may have ordered the series again.
  orders_.publish_deletion(order.state);
  return json_response(deleted);
}

}  // namespace driftwell

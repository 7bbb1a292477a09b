#include "query/answers/replay_answers.h"
#include "query/answers/run_answers.h"

#include <cmath>

#include "cluster/catalog/replay_queue.h"
#include "cluster/catalog/replays.h"
#include "cluster/catalog/series_pins.h"
#include "query/answers/parameters.h"
#include "query/digests/run_record.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr std::chrono::seconds kReplayArrives(2);  // From the leader's reply to this server's view.

// `view` has the run selected that first computed the step. Null if the step is neither stored nor being replayed.
Json progress_json(const PoolView& view, Step step) {
  const RunId holder = run_storing(*view.config, view.run(), step).id();
  const bool is_stored = is_held(*view.config, holder, step);
  const pb::Run* replay = is_stored ? find_restoring_replay(*view.config, holder, step) : nullptr;
  if (!replay) replay = find_replay(*view.config, view.selected, step);
  if (!is_stored && (!replay || replay->replay().stage() == pb::Replay::FINISHED)) return nullptr;
  Json json{{"step", step.value}, {"stage", "ready"}, {"from_step", step.value}, {"steps", 0}, {"steps_done", 0},
            {"estimated_s", 0},   {"failure", ""}};
  json = marked(std::move(json), standing_of(*view.config, view.run(), step));
  if (!replay) return json;

  const uint64_t steps = steps_between({replay->replay().from_step()}, step);
  const uint64_t left = steps_to_reach(*replay, view.histories, step);
  json.update({{"from_step", replay->replay().from_step()}, {"steps", steps}, {"steps_done", steps - left}});
  if (replay->replay().stage() == pb::Replay::FINISHED && !is_restoring(*replay)) return json;
  if (replay->replay().stage() == pb::Replay::FAILED) {
    json.update({{"stage", "failed"}, {"failure", replay->failure()}});
    return json;
  }
  const bool shares_the_pool = std::ranges::any_of(view.config->runs(), [&](const pb::Run& run) {
    return !run.has_replay() && wants_steps(run, history_of(view.histories, run.id()));
  });
  const double seconds = seconds_for_steps(*replay, view.histories, left) *
                         (shares_the_pool ? slowdown_beside_a_run(purpose_of(*replay)) : 1);
  json.update({{"stage", "computing"}, {"estimated_s", std::ceil(seconds)}});
  return json;
}

}  // namespace

HttpResponse answer_record(const PoolAccess& pool, DigestLog& digests, const HttpRequest& request) {
  Parameters parameters(request);
  const RecordSteps steps{.from = parameters.whole("from", 0, UINT64_MAX).value_or(0),
                          .to = parameters.whole("to", 0, UINT64_MAX).value_or(UINT64_MAX),
                          .every = parameters.whole("every", 1, UINT64_MAX)};
  parameters.finish();
  const PoolView view = pool.view();
  if (view.history().empty() && (!end_of_waiting_branch(view) || steps.from >= view.run().first_step())) {
    throw HttpError(404, "the run has yet to commit its first step");
  }
  const Duration before = pool.engine.thread_cpu_time();
  const auto reserve = [&](uint64_t bytes) { request.budget->reserve_answer(bytes, *request.cancellation); };
  HttpResponse response{.body = encode_record(*view.config, view.histories, view.run(), steps,
                                              std::bind_front(&DigestLog::find, &digests), reserve)};
  pool.engine.charge(WorkClass::wide, pool.engine.thread_cpu_time() - before, response.body.size());
  return response;
}

HttpResponse answer_replay_request(const PoolAccess& pool, DigestLog& digests, const HttpRequest& request,
                                   std::optional<Step> first_frame) {
  Parameters parameters(request);
  const uint64_t seconds = seconds_of_pin(parameters.whole("seconds", 1, UINT64_MAX));
  parameters.finish();
  const Step step = parse_step(request.captures.at("step"));
  const RunId run = view_of_committed_step(pool, pool.run, step).selected;
  const std::optional<Digest> recorded = digests.find_for_sure(run, step);
  if (!recorded) {
    throw HttpError(409,
                    "no server has the digest of step {}, so a replay could not be checked; /v1/record lists the "
                    "steps that have one",
                    step.value);
  }

  pb::Command command;
  command.set_run(run);
  pb::Command::ReplayStep& replay = *command.mutable_replay();
  replay.set_id(pool.commands.new_run_id());
  *replay.mutable_expected() = to_wire(Tally{.state = *recorded});
  replay.set_is_unreadable(is_held_but_unreadable(pool, run, step, *request.cancellation));
  if (first_frame) replay.set_first_frame(first_frame->value);
  replay.mutable_pin()->set_step(step.value);
  replay.mutable_pin()->set_seconds(seconds);
  replay.mutable_pin()->set_owner(request.caller.name);
  replay.mutable_pin()->set_through(first_frame ? kThroughSeries : pool.run);
  replay.mutable_pin()->set_follows_default(!request.captures.contains("run"));
  const pb::Reply reply = pool.commands.send(command);
  if (reply.outcome() == pb::Reply::REFUSED)
    throw HttpError(429, "step {} cannot be replayed now: {}", step.value, reply.message());
  if (reply.outcome() != pb::Reply::DONE) throw HttpError(503, "the pool has no leader to begin the replay");

  // The step was stored, and has only been pinned.
  if (reply.has_pin_asked_ms() && !replay.is_unreadable()) {
    const PoolView view = pool.view().for_run(run);
    pool.commands.await_copies({run_storing(*view.config, view.run(), step).id(), step}, request.caller.name, reply,
                               *request.cancellation);
  }

  Json progress;
  pool.watch.wait(kReplayArrives, [&](const PoolView& view) {
    progress = progress_json(view.for_run(run), step);
    if (progress.is_null()) return false;
    if (replay.is_unreadable()) return progress["stage"] == "computing";
    return progress["stage"] != "failed" || find_run(*view.config, replay.id()) != nullptr;
  });
  if (progress.is_null()) throw HttpError(503, "the replay has not reached this server yet");
  if (reply.has_pin_number()) progress["pin"] = reply.pin_number();
  return json_response(progress, 202);
}

HttpResponse answer_replay_progress(const PoolAccess& pool, const HttpRequest& request) {
  Parameters(request).finish();
  const Step step = parse_step(request.captures.at("step"));
  const Json progress = progress_json(view_of_committed_step(pool, pool.run, step), step);
  if (progress.is_null())
    throw HttpError(410, "step {} is not being replayed; POST to this path to ask for it", step.value);
  return json_response(progress);
}

}  // namespace driftwell

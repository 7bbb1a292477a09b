#include "query/answers/engine_client.h"

#include <spdlog/spdlog.h>

#include <future>

namespace driftwell {

template <class Value>
std::function<Value()> EngineClient::begin(const char* what, Cancellation& cancellation, Start<Value> start) {
  using Result = std::optional<QueryOutcome<Value>>;  // Empty if the client has gone.
  // Used on the loop until `over` is open.
  struct Call {
    explicit Call(Threads& threads) : over(threads) {}

    void finish(Result outcome) {
      if (!std::exchange(is_over, true)) result = std::move(outcome);
      over.open();
      work = {};
    }

    Latch over;
    Result result;
    bool is_over = false;
    net::Handle work;
  };

  if (cancellation.cancelled()) throw ClientGone();
  const auto call = std::make_shared<Call>(watch_.threads());
  const std::weak_ptr weak = call;
  clock_.after({}, [call, start = std::move(start)] {
    net::Handle work = start([call](QueryOutcome<Value> outcome) { call->finish(std::move(outcome)); });
    if (!call->is_over) call->work = std::move(work);
  });
  const auto abandon = [&clock = clock_, weak] {
    clock.after({}, [weak] {
      if (const auto waiting = weak.lock()) waiting->finish(std::nullopt);
    });
  };
  cancellation.on_cancel(abandon);

  const auto is_waited_for = std::make_shared<bool>(false);
  const std::shared_ptr<void> guard(nullptr, [is_waited_for, abandon](void*) {
    if (!*is_waited_for) abandon();
  });
  return [this, call, guard, is_waited_for, what, &cancellation, began = clock_.now()] {
    *is_waited_for = true;
    watch_.await(call->over, [&] { cancellation.note_progress(); });
    if (const Duration took = clock_.now() - began; took > query_params::kSlowEnoughToLog) {
      spdlog::debug("Slow query: it waited {:.3f} s for {}", seconds(took), what);
    }
    Result result = std::move(call->result);
    if (!result) throw ClientGone();
    if (const auto* failure = std::get_if<QueryFailure>(&*result)) {
      if (failure->kind == QueryFailure::Kind::version_changed) throw VersionChanged();
      throw HttpError(503, "{}", failure->why);
    }
    return std::get<Value>(std::move(*result));
  };
}

Currency EngineClient::check_view(Cancellation& cancellation) {
  return await<Currency>("a check of its view", cancellation, [this](QueryCallback<Currency> done) {
    engine_.check_view(std::move(done));
    return net::Handle();
  });
}

Step EngineClient::latest(RunId run, Cancellation& cancellation) {
  return await<Step>("a vote", cancellation, [this, run](QueryCallback<Step> done) {
    engine_.latest(run, std::move(done));
    return net::Handle();
  });
}

void EngineClient::raise_latest(const StepKey& step, Cancellation& cancellation) {
  await<Step>("a vote", cancellation, [this, step](QueryCallback<Step> done) {
    engine_.raise_latest(step, std::move(done));
    return net::Handle();
  });
}

StepMaps EngineClient::locate(std::vector<StepKey> steps, bool fresh, Cancellation& cancellation) {
  return await<StepMaps>("a map", cancellation, [this, steps = std::move(steps), fresh](QueryCallback<StepMaps> done) {
    engine_.locate(steps, fresh, std::move(done));
    return net::Handle();
  });
}

pb::PartialResult EngineClient::scan(ScanRequest request, Cancellation& cancellation) {
  return begin_scan(std::move(request), cancellation)();
}

std::function<pb::PartialResult()> EngineClient::begin_scan(ScanRequest request, Cancellation& cancellation) {
  const char* what = request.task.urgency() == pb::QueryTask::SMALL ? "a small scan" : "a wide or bulk scan";
  return begin<pb::PartialResult>(what, cancellation,
                                  [this, request = std::move(request)](QueryCallback<pb::PartialResult> done) mutable {
                                    return engine_.scan(std::move(request), std::move(done));
                                  });
}

std::vector<pb::PartialResult> EngineClient::scan_all(std::vector<ScanRequest> requests, Cancellation& cancellation) {
  using Results = std::vector<pb::PartialResult>;
  struct Progress {
    Results results;
    size_t left = 0;
    QueryCallback<Results> done;  // Empty once it has been called.

    void take(size_t index, QueryOutcome<pb::PartialResult> outcome) {
      if (!done) return;
      if (const auto* failure = std::get_if<QueryFailure>(&outcome)) return std::exchange(done, {})(*failure);
      results[index] = std::get<pb::PartialResult>(std::move(outcome));
      if (--left == 0) std::exchange(done, {})(std::move(results));
    }
  };

  if (requests.empty()) return {};
  return await<Results>(
      "several scans", cancellation, [this, requests = std::move(requests)](QueryCallback<Results> done) mutable {
        const auto progress =
            std::make_shared<Progress>(Progress{Results(requests.size()), requests.size(), std::move(done)});
        const auto scans = std::make_shared<std::vector<net::Handle>>();
        for (size_t index = 0; index < requests.size(); ++index) {
          scans->push_back(engine_.scan(std::move(requests[index]), std::bind_front(&Progress::take, progress, index)));
        }
        return net::Handle([scans] { scans->clear(); });
      });
}

SharedBytes EngineClient::call(ServerId server, pb::Method method, SharedBytes request, Duration timeout,
                               Cancellation& cancellation) {
  return await<SharedBytes>(
      "a call", cancellation, [=, this, request = std::move(request)](QueryCallback<SharedBytes> done) {
        if (net_.overlay.health().is_suspect(server)) {
          done(SharedBytes());
          return net::Handle();
        }
        return net_.rpc.call(server, method, request, {.lane = Lane::query, .timeout = timeout},
                             [done = std::move(done)](const net::CallResult& result) { done(result.body); });
      });
}

net::TreeResult EngineClient::ask(pb::Method method, Bytes question, net::TreeTargets targets, Duration timeout,
                                  Duration max_silence_unconnected) {
  const net::TreeOptions options{.call = {.lane = Lane::query,
                                          .timeout = timeout,
                                          .max_silence = 4 * net::kDefaultMaxSilence,
                                          .max_silence_unconnected = max_silence_unconnected}};
  Cancellation never;
  return await<net::TreeResult>(
      "a poll", never,
      [=, this, question = std::move(question), targets = std::move(targets)](QueryCallback<net::TreeResult> done) {
        return net_.tree.run(method, question, targets, options, std::move(done));
      });
}

void EngineClient::compute(QueryWork work) {
  // The work refers to the caller's stack, so it must not begin after the caller has given up, and must not be left.
  struct Turn {
    explicit Turn(Threads& threads) : over(threads) {}

    Latch over;
    std::mutex mutex;
    bool is_abandoned = false;
    uint64_t bytes = 0;
    std::packaged_task<void()> task;
  };
  const auto turn = std::make_shared<Turn>(watch_.threads());
  turn->task = std::packaged_task<void()>([&bytes = turn->bytes, run = std::move(work.run)] { bytes = run(); });
  std::future<void> future = turn->task.get_future();
  work.run = [turn] {
    const std::lock_guard lock(turn->mutex);
    if (!turn->is_abandoned) turn->task();
    turn->over.open();
    return turn->bytes;
  };
  clock_.after({}, [this, work = std::move(work)] { engine_.scheduler().submit(work); });
  try {
    watch_.await(turn->over);
    future.get();
  } catch (...) {
    const std::lock_guard lock(turn->mutex);
    turn->is_abandoned = true;
    throw;
  }
}

void EngineClient::charge(WorkClass work_class, Duration cpu_time, uint64_t bytes_sent) {
  clock_.after({}, [=, this] { engine_.scheduler().charge(work_class, seconds(cpu_time), bytes_sent); });
}

}  // namespace driftwell

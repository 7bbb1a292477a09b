// Lets the thread of an HTTP request use the query engine, which runs on the loop. Each method blocks, and turns the
// engine's failures into HTTP statuses. Work ends as soon as its client has gone.
#pragma once

#include "env/http.h"
#include "query/engine/engine.h"
#include "query/watch.h"

namespace driftwell {

// The step is now to be had only in another version, so the query must start again.
struct VersionChanged : HttpError {
  VersionChanged() : HttpError(503, "the step's slices were rearranged during the query; try again") {}
};

// Nobody reads this status. It is the one that web servers log for a client that has hung up.
struct ClientGone : HttpError {
  ClientGone() : HttpError(499, "the client has gone") {}
};

// Any thread but the loop. Methods throw a 503 if the pool cannot answer.
class EngineClient {
 public:
  EngineClient(net::Endpoint& net, QueryEngine& engine, const ViewWatch& watch)
      : net_(net), clock_(net.overlay.clock()), engine_(engine), watch_(watch) {}

  Currency check_view(Cancellation& cancellation);
  Step latest(RunId run, Cancellation& cancellation);
  void raise_latest(const StepKey& step, Cancellation& cancellation);
  StepMaps locate(std::vector<StepKey> steps, bool fresh, Cancellation& cancellation);
  pb::PartialResult scan(ScanRequest request, Cancellation& cancellation);
  // Does not block. Calling the result, once, waits for the scan. Dropping it cancels the scan.
  std::function<pb::PartialResult()> begin_scan(ScanRequest request, Cancellation& cancellation);
  // Runs the scans at the same time. If one fails, all do.
  std::vector<pb::PartialResult> scan_all(std::vector<ScanRequest> requests, Cancellation& cancellation);
  // The response, or null if none has come in time. A server that is suspected of being down is not called.
  SharedBytes call(ServerId server, pb::Method method, SharedBytes request, Duration timeout,
                   Cancellation& cancellation);
  // Puts a question of the caller's own to those servers.
  net::TreeResult ask(pb::Method method, Bytes question, net::TreeTargets targets, Duration timeout,
                      Duration max_silence_unconnected = net::CallOptions{}.max_silence_unconnected);

  // Runs the work when it is its user's turn, within the queries' share of this server. Its `run` may throw, and that
  // is passed on.
  void compute(QueryWork work);
  // Adds to that share's account what the calling thread has spent by itself. Does not block.
  void charge(WorkClass work_class, Duration cpu_time, uint64_t bytes_sent);
  Duration thread_cpu_time() const { return clock_.thread_cpu_time(); }
  QueryScheduler::Usage usage() const { return engine_.scheduler().usage(); }

 private:
  template <class Value>
  using Start = std::function<net::Handle(QueryCallback<Value>)>;
  // `what` is for the log.
  template <class Value>
  std::function<Value()> begin(const char* what, Cancellation& cancellation, Start<Value> start);
  template <class Value>
  Value await(const char* what, Cancellation& cancellation, Start<Value> start) {
    return begin<Value>(what, cancellation, std::move(start))();
  }

  net::Endpoint& net_;
  Clock& clock_;
  QueryEngine& engine_;
  const ViewWatch& watch_;
};

}  // namespace driftwell

// What the command line reads from a live pool. All throw HttpError and ConnectionError.
#pragma once

#include "base/ids.h"
#include "platform/http/http_client.h"
#include "proto/query.pb.h"

namespace driftwell {

// The start of the paths about a run. Here and below, `run` is a name or an ID, or empty for the default run.
std::string run_path(const std::string& run);

// The commits from `from` on, in order; a long list comes in parts. If there is none yet, waits up to `wait_s` for one,
// or for the run to stop or go on, or for its snapshots to be written.
pb::HistoryPage fetch_history(const HttpClient& client, const std::string& run, Step from, double wait_s);

// Repeats the request for a while if it is refused for now (429 and 503). Returns a 2xx response.
HttpResponse request_patiently(const HttpClient& client, const std::string& method, const std::string& target,
                               ByteView body = {}, const BodySink& sink = nullptr);

// The routes about one run, such as "/steps/5/sums". From the first answer that gives the run's ID on they use that,
// so that they never turn to another run, whichever server is asked.
class RunRoutes {
 public:
  // A name, an ID, or nothing for the default run.
  explicit RunRoutes(std::string run) : run_(std::move(run)) {}

  HttpResponse request(const HttpClient& client, const std::string& method, const std::string& route,
                       ByteView body = {}, const BodySink& sink = nullptr);
  HttpResponse request_patiently(const HttpClient& client, const std::string& method, const std::string& route,
                                 ByteView body = {}, const BodySink& sink = nullptr);

 private:
  std::string run_;
};

}  // namespace driftwell

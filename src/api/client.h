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

// The servers that a command may ask, beginning with one that has been chosen. A refusal that names a time to try again
// may be that server's own, as with a full disk, so the next request goes to the next server.
class PoolClient {
 public:
  explicit PoolClient(HttpClient chosen, const std::vector<HttpClient>& others = {});

  // The one that the next request goes to.
  const HttpClient& server() const { return servers_.front(); }
  // The same servers, for an answer that may be long in coming.
  PoolClient with_timeout(std::chrono::milliseconds timeout, std::chrono::milliseconds sign_of_life) const;

  // Returns any status. A server that cannot be reached is passed over, unless it is the chosen one.
  HttpResponse request(const std::string& method, const std::string& target, ByteView body = {},
                       const BodySink& sink = nullptr);
  // Repeats the request for a while if it is refused for now (429 and 503). Returns a 2xx response.
  HttpResponse request_patiently(const std::string& method, const std::string& target, ByteView body = {},
                                 const BodySink& sink = nullptr);

 private:
  std::string chosen_url_;
  std::vector<HttpClient> servers_;
};

// The same, for one server.
inline HttpResponse request_patiently(const HttpClient& client, const std::string& method, const std::string& target,
                                      ByteView body = {}) {
  return PoolClient(client).request_patiently(method, target, body);
}

// The routes about one run, such as "/steps/5/sums". From the first answer that gives the run's ID on they use that,
// so that they never turn to another run. A command has one of these for all of its attempts and servers.
class RunRoutes {
 public:
  // A name, an ID, or nothing for the default run.
  explicit RunRoutes(std::string run) : run_(std::move(run)) {}

  // The ID once it is known, and until then what was given.
  const std::string& run() const { return run_; }
  // Asks for the ID unless it is known. Call it before a request that may be repeated elsewhere if its server dies.
  // Returns false if the pool has no default run.
  bool settle(PoolClient& pool);

  HttpResponse request(PoolClient& pool, const std::string& method, const std::string& route, ByteView body = {},
                       const BodySink& sink = nullptr);
  HttpResponse request_patiently(PoolClient& pool, const std::string& method, const std::string& route,
                                 ByteView body = {}, const BodySink& sink = nullptr);

 private:
  std::string run_;
};

}  // namespace driftwell

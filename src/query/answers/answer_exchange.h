// Has each question answered once, however many clients ask it, and whichever servers they ask.
//
// Equal requests to one server share one answer. For a wide question, that server first claims it at its *directory
// server*, a server that is chosen by the question's hash. The first to claim a question computes the answer. Each
// later one is told to fetch it from an earlier one, so the answer spreads through a tree, and no server sends many
// copies.
//
// A committed step never changes, so an answer is never out of date. Sharing is only a saving: a server that does not
// get the answer in time, for whatever reason, computes it. Nothing checks another server's part in an answer, so no
// answer is shared across a revocation. Nor is one shared between releases, which may answer differently.
#pragma once

#include <deque>
#include <unordered_map>

#include "query/answers/engine_client.h"
#include "query/memo.h"

namespace driftwell {

// Make it before the loop runs. Its methods may be called from any thread but the loop.
class AnswerExchange {
 public:
  // Who may share an answer. One that is gathered while it is sent lives on its own request's connection and token, so
  // it must have Scope::request.
  enum class Scope { request, server, pool };

  AnswerExchange(net::Rpc& rpc, const ViewWatch& watch, EngineClient& engine, uint64_t memory_bytes);

  // Blocks. `question` is a `cache_key` with all that is asked. With Scope::pool, `make` may not give a
  // stream. Equal requests to this server share a failure too, except a 429, which may be about another token's limits.
  HttpResponse get(const std::string& question, Scope scope, Cancellation& cancellation,
                   const std::function<HttpResponse()>& make);

  // Forgets old answers, and returns whether any are left. The loop may call this too.
  bool sweep();

 private:
  std::optional<HttpResponse> fetch_from_pool(const std::string& key, Cancellation& cancellation);
  void take_claim(const net::Request& request, const net::Responder& responder);
  void take_fetch(const net::Request& request, const net::Responder& responder);

  const ViewWatch& watch_;
  EngineClient& engine_;
  Memo<HttpResponse> answers_;

  // This server's part as a directory server, on the loop. Questions are known by their hashes.
  std::unordered_map<uint64_t, std::vector<ServerId>> claimants_;  // In the order of their claims.
  std::deque<std::pair<Instant, uint64_t>> first_claims_;          // Oldest first.
};

}  // namespace driftwell

// Threads for the calls of other servers that cannot be answered on the loop, since they block.
#pragma once

#include <atomic>
#include <list>

#include "env/threads.h"
#include "net/rpc.h"

namespace driftwell {

// Used on the loop. Destroying it waits for its threads.
class BackgroundCalls {
 public:
  BackgroundCalls(Threads& threads, size_t most) : threads_(threads), most_(most) {}

  // Responds with what `work` returns. Refuses if that throws, or if the most calls are under way already.
  void answer(const net::Responder& responder, std::function<Bytes()> work) {
    calls_.remove_if([](const Call& call) { return call.is_over.load(); });
    if (calls_.size() >= most_) return responder.refuse("it is busy");
    Call& call = calls_.emplace_back();
    call.thread = threads_.start([&call, responder, work = std::move(work)] {
      try {
        const SharedBytes response = share(work());
        call.is_over = true;  // Before the response, upon which the caller may ask again.
        responder.respond(response);
      } catch (const std::exception& error) {
        call.is_over = true;
        responder.refuse(error.what());
      }
    });
  }

  void join() { calls_.clear(); }

 private:
  struct Call {
    std::atomic<bool> is_over = false;
    Threads::Handle thread;
  };

  Threads& threads_;
  const size_t most_;
  std::list<Call> calls_;
};

}  // namespace driftwell

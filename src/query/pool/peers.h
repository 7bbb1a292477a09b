// Requests and replies between servers, over a lane that may lose or repeat packets. A caller probes while it waits,
// and the callee's loop answers at once, so a silent server is told from a slow one in a fraction of a second.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "env/network.h"
#include "query/budget.h"

namespace driftwell {

// Any thread. Requests must be harmless to repeat.
class Peers {
 public:
  // Runs on a thread of its own, and may block. If it throws, the request is refused.
  using Handler = std::function<Bytes(ByteView request)>;
  class Calls;

  Peers(Network& network, const ViewWatch& watch, Budget& budget, Handler handler);

  // Whether the server fell silent lately and has not been heard since.
  bool is_suspect(ServerId server) const;
  void suspect(ServerId server);

  // Whether packets have lately gone both ways. If not, it greets the server, so that they soon may have.
  bool warm_up(ServerId server);
  // Whether the server is among those that this one has lately sent to, which it joins if they are fewer than `most`.
  bool make_room_for(ServerId server, size_t most);

  // Refuses further requests, and waits for the handlers that are running.
  void drain();

 private:
  enum class Kind : uint8_t { request, reply, refusal, probe, working, unknown };

  struct Call {
    ServerId server = 0;
    SharedBytes request;
    std::condition_variable* wake = nullptr;
    Instant next_probe{};
    unsigned unanswered_probes = 0;
    bool over = false;
    SharedBytes reply;
  };

  // With the lock held.
  void send(ServerId to, Kind kind, uint64_t id, SharedBytes body = nullptr);
  void receive(ServerId from, const Packet& packet);
  void serve(ServerId from, uint64_t id, SharedBytes request);

  Network& network_;
  const ViewWatch& watch_;
  Budget& budget_;
  const Handler handler_;

  mutable std::mutex mutex_;
  uint64_t next_id_;
  std::map<uint64_t, Call> calls_;
  std::set<std::pair<ServerId, uint64_t>> serving_;
  std::condition_variable served_;
  std::map<ServerId, Instant> suspected_at_;
  std::map<ServerId, Instant> sent_at_;
  std::map<ServerId, Instant> heard_at_;
  bool draining_ = false;
};

// One thread's calls, which are under way together. Those left at its end are abandoned.
class Peers::Calls {
 public:
  static constexpr unsigned kUsualTimeout = 4;

  struct Outcome {
    uint64_t id = 0;
    SharedBytes reply;    // Null if there is none,
    bool silent = false;  // and then whether that is because the server does not answer at all.
  };

  // A server that leaves `timeout` probes in a row unanswered is silent. Probes are counted, not seconds, so that a
  // pause of this server blames no other.
  Calls(Peers& peers, unsigned timeout, Instant deadline);
  Calls(const Calls&) = delete;
  ~Calls();

  uint64_t start(ServerId server, Bytes request);
  // Blocks until a call is over. Empty if none is under way.
  std::optional<Outcome> next();

 private:
  std::optional<Outcome> take_finished();
  Instant send_probes();

  Peers& peers_;
  const unsigned timeout_;
  const Instant deadline_;
  std::set<uint64_t> ids_;
  std::condition_variable wake_;
};

}  // namespace driftwell

// The leader's one table of who may work. Each entry is about a server or a whole lab, and says what state it is in,
// why, and until when. Whoever has no entry may work.
//
// Leaving somebody out costs only work, so the first strike is cheap. With each further strike the party rests twice as
// long. A party whose links are in doubt must also pass a probation: it tests its links while it has no work, and
// returns once they have stopped stalling. So a lab that keeps losing packets holds up the pool once, and not again.
//
// A party whose links are sound but slow stays in the epoch, so that its copies can be read and repaired. It only gets
// no slices for a while.
//
// The table is advice. The leader still uses a server that it cannot do without, for a majority or for a slice.
#pragma once

#include "cluster/health/blame.h"
#include "env/runtime.h"

namespace driftwell {

class Eligibility {
 public:
  enum class State {
    eligible,   // Its earlier strikes are still remembered.
    suspected,  // It fell silent for the first time, and may work again as soon as it answers.
    relieved,   // It is left out, and has not asked to return yet.
    probation,  // It asks to return, and must wait until `until`.
    unfit,      // It says itself that it cannot work.
  };
  struct Entry {
    State state = State::eligible;
    std::string reason;
    Instant until{};

    std::set<ServerId> servers;
    uint64_t incarnation = 0;  // Of a single server. A restart wipes its record.
    int strikes = 0;
    Instant struck{};
    Instant heard{};

    // These are independent of the state.
    Instant slow_until{};
    Duration slow_rest{};
  };
  enum class Fault {
    silence,  // It may simply have died.
    links,    // It is alive, or is a lab, and its links have failed.
  };

  // `unit` is Timing::suspicion.
  explicit Eligibility(Duration unit) : unit_(unit) {}

  bool may_work(ServerId server) const;
  // The entry that keeps the server from working, or null.
  const Entry* obstacle(ServerId server) const;
  // A sentence for the operator, or nothing if the server may work.
  std::string explain(ServerId server, Instant now) const;
  size_t left_out() const;
  // Those that should get no slices, because their links are slow.
  std::set<ServerId> with_slow_links(Instant now) const;

  struct Strike {
    Party party;
    std::set<ServerId> servers;
    uint64_t incarnation = 0;
    Fault fault = Fault::silence;
    std::string reason;
  };
  void strike(Strike strike, size_t pool_size, Instant now);
  // The party's slow links have held up the steps for so long. Returns for how long it gets no slices.
  Duration rest_for_slow_links(const Party& party, const std::set<ServerId>& servers, uint64_t incarnation,
                               Duration held_up, Instant now);
  // An empty reason means that the server is fit.
  void set_unfit(ServerId server, const std::string& reason);

  // The server has answered something. Returns whether that shows a suspicion of it to have been a false alarm.
  bool sighted(ServerId server, uint64_t incarnation, Instant now, Duration suspicion_timeout);
  // The server asks to work, and says on how many of its links to healthy servers it has lately seen stalls.
  void asks_to_return(ServerId server, size_t stalled_links, Instant now, Duration suspicion_timeout);
  void forget_old_strikes(Instant now);

 private:
  const Duration unit_;
  std::map<Party, Entry> entries_;
  std::set<ServerId> awaited_;  // Single servers that fell silent, and have not been heard since.
};

}  // namespace driftwell

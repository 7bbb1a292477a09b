// The leader's memory of who fell silent. Suspicion is cheap, but a server that is suspected again and again (a
// flapping or one-way link) is left out for longer and longer, and suspicions that prove wrong make the pool patient.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/common/context.h"

namespace driftwell {

// Links that stayed silent for long. Both ends of each complain, so the failure reports are gathered before anyone is
// blamed.
class BrokenLinks {
 public:
  void add(ServerId accuser, ServerId accused, Instant now);
  const std::optional<Instant>& since() const { return since_; }
  // A few servers without which no broken link is left, and how many each had. Never the leader.
  std::map<ServerId, size_t> culprits(ServerId leader) const;

 private:
  std::set<std::pair<ServerId, ServerId>> accusations_;
  std::optional<Instant> since_;
};

class Suspicions {
 public:
  explicit Suspicions(Context& context) : context_(context), decayed_(context.now()) {}

  // `broken_links`: how many of its links stayed silent for long, if any.
  void suspect(ServerId server, uint64_t incarnation, size_t broken_links);
  // The server has been heard from.
  void sighted(ServerId server, uint64_t incarnation);
  // Something else explains its silence.
  void pardon(ServerId server) { records_.erase(server); }
  bool benched(ServerId server) const;
  void tick(size_t pool_size);

 private:
  struct Record {
    uint64_t incarnation = 0;
    bool open = false;
    size_t broken_links = 0;
    int strikes = 0;
    Instant suspected{};
    Instant benched_until{};
  };
  Context& context_;
  std::map<ServerId, Record> records_;
  size_t pool_size_ = 0;
  Instant decayed_;
  Instant next_growth_{};
};

}  // namespace driftwell

// The leader's memory of who fell silent. Suspicion is cheap, but a server that is suspected again and again (a
// flapping or one-way link) is left out for longer and longer, and suspicions that prove wrong make the pool patient.
#pragma once

#include <map>

#include "cluster/context.h"

namespace driftwell {

class Suspicions {
 public:
  explicit Suspicions(Context& context) : context_(context), decayed_(context.now()) {}

  // `long_silence`: so long that if the server turns out to be alive, a link must be broken.
  void suspect(ServerId server, uint64_t incarnation, bool long_silence);
  // The server has been heard from.
  void sighted(ServerId server, uint64_t incarnation);
  bool benched(ServerId server) const;
  void tick(size_t pool_size);

 private:
  struct Record {
    uint64_t incarnation = 0;
    bool open = false;
    bool long_silence = false;
    int strikes = 0;
    Instant suspected{};
    Instant benched_until{};
  };
  Context& context_;
  std::map<ServerId, Record> records_;
  Instant decayed_;
  Instant next_growth_{};
};

}  // namespace driftwell

// At the start of a large run, or behind a full uplink, a sound server can go unheard for seconds. So the server that
// waits for it asks a few others, the witnesses, which each probe the silent one. They say whether they have had an
// answer, and whether they are still busy with their own step, in which case waiting costs nothing.
#pragma once

#include <map>
#include <vector>

#include "balance/plan.h"
#include "env/runtime.h"

namespace driftwell {

// Those with which `subject` exchanges whole slices come first, as its packets reach them if they reach anybody.
std::vector<ServerId> choose_witnesses(const Plan& plan, ServerId subject, ServerId self);

// What the witnesses say about one silent server. It sends nothing itself.
class Inquiry {
 public:
  explicit Inquiry(const std::vector<ServerId>& witnesses);

  // Those to be asked now. Call it at every tick while the subject is silent.
  std::vector<ServerId> due(Instant now, Duration suspicion_timeout);
  // `silence` is the time since the subject last answered the witness.
  void take_answer(ServerId witness, Duration silence, bool is_busy, Instant now);
  bool has_busy_witness(Instant now) const;
  // Whether no witness has had an answer for a whole timeout.
  bool is_confirmed(Instant now, Duration suspicion_timeout) const;

 private:
  std::map<ServerId, Instant> answered_;  // For each witness.
  Instant asking_since_{};
  Instant asked_{};
  Instant heard_{};
  Instant busy_{};
};

}  // namespace driftwell

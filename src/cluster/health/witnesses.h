// At the start of a large run a sound server can go unheard for seconds (grace.h). Before that patience is cut short,
// the server that waits asks a few others, the witnesses, which each probe the silent one. The wait goes on for as long
// as any of them has had an answer, or is still busy with the next step to be committed, since waiting then costs
// nothing.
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
  bool is_confirmed(Instant now, Duration suspicion_timeout) const;

 private:
  std::map<ServerId, Instant> answered_;  // For each witness.
  Instant asking_since_{};
  Instant asked_{};
  Instant heard_{};
  Instant busy_{};
};

}  // namespace driftwell

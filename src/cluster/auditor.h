// Repeats samples of other servers' force work, to catch hardware that computes wrong answers. A sample that gives
// other bits goes to the leader, which has a third server decide.
#pragma once

#include <map>

#include "cluster/witness.h"

namespace driftwell {

class Auditor {
 public:
  Auditor(Context& context, const Witness& witness) : context_(context), witness_(witness) {}

  void send_sample(ServerId auditor, const Version& version, Bytes sample);
  // A sample at the stage FIRST or APPEAL.
  void check(pb::Audit audit, ServerId leader);

 private:
  Context& context_;
  const Witness& witness_;
  size_t waiting_ = 0;
  std::map<ServerId, Step> last_sound_;
};

}  // namespace driftwell

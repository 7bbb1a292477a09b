// What a server knows of its own speed.
#pragma once

#include "cluster/consensus/context.h"
#include "cluster/health/stragglers.h"

namespace driftwell {

// Used on the loop.
class OwnSpeed {
 public:
  explicit OwnSpeed(Context& context) : context_(context) {}

  // Measures `cpu_share`, which takes kCpuProbeSpan. `done` runs on the loop.
  void probe(Task done);
  // Of a core, when this server last measured that, or 0 if it never has.
  double cpu_share() const { return cpu_share_; }
  StragglerDetector& detector() { return detector_; }
  void describe(pb::NodeStatus& status) const;

 private:
  Context& context_;
  StragglerDetector detector_;
  double cpu_share_ = 0;
};

}  // namespace driftwell

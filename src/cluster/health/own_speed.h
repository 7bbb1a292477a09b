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
  // A server that lacks a whole core measures again now and then, since that is often soon over.
  void tick();
  // Of a core, when this server last measured that, or 0 if it never has.
  double cpu_share() const { return cpu_share_; }
  // Traffic and queries have taken two thirds of the sound core of a leader of 600 servers for a while.
  bool is_starved() const { return cpu_share_ < 0.2; }
  // It takes such a probe, or so many low ones in a row.
  bool surely_lacks_a_core(unsigned probes) const { return is_starved() || low_probes_ >= probes; }
  StragglerDetector& detector() { return detector_; }
  void describe(pb::NodeStatus& status) const;

 private:
  void take_probe(double share);

  Context& context_;
  StragglerDetector detector_;
  double cpu_share_ = 0;
  unsigned low_probes_ = 0;  // In a row.
  Instant next_probe_{};
};

}  // namespace driftwell

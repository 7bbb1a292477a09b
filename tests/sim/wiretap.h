// Looking at packets on their way, and tampering with them.
#pragma once

#include "tests/sim/host.h"

namespace driftwell::sim {

// Adds a line to the trace for each packet that says more than "I am here".
void trace_packets(World& world);

// Counts the packets that carry a message, from now on. Pings and their answers do not count.
class Traffic {
 public:
  explicit Traffic(World& world);
  // Beside its own counts, those that the servers reported for each step from `first` on.
  void print(const PoolView& view, uint64_t first, uint64_t steps, size_t particles) const;

 private:
  std::map<ServerId, std::set<ServerId>> peers_;
  std::map<ServerId, uint64_t> packets_;
  uint64_t all_packets_ = 0;
  uint64_t all_bytes_ = 0;
  std::map<std::string, std::map<ServerId, std::set<ServerId>>> receivers_by_kind_;
};

// Alters some packets. Most changes are to one field of a valid message, so that they get past the parser.
void garble_packets(World& world);

}  // namespace driftwell::sim

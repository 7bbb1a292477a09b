// Counts what the servers of a simulated day send, and to how many peers, so that pools of two sizes can be compared.
#pragma once

#include <map>
#include <string>

#include "tests/sim/fabric.h"

namespace driftwell::sim {

// The size that the packet would have in a real run.
double modelled_size(Lane lane, const Packet& packet);

class Traffic {
 public:
  Traffic(Timeline& timeline, Fabric& fabric);
  Traffic(const Traffic&) = delete;

  void forget() { counts_ = {}; }
  // Prints the figures since the last call of `forget`, in which so many steps were committed.
  void summarize(uint64_t steps) const;

 private:
  struct Counts {
    std::map<ServerId, double> bytes_of_server;
    std::map<std::string, double> bytes_of_kind;
    double packets = 0;
    size_t most_peers = 0;
  };

  void count_peers();

  Timeline& timeline_;
  Fabric& fabric_;
  Counts counts_;
};

}  // namespace driftwell::sim

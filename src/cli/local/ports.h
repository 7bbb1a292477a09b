// Free ports for the servers of one run, on a machine that other runs share.
#pragma once

#include <cstdint>
#include <vector>

#include "platform/files.h"

namespace driftwell {

// No other run takes these ports while this lives, even when the server that uses them is down.
class PortReservation {
 public:
  // `earlier` has a port of each server from the run's last start. They get the same ports again if those are free.
  // Throws Error if too few are free.
  PortReservation(size_t servers, int ports_each, const std::vector<uint16_t>& earlier);

  // The first of a server's consecutive ports.
  uint16_t first(size_t server) const { return firsts_.at(server); }

 private:
  std::vector<Descriptor> claims_;
  std::vector<uint16_t> firsts_;
};

}  // namespace driftwell

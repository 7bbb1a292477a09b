// Checks the invariants of takes that no disk shows: a version names one set of cuts, a slice of it has one owner in
// each take, and all of its records have one tally. The Referee inspects the copies and the journals after every take.
#pragma once

#include "tests/sim/host.h"

namespace driftwell::sim {

class TakeReferee {
 public:
  // `applies` says whether all servers can be expected to be honest and sound.
  TakeReferee(World& world, std::function<bool()> applies);

 private:
  struct OfSlice {
    Key from;
    Tally tally;
    std::map<std::pair<uint32_t, uint32_t>, ServerId> senders;  // In each stint and take.
  };

  void take_packet(ServerId last_hop, const Packet& packet);

  std::function<bool()> applies_;
  std::map<std::pair<Version, SliceId>, OfSlice> slices_;
};

}  // namespace driftwell::sim

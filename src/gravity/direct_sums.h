// The last resort for particles on which the pulls cancel beyond the precision of floats, in a run too large for one
// server to fetch. The particles go to the sources instead: every server sums the pulls of its own buckets on them.
//
// A bucket is the same however the curve is cut, and exactly one of its owners counts it. Its pull is summed in double
// precision and then made an integer, so the total has the same bits in any order.
#pragma once

#include <set>
#include <vector>

#include "gravity/tree/domain.h"
#include "gravity/walk/walk.h"

namespace driftwell::fmm {

class DirectSums {
 public:
  using CellMessage = ForcePass::CellMessage;

  // `own` is the root of a tree of this server's buckets, or null if it has none. The cost of all sums, also of those
  // for other servers, is added to `cost`.
  DirectSums(const Rules& rules, const Cell* own, double& cost);

  // Answers a request, or takes a reply. Bad bytes throw DataError.
  void receive(ServerId from, ByteView bytes, std::vector<CellMessage>& out);

  // One round is open at a time. `peers` are all other servers that may have particles.
  void open_round(std::span<const Unsettled> particles, std::set<ServerId> peers, std::vector<CellMessage>& out);
  bool awaits_replies() const { return !awaited_.empty(); }
  // Sets the accelerations of the round's particles, and adds the slots of those that are in doubt even now. Throws
  // DataError unless `count` particles have pulled on them.
  void close_round(uint64_t count, std::span<Force> forces, std::vector<uint32_t>& doubtful);

 private:
  // The acceleration and the sum of the sizes of its parts, in a unit that follows from Unsettled::pulls.
  using Total = std::array<unsigned __int128, 4>;

  std::vector<Total> sum_own_buckets(std::span<const Unsettled> particles) const;
  Bytes answer(ByteView request) const;

  const Rules& rules_;
  double& cost_;
  std::vector<const Cell*> buckets_;  // Those that this server counts,
  uint64_t own_count_ = 0;            // and their particles.

  std::vector<Unsettled> round_;
  std::vector<Total> totals_;
  uint64_t counted_ = 0;
  std::set<ServerId> awaited_;
};

}  // namespace driftwell::fmm

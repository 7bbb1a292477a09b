// The layout that the balancer steers toward: one unbroken stretch of the curve, a seat, for each server, lab by lab,
// and sized so that all finish together. Plans may stray from it, since the free and urgent moves ignore it.
#pragma once

#include <vector>

#include "balance/draft.h"

namespace driftwell::balance {

class Seats {
 public:
  Seats() = default;
  // Seats each owner in `plan` where its longest run of slices starts, even one that is no longer in the crew.
  Seats(const Plan& plan, const Draft& draft);

  bool empty() const { return seats_.empty(); }
  // Where the seats start. They never fall, and a seat may be empty.
  std::vector<Key> starts() const;
  // Those of the draft's workers that have a seat, along the curve.
  std::vector<WorkerIndex> order(const Draft& draft) const;

  // Seats newcomers and unseats those who cannot work. A server that has gone keeps its seat for some steps, and
  // meanwhile all seats stand still, since it may well be back. Returns whether anybody came or went.
  bool update_members(const Draft& draft);
  // If any server is too far from finishing with the others, moves the fewest starts that set it right. Hot cells do
  // not count. Returns false, and does nothing, while an absent server is waited for.
  bool resize(const Draft& draft);
  // Sets each cell's `home`.
  void mark_homes(Draft& draft) const;

 private:
  struct Seat {
    ServerId server = 0;
    Key from;
    double duties = 1;  // Over those typical for its speed. Smoothed, since followers soon undo most of what swaps do.
  };

  void group_by_lab(const Draft& draft);
  void seat_newcomers(const Draft& draft, const std::vector<WorkerIndex>& newcomers);
  // The first cell of each seat, and then the number of cells.
  std::vector<size_t> bounds(const Draft& draft) const;

  std::vector<Seat> seats_;
  int steps_waited_ = 0;  // For absent servers; 0 if there are none.
};

}  // namespace driftwell::balance

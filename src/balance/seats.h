// The layout that the balancer steers toward: one unbroken stretch of the curve, a seat, for each server, lab by lab,
// and sized so that all finish together. Plans keep to it, apart from hot cells and the free moves of an emergency.
#pragma once

#include <vector>

#include "balance/partition.h"

namespace driftwell::balance {

class Seats {
 public:
  Seats() = default;
  // Seats each owner in `plan` where its longest run of slices starts, even one that is no longer in the worker set.
  Seats(const Plan& plan, const Draft& draft);
  // The seats were cut without knowing costs or speeds, so a large move need not wait.
  void mark_as_guess();

  // Where the seats start. They never fall, and a seat may be empty.
  std::vector<Key> starts() const;
  // Those of the draft's workers that have a seat, along the curve.
  std::vector<WorkerIndex> order(const Draft& draft) const;

  // Seats newcomers, and removes the seats that have been emptied. A server that has gone keeps its seat for some
  // steps, since it may well be back. Returns whether any server lacks a seat or any seat a server, or did until now.
  bool update_members(const Draft& draft);
  // Moves the starts where that pays, and with them the cells that change seat. Hot cells do not count. The seats that
  // are being kept stand still. Returns whether any moved.
  bool resize(Draft& draft);
  // After a long move of the seats, their cells follow over a few steps, in which a server has an old stretch that
  // shrinks and a new one that grows. The seats must stand still meanwhile.
  bool under_way() const { return strides_left_ > 0; }
  void stride(Draft& draft);
  // Sets each cell's `home`, and each worker's `stands_in`.
  void mark_homes(Draft& draft) const;

 private:
  struct Seat {
    ServerId server = 0;
    Key from;
    double duties = 1;  // Over those typical for its speed. Smoothed, since backups soon undo most of what swaps do.
    int steps_absent = 0;
  };

  // Its server, unless that has gone or may own nothing.
  static WorkerIndex occupant(const Seat& seat, const Draft& draft);
  bool is_kept(const Seat& seat, const Draft& draft) const;

  void group_by_lab(const Draft& draft);
  void seat_newcomers(const Draft& draft, const std::vector<WorkerIndex>& newcomers);
  std::vector<Claimant> claimants(const Draft& draft);
  // The first cell of each seat, and then the number of cells.
  std::vector<size_t> bounds(const Draft& draft) const;

  std::vector<Seat> seats_;
  bool bearable_ = true;  // Nobody is so late that waiting would cost more than moving twice.
  bool hesitated_ = false;
  int strides_left_ = 0;
  int calm_steps_ = 0;  // Since the last large move.
};

}  // namespace driftwell::balance

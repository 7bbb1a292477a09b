// The scale factor of each step of a box. The steps come in *legs*, within which they are equally long. A leg is
// planned from the forces of the step before it and then recorded, so that any step can be repeated or undone from the
// record.
#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace driftwell {

class Schedule {
 public:
  struct Leg {
    uint64_t last_step = 0;
    double end = 0;     // The scale factor of that step.
    double stride = 0;  // What each step adds to the scale factor, but for rounding in the last.

    bool operator==(const Leg&) const = default;
  };

  // A leg spans at most this ratio of scale factors, within which the strongest acceleration changes little.
  static constexpr double kLongestLeg = 1.04;
  // From redshift 1000 to 0 is under 200 legs, and each wanted redshift adds one. Beyond this, the oldest are
  // forgotten.
  static constexpr size_t kMaxLegs = 1000;

  Schedule() = default;
  explicit Schedule(double start) : legs_{Leg{.end = start}} {}
  // From what `legs` gave. Throws DataError unless that makes sense.
  explicit Schedule(std::span<const Leg> legs);

  // The first has no steps, and only says where the others start.
  std::span<const Leg> legs() const { return std::span(legs_).first(count_); }
  uint64_t first_step() const { return legs_[0].last_step; }
  uint64_t last_step() const { return legs().back().last_step; }
  // Of any step from the first to the last.
  double scale_factor(uint64_t step) const;

  // Adds a leg that does not pass `stop`, with steps no longer than `stride`. Only a leg that ends at `stop`, or has
  // a single step, has shorter ones.
  void extend(double stop, double stride);
  // Forgets the steps after this one, which must not be the last. Returns the stride that the next of them had.
  double cut_after(uint64_t step);
  // The leg that goes on from this step, which must not be the last.
  const Leg& leg_after(uint64_t step) const;

  bool operator==(const Schedule& other) const;

 private:
  std::array<Leg, kMaxLegs> legs_{};
  size_t count_ = 1;
};

}  // namespace driftwell

#include "tests/sim/councils.h"

#include <algorithm>

namespace driftwell::sim {

void Councils::Seat::sit(const std::vector<Council>& councils) {
  for (const uint64_t id : std::set(sitting_)) {
    if (std::none_of(councils.begin(), councils.end(), [id](const Council& each) { return each.id == id; })) leave(id);
  }
  for (const Council& council : councils) {
    if (sitting_.contains(council.id) || left_.contains(council.id)) continue;
    const auto [entry, is_new] = councils_.registers_.try_emplace(council.id, Register{.council = council});
    Register& shared = entry->second;
    if (is_new) shared.opens = councils_.timeline_.now() + councils_.timeline_.chance.between(50ms, 600ms);
    if (councils_.strict) check_seat(council);
    shared.seats[self_] = this;
    sitting_.insert(council.id);
  }
}

void Councils::Seat::check_seat(const Council& council) const {
  const Register& shared = councils_.registers_.at(council.id);
  require(shared.council == council, "two servers disagree about council {:x}", council.id);
  require(!shared.seats.contains(self_), "a restarted voter came back to council {:x}", council.id);
  for (const uint64_t other : sitting_) {
    require(councils_.registers_.at(other).council.slot != council.slot, "a server has two voters on one port");
  }
}

void Councils::Seat::leave(uint64_t council) {
  councils_.registers_.at(council).seats[self_] = nullptr;
  sitting_.erase(council);
  left_.insert(council);
}

void Councils::Seat::kill_voters() {
  while (!sitting_.empty()) leave(*sitting_.begin());
}

void Councils::Seat::read(uint64_t council, std::function<void(Outcome, Bytes)> done) {
  runtime_.after(councils_.round_trip(), [this, council, done] {
    if (councils_.has_quorum(council, *this)) {
      runtime_.after(councils_.round_trip(),
                     [done, value = councils_.registers_.at(council).value] { done(Outcome::done, value); });
    } else {
      runtime_.after(councils_.time_out(), [done] { done(Outcome::unavailable, {}); });
    }
  });
}

void Councils::Seat::write(uint64_t council, Epoch epoch, Bytes value, std::function<void(Outcome)> done) {
  runtime_.after(councils_.round_trip(), [this, council, epoch, value = std::move(value), done] {
    Timeline& timeline = councils_.timeline_;
    const bool answered =
        councils_.has_quorum(council, *this) && !timeline.chance.happens(councils_.fabric_.weather.lost);
    if (answered) {
      const Outcome outcome = councils_.store(council, epoch, value);
      return runtime_.after(councils_.round_trip(), [done, outcome] { done(outcome); });
    }
    runtime_.after(councils_.time_out(), [done] { done(Outcome::unavailable); });
    if (!sitting(council) || !timeline.chance.happens(0.3)) return;
    // The write reached a log, and may be committed long after its writer gave up.
    timeline.after(timeline.chance.skewed(1ms, 3s), [&councils = councils_, council, epoch, value] {
      councils.timeline_.count("council", "(sim) a write that timed out took effect");
      councils.store(council, epoch, value);
    });
  });
}

bool Councils::has_quorum(uint64_t council, const Seat& seat) const {
  if (!seat.sitting(council)) return false;
  const Register& shared = registers_.at(council);
  const size_t reachable = std::count_if(shared.seats.begin(), shared.seats.end(), [&](const auto& entry) {
    return entry.second && !entry.second->runtime_.paused() && fabric_.passes(seat.self_, entry.first) &&
           fabric_.passes(entry.first, seat.self_);
  });
  return timeline_.now() >= shared.opens && 2 * reachable > shared.council.voters.size();
}

Consensus::Outcome Councils::store(uint64_t council, Epoch epoch, const Bytes& value) {
  Register& shared = registers_.at(council);
  if (epoch < shared.epoch) return Consensus::Outcome::fenced;
  shared.epoch = epoch;
  shared.value = value;
  return Consensus::Outcome::done;
}

}  // namespace driftwell::sim

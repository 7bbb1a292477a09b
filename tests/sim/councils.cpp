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

bool Councils::in_touch(const Register& shared, ServerId one, ServerId other) const {
  const auto is_awake = [&](ServerId voter) {
    const auto seat = shared.seats.find(voter);
    return seat != shared.seats.end() && seat->second && !seat->second->runtime_.paused();
  };
  return is_awake(one) && is_awake(other) && fabric_.passes(one, other) && fabric_.passes(other, one);
}

bool Councils::could_preside(const Register& shared, ServerId voter) const {
  const auto is_reached = [&](const auto& entry) { return in_touch(shared, voter, entry.first); };
  const size_t reached = std::count_if(shared.seats.begin(), shared.seats.end(), is_reached);
  return 2 * reached > shared.council.voters.size();
}

bool Councils::has_quorum(uint64_t council, const Seat& seat) {
  if (!seat.sitting(council)) return false;
  Register& shared = registers_.at(council);
  if (timeline_.now() < shared.opens) return false;
  if (!could_preside(shared, shared.chief)) {
    std::vector<ServerId> candidates;
    for (const auto& entry : shared.seats) {
      if (could_preside(shared, entry.first)) candidates.push_back(entry.first);
    }
    if (candidates.empty()) return false;
    shared.chief = timeline_.chance.among(candidates);
  }
  return in_touch(shared, seat.self_, shared.chief);
}

Consensus::Outcome Councils::store(uint64_t council, Epoch epoch, const Bytes& value) {
  Register& shared = registers_.at(council);
  if (epoch < shared.epoch) return Consensus::Outcome::fenced;
  shared.epoch = epoch;
  shared.value = value;
  return Consensus::Outcome::done;
}

}  // namespace driftwell::sim

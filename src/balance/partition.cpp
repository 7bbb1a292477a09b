#include "balance/partition.h"

#include <cmath>

#include "balance/cuts.h"
#include "balance/work.h"

namespace driftwell::balance {
namespace {

using Bounds = std::vector<size_t>;

// How late a server may be left, over the time at which all could finish. Each is tried. A small tolerance moves cuts
// far, since every server between a late one and an early one has to pass the difference on.
constexpr double kTolerances[] = {0, 0.01, 0.02, 0.04, 0.07, 0.12, 0.2};
constexpr double kNoTolerance = 1e6;

constexpr double kHorizonSteps = 100;  // A move must be repaid in this time.
constexpr double kStallPrice = 1.5;    // Of the wait for the server that moves most, since steps should also be even.
constexpr double kMinGain = 0.003;     // Of a step.
constexpr double kDoubtWeight = 0.15;
constexpr double kMinNoise = 0.02;

// Cuts creep: a step is lengthened by this much of the time that a server is busy, or by so many steps' gain.
constexpr double kGentleMove = 0.25;
constexpr double kGainsAdvanced = 3;
// Or they leap, which takes several steps' time, but no more however far they go. A leap must gain this much of a step,
constexpr double kUrgentGain = 0.3;
// or enough to have saved so many steps since the last one, and more than noise can feign.
constexpr double kLastingLossSteps = 30;
constexpr double kMinLeapGain = 0.06;
// When more than so many servers have come or gone, they also leap if creeping would cost so many times as much.
constexpr double kUpheavalServers = 2;
constexpr double kLeapSaving = 1.5;
// The particles follow a leap in strides, each of which takes this much of the time that a server is busy, or one
// step's gain. In one step, real machines took five times as long as usual over it.
constexpr double kStride = 0.5;
constexpr double kMaxStrides = 8;
constexpr double kMaxSent = 16e6;  // Particles, which keeps a message to half a gigabyte.

// Shares of the work that a server could do. One that is idle grows by so much a step, at the cost of those with more.
constexpr double kIdleShare = 0.7;
constexpr double kSatedShare = 0.85;
constexpr double kGrowth = 0.2;

constexpr double kFullness = 0.95;  // How close to its limit a server is filled, so that migration cannot overfill it.

std::vector<double> places_of(const std::vector<double>& sums, const Bounds& bounds) {
  std::vector<double> places;
  for (const size_t bound : bounds) places.push_back(sums[bound]);
  return places;
}

// The bounds nearest to `places`. One that is as near as any stays where it was.
Bounds bounds_at(const std::vector<double>& sums, const std::vector<double>& places, Bounds bounds) {
  const double* first = &sums[bounds.front()];
  const double* last = &sums[bounds.back()];
  for (size_t i = 1; i + 1 < bounds.size(); ++i) {
    const double* near = std::lower_bound(first, last, places[i]);
    if (near > first && places[i] - near[-1] < *near - places[i]) --near;
    if (*near != sums[bounds[i]]) bounds[i] = static_cast<size_t>(near - sums.data());
    bounds[i] = std::max(bounds[i], bounds[i - 1]);
  }
  return bounds;
}

// What it takes to go from the present bounds to others.
struct Move {
  double longest_s = 0;  // That any server spends sending and receiving.
  double mean_s = 0;
  double relayed_s = 0;  // The longest, if the cuts crept there and so every particle were handed on by each in turn.
  double most_sent = 0;
  double most_crossing = 0;  // The particles that any one cut passes over.
};

struct Option {
  Bounds bounds;
  Move move;
  double gain_s = 0;  // In each step from then on.
  bool leaps = false;
  double worth_s = 0;
};

class Partitioner {
 public:
  Partitioner(const Sums& sums, const std::vector<Claimant>& claimants, const Bounds& bounds, const Setting& setting)
      : sums_(sums), claimants_(claimants), present_(bounds), setting_(setting) {
    const double usual_density = between(sums.work, bounds.front(), bounds.back()) /
                                 std::max(between(sums.count, bounds.front(), bounds.back()), 1.0);
    for (size_t i = 0; i < claimants.size(); ++i) {
      const Worker* worker = claimants[i].worker;
      const double count = between(sums.count, bounds[i], bounds[i + 1]);
      const double density = count >= 1 ? between(sums.work, bounds[i], bounds[i + 1]) / count : usual_density;
      most_work_.push_back(worker ? kFullness * worker->most_owned * std::max(density, kOwnerWork) : 0);
      if (!worker) continue;
      ++servers_;
      noise_ += (worker->noise - noise_) / servers_;
      doubt_ += (worker->doubt * worker->doubt - doubt_) / servers_;
      overfull_ = overfull_ || count > worker->most_owned;
    }
    even_s_ = level_s(between(sums.work, bounds.front(), bounds.back()), [&](double time_s) {
      double done = 0;
      for (size_t i = 0; i < claimants.size(); ++i) done += done_by(i, time_s);
      return done;
    });
    sharpness_ = std::sqrt(2 * std::log(servers_ + setting.other_servers + 1)) / std::max(noise_, kMinNoise);
  }

  Partition next() const {
    // An error in the speeds looks like an imbalance, and mending that gains nothing.
    const double least_gain_s = (kMinGain + kDoubtWeight * sharpness_ * doubt_ / 2) * even_s_ + kNegligibleS;
    const double present_s = step_s(present_);
    const bool upheaval = servers_come_or_gone() > kUpheavalServers;
    const double leap_gain = std::clamp(kLastingLossSteps / (setting_.calm_steps + 1), kMinLeapGain, kUrgentGain);

    const auto weigh = [&](Bounds bounds) {
      Option option{.move = move_to(bounds), .gain_s = present_s - step_s(bounds)};
      option.bounds = std::move(bounds);
      option.leaps = overfull_ || option.gain_s > leap_gain * even_s_ ||
                     (upheaval && option.move.relayed_s > kLeapSaving * option.move.longest_s);
      const double wait_s = option.leaps ? option.move.longest_s : option.move.relayed_s;
      option.worth_s = kHorizonSteps * option.gain_s - kStallPrice * wait_s - option.move.mean_s;
      return option;
    };
    Option best = weigh(within(kNoTolerance));
    best.worth_s += kHorizonSteps * least_gain_s;
    for (const double tolerance : kTolerances) {
      Option option = weigh(within(tolerance));
      if (option.worth_s > best.worth_s) best = std::move(option);
    }
    return {one_cell_each(paced(best)), strides(best)};
  }

 private:
  static double between(const std::vector<double>& sums, size_t begin, size_t end) { return sums[end] - sums[begin]; }

  double done_by(size_t i, double time_s) const {
    const Claimant& claimant = claimants_[i];
    return claimant.worker ? std::clamp(time_s * claimant.worker->speed_now - claimant.duties, 0.0, most_work_[i]) : 0;
  }

  // The work in seats to be emptied, and that which idle servers lack, in mean shares.
  double servers_come_or_gone() const {
    double misplaced = 0;
    for (size_t i = 0; i < claimants_.size(); ++i) {
      const double work = between(sums_.work, present_[i], present_[i + 1]);
      const double share = done_by(i, even_s_);
      if (!claimants_[i].worker || work < kGrowth * share) misplaced += std::abs(work - share);
    }
    return misplaced * servers_ / std::max(between(sums_.work, present_.front(), present_.back()), 1.0);
  }

  // The least move after which nobody is later than the tolerance allows, and the idle have more to do.
  Bounds within(double tolerance) const {
    std::vector<double> places = places_of(sums_.work, present_);
    std::vector<double> least;
    std::vector<double> most;
    for (size_t i = 0; i < claimants_.size(); ++i) {
      const double work = places[i + 1] - places[i];
      const double share = done_by(i, even_s_);
      least.push_back(std::min(kSatedShare * share, work + (work < kIdleShare * share ? kGrowth * share : 0)));
      most.push_back(done_by(i, (1 + tolerance) * even_s_));
      // One that is nearly full is left alone until it is over its limit.
      if (!overfull_ && most.back() == most_work_[i] && claimants_[i].worker) most.back() = std::max(most.back(), work);
      most.back() = std::min(most.back(), places.back() - places.front());
    }
    places = with_gaps_at_most(with_gaps_at_least(places, least), most);
    return fitting(bounds_at(sums_.work, places, present_));
  }

  // Limits are on particles, and a seat that has moved may hold more of them for the same work.
  Bounds fitting(const Bounds& bounds) const {
    const std::vector<double> places = places_of(sums_.count, bounds);
    std::vector<double> most;
    bool fits = true;
    double room = 0;
    for (size_t i = 0; i < claimants_.size(); ++i) {
      const double limit = claimants_[i].worker ? claimants_[i].worker->most_owned : 0;
      fits = fits && places[i + 1] - places[i] <= limit;
      room += most.emplace_back(std::min(kFullness * limit, places.back() - places.front()));
    }
    if (fits || room < places.back() - places.front()) return bounds;
    return bounds_at(sums_.count, with_gaps_at_most(places, most), bounds);
  }

  // Less half of each end cell. Those may be only rounding, and no large move should be made for the luck of it.
  double divisible_work(size_t begin, size_t end) const {
    return end - begin < 2 ? 0 : (between(sums_.work, begin, end) + between(sums_.work, begin + 1, end - 1)) / 2;
  }

  // A step waits for the unluckiest, so every server that is nearly the latest counts. This smooth maximum is the
  // usual estimate of the largest of many normal variables with different means.
  double step_s(const Bounds& bounds) const {
    std::vector<double> times;
    for (size_t i = 0; i < claimants_.size(); ++i) {
      const Claimant& claimant = claimants_[i];
      const double work = divisible_work(bounds[i], bounds[i + 1]);
      if (claimant.worker && work > 0) times.push_back((work + claimant.duties) / claimant.worker->speed_now);
    }
    if (times.empty()) return 0;
    const double others = setting_.other_servers;  // Taken to be on time.
    const double latest_s = std::max(*std::max_element(times.begin(), times.end()), even_s_);
    double sum = others * std::pow(even_s_ / latest_s, sharpness_);
    for (const double time_s : times) sum += std::pow(time_s / latest_s, sharpness_);
    return latest_s * std::pow(sum / (servers_ + others), 1 / sharpness_);
  }

  Move move_to(const Bounds& bounds) const {
    const std::vector<double> from = places_of(sums_.count, present_);
    const std::vector<double> to = places_of(sums_.count, bounds);
    Move move;
    for (size_t i = 0; i < claimants_.size(); ++i) {
      if (!claimants_[i].worker) continue;
      const double each_s = kMovedWork / claimants_[i].worker->speed_now;
      const double kept = std::max(0.0, std::min(from[i + 1], to[i + 1]) - std::max(from[i], to[i]));
      const double sent = from[i + 1] - from[i] - kept;
      const double time_s = (sent + to[i + 1] - to[i] - kept) * each_s;
      const double left = std::abs(to[i] - from[i]);
      const double right = std::abs(to[i + 1] - from[i + 1]);
      move.longest_s = std::max(move.longest_s, time_s);
      move.mean_s += time_s / servers_;
      move.relayed_s = std::max(move.relayed_s, (left + right) * each_s);
      move.most_sent = std::max(move.most_sent, sent);
      move.most_crossing = std::max({move.most_crossing, left, right});
    }
    return move;
  }

  // All cuts go the same share of their way. Seats then stay whole, and each is a blend of what it was and will be.
  Bounds paced(const Option& option) const {
    const Bounds& goal = option.bounds;
    const Move& move = option.move;
    const double allowed_s = std::max(kGentleMove * even_s_, kGainsAdvanced * option.gain_s) + kNegligibleS;
    double share = option.leaps || move.relayed_s <= allowed_s ? 1 : allowed_s / move.relayed_s;
    if (move.most_sent > kMaxSent) share = std::min(share, kMaxSent / move.most_crossing);
    if (share == 1) return goal;
    std::vector<double> places = places_of(sums_.work, present_);
    for (size_t i = 0; i < places.size(); ++i) places[i] += share * (sums_.work[goal[i]] - places[i]);
    const Bounds bounds = bounds_at(sums_.work, places, present_);
    return bounds == present_ ? goal : bounds;  // The cells may be too coarse for a part of the way.
  }

  int strides(const Option& option) const {
    if (!option.leaps || overfull_) return 1;
    const double stride_s = std::max(kStride * even_s_, option.gain_s) + kNegligibleS;
    return static_cast<int>(std::clamp(std::ceil(option.move.longest_s / stride_s), 1.0, kMaxStrides));
  }

  // Leaves no server without a cell if there are enough to go round.
  Bounds one_cell_each(Bounds bounds) const {
    if (static_cast<double>(bounds.back() - bounds.front()) < servers_) return bounds;
    const auto gap = [&](size_t i) -> size_t { return claimants_[i].worker ? 1 : 0; };
    for (size_t i = 1; i + 1 < bounds.size(); ++i) bounds[i] = std::max(bounds[i], bounds[i - 1] + gap(i - 1));
    for (size_t i = bounds.size() - 2; i > 0; --i) bounds[i] = std::min(bounds[i], bounds[i + 1] - gap(i));
    return bounds;
  }

  const Sums& sums_;
  const std::vector<Claimant>& claimants_;
  const Bounds& present_;
  Setting setting_;
  std::vector<double> most_work_;  // For each claimant, what its memory and disk allow.
  double servers_ = 0;
  double noise_ = 0;  // Means over the servers.
  double doubt_ = 0;  // Squared.
  double sharpness_ = 0;
  double even_s_ = 0;  // When all would finish, if the work were perfectly shared.
  bool overfull_ = false;
};

}  // namespace

Sums::Sums(const std::vector<DraftCell>& cells) : work(cells.size() + 1), count(cells.size() + 1) {
  for (size_t c = 0; c < cells.size(); ++c) {
    work[c + 1] = work[c] + (cells[c].hot ? 0 : cells[c].work);
    count[c + 1] = count[c] + (cells[c].hot ? 0 : cells[c].count);
  }
}

double level_s(double work, const std::function<double(double)>& work_done_by) {
  double low = 1e-9;
  double high = 1e9;
  for (int i = 0; i < 40; ++i) {
    const double middle = std::sqrt(low * high);
    (work_done_by(middle) < work ? low : high) = middle;
  }
  return high;
}

Partition repartition(const Sums& sums, const std::vector<Claimant>& claimants, const Bounds& bounds,
                      const Setting& setting) {
  return Partitioner(sums, claimants, bounds, setting).next();
}

}  // namespace driftwell::balance

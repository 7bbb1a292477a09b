#include "tests/sim/day/timetable.h"

#include <algorithm>
#include <array>
#include <utility>

namespace driftwell::sim {
namespace {

constexpr Duration kExcuseLasts = 25s;
constexpr double kLongGapS = 6;

double quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  std::sort(values.begin(), values.end());
  return values[std::min(static_cast<size_t>(share * static_cast<double>(values.size())), values.size() - 1)];
}

}  // namespace

size_t Timetable::planned(const Version& version, const std::set<ServerId>& owners) {
  const Instant now = timeline_.now();
  const auto [entry, is_new] = epochs_.try_emplace(version.epoch, EpochRecord{now, version.step});
  std::map<Step, Attempt>& steps = entry->second.steps;
  const auto [attempt, is_first] = steps.try_emplace(version.step, Attempt{owners, owners});
  if (is_first) newest_owners_ = owners.size();
  if (!std::ranges::includes(owners, attempt->second.owners)) {
    attempt->second.owners = owners;
    for (auto later = attempt; later != steps.end(); ++later)
      later->second = {later->second.owners, later->second.owners, later->second.number + 1};
  }
  if (!is_new) return attempt->second.number;
  entry->second.is_excused = take_excuse() || epochs_.size() == 1;
  return 0;
}

bool Timetable::take_excuse() {
  std::erase_if(excuses_, [&](Instant when) { return timeline_.now() - when > kExcuseLasts; });
  if (excuses_.empty()) return false;
  excuses_.erase(excuses_.begin());
  return true;
}

void Timetable::computed(const Version& version, ServerId owner, const std::string& description) {
  EpochRecord& epoch = epochs_.at(version.epoch);
  Attempt& attempt = epoch.steps.at(version.step);
  if (attempt.owners_left.erase(owner) == 0 || !attempt.owners_left.empty()) return;
  const Instant now = timeline_.now();
  attempt.ended = now;
  ends_.emplace(version.step, now);
  const Instant before = epoch.steps.at(version.step - 1).ended.value_or(epoch.opened);
  if (verbose_)
    fmt::print("{:8.1f}   step {} took {:.2f} s. Last was {}\n", seconds(now), version.step.value,
               seconds(now - before), description);
}

void Timetable::shown(Step end) {
  while (commits_.size() < end.value) commits_.push_back(timeline_.now());
}

double Timetable::delay_by_faults_s() const {
  constexpr int kSteps = 5;
  require(!faults_.empty(), "there was no fault");
  auto commit = std::ranges::lower_bound(commits_, faults_.front());
  require(commit - commits_.begin() > kSteps, "the fault came before the run had a pace");
  Instant last = commit[-1];
  const Duration step = (last - commit[-1 - kSteps]) / kSteps;
  Duration longest{};
  for (; commit != commits_.end(); ++commit) longest = std::max(longest, *commit - std::exchange(last, *commit));
  return seconds(std::max(longest, timeline_.now() - last) - 2 * step);
}

double Timetable::longest_gap_s() const {
  Instant last = epochs_.empty() ? Instant{} : epochs_.begin()->second.opened;
  Duration longest{};
  for (const Instant commit : commits_) longest = std::max(longest, commit - std::exchange(last, commit));
  return seconds(std::max(longest, timeline_.now() - last));
}

size_t Timetable::summarize(const std::string& name, Instant from, double ideal_step_s) const {
  std::vector<double> gaps_s;
  std::vector<double> lags_s;
  size_t repeats = 0;
  for (uint64_t step = 0; step < commits_.size(); ++step) {
    if (commits_[step] < from) continue;
    gaps_s.push_back(seconds(commits_[step] - std::max(from, step > 0 ? commits_[step - 1] : from)));
    const auto [first, last] = ends_.equal_range({step});
    if (first == last) continue;
    lags_s.push_back(seconds(commits_[step] - std::prev(last)->second));
    repeats += std::distance(first, last) - 1;
  }
  const double span_s = seconds(timeline_.now() - from);
  const double mean_s = span_s / static_cast<double>(std::max<size_t>(gaps_s.size(), 1));
  double long_gaps_s = 0;
  for (const double gap_s : gaps_s) long_gaps_s += gap_s >= kLongGapS ? gap_s : 0;
  size_t epochs = 0;
  size_t uncaused = 0;
  for (const auto& [number, epoch] : epochs_) {
    epochs += epoch.opened >= from ? 1 : 0;
    uncaused += epoch.opened >= from && !epoch.is_excused ? 1 : 0;
  }

  size_t drops = 0;
  for (const auto& [when, is_excused] : drops_) {
    drops += when >= from ? 1 : 0;
    uncaused += when >= from && !is_excused ? 1 : 0;
  }
  fmt::print("{}: {} steps in {:.0f} s\n", name, gaps_s.size(), span_s);
  fmt::print("  mean step over the ideal one      {:.2f} ({:.2f} s)\n", mean_s / ideal_step_s, mean_s);
  fmt::print("  from a step's end to its commit   median {:.2f} s, most {:.2f} s\n", quantile(lags_s, 0.5),
             quantile(lags_s, 1));
  fmt::print(
      "  gaps between commits              median {:.2f} s, most {:.1f} s; {:.0f}% of the time in gaps of {} s\n",
      quantile(gaps_s, 0.5), quantile(gaps_s, 1), 100 * long_gaps_s / span_s, kLongGapS);
  print_first_steps(from);
  fmt::print("  owners of slices at the end       {}\n", newest_owners_);
  fmt::print("  steps computed twice              {}\n", repeats);
  fmt::print("  epochs that no fault caused       {} of {}, which include {} takes\n", uncaused, epochs + drops, drops);
  return uncaused;
}

// The first counts from the epoch's first plan, so it includes the loading of slices.
void Timetable::print_first_steps(Instant from) const {
  std::array<std::vector<double>, 5> lengths_s;  // The last has all later steps.
  for (const auto& [number, epoch] : epochs_) {
    Instant before = epoch.opened;
    for (const auto& [step, attempt] : epoch.steps) {
      if (!attempt.ended) continue;
      const size_t place = std::min<size_t>(step.value - epoch.start.value, lengths_s.size()) - 1;
      if (before >= from) lengths_s[place].push_back(seconds(*attempt.ended - before));
      before = *attempt.ended;
    }
  }
  fmt::print("  an epoch's first steps, medians  ");
  for (size_t place = 0; place + 1 < lengths_s.size(); ++place) fmt::print(" {:.2f}", quantile(lengths_s[place], 0.5));
  fmt::print(" s, and later ones {:.2f} s\n", quantile(lengths_s.back(), 0.5));
}

}  // namespace driftwell::sim

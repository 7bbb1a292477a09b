// The most massive self-bound system in a selection. It is found in samples, on the server that takes the query. Unless
// most of the selection is bound, each peak of density is tried, since the deepest potential may be that of unbound
// debris. journal/finding-satellites.md and journal/bound-mass-and-nuclei.md have the trials.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "dynamics/groups/passers.h"
#include "dynamics/unbinding.h"
#include "query/answers/answers.h"
#include "query/answers/survey.h"

namespace driftwell {
namespace {

constexpr uint64_t kMaxSample = 200'000;
constexpr uint64_t kSurveySample = 131'072;
// A force calculation takes about as long for one particle as encoding this many items of an answer.
constexpr uint64_t kItemsInForce = 8;

// So many of the most massive significant peaks are tried, and then the most prominent of the rest, up to this total.
constexpr size_t kMassivePeaks = 6;
constexpr size_t kMaxPeaks = 12;
// At most so many of the systems that were found are measured in a sample of their own.
constexpr size_t kMaxMeasured = 4;
// A first estimate of a mass is seldom below this share of the truth.
constexpr double kLowestEstimate = 0.8;
// A system's own sample is from a cube that reaches this many times as far as its particles. In a zoomed sample, so
// many of the farthest may be bound only by chance.
constexpr double kCubeMargin = 2;
constexpr size_t kStrays = 2;
// The search behind other systems is repeated at most so often. What it finds is not measured again, so it must have
// enough particles in the sample to give its mass to 5%.
constexpr int kMaxSearchesBehind = 3;
constexpr size_t kFewestBehind = 400;
constexpr int kMaxPassers = 4;  // Each costs several unbindings.

// What is bound in one sample.
struct System : BoundSystem {
  uint64_t sample_count = 0;
  bool is_from_zoom = false;
  bool is_from_cube = false;

  // With another system of the same sample.
  void replace_by(BoundSystem&& other) { BoundSystem::operator=(std::move(other)); }
};

RoundRunner runner_of(StepReader& reader) {
  return [&reader](size_t particles, const auto& round) { reader.compute(kItemsInForce * particles, round); };
}

System unbind(StepReader& reader, const Particles& sample, const std::optional<Vector>& anchor) {
  return {unbind(reader.physics(), sample, anchor, runner_of(reader)), sample.size()};
}

// For each particle, the half-width of the cube about the centre that just holds it. They are sorted.
std::vector<double> reaches_of(const Grid& grid, const Particles& particles, const Vector& centre) {
  std::vector<double> reaches(particles.size());
  for (size_t i = 0; i < particles.size(); ++i) reaches[i] = reach_from(centre, position_of(grid, particles, i));
  std::ranges::sort(reaches);
  return reaches;
}

std::vector<DensityPeak> peaks_to_try(std::vector<DensityPeak> peaks) {
  std::ranges::stable_sort(peaks, std::greater(), &DensityPeak::prominence);
  const auto significant = std::span(peaks).first(std::ranges::count_if(peaks, &DensityPeak::is_significant));
  std::ranges::stable_sort(significant, std::greater(), &DensityPeak::mass);
  std::ranges::stable_sort(std::span(peaks).subspan(std::min(kMassivePeaks, significant.size())), std::greater(),
                           &DensityPeak::prominence);
  peaks.resize(std::min(kMaxPeaks, peaks.size()));
  return peaks;
}

// The densest point near a peak of the survey, whose cells may be far wider than a small remnant.
Vector pinpoint(const Grid& grid, const Particles& sample, const DensityPeak& peak, double softening) {
  constexpr double kReachInRadii = 2.5;
  std::vector<Parcel> near;
  for (size_t i = 0; i < sample.size(); ++i) {
    const Vector position = position_of(grid, sample, i);
    if (std::sqrt(squared_distance(position, peak.centre)) > kReachInRadii * peak.radius) continue;
    const double mass = sample.mass[i];
    near.push_back({.centre = position, .mass = mass, .squared_masses = mass * mass, .count = 1});
  }
  const std::vector<DensityPeak> finer = find_density_peaks(near, softening);
  return finer.empty() ? peak.centre : finer.front().centre;
}

class BoundSearch {
 public:
  BoundSearch(StepReader& reader, const pb::Selection& selection, const Cells& types, uint64_t count)
      : reader_(reader),
        selection_(selection),
        types_(types),
        count_(count),
        sample_(draw_weighted_sample(reader, selection, types, count)) {}

  double selected_mass() const { return sample_.selected_mass; }

  System most_massive() const {
    std::vector<System> found{unbind(reader_, sample_.particles, std::nullopt)};
    if (found.front().mass <= sample_.selected_mass / 2) try_peaks(found);
    std::ranges::stable_sort(found, std::greater(), &System::mass);

    System best{{}, sample_.particles.size()};
    size_t measured = 0;
    for (const System& estimate : found) {
      if (estimate.mass <= kLowestEstimate * best.mass || measured == kMaxMeasured) break;
      if (is_near_centre(best, estimate.centre)) continue;
      System system = measure(estimate, count_);
      // A small `count` may cost precision, but must not lose the system.
      if (system.members.empty() && count_ < kDefaultBoundSample) system = measure(estimate, kDefaultBoundSample);
      // Far neighbours are too thinly sampled to be told apart, and can inflate an estimate. It then takes no place.
      if (system.mass >= kLowestEstimate * estimate.mass) ++measured;
      if (system.mass > best.mass) best = std::move(system);
    }
    return without_passers(undisturbed(heaviest_behind(std::move(best))));
  }

 private:
  const Grid& grid() const { return reader_.physics().grid; }

  void try_peaks(std::vector<System>& found) const {
    const PeakSurvey survey = survey_peaks(reader_, selection_, types_, kSurveySample);
    const std::vector<DensityPeak> peaks = peaks_to_try(survey.peaks);
    const std::vector<Particles> samples = draw_zoomed_samples(reader_, survey, peaks);
    for (size_t i = 0; i < peaks.size(); ++i) {
      Vector anchor{};
      reader_.compute(kItemsInForce * samples[i].size(),
                      [&] { anchor = pinpoint(grid(), samples[i], peaks[i], survey.softening); });
      found.emplace_back(unbind(reader_, samples[i], anchor)).is_from_zoom = true;
    }
  }

  // A dense system that flies through a heavier one has both the deepest potential and the only peak of density. The
  // heavier one shows only in what the other leaves over.
  System heaviest_behind(System best) const {
    if (best.members.empty()) return best;
    Particles rest = without_members(sample_.particles, best);
    for (int search = 0; search < kMaxSearchesBehind && mass_of(rest) > best.mass; ++search) {
      System system = unbind(reader_, rest, std::nullopt);
      if (system.members.empty()) break;
      rest = without_members(rest, system);
      system.sample_count = sample_.particles.size();
      if (is_precise(system) && system.mass > best.mass) best = std::move(system);
    }
    return best;
  }

  // An intruder also drags the frame in the first rounds, and the particles that go then never return. So a system that
  // has one near its centre is unbound again without it.
  System undisturbed(System best) const {
    if (best.members.empty()) return best;
    const System intruder = unbind(reader_, without_members(sample_.particles, best), std::nullopt);
    if (intruder.members.empty() || !is_near_centre(best, intruder.centre)) return best;
    System again = unbind(reader_, without_members(sample_.particles, intruder), std::nullopt);
    again.sample_count = sample_.particles.size();
    if (is_precise(again) && again.mass > best.mass) best = std::move(again);
    best.replace_by(with_own_nucleus(reader_.physics(), best, intruder, runner_of(reader_)));
    return best;
  }

  System without_passers(System best) const {
    Particles rest = best.is_from_cube ? best.members : sample_.particles;
    for (int passer = 0; passer < kMaxPassers; ++passer) {
      std::optional<PassingPair> pair = find_passing_pair(reader_.physics(), best, rest, runner_of(reader_));
      if (!pair) break;
      best.replace_by(std::move(pair->heavier));
      rest = without_members(rest, pair->lighter);
    }
    return best;
  }

  // Of a system that was found in the sample of the whole selection.
  bool is_precise(const System& system) const {
    return sample_.is_whole || system.members.size() >= std::min<size_t>(kFewestBehind, count_ / 4);
  }

  // Whether the point is nearer than half of the system's particles are. Several peaks may lead to one system.
  bool is_near_centre(const System& system, const Vector& point) const {
    if (system.members.empty()) return false;
    const std::vector<double> reaches = reaches_of(grid(), system.members, system.centre);
    return reach_from(system.centre, point) <= reaches[reaches.size() / 2];
  }

  // The same system in an even sample of about `count` particles, from as small a cube as holds it.
  System measure(const System& estimate, uint64_t count) const {
    const std::vector<double> own = reaches_of(grid(), estimate.members, estimate.centre);
    const double half_width = std::max(kCubeMargin * own[own.size() - 1 - (estimate.is_from_zoom ? kStrays : 0)],
                                       std::ranges::max(reader_.physics().softening));
    const std::vector<double> all = reaches_of(grid(), sample_.particles, estimate.centre);
    if (count == count_ && (sample_.is_whole || half_width >= all[all.size() / 2])) {
      return estimate.is_from_zoom ? unbind(reader_, sample_.particles, estimate.centre) : estimate;
    }
    const pb::Selection cube = within_cube(selection_, estimate.centre, half_width);
    const WeightedSample sample = draw_weighted_sample(reader_, cube, count_types(reader_, cube), count);
    System system = unbind(reader_, sample.particles, estimate.centre);
    system.is_from_cube = true;
    return system;
  }

  StepReader& reader_;
  const pb::Selection& selection_;
  const Cells& types_;
  const uint64_t count_;
  const WeightedSample sample_;  // Of the whole selection.
};

// Those that the asker's `sample` selects.
std::vector<uint64_t> ids_within(std::vector<uint64_t> ids, const pb::Selection& asked, uint64_t salt) {
  if (!asked.has_sample() || asked.sample() >= 1) return ids;
  std::erase_if(ids, [&](uint64_t id) { return sample_hash(id, salt) >= hash_limit_of(asked.sample()); });
  return ids;
}

}  // namespace

Answerer ask_bound(Parameters& parameters) {
  const pb::Selection asked = parameters.selection();
  const uint64_t count = parameters.whole("count", 100, kMaxSample).value_or(kDefaultBoundSample);
  // Off by default, since it makes the answer longer. Turn it on to follow the bound particles by their IDs. The gain
  // was not measured. See journal/bound-mass-and-nuclei.md.
  const bool lists_members = parameters.choice("members", {"false", "true"}) == "true";
  return [=, format = parameters.choice("format", {"json", "npz"})](StepReader& reader, Room& room) {
    pb::Selection selection = asked;
    selection.clear_sample();  // The particles that a sample leaves out still hold the system together.
    if (selection.has_groups()) selection.mutable_groups()->set_share(1);
    const Admission::Ticket ticket = room.admit_wide(reader, selection, 0, std::max(count, kSurveySample / 2));
    const Cells types = count_types(reader, selection);
    const BoundSearch search(reader, selection, types, count);
    const System system = search.most_massive();

    const Particles& bound = system.members;
    std::vector<double> type_masses(kTypes);
    for (size_t i = 0; i < bound.size(); ++i) type_masses[bound.type[i]] += bound.mass[i];
    const auto listed = [](const Vector& vector) { return std::vector(vector.begin(), vector.end()); };
    std::vector<Array> arrays{make_scalar("mass", std::accumulate(type_masses.begin(), type_masses.end(), 0.0)),
                              make_array("type_masses", type_masses),
                              make_array("centre", listed(system.centre)),
                              make_array("velocity", listed(system.velocity)),
                              make_scalar("selected_mass", search.selected_mass()),
                              make_scalar("sample_count", system.sample_count),
                              make_scalar("bound_count", uint64_t{bound.size()})};
    add_resolution(arrays, types, kSurveySample);
    if (lists_members) {
      arrays.push_back(make_array("ids", ids_within(bound.id, asked, reader.map().tally().identity())));
    }
    return table_response(reader, std::move(arrays), format);
  };
}

}  // namespace driftwell

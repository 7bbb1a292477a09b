#include "query/groups/sources.h"

#include <map>
#include <set>

#include "dynamics/galaxy_ids.h"
#include "dynamics/systems/orbits.h"
#include "dynamics/weights.h"
#include "query/answers/survey.h"
#include "query/groups/places.h"
#include "query/records.h"

namespace driftwell {
namespace {

constexpr uint64_t kSampleAtAPeak = 256, kSampleToFit = 8000;
constexpr size_t kMaxPeaks = 5000;  // Each system is compared with each.
constexpr size_t kMostFaintPeaks = 2;
constexpr double kLeastProminence = 0.5;
constexpr size_t kNearestToAPeak = 32;
// A clump is fitted in spheres that grow by this factor, until that adds less than this share to it.
constexpr double kGrowth = 3, kGainThatMatters = 0.2;
constexpr double kGainOfALoneClump = 0.02;  // It has no host's particles to run away into.
constexpr int kMaxGrowths = 10;
// A system that no peak shows counts if it has so many sampled particles. So many are looked for in each label.
constexpr size_t kFewestBehind = 100;
constexpr int kMaxSystemsBehind = 3;
constexpr size_t kLeadingPeaks = 4;  // So many decide whether there is a host without a peak, and where.

// Where a system may be.
struct Nucleus {
  Phase middle;
  double radius = 0;
  double mass = 0;           // A first guess at its system's.
  double extent = 0;         // If nothing is bound within this distance, it is no system.
  bool is_doubtful = false;  // Its peak may be no system of its own.
  bool is_sharp = false;     // Its middle comes from many particles.
  std::optional<Well> well;  // Set if an unbinding has already told it from the others.
};

Sample draw_label(Sampler& sampler, std::span<const IdRange> ranges, const std::optional<Ball>& ball) {
  Sample sample;
  for (const IdRange& ids : ranges) sample.add(sampler.draw_roughly({ids, ball}, kSampleToFit));
  return sample;
}

// For each label, the peaks at which it has the most particles, heaviest first.
std::vector<std::vector<Nucleus>> nuclei_at_peaks(Sampler& sampler, const Labels& labels,
                                                  std::optional<size_t> most_peaks) {
  std::vector<DensityPeak> peaks =
      survey_peaks(sampler.reader(), sampler.selection(), sampler.types(), kSampleForClumps).peaks;
  // The best few that noise could have made are tried too, since the controls see velocities and the survey does not.
  std::vector<DensityPeak> faint;
  std::ranges::copy_if(peaks, std::back_inserter(faint), [](const DensityPeak& peak) {
    return !peak.is_significant() && peak.prominence >= kLeastProminence;
  });
  std::ranges::stable_sort(faint, std::greater(), &DensityPeak::prominence);
  faint.resize(std::min(kMostFaintPeaks, faint.size()));
  std::erase_if(peaks, [](const DensityPeak& peak) { return !peak.is_significant(); });
  std::ranges::stable_sort(peaks, std::greater(), &DensityPeak::mass);
  peaks.resize(std::min(most_peaks.value_or(SIZE_MAX), peaks.size()));
  if (peaks.size() > kMaxPeaks)
    throw HttpError(413, "step {} has more than {} peaks of density, which is too many for a catalogue",
                    sampler.reader().step().value, kMaxPeaks);
  peaks.insert(peaks.end(), faint.begin(), faint.end());
  std::vector<std::vector<Nucleus>> nuclei(labels.size());
  for (const DensityPeak& peak : peaks) {
    const Sample near = sampler.draw_roughly({.ball = Ball{{peak.centre}, 2 * peak.radius}}, kSampleAtAPeak);
    std::map<size_t, std::vector<Body>> by_label;
    for (size_t i = 0; i < near.size(); ++i)
      by_label[labels.of(near.particles.id[i])].push_back(body_of(sampler.physics(), near.particles, i));
    if (by_label.empty()) continue;
    const auto& [label, bodies] =
        *std::ranges::max_element(by_label, {}, [](const auto& one) { return one.second.size(); });
    if (!peak.is_significant() && nuclei[label].empty()) continue;
    // The survey's cells may be far wider than a small clump, so this closes in on it.
    std::vector<Body> inner = bodies;
    while (inner.size() > kNearestToAPeak)
      inner = nearest_of(inner, mean_of(inner).position, std::max(kNearestToAPeak, inner.size() * 3 / 4));
    nuclei[label].push_back({.middle = {mean_of(inner).position, median_of(inner).velocity},
                             .radius = peak.radius,
                             .mass = peak.mass,
                             .extent = peak.saddle_distance,
                             .is_doubtful = !peak.is_significant()});
  }
  return nuclei;
}

// Finds the clumps of one label.
class ClumpSearch {
 public:
  ClumpSearch(Sampler& sampler, std::vector<IdRange> ranges, std::vector<Nucleus> nuclei)
      : sampler_(sampler),
        ranges_(std::move(ranges)),
        whole_(draw_label(sampler, ranges_, std::nullopt)),
        nuclei_(std::move(nuclei)) {
    if (!(mass_of(whole_.particles) > 0)) return;
    const bool has_a_passer = look_behind();
    const std::optional<Nucleus> host =
        has_a_passer || nuclei_.empty() || has_few_bodies() ? std::nullopt : host_without_a_peak();
    if (host && is_needed(*host)) add_host(*host);
    fit_all();
    for (int found = 0; found < kMaxSystemsBehind && !clumps_.empty() && look_behind(); ++found) fit_all();
  }

  // The lightest first.
  const std::vector<Clump>& clumps() const { return clumps_; }
  // That of the heaviest system, which gets the rest.
  Hint hint() const {
    if (nuclei_.empty()) return {};
    const Nucleus& first = nuclei_.front();
    return {first.middle.position, first.is_sharp ? std::optional(first.middle.velocity) : std::nullopt};
  }

 private:
  std::vector<Body> bodies_in(const Ball& ball) const {
    return bodies_of(sampler_.physics(), draw_label(sampler_, ranges_, ball).particles);
  }

  Mask held_by(std::span<const Clump> clumps) const {
    Mask is_taken(whole_.size());
    sampler_.reader().compute(whole_.size() * clumps.size(), [&] {
      for (size_t i = 0; i < whole_.size(); ++i) {
        const Body body = body_of(sampler_.physics(), whole_.particles, i);
        is_taken[i] = std::ranges::any_of(clumps, [&](const Clump& clump) { return clump.holds(body); });
      }
    });
    return is_taken;
  }

  Sample without(std::span<const Clump> clumps) const { return whole_.where(held_by(clumps), false); }

  // Whether a few bodies, such as black holes, have most of the mass. All else then moves about their centre of mass.
  bool has_few_bodies() const { return effective_count(whole_.particles.mass) < kFewestInASystem; }

  Phase middle_of(const Sample& sample) const {
    Phase middle;
    sampler_.reader().compute(kItemsInAPass * sample.size(),
                              [&] { middle = median_by_mass(bodies_of(sampler_.physics(), sample.particles)); });
    return middle;
  }

  // A flat core is no peak beside a compact satellite. The heaviest peak is such a satellite if it is the lesser part
  // of the label, and lies well away from the middle of the rest.
  std::optional<Nucleus> host_without_a_peak() const {
    constexpr double kGreatestShare = 0.4, kApartInRadii = 4, kExtentInRadii = 10, kNoiseInSparseness = 1.15;
    Nucleus top = nuclei_.front();
    top.is_doubtful = true;  // It may be the middle of its own host.
    top.extent = kExtentInRadii * top.radius;
    const double mass = mass_of(whole_.particles);
    Phase middle = middle_of(whole_);
    const std::optional<Clump> clump =
        grow(top, {middle, {}, {middle}}, bodies_of(sampler_.physics(), whole_.particles));
    if (!clump || clump->mass() > kGreatestShare * mass) return std::nullopt;
    const Sample rest = without({&*clump, 1});
    if (!(mass_of(rest.particles) > 0)) return std::nullopt;
    middle = middle_of(rest);
    const bool is_apart =
        distance(middle.position, clump->middle().position) > kApartInRadii * clump->well().half_mass_radius();
    // A patch of a disc moves against that middle too, but not against its neighbours.
    const std::vector<Body> bodies = bodies_of(sampler_.physics(), rest.particles);
    const Phase around = median_of(nearest_of(bodies, clump->middle().position, kFewestBehind));
    const bool moves = squared_distance(around.velocity, clump->middle().velocity) > -clump->well().potential_at(0);
    if (!is_apart && !moves) return std::nullopt;
    // A nucleus that swings through its own halo keeps the densest part of that halo about it.
    const auto sparseness_at = [&](const Vector& place) {
      return distance(nearest_of(bodies, place, kFewestBehind).back().position, place);
    };
    if (sparseness_at(middle.position) > kNoiseInSparseness * sparseness_at(clump->middle().position))
      return std::nullopt;
    const BoundSystem host = unbind_about_nucleus(sampler_.physics(), rest.particles,
                                                  {middle.position, middle.velocity}, runner_of(sampler_.reader()));
    if (!(host.mass > mass_of(rest.particles) / 2)) return std::nullopt;
    return Nucleus{.middle = middle, .mass = 2 * mass, .is_sharp = true};
  }

  // Two systems that overlap have a middle too. So such a host counts only if, without it, some peak gets particles
  // that lie about the host and not about that peak.
  bool is_needed(const Nucleus& host) {
    const std::vector<Nucleus> peaks = nuclei_;
    fit_all(kLeadingPeaks);
    const Phase first = std::exchange(nuclei_, peaks).front().middle;
    const auto lie_about_it = [&](const Sample& members, const Phase& peak) {
      if (!(mass_of(members.particles) > 0)) return false;
      const Vector middle = middle_of(members).position;
      return distance(middle, host.middle.position) <= distance(middle, peak.position);
    };
    return clumps_.empty() || lie_about_it(without(clumps_), first) ||
           std::ranges::any_of(clumps_, [&](const Clump& clump) {
             return lie_about_it(whole_.where(held_by({&clump, 1})), clump.middle());
           });
  }

  // Its middle is that of what its heaviest satellites leave, and what they take depends on that middle.
  void add_host(const Nucleus& host) {
    constexpr int kMaxMoves = 8;
    constexpr double kSettled = 0.05;  // Of the distance to the heaviest satellite.
    nuclei_.push_back(host);
    for (int move = 0; move < kMaxMoves; ++move) {
      fit_all(1 + kLeadingPeaks);
      const Sample rest = without(clumps_);
      if (clumps_.empty() || !(mass_of(rest.particles) > 0)) return;
      Phase& middle = nuclei_.front().middle;
      const Vector before = std::exchange(middle, middle_of(rest)).position;
      if (distance(before, middle.position) < kSettled * distance(before, clumps_.back().middle().position)) return;
    }
  }

  void fit_all(size_t most = SIZE_MAX) {
    std::ranges::stable_sort(nuclei_, std::greater(), &Nucleus::mass);
    clumps_.clear();
    if (nuclei_.size() < 2) return;
    // A cold disc is missed by a control whose place is a little off, so the main host needs its best place.
    if (Nucleus& first = nuclei_.front(); !std::exchange(first.is_sharp, true)) {
      const Place place = place_of(sampler_.reader(), whole_, first.middle.position);
      const auto distance_to = [&](const Nucleus& nucleus) {
        return nucleus.is_doubtful ? INFINITY : distance(nucleus.middle.position, place.middle.position);
      };
      if (place.density > 0 && std::ranges::min_element(nuclei_, {}, distance_to) == nuclei_.begin())
        first.middle = place.middle;
    }
    std::vector<Nucleus> hosts{nuclei_.front()};
    const std::optional<Phase> common =
        has_few_bodies() ? std::optional(mean_of(bodies_of(sampler_.physics(), whole_.particles))) : std::nullopt;
    std::vector<Body> rest = bodies_of(sampler_.physics(), whole_.particles);
    const auto add = [&](const Nucleus& nucleus) {
      const auto binds_it = [&](const Clump& clump) { return clump.rank_of(nucleus.middle) < 0; };
      if (nucleus.is_doubtful && std::ranges::any_of(clumps_, binds_it)) return;  // It is a patch of that one.
      const auto tide_of = [&](const Nucleus& host) {
        const double apart = distance(host.middle.position, nucleus.middle.position) + host.radius;
        return host.mass / (apart * apart * apart);
      };
      const auto host = std::ranges::max_element(hosts, {}, tide_of);
      // A peak that binds nothing may lie anywhere on a ring, so nothing need orbit it.
      const bool has_no_host = host == hosts.begin() && !main_peak_binds_;
      Background background{common.value_or(has_no_host ? middle_of(whole_) : host->middle)};
      if (host != hosts.begin()) background.hosts.push_back(*host->well);
      for (const Nucleus& heavier : hosts) background.heavier.push_back(heavier.middle);
      std::optional<Clump> clump = nucleus.well ? Clump(*nucleus.well) : grow(nucleus, background, rest);
      if (!clump) return;
      hosts.push_back({.middle = clump->middle(),
                       .radius = clump->well().half_mass_radius(),
                       .mass = clump->mass(),
                       .well = clump->well()});
      std::erase_if(rest, [&](const Body& body) { return clump->holds(body); });
      clumps_.push_back(std::move(*clump));
    };
    std::ranges::for_each(std::span(nuclei_).first(std::min(most, nuclei_.size())).subspan(1), add);
    for (size_t index = 0, count = clumps_.size(); index < count && most == SIZE_MAX; ++index) {
      if (const std::optional<Nucleus> twin = nucleus_beside(clumps_[index])) add(*twin);
    }
    std::ranges::stable_sort(clumps_, {}, &Clump::mass);
  }

  // Two small clumps may share one cell of the survey. The second is a knot among the nearest bodies that none holds.
  std::optional<Nucleus> nucleus_beside(const Clump& clump) const {
    constexpr double kContrastInRadius = 2;                                               // Noise gives about 1.3.
    if (whole_.where(held_by({&clump, 1})).size() >= kFewestBehind) return std::nullopt;  // It fills many cells.
    std::vector<Body> bodies = bodies_in({clump.middle(), clump.well().ball().radius});
    std::optional<Nucleus> found;
    sampler_.reader().compute(bodies.size() * clumps_.size() + kSampleAtAPeak * kSampleAtAPeak, [&] {
      for (const Clump& other : clumps_) std::erase_if(bodies, [&](const Body& body) { return other.holds(body); });
      bodies = nearest_of(bodies, clump.middle().position, kSampleAtAPeak);
      if (bodies.size() < 2 * kNearestToAPeak) return;
      std::vector<double> radii;
      for (const Body& body : bodies)
        radii.push_back(distance(nearest_of(bodies, body.position, kFewestInASystem).back().position, body.position));
      const std::vector<size_t> order = least_of(radii, radii.size());
      const double radius = radii[order.front()];
      if (!(radius > 0) || kContrastInRadius * radius > radii[order[order.size() * 3 / 4]]) return;
      const std::vector<Body> inner = nearest_of(bodies, bodies[order.front()].position, kNearestToAPeak);
      found = {.middle = {mean_of(inner).position, median_of(inner).velocity}, .radius = radius, .is_doubtful = true};
    });
    return found;
  }

  // Adds the controls, and the main host. That lies about the first heavier middle, and has what the clump has so far
  // left of the rest.
  Background about(const Ball& ball, Background background, std::vector<Body> rest, const std::optional<Clump>& clump,
                   size_t controls) const {
    size_t count = 0;
    for (size_t control = 0; control < controls; ++control) {
      const Phase place = control_place(background.centre, ball.middle, control);
      count += background.controls.emplace_back(bodies_in({place, ball.radius, ball.speed})).size();
    }
    sampler_.reader().compute(rest.size() + count * clumps_.size(), [&] {
      // Another satellite that happens to lie in a control says nothing about the host.
      for (const Clump& other : clumps_) {
        if (other.middle().position == background.centre.position) continue;
        for (std::vector<Body>& control : background.controls)
          std::erase_if(control, [&](const Body& body) { return other.holds(body); });
      }
      std::erase_if(rest, [&](const Body& body) { return body.mass == 0 || (clump && clump->holds(body)); });
      if (!rest.empty())
        background.hosts.push_back(well_of_host(sampler_.physics().G, rest, background.heavier.front()));
    });
    return background;
  }

  std::optional<Clump> fit(const Ball& ball, std::span<const Body> near, const Background& background) const {
    size_t count = near.size();
    for (const std::vector<Body>& control : background.controls) count += control.size();
    std::optional<Clump> clump;
    sampler_.reader().compute(8 * kItemsInAPass * count, [&] {
      clump = fit_clump(sampler_.physics().G, near, background, ball.middle, ball.radius);
    });
    return clump;
  }

  // One control is enough to find how far a clump reaches. The last fit then takes all of them.
  std::optional<Clump> grow(const Nucleus& nucleus, const Background& hosts, const std::vector<Body>& rest) const {
    std::optional<Clump> best;
    double best_count = 0, best_reach = 0;
    bool is_alone = false;
    Ball ball{nucleus.middle, nucleus.radius};
    for (int growth = 0; growth < kMaxGrowths && (best || growth == 0 || ball.radius < nucleus.extent); ++growth) {
      ball.radius *= kGrowth;
      const Sample sample = draw_label(sampler_, ranges_, ball);
      const std::vector<Body> near = bodies_of(sampler_.physics(), sample.particles);
      const Background background = about(ball, hosts, rest, best, 1);
      std::optional<Clump> wider = fit(ball, near, background);
      if (best && (!wider || wider->mass() < (1 - kGainThatMatters) * best->mass())) break;
      if (!wider && sample.is_whole && whole_.is_whole && sample.size() == whole_.size()) break;
      if (!wider) continue;
      double count = 0;
      for (size_t i = 0; i < near.size(); ++i) count += wider->holds(near[i]) ? sample.stands_for[i] : 0;
      const Phase place = control_place(hosts.centre, wider->middle(), 0);
      is_alone = std::ranges::all_of(background.controls.front(),
                                     [&](const Body& body) { return wider->rank_about(place, body) >= 0; });
      const double gain = 1 + (is_alone ? kGainOfALoneClump : kGainThatMatters);
      const bool has_settled = best && wider->mass() < gain * best->mass() && count < gain * best_count;
      best = std::move(wider);
      best_count = count;
      best_reach = ball.radius;
      ball.middle = best->middle();
      ball.speed = 2 * std::sqrt(-2 * best->well().potential_at(0));
      if (has_settled) break;
    }
    // Noise and the middle of a disc may stand out in the first sphere, but fade in the next.
    if (nucleus.is_doubtful && best_reach <= kGrowth * nucleus.radius) return std::nullopt;
    if (!best || is_alone) return best;
    ball.radius = best_reach;
    return fit(ball, bodies_in(ball), about(ball, hosts, rest, best, kControls));
  }

  // A dense system that flies through a diffuse one has the only peak. The other shows in what the first leaves over.
  bool look_behind() {
    const Physics& physics = sampler_.physics();
    const RoundRunner run = runner_of(sampler_.reader());
    const Sample unclaimed = without(clumps_);
    const BoundSystem first = unbind_about_nucleus(physics, unclaimed.particles, hint(), run);
    if (clumps_.empty()) main_peak_binds_ = !first.members.empty();
    const Sample rest = unclaimed.where(unclaimed.among(first.members), false);
    if (rest.size() < kFewestBehind) return false;
    const BoundSystem behind = unbind_about_nucleus(physics, rest.particles, {}, run);
    if (behind.members.size() < kFewestBehind) return false;

    // Until the other peaks have their particles, a lighter system may be a piece of one of theirs.
    if (clumps_.empty() && std::ranges::count(nuclei_, false, &Nucleus::is_doubtful) > 1 && behind.mass < first.mass)
      return false;
    const auto outline_of = [&](const BoundSystem& system) { return Outline(bodies_of(physics, system.members)); };
    if (!first.members.empty() && are_bound(physics.G, outline_of(first), outline_of(behind))) return false;
    const Nucleus found = nucleus_of(behind, rest);
    const auto is_its_peak = [&](const Nucleus& other) {
      return !other.well && !other.is_doubtful && &other != &nuclei_.front() &&
             Ball{found.middle, kGrowth * other.radius, found.well->ball().speed / 2}.holds(other.middle);
    };
    if (std::ranges::any_of(nuclei_, is_its_peak)) return false;
    if (!nuclei_.empty()) nuclei_.erase(nuclei_.begin());
    if (!first.members.empty()) nuclei_.push_back(nucleus_of(first, unclaimed));
    nuclei_.push_back(found);
    main_peak_binds_ = true;
    return true;
  }

  Nucleus nucleus_of(const BoundSystem& system, const Sample& candidates) const {
    const Physics& physics = sampler_.physics();
    Well well;
    sampler_.reader().compute(kItemsInAPass * candidates.size(), [&] {
      well = well_of(physics.G, bodies_of(physics, system.members), {system.nucleus, system.frame});
      well.limit_to_mass(bodies_of(physics, candidates.particles), system.mass);
    });
    return {.middle = well.middle(),
            .radius = well.half_mass_radius(),
            .mass = system.mass,
            .is_sharp = true,
            .well = well};
  }

  Sampler& sampler_;
  const std::vector<IdRange> ranges_;
  const Sample whole_;
  std::vector<Nucleus> nuclei_;  // The heaviest first.
  std::vector<Clump> clumps_;
  bool main_peak_binds_ = true;
};

}  // namespace

size_t SourceList::source_of(uint64_t id, const Phase& then) const {
  const auto takes_it = [&](size_t source) { return !all[source].clump || all[source].clump->holds(then); };
  return *std::ranges::find_if(of_label[labels.of(id)], takes_it);
}

// The galaxies that a sample misses are found in samples of the gaps between the others.
std::vector<uint64_t> list_galaxies(Sampler& sampler) {
  const std::optional<uint64_t> last = last_galaxy_of(sampler.reader().run());
  std::vector<uint64_t> ids = sampler.whole().particles.id, galaxies = galaxies_among(ids, last);
  for (size_t known = 0; !sampler.whole().is_whole && galaxies.size() > known; galaxies = galaxies_among(ids, last)) {
    known = galaxies.size();
    for (size_t k = 0; k <= known; ++k) {
      const uint64_t first = k == 0 ? 0 : galaxy_id_base(galaxies[k - 1] + 1);
      const uint64_t end = k == known ? 0 : galaxy_id_base(galaxies[k]);
      if (first == end) continue;
      const Particles found =
          draw_sample(sampler.reader(), sampler.selection_of({{first, end - 1}}), kSampleAtAPeak, positions_only());
      ids.insert(ids.end(), found.id.begin(), found.id.end());
    }
  }
  return galaxies;
}

SourceList find_sources(Sampler& sampler, Labels labels, std::optional<size_t> most_peaks) {
  std::vector<std::vector<Nucleus>> nuclei = nuclei_at_peaks(sampler, labels, most_peaks);
  SourceList sources{std::move(labels)};
  for (size_t label = 0; label < sources.labels.size(); ++label) {
    std::vector<size_t>& indices = sources.of_label.emplace_back();
    const auto add = [&](Source source) {
      indices.push_back(sources.all.size());
      sources.all.push_back(std::move(source));
    };
    if (sources.labels.is_named(label)) {
      add({.label = label,
           .hint = {nuclei[label].empty() ? std::nullopt : std::optional(nuclei[label].front().middle.position)}});
      continue;
    }
    const ClumpSearch search(sampler, sources.labels.ranges_of(label), std::move(nuclei[label]));
    for (const Clump& clump : search.clumps()) add({label, clump, {clump.middle().position, clump.middle().velocity}});
    add({.label = label, .hint = search.hint()});
  }
  return sources;
}

}  // namespace driftwell

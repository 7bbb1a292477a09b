#include "query/groups/finder.h"

#include <spdlog/spdlog.h>

#include "dynamics/groups/seeds.h"
#include "query/answers/samples.h"

namespace driftwell {
namespace {

using Errand = pb::GroupErrand;
using Box = std::array<double, 6>;

constexpr double kThinning = kThinningOfSeeds;
constexpr double kMostInABox = 600'000;
constexpr double kSampledInABox = 32;
constexpr double kOverlap = 0.05;    // Boxes overlap by about two particles, so that a small clump lies mostly in one.
constexpr size_t kMaxGroups = 5000;  // Each is compared with each, and a host's errand carries all of its satellites.
constexpr int kMaxRounds = 16;
constexpr double kSettledMass = 0.03;
constexpr int kMaxFitsWithoutGrowth = 3;  // A few particles may go to and fro for ever.
// The seeds in samples of up to this size are the hosts, which grow before the others.
constexpr double kSampleOfHosts = kThinning * kMostInASeed;
constexpr double kReachOfANucleus = 3;  // In core radii. A host whose own centre lies within it has no such satellite.

// Divides the box so that each of its parts has as many of the points.
void divide(Box box, std::span<Vector> points, size_t parts, std::vector<Box>& boxes) {
  if (points.empty()) return boxes.push_back(box);
  const auto quantile = [&](int axis, size_t place) {
    std::ranges::nth_element(points, points.begin() + static_cast<ptrdiff_t>(place), {},
                             [axis](const Vector& point) { return std::pair(point[axis], point); });
    return points[place][axis];
  };
  Vector spread{};
  for (int axis = 0; axis < 3; ++axis) {
    spread[axis] = quantile(axis, points.size() * 7 / 8);
    spread[axis] -= quantile(axis, points.size() / 8);
  }
  if (parts == 1) {
    for (int axis = 0; axis < 3; ++axis) box[3 + axis] += kOverlap * spread[axis];
    return boxes.push_back(box);
  }
  const auto axis = static_cast<int>(std::ranges::max_element(spread) - spread.begin());
  const size_t below = points.size() * (parts / 2) / parts;
  Box lower = box;
  box[axis] = lower[3 + axis] = quantile(axis, below);
  divide(lower, points.first(below), parts / 2, boxes);
  divide(box, points.subspan(below), parts - parts / 2, boxes);
}

// The thinnest sample comes first.
std::vector<Errand> plan_search(StepReader& reader) {
  const auto count = static_cast<double>(reader.commit().tally().count());
  const double in_a_box = particles_in_a_box(reader);
  if (in_a_box > kMostInABox)
    throw HttpError(413, "a catalogue can be made of at most {:.2g} particles", kMostInABox * kMaxBoxes);
  std::vector<Vector> points;
  if (count > in_a_box) {
    const auto wanted = static_cast<uint64_t>(kSampledInABox * std::max(count / in_a_box, kSampledInABox));
    const Particles sample = draw_sample(reader, {}, wanted, positions_only());
    for (size_t i = 0; i < sample.size(); ++i) points.push_back(position_of(reader.physics().grid, sample, i));
  }
  std::vector<double> shares{1};
  while (shares.front() * count > kMostInASeed) shares.insert(shares.begin(), shares.front() / kThinning);
  std::vector<Errand> errands;
  for (const double share : shares) {
    constexpr uint64_t kItemsToDivide = 30;
    std::vector<Box> boxes;
    reader.compute(kItemsToDivide * points.size(), [&] {
      divide({-INFINITY, -INFINITY, -INFINITY, INFINITY, INFINITY, INFINITY}, points,
             static_cast<size_t>(std::ceil(share * count / in_a_box)), boxes);
    });
    for (const Box& box : boxes) {
      errands.emplace_back().mutable_box()->Assign(box.begin(), box.end());
      errands.back().set_share(share);
    }
  }
  return errands;
}

// Models that compete for the particles.
class Field {
 public:
  explicit Field(StepReader& reader) : reader_(reader) {}

  void sow(GroupModel seed) {
    if (is_taken(growths_, seed)) return;
    if (growths_.size() == kMaxGroups)
      throw HttpError(413, "this step has more than {} clumps, which is too many for a catalogue", kMaxGroups);
    growths_.push_back({std::move(seed)});
  }

  void replant(const FoundModel& found, const Body& nucleus) {
    const bool is_centred =
        std::sqrt(squared_distance(found.model.centre, nucleus.position)) <= found.model.core_radius;
    growths_.push_back({found.model, is_centred, found.tracers, found.core_tracers});
    if (is_centred) return;
    growths_.back().model.centre = nucleus.position;
    growths_.back().model.velocity = nucleus.velocity;
  }

  // A model that is gone leaves its particles to its rivals. Many small ones may together have had much of one.
  void hand_on(const GroupModel& gone) {
    for (Growth& growth : growths_) {
      if (gone.overlaps(growth.model)) growth.freed_mass += gone.mass;
      if (growth.freed_mass > kSettledMass * growth.model.mass) growth.has_settled = false;
    }
  }

  bool has_settled() const { return std::ranges::all_of(growths_, &Growth::has_settled); }

  void grow() {
    for (int round = 0; round < kMaxRounds && !has_settled(); ++round) fit_once();
    for (Growth& growth : growths_) {
      growth.has_settled = true;
      growth.fits_without_growth = 0;
    }
  }

  std::vector<FoundModel> harvest() const {
    std::vector<FoundModel> found;
    for (const Growth& growth : growths_) found.push_back({growth.model, growth.tracers, growth.core_tracers});
    return found;
  }

 private:
  struct Growth {
    GroupModel model;
    bool has_settled = false;
    std::vector<uint64_t> tracers;
    std::vector<uint64_t> core_tracers;
    int fits_without_growth = 0;
    double freed_mass = 0;  // Of the rivals that have gone since its last fit.
  };

  static bool is_taken(std::span<const Growth> growths, const GroupModel& model) {
    return std::ranges::any_of(growths, [&](const Growth& other) { return other.model.coincides_with(model); });
  }

  Errand errand_for(const Growth& growth) const {
    Errand errand;
    errand.set_kind(Errand::FIT);
    *errand.mutable_model() = to_wire(growth.model);
    for (const Growth& other : growths_) {
      if (&other != &growth && !other.model.densities.empty() && other.model.overlaps(growth.model))
        *errand.add_rivals() = to_wire(other.model);
    }
    return errand;
  }

  struct Fit {
    Growth before;
    std::optional<Growth> after;  // Empty if it has dissolved.
    bool is_undone = false;

    bool is_first() const { return before.model.densities.empty(); }
    bool is_collapse() const { return !is_first() && (!after || after->model.mass < before.model.mass / 2); }
    double potential() const { return (is_first() && after ? *after : before).model.potentials.front(); }
  };

  // Models are fitted at the same time, so two can both take the same particles, or both leave them to the other. The
  // one with the deeper potential then has its way, and the other is fitted again. That holds even if the deeper one
  // must wait itself, or a clump in a galaxy's disc could take that galaxy from its nucleus.
  static void undo_clashes(std::vector<Fit>& fits) {
    constexpr double kComparableMass = 0.1;
    std::ranges::stable_sort(fits, {}, &Fit::potential);
    for (auto deeper = fits.begin(); deeper != fits.end(); ++deeper) {
      // A compact part is deeper than its host, but would take the host from its middle. So it waits instead.
      const auto is_its_host = [&](const Fit& other) {
        return other.is_first() && other.after && deeper->after->model.is_compact_part_of(other.after->model);
      };
      if (deeper->is_first() && deeper->after && std::ranges::any_of(fits, is_its_host)) {
        deeper->is_undone = true;
        continue;
      }
      for (auto other = deeper + 1; other != fits.end(); ++other) {
        if (deeper->is_collapse() && other->is_collapse()) {
          const GroupModel &own = deeper->before.model, &rival = other->before.model;
          // A light rival is enough to explain a nucleus, without which a model ends.
          deeper->is_undone |= own.may_hold({rival.centre, rival.velocity});
        } else if (deeper->is_first() && deeper->after && other->is_first() && other->after) {
          const GroupModel &own = deeper->after->model, &rival = other->after->model;
          other->is_undone |= rival.mass > kComparableMass * own.mass && own.may_hold({rival.centre, rival.velocity});
        }
      }
    }
  }

  // A compact satellite grows into its host for as long as that has no model. It must not do so in the round in which
  // the host gets one, or each would then leave those particles to the other.
  static void undo_growth_into_new_hosts(std::vector<Fit>& fits) {
    for (Fit& fit : fits) {
      if (fit.is_first() || !fit.after || !is_growing(fit.before.model, fit.after->model)) continue;
      const GroupModel& own = fit.before.model;
      fit.is_undone |= std::ranges::any_of(fits, [&](const Fit& host) {
        return host.is_first() && host.after && !host.is_undone && host.after->model.mass > own.mass &&
               host.after->model.may_hold({own.centre, own.velocity});
      });
    }
  }

  void fit_once() {
    std::vector<Errand> errands;
    std::vector<Fit> fits;
    std::vector<Growth> fitted;
    for (const Growth& growth : growths_) {
      if (growth.has_settled) {
        fitted.push_back(growth);
      } else {
        errands.push_back(errand_for(growth));
        fits.push_back({growth});
      }
    }
    spdlog::debug("A catalogue fits {} of its {} models", errands.size(), growths_.size());
    const std::vector<pb::GroupFindings> findings = GroupErrands::run(reader_, std::move(errands));
    for (size_t index = 0; index < fits.size(); ++index) {
      const pb::GroupFindings& found = findings[index];
      if (found.models().empty()) continue;
      const Growth& before = fits[index].before;
      const GroupModel model = from_wire(found.models(0));
      const bool grows = is_growing(before.model, model);
      fits[index].after = Growth{model,
                                 !grows,
                                 {found.tracers().begin(), found.tracers().end()},
                                 {found.core_tracers().begin(), found.core_tracers().end()},
                                 before.fits_without_growth + (grows ? 0 : 1)};
    }
    undo_clashes(fits);
    undo_growth_into_new_hosts(fits);

    growths_.clear();
    std::vector<std::pair<GroupModel, double>> changes;  // Each with the mass that it has gained or lost.
    for (const Fit& fit : fits) {
      const double mass_before = fit.is_first() ? 0 : fit.before.model.mass;
      if (fit.is_undone) {
        fitted.push_back(fit.before);
      } else if (fit.after) {
        changes.emplace_back(fit.after->model, std::abs(fit.after->model.mass - mass_before));
        fitted.push_back(*fit.after);
      } else {
        changes.emplace_back(fit.before.model, mass_before);
      }
    }
    std::ranges::stable_sort(fitted, std::greater(), [](const Growth& growth) { return growth.model.mass; });
    for (Growth& growth : fitted) {
      if (is_taken(growths_, growth.model)) {
        changes.emplace_back(growth.model, growth.model.mass);
      } else {
        growths_.push_back(std::move(growth));
      }
    }
    for (const Fit& fit : fits) {
      if (!fit.is_first() && !fit.is_undone && !fit.after) hand_on(fit.before.model);
    }
    // A change matters to a rival if it is large for both.
    for (const auto& [changed, mass] : changes) {
      for (Growth& growth : growths_) {
        const bool matters =
            mass > kSettledMass * std::max(changed.mass, growth.model.mass) && changed.overlaps(growth.model);
        if (matters && growth.fits_without_growth < kMaxFitsWithoutGrowth) growth.has_settled = false;
      }
    }
  }

  StepReader& reader_;
  std::vector<Growth> growths_;
};

std::optional<std::pair<GroupModel, GroupModel>> host_and_satellite_in(StepReader& reader, const Search& search,
                                                                       const GroupModel& whole) {
  const auto offset_of = [&](const GroupModel& part) { return std::sqrt(squared_distance(part.centre, whole.centre)); };
  const auto is_in_whole = [&](const Body& middle) {
    const double density = whole.density_at(middle);
    return density > 0 && std::ranges::none_of(search.models, [&](const FoundModel& other) {
             return other.model.density_at(middle) > density;
           });
  };
  std::optional<GroupModel> host;
  for (const GroupModel& seed : search.seeds) {
    const bool is_wide = seed.core_radius > whole.core_radius && offset_of(seed) > whole.core_radius;
    if (is_wide && (!host || seed.mass > host->mass) && is_in_whole({seed.centre, seed.velocity})) host = seed;
  }
  if (!host) return std::nullopt;

  Errand errand;
  errand.set_kind(Errand::FIT);
  for (const FoundModel& other : search.models) {
    if (&other.model != &whole && other.model.overlaps(whole)) *errand.add_rivals() = to_wire(other.model);
  }
  const auto fit = [&](const GroupModel& model) -> std::optional<GroupModel> {
    *errand.mutable_model() = to_wire(model);
    const pb::GroupFindings found = GroupErrands::run(reader, {errand}).front();
    return found.models().empty() ? std::nullopt : std::optional(from_wire(found.models(0)));
  };
  GroupModel nucleus = whole;
  nucleus.reach = kReachOfANucleus * whole.core_radius;
  const std::optional<GroupModel> satellite = fit(nucleus);
  if (!satellite) return std::nullopt;
  *errand.add_rivals() = to_wire(*satellite);
  host = fit(*host);
  if (!host || host->mass <= satellite->mass || offset_of(*host) <= nucleus.reach) return std::nullopt;
  return std::pair(*host, *satellite);
}

}  // namespace

Search find_models(StepReader& reader) {
  const std::vector<Errand> search = plan_search(reader);
  spdlog::debug("A catalogue searches {} boxes", search.size());
  const std::vector<pb::GroupFindings> seeds = GroupErrands::run(reader, search);
  const auto is_for_hosts = [&](size_t index) {
    return search[index].share() * static_cast<double>(reader.commit().tally().count()) <= kSampleOfHosts;
  };
  Field field(reader);
  std::vector<GroupModel> of_hosts;
  for (size_t index = 0; index < search.size(); ++index) {
    for (const pb::GroupModel& seed : seeds[index].models()) {
      field.sow(from_wire(seed));
      if (is_for_hosts(index)) of_hosts.push_back(from_wire(seed));
    }
    if (index + 1 == search.size() || is_for_hosts(index) != is_for_hosts(index + 1)) field.grow();
  }
  return {field.harvest(), std::move(of_hosts)};
}

std::optional<std::vector<FoundModel>> split_models(StepReader& reader, const Search& search) {
  constexpr size_t kMaxTried = 4;  // The thinnest samples show no more hosts.
  Field field(reader);
  for (size_t index = 0; index < search.models.size(); ++index) {
    const FoundModel& found = search.models[index];
    if (const auto parts = index < kMaxTried ? host_and_satellite_in(reader, search, found.model) : std::nullopt) {
      field.sow(parts->first);
      field.sow(parts->second);
    } else {
      field.replant(found, {found.model.centre, found.model.velocity});
    }
  }
  if (field.has_settled()) return std::nullopt;
  field.grow();
  return field.harvest();
}

std::optional<std::vector<FoundModel>> correct_models(StepReader& reader, std::span<const FoundModel> models,
                                                      std::span<const std::optional<Body>> nuclei) {
  Field field(reader);
  for (size_t index = 0; index < models.size(); ++index) {
    if (nuclei[index]) field.replant(models[index], *nuclei[index]);
  }
  for (size_t index = 0; index < models.size(); ++index) {
    if (!nuclei[index]) field.hand_on(models[index].model);
  }
  if (field.has_settled()) return std::nullopt;
  field.grow();
  return field.harvest();
}

}  // namespace driftwell

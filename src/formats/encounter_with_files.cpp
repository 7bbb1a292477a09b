#include "formats/encounter_with_files.h"

#include <algorithm>
#include <regex>

#include "base/key_values.h"
#include "dynamics/galaxy_ids.h"
#include "formats/duplicate_finder.h"
#include "formats/encounter_file.h"

namespace driftwell {
namespace {

Vector minus(const Vector& a, const Vector& b) { return {a[0] - b[0], a[1] - b[1], a[2] - b[2]}; }

// The number of the galaxy whose file this key names, or 0.
uint64_t galaxy_of_key(const std::string& key) {
  static const std::regex kKey(R"([1-9][0-9]?\.file)");
  return std::regex_match(key, kKey) ? std::stoul(key) : 0;
}

std::string nucleus_key(uint64_t galaxy) { return fmt::format("{}.nucleus", galaxy); }

std::optional<NucleusOf> choice_of_nucleus(const KeyValues& given, uint64_t galaxy, uint32_t version) {
  for (const auto& [key, value] : given.entries()) {
    if (key != nucleus_key(galaxy)) continue;
    if (value != "host" && value != "clump") throw InputError("{} must be host or clump", key);
    if (version < kFirstVersionThatPlacesByMass) {
      throw InputError("{} needs physics version {}", key, kFirstVersionThatPlacesByMass);
    }
    return value == "host" ? NucleusOf::host : NucleusOf::clump;
  }
  return std::nullopt;
}

bool is_nucleus_of_a_file(const KeyValues& given, const std::string& key) {
  return std::ranges::any_of(given.entries(), [&](const auto& entry) {
    const uint64_t galaxy = galaxy_of_key(entry.first);
    return galaxy > 0 && key == nucleus_key(galaxy);
  });
}

// `change` takes each particle's body and ID.
template <class Change>
void give_by_type(const Grid& grid, const Particles& particles, const Change& change, const BatchSink& sink) {
  std::array<Batch, kTypes> batches;
  for (size_t i = 0; i < particles.size(); ++i) {
    Batch& batch = batches[particles.type[i]];
    batch.type = particles.type[i];
    GalaxyParticle body = GalaxyParticle::of(grid, particles, i);
    change(body, batch.id.emplace_back(particles.id[i]));
    batch.mass.push_back(body.mass);
    batch.position.insert(batch.position.end(), body.position.begin(), body.position.end());
    batch.velocity.insert(batch.velocity.end(), body.velocity.begin(), body.velocity.end());
  }
  for (const Batch& batch : batches) {
    if (batch.size() > 0) sink(batch);
  }
}

}  // namespace

ConvertedSnapshot::ConvertedSnapshot(const std::string& file, const ModelInUnits& encounter,
                                     const PhysicsChoices& choices, std::vector<std::string>& notes)
    : reader_(file, choices.masses_from), header_(reader_.header()) {
  const Units& units = encounter.units;
  const Units own = settle_galaxy_units(file, units_in(header_), encounter, choices, notes);
  const auto factor = [](double from, double to) { return is_same_unit(from, to) ? 1 : from / to; };
  length_factor_ = factor(own.length_cm, units.length_cm);
  mass_factor_ = factor(own.mass_g, units.mass_g);
  velocity_factor_ = factor(own.velocity_cm_s, units.velocity_cm_s);
  if (length_factor_ != 1 || mass_factor_ != 1 || velocity_factor_ != 1) {
    notes.push_back(fmt::format("{} is converted from its units of {}", file, own.describe()));
  } else if (!header_.stated_units.any()) {
    notes.push_back(fmt::format("{} states no units, and is taken to be in {}", file, units.describe()));
  }
  header_.units = units;
  header_.stated_units = {.length = true, .mass = true, .velocity = true};
  header_.hubble = 1;
  header_.box_size *= length_factor_;

  DuplicateFinder ids;
  reader_.read([&](const Batch& batch) { ids.add(batch.id); }, {});
  repeats_ids_ = ids.find().has_value();
  if (repeats_ids_) {
    notes.push_back(fmt::format("{} repeats IDs, so its particles are numbered from 1 in the order of the file", file));
  }
}

void ConvertedSnapshot::read(const BatchSink& sink, const FileCallback& after_file) const {
  uint64_t numbered = 0;
  const auto convert = [&](Batch batch) {
    if (repeats_ids_) std::ranges::generate(batch.id, [&] { return ++numbered; });
    for (double& value : batch.position) value *= length_factor_;
    for (double& value : batch.mass) value *= mass_factor_;
    for (double& value : batch.velocity) value *= velocity_factor_;
    sink(batch);
  };
  reader_.read(convert, after_file);
}

bool EncounterWithFiles::is_named_by(const std::string& model_text) {
  if (!model_text.starts_with("encounter:")) return false;
  const KeyValues given("model", model_text);
  return std::ranges::any_of(given.entries(), [](const auto& entry) { return galaxy_of_key(entry.first) > 0; });
}

EncounterWithFiles::EncounterWithFiles(const std::string& model_text, const Units& units, uint32_t version,
                                       const Opener& open)
    : header_{.units = units, .stated_units = {.length = true, .mass = true, .velocity = true}} {
  const KeyValues given("model", model_text);
  std::string rest = given.name();
  ImportedGalaxies profiles;
  for (const auto& [key, value] : given.entries()) {
    if (const uint64_t number = galaxy_of_key(key)) {
      const std::string file = path_in_model_text(value);
      FileGalaxy& galaxy = galaxies_[number] = {.particles = open(file)};
      const std::optional<MeasuredGalaxy> measured =
          measure_galaxy(galaxy.particles, version, choice_of_nucleus(given, number, version));
      if (!measured) throw InputError("{}: too few of its particles have mass for it to be a galaxy", file);
      if (measured->guess == MeasuredGalaxy::Guess::undecided) {
        throw InputError(
            "{0}: it has a bound clump within unbound matter, which may be the clump's host or its debris; "
            "give {1}=host or {1}=clump to say whose centre gets the orbit",
            file, nucleus_key(number));
      }
      if (measured->guess == MeasuredGalaxy::Guess::host) {
        notes_.push_back(
            fmt::format("{} is placed by the centre of its main mass, and not by the dense clump beside that; "
                        "if that mass is the clump's debris, give {}=clump",
                        file, nucleus_key(number)));
      }
      galaxy.measured = *measured;
      count(galaxy);
      profiles[number] = {measured->profile, galaxy.counts[kHaloType] > 0};
      header_.doubt = std::max(header_.doubt, galaxy.particles.doubt);
      if (galaxy.is_renumbered) {
        notes_.push_back(
            fmt::format("some IDs of {} share their low {} bits, so its particles are numbered from 1 in "
                        "the order of the file",
                        file, kGalaxyIdShift));
      }
    } else if (!is_nucleus_of_a_file(given, key)) {
      rest = with_entry(rest, key + "=" + value);
    }
  }
  model_ = Model::parse(rest, std::nullopt, profiles);
  model_->check();
  notes_.insert(notes_.end(), model_->notes().begin(), model_->notes().end());
  header_.counts = model_->type_counts();
  header_.last_galaxy = kMaxGalaxiesInAnEncounter;
  for (const auto& [number, placement] : model_->imported()) {
    for (int type = 0; type < kTypes; ++type) header_.counts[type] += galaxies_.at(number).counts[type];
  }
}

void EncounterWithFiles::count(FileGalaxy& galaxy) {
  DuplicateFinder low_bits;
  galaxy.particles.read([&](Particles chunk) {
    for (const uint8_t type : chunk.type) ++galaxy.counts[type];
    for (uint64_t& id : chunk.id) id %= galaxy_id_base(1);
    low_bits.add(chunk.id);
  });
  galaxy.is_renumbered = low_bits.find().has_value();
}

bool EncounterWithFiles::has_black_holes() const {
  return model_->softening_of_whole()[kBlackHoleType] > 0 ||
         std::ranges::any_of(galaxies_, [](const auto& entry) { return entry.second.counts[kBlackHoleType] > 0; });
}

void EncounterWithFiles::read(const BatchSink& sink, const FileCallback&) const {
  if (model_->count() > 0) {
    const Grid grid = model_->physics().grid;
    // The particles go on to another grid, so rounding them on this one would save nothing.
    read_model(*model_, {.grid = grid, .version = kOldestPhysicsVersion}, [&](const Particles& chunk) {
      give_by_type(
          grid, chunk, [](GalaxyParticle&, uint64_t&) {}, sink);
    });
  }
  for (const auto& entry : model_->imported()) {
    const FileGalaxy& galaxy = galaxies_.at(entry.first);
    const Placement& placement = entry.second;
    uint64_t placed = 0;
    const auto place = [&](GalaxyParticle& body, uint64_t& id) {
      body.position = placement.rotate(minus(body.position, galaxy.measured.nucleus));
      body.velocity = placement.rotate(minus(body.velocity, galaxy.measured.velocity));
      for (int axis = 0; axis < 3; ++axis) {
        body.position[axis] += placement.centre[axis];
        body.velocity[axis] += placement.motion[axis];
      }
      id = galaxy_id_base(entry.first) + (galaxy.is_renumbered ? ++placed : id % galaxy_id_base(1));
    };
    galaxy.particles.read(
        [&](const Particles& chunk) { give_by_type(galaxy.particles.physics.grid, chunk, place, sink); });
  }
}

}  // namespace driftwell

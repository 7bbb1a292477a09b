// GADGET's HDF5 layout, as GADGET-2 to 4, AREPO, GIZMO, SWIFT and PKDGRAV3 write it.
#include <algorithm>
#include <cmath>
#include <regex>

#include "formats/isolated_file.h"
#include "formats/type_reader.h"

namespace driftwell {
namespace {

// Codes are built for fewer or more than six types. More will do if those are empty.
TypeCounts read_counts(const hdf5::Handle& header, const std::string& name) {
  const auto values = hdf5::read_attribute<int64_t>(header, name);
  TypeCounts counts{};
  for (size_t type = 0; type < values.size(); ++type) {
    if (values[type] < 0) throw DataError("Header/{} is negative for type {}", name, type);
    if (type >= kTypes && values[type] > 0) throw unknown_type(type);
    if (type < kTypes) counts[type] = values[type];
  }
  return counts;
}

// A total of 2^31 or more is negative if it was stored as a signed word.
TypeCounts read_totals(const hdf5::Handle& header) {
  std::vector<int64_t> values = hdf5::read_attribute<int64_t>(header, "NumPart_Total");
  values.resize(kTypes);
  TypeCounts totals{};
  std::ranges::transform(values, totals.begin(), [](int64_t total) { return total < 0 ? total & UINT32_MAX : total; });
  return totals;
}

TypeCounts with_high_words(TypeCounts totals, const hdf5::Handle& header) {
  const TypeCounts high = read_counts(header, "NumPart_Total_HighWord");
  for (int type = 0; type < kTypes; ++type) totals[type] |= high[type] << 32;
  return totals;
}

// The first of these attributes that any of the usual groups has.
std::optional<double> read_number(const hdf5::Handle& file, std::initializer_list<const char*> attributes) {
  for (const char* attribute : attributes) {
    for (const char* group : {"Header", "Parameters", "Units", "Cosmology"}) {
      if (!hdf5::has_child(file, group)) continue;
      const auto values = hdf5::read_attribute<double>(hdf5::open_child(file, group), attribute);
      if (!values.empty()) return values[0];
    }
  }
  return std::nullopt;
}

// The same for what no run needs, so that text in its place does not get the file refused.
std::optional<double> read_hint(const hdf5::Handle& file, std::initializer_list<const char*> attributes) try {
  return read_number(file, attributes);
} catch (const DataError&) {
  return std::nullopt;
}

// The names are GADGET's, GIZMO's, SWIFT's and PKDGRAV's, in that order. SWIFT gives a unit of time in place of a
// velocity.
void read_units(const hdf5::Handle& file, SnapshotHeader& header) {
  auto length = read_number(file, {"UnitLength_in_cm", "UnitLength_In_CGS", "Unit length in cgs (U_L)"});
  auto mass = read_number(file, {"UnitMass_in_g", "UnitMass_In_CGS", "Unit mass in cgs (U_M)"});
  auto velocity = read_number(file, {"UnitVelocity_in_cm_per_s", "UnitVelocity_In_CGS"});
  const auto time = read_number(file, {"UnitTime_in_s", "Unit time in cgs (U_t)"});
  const auto kpc = read_hint(file, {"KpcUnit"}), suns = read_hint(file, {"MsolUnit"});
  if (!length && !mass && !velocity && !time && kpc > 0 && suns > 0) {  // PKDGRAV's G is always 1.
    const Units scale{*kpc * Units().length_cm, *suns / 1e10 * Units().mass_g};
    const auto km_s = read_hint(file, {"KmPerSecUnit"});
    velocity =
        km_s > 0 ? *km_s * Units().velocity_cm_s : scale.fitted_to(1, {.length = true, .mass = true})->velocity_cm_s;
  }
  if (!length && kpc > 0) length = *kpc * Units().length_cm;
  if (!mass && suns > 0) mass = *suns / 1e10 * Units().mass_g;
  // GADGET's units are in terms of h. GIZMO has divided its own by h already, and SWIFT's are free of it.
  if ((!length && !mass) || read_number(file, {"UnitLength_in_cm", "UnitMass_in_g"})) {
    header.hubble = read_hint(file, {"HubbleParam"}).value_or(1);
  }
  if (!length && !mass && !velocity && !time) return;
  header.stated_units = {.length = length || time, .mass = mass.has_value(), .velocity = velocity || time};
  Units& units = header.units.emplace();
  units.length_cm = length.value_or(velocity && time ? *velocity * *time : units.length_cm);
  units.mass_g = mass.value_or(units.mass_g);
  units.velocity_cm_s = velocity.value_or(time ? units.length_cm / *time : units.velocity_cm_s);
}

// The switch has GADGET's name, or else SWIFT's and PKDGRAV's.
Cosmology read_cosmology(const hdf5::Handle& file) {
  const std::optional<double> comoving = read_hint(file, {"ComovingIntegrationOn", "Cosmological run"});
  return {.is_comoving = comoving ? std::optional(*comoving != 0) : std::nullopt,
          .redshift = read_hint(file, {"Redshift"}),
          .scale_factor = read_hint(file, {"Scale-factor", "ExpansionFactor", "ScaleFactor"}),
          .omega_matter = read_hint(file, {"Omega0", "Omega_Matter", "Omega_m"}).value_or(0)};
}

class GadgetHdf5 : public SnapshotFile {
 public:
  explicit GadgetHdf5(const std::filesystem::path& path) : file_(hdf5::open_file(path, false)) {
    read_header();
    header_.is_unclosed = hdf5::is_unclosed(file_, path);
    std::vector<std::string> uncounted = hdf5::child_names(file_);
    static const std::regex kGroupName("PartType[0-9]+");
    std::erase_if(uncounted, [](const std::string& name) { return !std::regex_match(name, kGroupName); });
    for (int type = 0; type < kTypes; ++type) {
      if (header_.counts[type] == 0) continue;
      const std::string name = fmt::format("PartType{}", type);
      open_type(type, name);
      std::erase(uncounted, name);
    }
    for (const std::string& name : uncounted) require_no_particles(hdf5::open_child(file_, name), name);
  }

  void read(uint64_t first, Batch& batch) override { types_[batch.type]->read(first, batch); }

 private:
  void read_header() {
    if (!hdf5::has_child(file_, "Header")) throw DataError("it has no Header group, so it is not a GADGET snapshot");
    const hdf5::Handle header = hdf5::open_child(file_, "Header");
    const auto has = [&](const char* name) { return !hdf5::read_attribute<double>(header, name).empty(); };
    if (has("NumPart_Total")) header_.totals = read_totals(header);
    if (has("NumFilesPerSnapshot")) header_.files = hdf5::read_attribute<int64_t>(header, "NumFilesPerSnapshot")[0];
    if (has("NumPart_ThisFile")) {
      header_.counts = read_counts(header, "NumPart_ThisFile");
    } else if (header_.totals && header_.files <= 1) {  // SWIFT's initial conditions need no more.
      header_.counts = with_high_words(*header_.totals, header);
    } else {
      throw DataError("Header/NumPart_ThisFile is missing");
    }
    if (has("Time")) header_.time = hdf5::read_attribute<double>(header, "Time")[0];
    std::vector<double> masses = hdf5::read_attribute<double>(header, "MassTable");
    masses.resize(kTypes);
    std::ranges::copy(masses, header_.mass_table.begin());
    read_units(file_, header_);
    header_.box_size = read_hint(file_, {"BoxSize"}).value_or(0);
    header_.cosmology = read_cosmology(file_);
    header_.provenance = read_provenance(file_);
    header_.last_galaxy = read_last_galaxy(file_);
    // Other writers may leave anything in the high words.
    if (header_.provenance && header_.totals) header_.totals = with_high_words(*header_.totals, header);
    header_.doubt = read_doubt(file_);
    if (header_.provenance && header_.units && !header_.units->agree_with(header_.provenance->physics.G) &&
        has_units_from_before_they_were_checked(file_)) {
      header_.stated_units = {};
    }
  }

  void open_type(int type, const std::string& name) {
    const uint64_t count = header_.counts[type];
    if (!hdf5::has_child(file_, name)) {
      throw DataError("the header counts {} particles of type {}, but {} is missing", count, type, name);
    }
    types_[type].emplace(hdf5::open_child(file_, name), name, type, header_);
    header_.cosmology.has_comoving_tables |= types_[type]->is_comoving();
  }

  hdf5::Handle file_;
  std::array<std::optional<TypeReader>, kTypes> types_;
};

// In a process that `open_isolated` has started, this runs in place of `main`. So every program that can read a
// snapshot, the tests included, can also be its own reader.
[[gnu::constructor]] void read_for_parent() {
  serve_if_isolated([](const std::filesystem::path& path) { return std::make_unique<GadgetHdf5>(path); });
}

}  // namespace

std::unique_ptr<SnapshotFile> open_gadget_hdf5(const std::filesystem::path& path) {
  return hdf5::is_file(path) ? open_isolated(path) : nullptr;
}

}  // namespace driftwell

#include "formats/type_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace driftwell {
namespace {

// GADGET's own name comes first. The others are those of GADGET-3's dialects, PKDGRAV, and SWIFT's black holes.
using Names = std::span<const char* const>;
constexpr std::array kCoordinates{"Coordinates", "Positions", "Position"};
constexpr std::array kVelocities{"Velocities", "Velocity"};
constexpr std::array kIds{"ParticleIDs", "ParticleID", "IDs", "ID"};
constexpr std::array kMasses{"Masses", "Mass", "DynamicalMasses"};

constexpr size_t kMaxClasses = 256;

const char* find_name(const hdf5::Handle& group, Names names) {
  const auto found = std::ranges::find_if(names, [&](const char* name) { return hdf5::has_child(group, name); });
  return found == names.end() ? nullptr : *found;
}

const char* require_name(const hdf5::Handle& group, const std::string& group_name, Names names) {
  if (const char* name = find_name(group, names)) return name;
  std::string present = fmt::format("{}", fmt::join(hdf5::child_names(group), ", "));
  std::erase(present, '\n');
  throw DataError("{}/{} is missing; that group has [{:.200}]", group_name, names[0], present);
}

}  // namespace

ParticleTable::ParticleTable(const hdf5::Handle& group, const std::string& group_name, const std::string& name,
                             uint64_t count, size_t columns)
    : table_(group, name), path_(group_name + "/" + name), columns_(columns) {
  const bool is_flat = table_.rows() == count * columns && table_.columns() == 1;
  is_transposed_ = table_.rows() == columns && table_.columns() == count && count != columns && !is_flat;
  if (!is_flat && !is_transposed_) {
    if (table_.rows() != count) {
      throw DataError("{} has {} rows, but the header counts {} particles", path_, table_.rows(), count);
    }
    if (table_.columns() != columns)
      throw DataError("{} has {} columns instead of {}", path_, table_.columns(), columns);
  }
  if (!table_.is_stored_whole()) throw DataError("{} is incomplete: values were never written", path_);
}

template <class T>
void ParticleTable::read(uint64_t first, std::span<T> values) const {
  if (!is_transposed_) return table_.read<T>(first * columns_ / table_.columns(), values);
  std::vector<T> column(values.size() / columns_);
  for (size_t k = 0; k < columns_; ++k) {
    table_.read_in_row<T>(k, first, column);
    for (size_t i = 0; i < column.size(); ++i) values[i * columns_ + k] = column[i];
  }
}

TypeReader::TypeReader(const hdf5::Handle& group, const std::string& name, int type, const SnapshotHeader& header)
    : coordinates_(group, name, require_name(group, name, kCoordinates), header.counts[type], 3),
      velocities_(group, name, require_name(group, name, kVelocities), header.counts[type], 3),
      common_mass_(header.mass_table[type]) {
  const uint64_t count = header.counts[type];
  const std::vector<uint64_t> first_id = hdf5::read_attribute<uint64_t>(group, "iOrder");  // PKDGRAV's.
  if (!first_id.empty() && find_name(group, kIds) == nullptr) {
    first_id_ = first_id[0];
  } else {
    ids_.emplace(group, name, require_name(group, name, kIds), count, 1);
    if (!ids_->stored().holds_integers() && ids_->stored().mantissa_bits() == 0) {
      throw DataError("{} does not hold integers", ids_->path());
    }
  }

  if (const char* masses = find_name(group, kMasses)) {
    masses_.emplace(group, name, masses, count, 1);
  } else if (hdf5::has_child(group, "classes")) {
    const hdf5::Table classes(group, "classes");
    if (classes.rows() > kMaxClasses || classes.columns() != 1) throw DataError("{}/classes is too large", name);
    classes_.masses = classes.read_member<double>("mass");
    classes_.first_ids = classes.read_member<uint64_t>("start");
    if (hdf5::has_child(group, "class")) classes_.of_particles.emplace(group, name, "class", count, 1);
    if (!classes_.of_particles && !std::ranges::is_sorted(classes_.first_ids)) {
      throw DataError("{}/classes are not in the order of their first IDs", name);
    }
  } else if (common_mass_ == 0) {
    throw DataError("{}/Masses is missing, and Header/MassTable gives no mass for that type", name);
  }

  // Residuals that no longer fit are the mark of an edit, and the digest will show it.
  if (header.provenance && hdf5::has_child(group, kResidualsDataset)) {
    hdf5::Table residuals(group, kResidualsDataset);
    if (residuals.rows() == count && residuals.columns() == kResidualColumns) residuals_ = std::move(residuals);
  }
}

void TypeReader::read(uint64_t first, Batch& batch) const {
  coordinates_.read<double>(first, batch.position);
  velocities_.read<double>(first, batch.velocity);
  read_ids(first, batch.id);
  read_masses(first, batch);
  batch.residual.resize(residuals_ ? kResidualColumns * batch.size() : 0);
  if (residuals_) residuals_->read<int64_t>(first, batch.residual);
}

// GADGET-4 and AREPO write a power of the scale factor, which is 0 unless the run was comoving. SWIFT's power is the
// same in every run, but its two factors differ only in a comoving one.
bool TypeReader::is_comoving() const try {
  const auto number = [&](const char* name) {
    const auto values = hdf5::read_attribute<double>(coordinates_.stored().dataset(), name);
    return values.empty() ? std::nullopt : std::optional(values[0]);
  };
  const auto plain = number("Conversion factor to CGS (not including cosmological corrections)"),
             physical = number("Conversion factor to physical CGS (including cosmological corrections)");
  return number("a_scaling").value_or(0) != 0 || (plain && physical && plain != physical);
} catch (const DataError&) {
  return false;  // No run needs these attributes, so text in their place does not get the file refused.
}

void TypeReader::read_ids(uint64_t first, std::vector<uint64_t>& ids) const {
  if (!ids_) return std::iota(ids.begin(), ids.end(), first_id_ + first);
  const auto take = [&](const auto& values) {
    if (const auto least = std::ranges::min(values); least < 0)
      throw DataError("the particle ID {} is negative", least);
    std::ranges::transform(values, ids.begin(), [](auto value) { return static_cast<uint64_t>(value); });
  };
  if (ids_->stored().holds_integers()) {
    if (!ids_->stored().is_signed()) return ids_->read<uint64_t>(first, ids);
    std::vector<int64_t> values(ids.size());
    ids_->read<int64_t>(first, values);
    return take(values);
  }
  std::vector<double> values(ids.size());
  ids_->read<double>(first, values);
  const int exact_bits =
      std::min(static_cast<int>(ids_->stored().mantissa_bits()) + 1, std::numeric_limits<double>::digits);
  for (const double value : values) {
    if (value != std::floor(value)) throw DataError("{} does not hold integers: one is {}", ids_->path(), value);
    if (value > std::ldexp(1.0, exact_bits)) {
      throw DataError("{} holds floating-point numbers, which may have rounded the ID {}: store them as integers",
                      ids_->path(), value);
    }
  }
  take(values);
}

void TypeReader::read_masses(uint64_t first, Batch& batch) const {
  if (masses_) return masses_->read<double>(first, batch.mass);
  if (common_mass_ != 0 && classes_.masses.empty())
    return std::fill(batch.mass.begin(), batch.mass.end(), common_mass_);
  std::vector<uint64_t> numbers(batch.size());
  if (classes_.of_particles) {
    classes_.of_particles->read<uint64_t>(first, numbers);
  } else if (classes_.masses.size() > 1) {
    std::ranges::transform(batch.id, numbers.begin(), [&first_ids = classes_.first_ids](uint64_t id) {
      return static_cast<uint64_t>(std::ranges::upper_bound(first_ids, id) - first_ids.begin() - 1);
    });
  }
  for (size_t i = 0; i < batch.size(); ++i) {
    if (numbers[i] >= classes_.masses.size())
      throw DataError("the table classes has no mass for particle {}", batch.id[i]);
    batch.mass[i] = classes_.masses[numbers[i]];
  }
}

void require_no_particles(const hdf5::Handle& group, const std::string& name) {
  for (const Names names : {Names(kCoordinates), Names(kVelocities), Names(kIds)}) {
    const char* field = find_name(group, names);
    const size_t rows = field != nullptr ? hdf5::Table(group, field).rows() : 0;
    if (rows > 0) throw DataError("{}/{} has {} rows, but the header counts 0 particles", name, field, rows);
  }
}

}  // namespace driftwell

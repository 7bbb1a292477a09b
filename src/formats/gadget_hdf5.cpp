// GADGET's HDF5 layout, as GADGET-2 to 4, AREPO, GIZMO and SWIFT write it.
#include <algorithm>
#include <cmath>

#include "formats/isolated_file.h"

namespace driftwell {
namespace {

// Codes are built for fewer or more than six types. More will do if those are empty.
TypeCounts read_counts(const hdf5::Handle& header, const std::string& name) {
  const auto values = hdf5::read_attribute<int64_t>(header, name);
  TypeCounts counts{};
  for (size_t type = 0; type < values.size(); ++type) {
    if (values[type] < 0) throw DataError("Header/{} is negative for type {}", name, type);
    if (type >= kTypes && values[type] > 0) throw DataError("it has particles of type {}; only 0 to 5 are known", type);
    if (type < kTypes) counts[type] = values[type];
  }
  return counts;
}

std::optional<Units> read_units(const hdf5::Handle& file) {
  for (const char* name : {"Header", "Parameters", "Units"}) {
    if (!hdf5::has_child(file, name)) continue;
    const hdf5::Handle group = hdf5::open_child(file, name);
    const auto length = hdf5::read_attribute<double>(group, "UnitLength_in_cm");
    const auto mass = hdf5::read_attribute<double>(group, "UnitMass_in_g");
    const auto velocity = hdf5::read_attribute<double>(group, "UnitVelocity_in_cm_per_s");
    if (!length.empty() && !mass.empty() && !velocity.empty()) return Units{length[0], mass[0], velocity[0]};
  }
  return std::nullopt;
}

class GadgetHdf5 : public SnapshotFile {
 public:
  explicit GadgetHdf5(const std::filesystem::path& path) : file_(hdf5::open_file(path, false)) {
    read_header();
    for (int type = 0; type < kTypes; ++type) open_type(type);
  }

  void read(uint64_t first, Batch& batch) override {
    const Tables& tables = *tables_[batch.type];
    tables.coordinates.read<double>(first, batch.position);
    tables.velocities.read<double>(first, batch.velocity);
    read_ids(tables.ids, first, batch.id);
    if (tables.masses) {
      tables.masses->read<double>(first, batch.mass);
    } else {
      std::fill(batch.mass.begin(), batch.mass.end(), mass_table_[batch.type]);
    }
    batch.residual.resize(tables.residuals ? kResidualColumns * batch.size() : 0);
    if (tables.residuals) tables.residuals->read<int64_t>(first, batch.residual);
  }

 private:
  struct Tables {
    hdf5::Table coordinates;
    hdf5::Table velocities;
    hdf5::Table ids;
    std::optional<hdf5::Table> masses;
    std::optional<hdf5::Table> residuals;
  };

  void read_header() {
    if (!hdf5::has_child(file_, "Header")) throw DataError("it has no Header group, so it is not a GADGET snapshot");
    const hdf5::Handle header = hdf5::open_child(file_, "Header");
    const auto has = [&](const char* name) { return !hdf5::read_attribute<double>(header, name).empty(); };
    if (!has("NumPart_ThisFile")) throw DataError("Header/NumPart_ThisFile is missing");
    header_.counts = read_counts(header, "NumPart_ThisFile");
    if (has("NumPart_Total")) {
      TypeCounts& totals = header_.totals.emplace(read_counts(header, "NumPart_Total"));
      const TypeCounts high = read_counts(header, "NumPart_Total_HighWord");
      for (int type = 0; type < kTypes; ++type) totals[type] |= high[type] << 32;
    }
    if (has("NumFilesPerSnapshot")) header_.files = hdf5::read_attribute<int64_t>(header, "NumFilesPerSnapshot")[0];
    if (has("Time")) header_.time = hdf5::read_attribute<double>(header, "Time")[0];
    mass_table_ = hdf5::read_attribute<double>(header, "MassTable");
    mass_table_.resize(kTypes);
    header_.units = read_units(file_);
    header_.provenance = read_provenance(file_);
  }

  void open_type(int type) {
    const std::string name = fmt::format("PartType{}", type);
    const uint64_t count = header_.counts[type];
    if (!hdf5::has_child(file_, name)) {
      if (count > 0) throw DataError("the header counts {} particles of type {}, but {} is missing", count, type, name);
      return;
    }
    const hdf5::Handle group = hdf5::open_child(file_, name);
    const auto table = [&](const char* field, size_t columns) {
      if (!hdf5::has_child(group, field)) throw DataError("{}/{} is missing", name, field);
      hdf5::Table opened(group, field);
      if (opened.rows() != count) {
        throw DataError("{}/{} has {} rows, but the header counts {} particles", name, field, opened.rows(), count);
      }
      if (count > 0 && opened.columns() != columns) {
        throw DataError("{}/{} has {} columns instead of {}", name, field, opened.columns(), columns);
      }
      return opened;
    };
    if (count == 0) {
      if (hdf5::has_child(group, "Coordinates")) table("Coordinates", 3);
      return;
    }
    Tables& tables =
        tables_[type].emplace(Tables{table("Coordinates", 3), table("Velocities", 3), table("ParticleIDs", 1)});
    if (!tables.ids.holds_integers()) throw DataError("{}/ParticleIDs does not hold integers", name);
    if (hdf5::has_child(group, "Masses")) {
      tables.masses = table("Masses", 1);
    } else if (mass_table_[type] == 0) {
      throw DataError("{}/Masses is missing, and Header/MassTable gives no mass for that type", name);
    }
    // Residuals that no longer fit are the mark of an edit, and the digest will show it.
    if (header_.provenance && hdf5::has_child(group, kResidualsDataset)) {
      hdf5::Table residuals(group, kResidualsDataset);
      if (residuals.rows() == count && residuals.columns() == kResidualColumns) tables.residuals = std::move(residuals);
    }
  }

  static void read_ids(const hdf5::Table& table, uint64_t first, std::vector<uint64_t>& ids) {
    if (!table.is_signed()) return table.read<uint64_t>(first, ids);
    std::vector<int64_t> signed_ids(ids.size());
    table.read<int64_t>(first, signed_ids);
    const int64_t least = *std::min_element(signed_ids.begin(), signed_ids.end());
    if (least < 0) throw DataError("the particle ID {} is negative", least);
    std::copy(signed_ids.begin(), signed_ids.end(), ids.begin());
  }

  hdf5::Handle file_;
  std::vector<double> mass_table_;
  std::array<std::optional<Tables>, kTypes> tables_;
};

}  // namespace

std::unique_ptr<SnapshotFile> open_gadget_hdf5(const std::filesystem::path& path) {
  return hdf5::is_file(path) ? open_isolated([&] { return std::make_unique<GadgetHdf5>(path); }) : nullptr;
}

}  // namespace driftwell

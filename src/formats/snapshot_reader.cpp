#include "formats/snapshot_reader.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <cmath>
#include <regex>

#include "formats/binary_file.h"
#include "formats/split_replacement.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

template <class Work>
auto blaming(const fs::path& path, const Work& work) {
  try {
    return work();
  } catch (const DataError& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
}

void refuse_archive(const fs::path& path) {
  constexpr uint64_t kLongestMark = 4;
  BinaryFile file(path);
  const Bytes start = file.read(0, std::min(file.size(), kLongestMark));
  for (const auto& [mark, name] :
       std::initializer_list<std::pair<const char*, const char*>>{{"\x1f\x8b", "gzip"},
                                                                  {"BZh", "bzip2"},
                                                                  {"\xfd\x37zX", "xz"},
                                                                  {"\x28\xb5\x2f\xfd", "zstd"},
                                                                  {"PK\3\4", "zip"}}) {
    if (start.starts_with(mark)) throw DataError("it is compressed with {}: unpack it first", name);
  }
}

// Other codes are given a snapshot's name without its endings.
std::string say_missing(const fs::path& path) {
  for (const char* ending : {".hdf5", ".0.hdf5", ".0"}) {
    const std::string whole = path.string() + ending;
    if (::access(whole.c_str(), F_OK) == 0) return fmt::format("the file is missing; give its whole name, {}", whole);
  }
  return "the file is missing (no such file)";
}

// `before` is the snapshot's previous file, if there is one.
std::unique_ptr<SnapshotFile> open_any(const fs::path& path, std::unique_ptr<SnapshotFile> before) {
  return blaming(path, [&] {
    if (::access(path.c_str(), R_OK) != 0) {
      throw DataError("{}", errno == ENOENT ? say_missing(path) : std::generic_category().message(errno));
    }
    if (!fs::is_regular_file(path)) throw DataError("it is not a regular file");
    if (fs::file_size(path) == 0) throw DataError("the file is empty");
    if (before && before->move_on_to(path)) return std::move(before);
    for (const auto open : {open_gadget_hdf5, open_gadget_binary, open_tipsy}) {
      if (auto file = open(path)) return file;
    }
    refuse_archive(path);
    throw DataError(
        "its format is none of GADGET HDF5, GADGET 1 or 2, and Tipsy, and the name of an encounter's file must end in "
        ".toml");
  });
}

// "snap.0.hdf5" goes on with "snap.1.hdf5", and "snap.0" with "snap.1".
fs::path sibling(const fs::path& first, int64_t number, int64_t files) {
  static const std::regex kNumbered(R"((.*\.)0(\.[^.]*[^.0-9][^.]*)?)");
  const std::string name = first.filename();
  std::smatch parts;
  if (!std::regex_match(name, parts, kNumbered)) {
    throw InputError(
        "{}: it is one of {} files; give the first, whose name ends in .0 or .0.hdf5, with the rest beside it",
        first.string(), files);
  }
  return first.parent_path() / fmt::format("{}{}{}", parts.str(1), number, parts.str(2));
}

// Writers often leave the totals unset, or their high words. Every file is counted, so the low words are check enough.
TypeCounts low_words(TypeCounts counts) {
  for (uint64_t& count : counts) count &= UINT32_MAX;
  return counts;
}

std::optional<TypeCounts> stated_totals(const SnapshotHeader& header) {
  const TypeCounts totals = low_words(header.totals.value_or(TypeCounts{}));
  return totals == TypeCounts{} ? std::nullopt : std::optional(totals);
}

void settle_masses(double in_header, MassSource source, Batch& batch) {
  constexpr double kTolerance = 1e-6;  // Either may have been rounded to single precision.
  if (in_header == 0 || source == MassSource::particles) return;
  if (source == MassSource::header) std::ranges::fill(batch.mass, in_header);
  for (size_t i = 0; i < batch.size(); ++i) {
    if (!(std::abs(batch.mass[i] / in_header - 1) > kTolerance)) continue;
    throw DataError(
        "Header/MassTable gives type {} the mass {:.8g}, but its particle {} has the mass {:.8g}; say which is "
        "right with --masses-from header or --masses-from particles",
        batch.type, in_header, batch.id[i], batch.mass[i]);
  }
}

void check_values(const Batch& batch) {
  const auto check_finite = [&](const std::vector<double>& values, size_t each, const char* name) {
    const auto bad = std::find_if(values.begin(), values.end(), [](double value) { return !std::isfinite(value); });
    if (bad == values.end()) return;
    throw DataError("particle {} has a non-finite {} ({})", batch.id[(bad - values.begin()) / each], name, *bad);
  };
  check_finite(batch.position, 3, "position coordinate");
  check_finite(batch.velocity, 3, "velocity");
  check_finite(batch.mass, 1, "mass");
  const auto least = std::min_element(batch.mass.begin(), batch.mass.end());
  if (*least < 0) throw DataError("particle {} has a negative mass ({})", batch.id[least - batch.mass.begin()], *least);
}

}  // namespace

SnapshotReader::SnapshotReader(const fs::path& first_file, MassSource masses)
    : paths_{part_to_read(first_file, first_file)}, masses_(masses) {
  std::unique_ptr<SnapshotFile> file = open_any(paths_[0], nullptr);
  header_ = file->header();
  std::optional<TypeCounts> totals = stated_totals(header_);
  const std::string name = first_file;
  if (!std::isfinite(header_.time)) throw InputError("{}: the header's time is non-finite", name);
  if (header_.files < 0) throw InputError("{}: the header's number of files is negative", name);
  for (int64_t number = 1; number < header_.files; ++number) {
    const fs::path& path = paths_.emplace_back(part_to_read(first_file, sibling(first_file, number, header_.files)));
    file = open_any(path, std::move(file));
    const SnapshotHeader& other = file->header();
    const std::optional<TypeCounts> its_totals = stated_totals(other);
    if (!totals) totals = its_totals;
    const char* differs = other.time != header_.time               ? "time"
                          : other.files != header_.files           ? "number of files"
                          : its_totals && its_totals != totals     ? "total counts"
                          : other.units != header_.units           ? "units"
                          : other.hubble != header_.hubble         ? "Hubble parameter"
                          : other.provenance != header_.provenance ? "digest, step or physics"
                                                                   : nullptr;
    if (differs)
      throw InputError("{}: it is inconsistent with {}: the headers differ in their {}", path.string(), name, differs);
    for (int type = 0; type < kTypes; ++type) header_.counts[type] += other.counts[type];
    header_.doubt = std::max(header_.doubt, other.doubt);
    header_.is_unclosed |= other.is_unclosed;
    header_.cosmology.has_comoving_tables |= other.cosmology.has_comoving_tables;
  }
  if (totals && totals != low_words(header_.counts)) {
    throw InputError("{}: it is inconsistent: the header's total counts by type are {}, but it holds {}", name, *totals,
                     header_.counts);
  }
  if (header_.counts == TypeCounts{}) throw InputError("{}: it holds no particles", name);
}

void SnapshotReader::read(const BatchSink& sink, const FileCallback& after_file) const {
  std::unique_ptr<SnapshotFile> file;
  for (const fs::path& path : paths_) {
    file = open_any(path, std::move(file));
    Batch batch;
    for (uint64_t first = 0; blaming(path, [&] { return read_next_batch(*file, first, batch, masses_); });) {
      sink(batch);
    }
    if (after_file) after_file(path);
  }
}

bool read_next_batch(SnapshotFile& file, uint64_t& first, Batch& batch, MassSource masses) {
  for (; batch.type < kTypes && first == file.header().counts[batch.type]; first = 0) ++batch.type;
  if (batch.type == kTypes) return false;
  batch.resize(std::min<uint64_t>(Batch::kMaxParticles, file.header().counts[batch.type] - first));
  file.read(first, batch);
  settle_masses(file.header().mass_table[batch.type], masses, batch);
  check_values(batch);
  first += batch.size();
  return true;
}

}  // namespace driftwell

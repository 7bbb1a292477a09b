#include "query/series/states.h"

#include <algorithm>

#include "formats/destination.h"
#include "query/answers/files.h"

namespace driftwell {

using State = pb::SeriesState;

bool is_later(const State& a, const State& b) {
  if (a.order() != 0 && b.order() != 0) {
    if (a.order() != b.order()) return a.order() > b.order();
    if ((a.stage() == State::DELETED) != (b.stage() == State::DELETED)) return a.stage() == State::DELETED;
  }
  const auto age_of_rows = [](const State& state) { return std::pair(state.release(), state.is_superseded()); };
  const bool are_of_one_order = a.order() == b.order() && a.stage() != State::DELETED && b.stage() != State::DELETED;
  if (are_of_one_order && age_of_rows(a) != age_of_rows(b)) return age_of_rows(a) > age_of_rows(b);
  return std::pair(a.serial(), a.stage()) > std::pair(b.serial(), b.stage());
}

// An order's number is about the second since 1970 in which it was given, and so has fewer bits than this.
uint64_t generation_of(const State& state) { return state.order() + (state.release() << 40); }

uint64_t serial_for_deletions(const State& state) {
  return state.stage() == State::DELETED || state.order() == 0 ? state.serial() : state.order();
}

bool is_covered_by(const pb::SeriesDeletions& deletions, const State& state) {
  return serial_for_deletions(state) <= deletions.until_serial() &&
         !std::ranges::binary_search(deletions.spared(), state.id());
}

Bytes read_sealed(const std::filesystem::path& path) {
  const OpenFile file(path);
  const Bytes contents = file.read(0, file.size());
  ByteReader reader(contents);
  const auto expected = reader.get<uint64_t>();
  if (checksum(reader.rest()) != expected) throw DataError("its checksum is wrong");
  return Bytes(reader.rest());
}

void write_sealed(const std::filesystem::path& path, ByteView contents) {
  const std::filesystem::path folder = path.parent_path();
  if (std::filesystem::create_directories(folder)) Draft(folder.string() + ".new").sync_folder();
  ByteWriter header;
  header.put(checksum(contents));
  write_output(path, [&](std::ostream& file) { file << header.take() << contents; });
}

}  // namespace driftwell

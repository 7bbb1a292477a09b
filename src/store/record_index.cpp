#include "store/record_index.h"

#include <algorithm>
#include <numeric>

#include "dynamics/motion.h"
#include "dynamics/replay.h"
#include "dynamics/substeps.h"
#include "store/base_record.h"
#include "store/frame.h"
#include "store/indexed_slice.h"
#include "store/slice_file.h"

namespace driftwell {
namespace {

using Extent = RecordIndex::Extent;
using Stage = RecordIndex::Stage;

constexpr size_t kPageBytes = Disk::kBlockBytes;
constexpr uint64_t kMaxSkippedBytes = 64 << 10;  // A disk reads about so many in the time that another request takes.

Extent extent_in(ByteView payload, ByteView part) {
  return {static_cast<uint64_t>(part.data() - payload.data()), part.size()};
}

std::vector<uint32_t> checksums_of_pages(ByteView bytes) {
  std::vector<uint32_t> checksums;
  for (size_t offset = 0; offset < bytes.size(); offset += kPageBytes) {
    checksums.push_back(static_cast<uint32_t>(checksum(bytes.substr(offset, kPageBytes))));
  }
  return checksums;
}

void index_packed(ByteView payload, ByteView packed, Stage& stage) {
  std::vector<uint64_t> ids;
  for_packed_blocks(packed, [&](ByteView bytes, const Particles& block) {
    stage.blocks.push_back(extent_in(payload, bytes));
    ids.insert(ids.end(), block.id.begin(), block.id.end());
  });
  stage.count = stage.first_entering + ids.size();
  stage.ids = IdTable(ids, stage.block_particles);
}

// The particles begin their payload.
void index_sorted(ByteView indexed, Stage& stage) {
  std::vector<uint64_t> ids;
  Particles block;
  stage.extents_per_block = kColumnGroups.size();
  for (const IndexedBlock& entry : read_directory(indexed)) {
    if (ids.empty()) stage.block_particles = entry.count();
    for (const IndexedBlock::Extent& extent : entry.extents) stage.blocks.push_back({extent.offset, extent.size});
    ByteReader in(indexed);
    in.take(entry.extent(ColumnGroup::ids).offset);
    block.resize(entry.count());
    unpack_group(in.take(entry.extent(ColumnGroup::ids).size), ColumnGroup::ids, block);
    ids.insert(ids.end(), block.id.begin(), block.id.end());
  }
  if (ids.size() > indexed.size()) throw DataError("a base lacks the order of its particles");
  stage.count = ids.size();
  stage.order = {indexed.size() - ids.size(), ids.size()};
  stage.ids = IdTable(ids, stage.block_particles);
}

Stage index_base(ByteView payload) {
  const BaseParts base = split_base_payload(payload);
  Stage stage;
  is_indexed(base.particles) ? index_sorted(base.particles, stage) : index_packed(payload, base.particles, stage);
  if (!base.last_kicks.empty()) stage.kicks = {extent_in(payload, base.last_kicks)};
  return stage;
}

Stage index_change(ByteView payload, const ChangeParts& change) {
  Stage stage;
  stage.first_entering = change.stayed;
  stage.count_before = change.count_before;
  stage.holes = change.holes;
  stage.paths = change.paths;
  stage.is_coded = change.is_coded;
  stage.is_predicted = change.is_predicted;
  for (const ByteView kicks : change.kicks) stage.kicks.push_back(extent_in(payload, kicks));
  index_packed(payload, change.arrivals, stage);
  return stage;
}

}  // namespace

RecordIndex::RecordIndex(const Physics& physics, const StoredRecord& record, const Bytes& payload)
    : location(record.location), page_checksums(checksums_of_pages(payload)) {
  if (!record.parent) {
    stages.push_back(index_base(payload));
    return;
  }
  for (const ByteView change : split_changes(physics, {&payload, 1})) {
    stages.push_back(index_change(payload, ChangeParts(change, Motion(physics).kick_bytes())));
  }
}

std::vector<ByteView> RecordIndex::read(Disk& disk, std::span<const Extent> extents, std::vector<Bytes>& memory) const {
  std::vector<size_t> rising(extents.size());
  std::iota(rising.begin(), rising.end(), 0);
  std::ranges::sort(rising, {}, [&](size_t k) { return extents[k].offset; });
  std::vector<ByteView> parts(extents.size());
  memory.assign(extents.size(), {});
  // Parts that lie close together come in one read.
  for (size_t first = 0, next = 0; first < rising.size(); first = next) {
    const uint64_t begin = extents[rising[first]].offset / kPageBytes * kPageBytes;
    uint64_t end = begin;
    for (; next < rising.size() && extents[rising[next]].offset <= end + kMaxSkippedBytes; ++next) {
      end = std::max(end, extents[rising[next]].offset + extents[rising[next]].size);
    }
    DW_CHECK(end <= location.size);
    const uint64_t size = std::min(Disk::padded(end), location.size) - begin;
    memory[first] =
        read_unless_rotten(disk, slice_file_name(location.file), location.offset + begin, size).value_or("");
    const ByteView pages = memory[first];
    const std::vector<uint32_t> found = checksums_of_pages(pages);
    if (pages.size() != size ||
        !std::ranges::equal(found, std::span(page_checksums).subspan(begin / kPageBytes, found.size()))) {
      throw DataError("a page of a record is damaged or gone");
    }
    for (const size_t k : std::span(rising).subspan(first, next - first)) {
      parts[k] = pages.substr(extents[k].offset - begin, extents[k].size);
    }
  }
  return parts;
}

size_t RecordIndex::bytes() const {
  size_t total = sizeof *this + page_checksums.size() * sizeof(uint32_t);
  for (const Stage& stage : stages) {
    total += sizeof stage + (stage.blocks.size() + stage.kicks.size()) * sizeof(Extent) + stage.ids.bytes() +
             stage.holes.size() + stage.paths.size();
  }
  return total;
}

}  // namespace driftwell

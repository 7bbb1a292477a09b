#include "store/indexed_log.h"

#include <algorithm>

#include "dynamics/black_holes.h"
#include "dynamics/kick_reader.h"
#include "dynamics/motion.h"
#include "dynamics/replay.h"
#include "dynamics/substeps.h"
#include "store/base_record.h"
#include "store/delta_chain.h"
#include "store/slice_file.h"
#include "world/chunks.h"

namespace driftwell {
namespace {

using Extent = RecordIndex::Extent;

struct Stage {
  const RecordIndex& record;
  const RecordIndex::Stage& parts;
};

// A wanted particle, as it entered the slice. It may leave and come back, so an ID may have several of these.
struct Stay {
  Particle particle;
  size_t first_stage = 0;
  Indices places;  // In the slice, after that stage and each later one.
};

// Within a block of an indexed base, the particles keep the slice's order.
size_t place_in_slice(ByteView order, uint32_t block, size_t row) {
  size_t place = order.find(static_cast<char>(block));
  for (; row > 0; --row) place = order.find(static_cast<char>(block), place + 1);
  return place;
}

void add_entering(Disk& disk, const Stage& stage, size_t number, std::span<const uint64_t> ids,
                  std::vector<Stay>& stays) {
  const RecordIndex::Stage& parts = stage.parts;
  const std::vector<IdTable::Hit> hits = parts.ids.find(ids);
  if (hits.empty()) return;
  const bool is_sorted = parts.order.size > 0;
  std::vector<Extent> extents;
  for (const IdTable::Hit& hit : hits) {
    const auto of_block = std::span(parts.blocks).subspan(hit.block * parts.extents_per_block, parts.extents_per_block);
    extents.insert(extents.end(), of_block.begin(), of_block.end());
  }
  if (is_sorted) extents.push_back(parts.order);
  std::vector<Bytes> memory;
  const std::vector<ByteView> bytes = stage.record.read(disk, extents, memory);

  Particles block;
  for (size_t k = 0; k < hits.size(); ++k) {
    const size_t first = parts.first_entering + hits[k].block * parts.block_particles;
    if (k == 0 || hits[k].block != hits[k - 1].block) {
      block.resize(std::min(parts.block_particles, parts.count - first));
      if (!is_sorted) unpack_block(bytes[k], block);
      for (size_t group = 0; is_sorted && group < kColumnGroups.size(); ++group) {
        unpack_group(bytes[k * kColumnGroups.size() + group], kColumnGroups[group], block);
      }
    }
    const size_t row = std::ranges::find(block.id, hits[k].id) - block.id.begin();
    if (row == block.size()) continue;
    const size_t place = is_sorted ? place_in_slice(bytes.back(), hits[k].block, row) : first + row;
    stays.push_back({block.get(row), number, {static_cast<uint32_t>(place)}});
  }
}

// Drops the particles that depart with a change, and notes where the others then are.
void migrate(const RecordIndex::Stage& change, std::vector<Stay>& stays) {
  if (stays.empty()) return;
  const Indices holes = decode_holes(change.holes, change.count_before);
  const Indices sources = fillers(change.count_before, holes);
  std::erase_if(stays, [&](const Stay& stay) { return std::ranges::binary_search(holes, stay.places.back()); });
  for (Stay& stay : stays) {
    const uint32_t place = stay.places.back();
    const bool fills_a_hole = place >= change.first_entering;
    stay.places.push_back(fills_a_hole ? holes[std::ranges::lower_bound(sources, place) - sources.begin()] : place);
  }
}

// The words of the particles at those places: all for x, then for y, then for z.
Bytes read_plain_kicks(Disk& disk, const Stage& stage, const Indices& places) {
  const Extent all = stage.parts.kicks.front();
  const uint64_t word_bytes = all.size / (3 * stage.parts.count);
  std::vector<Extent> extents;
  for (uint64_t axis = 0; axis < 3; ++axis) {
    for (const uint32_t place : places)
      extents.push_back({all.offset + (axis * stage.parts.count + place) * word_bytes, word_bytes});
  }
  std::vector<Bytes> memory;
  Bytes words;
  for (const ByteView word : stage.record.read(disk, extents, memory)) words += word;
  return words;
}

// Turns the last kicks of the particles at those places into the kicks of this stage.
void read_coded_kicks(Disk& disk, const Stage& stage, const Indices& places, std::span<KickWords> kicks) {
  std::vector<std::pair<uint32_t, size_t>> rising;
  std::vector<Extent> extents;
  for (const uint32_t place : places) {
    rising.emplace_back(place, extents.size());
    extents.push_back(stage.parts.kicks.at(place / kChunkParticles));
  }
  std::ranges::sort(rising);
  std::vector<Bytes> memory;
  const std::vector<ByteView> chunks = stage.record.read(disk, extents, memory);
  if (!stage.parts.is_predicted) std::ranges::fill(kicks, 0);
  KickReader reader;
  size_t next = 0;
  for (const auto& [place, i] : rising) {
    if (const size_t first_of_chunk = place - place % kChunkParticles; first_of_chunk >= next) {
      reader = KickReader(chunks[i]);
      next = first_of_chunk;
    }
    reader.skip(place - next);
    reader.read(1, &kicks[i]);
    next = place + 1;
  }
}

// The first stage is a base.
Particles follow(Disk& disk, const Physics& physics, std::span<const Stage> stages, std::span<const uint64_t> ids) {
  std::vector<Stay> stays;  // In the order in which they entered.
  for (size_t number = 0; number < stages.size(); ++number) {
    migrate(stages[number].parts, stays);
    add_entering(disk, stages[number], number, ids, stays);
  }
  Particles particles;
  for (const Stay& stay : stays) particles.push_back(stay.particle);
  if (stages.size() == 1) return particles;

  const Motion motion(physics);
  std::vector<KickWords> kicks(stays.size());
  size_t drifted = 0;  // The others have yet to arrive, which they do in mid-step.
  for (size_t number = 0; number < stages.size(); ++number) {
    const Stage& stage = stages[number];
    Indices places;
    for (const Stay& stay : stays) {
      if (stay.first_stage <= number) places.push_back(stay.places[number - stay.first_stage]);
    }
    if (places.empty()) continue;
    const StepPaths paths = number == 0 ? StepPaths() : StepPaths::decode(physics, stage.parts.paths);
    if (paths.before_kick) paths.before_kick->deflect(particles, 0, drifted, Direction::forward);
    drifted = places.size();
    const bool is_last = number + 1 == stages.size();
    const auto until = is_last || paths.after_kick ? Motion::Until::end_of_step : Motion::Until::middle_of_next;
    if (number == 0) {
      if (!stage.parts.kicks.empty())
        load_kicks(read_plain_kicks(disk, stage, places), 0, {kicks.data(), places.size()});
      motion.drift(particles, 0, places.size(), Direction::forward);
    } else if (stage.parts.is_coded) {
      read_coded_kicks(disk, stage, places, kicks);
      motion.advance(particles, 0, places.size(), kicks.data(), until);
    } else {
      motion.advance(particles, 0, places.size(), read_plain_kicks(disk, stage, places), until);
    }
    if (!paths.after_kick) continue;
    paths.after_kick->deflect(particles, 0, drifted, Direction::forward);
    if (!is_last) motion.drift(particles, 0, drifted, Direction::forward);
  }
  return particles;
}

}  // namespace

Particles IndexedLog::find(const Version& version, std::span<const uint64_t> ids) {
  std::vector<Stage> stages;
  for (const RecordIndex* record : index(store_.records_of(slice_, version))) {
    for (const RecordIndex::Stage& parts : record->stages) stages.push_back({*record, parts});
  }
  if (stages.empty()) throw DataError("slice {} of step {} is not held", slice_, version.step.value);
  return follow(store_.disk(), physics_, stages, ids);
}

std::vector<const RecordIndex*> IndexedLog::indexed_so_far(std::span<const StoredRecord> records) {
  const std::lock_guard lock(records_mutex_);
  std::vector<const RecordIndex*> indexes;
  for (size_t k = 0; k < std::min(records_.size(), records.size()); ++k) {
    if (records_[k].location != records[k].location) throw DataError("slice {} now has another log", slice_);
    indexes.push_back(&records_[k]);
  }
  return indexes;
}

std::vector<const RecordIndex*> IndexedLog::index(std::span<const StoredRecord> records) {
  if (auto indexes = indexed_so_far(records); indexes.size() == records.size()) return indexes;
  const std::lock_guard lock(replay_mutex_);
  if (size_t done = indexed_so_far(records).size(); done < records.size()) {
    SliceState state = take_state(records.first(done));
    while (done < records.size()) {
      const auto batch = first_batch(physics_, records.subspan(done));
      check_and_add(batch, state);
      done += batch.size();
    }
    state_ = base_payload(state);
    bytes_ += state_.capacity();
  }
  return indexed_so_far(records);
}

bool IndexedLog::release_state() {
  const std::unique_lock lock(replay_mutex_, std::try_to_lock);
  if (!lock || state_.empty()) return false;
  bytes_ -= state_.capacity();
  Bytes().swap(state_);
  return true;
}

SliceState IndexedLog::take_state(std::span<const StoredRecord> indexed) {
  SliceState state;
  if (!state_.empty()) {
    bytes_ -= state_.capacity();
    Bytes packed;
    packed.swap(state_);
    read_base_payload(packed, state);
  } else if (follow_delta_chain(store_.disk(), physics_, indexed, state, /*careful=*/false) != nullptr) {
    throw DataError("a record of slice {} is damaged or gone", slice_);
  }
  return state;
}

void IndexedLog::check_and_add(std::span<const StoredRecord> records, SliceState& state) {
  std::vector<Bytes> payloads;
  for (const StoredRecord& record : records) {
    std::optional<Bytes> payload = read_payload(store_.disk(), record.location);
    if (!payload) throw DataError("a record of slice {} is damaged or gone", slice_);
    payloads.push_back(std::move(*payload));
  }
  std::vector<Tally> tallies;
  if (records.front().parent) {
    tallies = apply_and_tally_changes(physics_, split_changes(physics_, payloads), state.particles, state.last_kicks);
  } else {
    read_base_payload(payloads.front(), state);
    tallies = {tally(state.particles)};
  }
  if (!std::ranges::equal(tallies, records, {}, {}, [](const StoredRecord& record) { return record.info.tally; })) {
    throw DataError("the log of slice {} does not lead to its digests", slice_);
  }

  for (size_t k = 0; k < records.size(); ++k) {
    RecordIndex record(physics_, records[k], payloads[k]);
    bytes_ += record.bytes();
    const std::lock_guard lock(records_mutex_);
    records_.push_back(std::move(record));
  }
  end_step_ = records.back().info.version.step.value + 1;
}

}  // namespace driftwell

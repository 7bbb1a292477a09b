// What it takes to read single particles out of one record: where its parts lie, a checksum for each page, and tables
// of the IDs that enter the slice with it. It exists only in memory, and never changes.
#pragma once

#include "store/catalog.h"
#include "store/id_table.h"
#include "world/packed_blocks.h"

namespace driftwell {

struct RecordIndex {
  // A part of the payload.
  struct Extent {
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  // A base, or the change of one leapfrog step.
  struct Stage {
    // The particles that enter are all those of a base, or the arrivals of a change. They take the slice's last places.
    size_t first_entering = 0;
    size_t count = 0;  // Of the slice afterwards.
    size_t block_particles = kPackedBlockParticles;
    size_t extents_per_block = 1;  // An indexed base has one for each group of columns.
    std::vector<Extent> blocks;
    IdTable ids;
    Extent order;  // Of an indexed base: the block of each particle.

    size_t count_before = 0;
    Bytes holes;
    Bytes paths;
    bool is_coded = false;
    bool is_predicted = false;
    std::vector<Extent> kicks;  // As in ChangeParts. The last kicks of a base, if it has any, are plain.
  };

  // Throws DataError on bad bytes.
  RecordIndex(const Physics& physics, const StoredRecord& record, const Bytes& payload);

  // Blocks. Gives each of those parts, which may overlap. The results point into `memory`. Throws DataError if a page
  // is damaged or gone.
  std::vector<ByteView> read(Disk& disk, std::span<const Extent> extents, std::vector<Bytes>& memory) const;
  size_t bytes() const;

  Location location;
  std::vector<Stage> stages;
  std::vector<uint32_t> page_checksums;
};

}  // namespace driftwell

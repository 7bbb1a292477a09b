// A base that is laid out for reading. Its particles are sorted along a Hilbert curve and cut into blocks. A directory
// gives each block's bounds and sums, and says where its columns are, so a query reads only the parts that it needs.
//
// It is about as large as the packed particles, and gives them back in their original order, so the store keeps it in
// their place. docs/reference/formats.md has the layout. These are pure functions, and throw DataError on bad bytes.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

#include "world/particles.h"

namespace driftwell {

// One byte names a block. Blocks grow when a slice would otherwise have more.
constexpr size_t kMaxIndexedBlocks = 256;
// The smallest block. journal/decisions/stored-for-reading.md compares sizes.
constexpr size_t kIndexedBlockParticles = 1024;

struct IndexedBlock {
  // The block's particles of one type and one mass.
  struct Species {
    double mass = 0;
    uint32_t count = 0;
    uint32_t type = 0;
  };
  static constexpr size_t kMaxSpecies = 6;  // Enough for two galaxies of three components each.

  // Where one group of the block's columns lies in the payload.
  struct Extent {
    uint64_t offset = 0;
    uint32_t size = 0;
    uint32_t checksum = 0;
  };

  size_t count() const;
  bool lists_species() const { return species[0].count > 0; }
  const Extent& extent(ColumnGroup group) const { return extents[static_cast<size_t>(group)]; }
  // Throws DataError unless these are the bytes of that group.
  void check(ColumnGroup group, ByteView bytes) const;

  GridBox box;
  std::array<uint32_t, kTypes> type_counts{};
  std::array<Species, kMaxSpecies> species;  // All are empty if the block has more than fit.
  std::array<Extent, kColumnGroups.size()> extents;
};

// This many bytes from the start of a payload always hold its whole directory.
constexpr size_t kMaxDirectoryBytes = 3 * sizeof(uint64_t) + kMaxIndexedBlocks * sizeof(IndexedBlock);

// Which block a particle is in depends only on the set of particles, not on their order. So a query can read some
// blocks from one holder and the rest from another. `visit` is given each block's particles in turn.
Bytes pack_indexed(Particles particles, size_t min_block_particles = kIndexedBlockParticles,
                   const std::function<void(const Particles&)>& visit = {});

// Both need only the start of the payload.
bool is_indexed(ByteView payload);
std::vector<IndexedBlock> read_directory(ByteView payload);

// The directory and the blocks, without what only a rebuild of the slice needs.
ByteView part_for_readers(ByteView payload);

// The particles of a base of either kind, in their original order.
Particles unpack_base(ByteView payload);

}  // namespace driftwell

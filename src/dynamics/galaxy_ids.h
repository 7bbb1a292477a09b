// In the model `encounter`, the high bits of a particle's ID hold the number of its galaxy. IDs never change, so the
// label survives exports, branches and other tools. Initial conditions from a file can use the same convention.
#pragma once

#include <cstdint>

namespace driftwell {

constexpr int kGalaxyIdShift = 40;  // The bits below this count the particles of the whole model, from 1.
constexpr uint64_t kMaxGalaxiesInAnEncounter = 16;
constexpr uint64_t kHighestGalaxyNumber = 1024;  // In a file.
// Releases before 0.9 did not record whether IDs number galaxies. They took them to, unless the low bits passed this.
constexpr uint64_t kHighestLowBitsWithoutARecord = uint64_t{1} << (kGalaxyIdShift - 1);

// Galaxies are numbered from 1. The result is 0 for a particle of any other built-in model.
constexpr uint64_t galaxy_of(uint64_t id) { return id >> kGalaxyIdShift; }

// A galaxy's particles are those with galaxy_id_base(galaxy) <= ID < galaxy_id_base(galaxy + 1).
constexpr uint64_t galaxy_id_base(uint64_t galaxy) { return galaxy << kGalaxyIdShift; }

}  // namespace driftwell

// An HDF5 file may give a type's mass twice: in its header's MassTable, and for each particle in Masses.
#pragma once

#include <cstdint>

namespace driftwell {

// Which of them counts. With `both`, a file in which they differ is refused.
enum class MassSource : uint8_t { both, header, particles };

}  // namespace driftwell

#include "world/physics.h"

#include "base/errors.h"

namespace driftwell {

void require_physics_version(uint32_t version) {
  if (version >= kOldestPhysicsVersion && version <= kPhysicsVersion) return;
  throw InputError("this program has the physics versions {} to {}, and not version {}", kOldestPhysicsVersion,
                   kPhysicsVersion, version);
}

}  // namespace driftwell

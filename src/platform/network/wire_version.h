// The version of all that servers send each other. Two servers that differ in it refuse each other, and
// say so.
#pragma once

#include <cstdint>

namespace driftwell {

// Raise this with any change after which an older build would misread a newer one, or the reverse: in the frames, in
// the meaning of a message of proto/, or in the packed formats of gravity/exchange and store. A new field that older
// builds may ignore needs no new version.
constexpr uint32_t kWireVersion = 15;

}  // namespace driftwell

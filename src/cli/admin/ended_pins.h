// Brings back the pins that a revoked member may have ended (api/pin_memory.h).
#pragma once

#include "cli/admin/access_editor.h"

namespace driftwell {

// Pins each step again for the rest of its time, and has it replayed if it is gone. `members` are those that are not
// revoked. Prints how many it has restored, and each that the pool refuses.
void restore_ended_pins(RemotePool& pool, const AccessList& access, const std::vector<AccessEditor::Member>& members);

}  // namespace driftwell

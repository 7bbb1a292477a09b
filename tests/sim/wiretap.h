// Looking at packets on their way, and tampering with them.
#pragma once

#include "tests/sim/host.h"

namespace driftwell::sim {

// Adds a line to the trace for each packet that says more than "I am here".
void trace_packets(World& world);

// Alters some packets. Most changes are to one field of a valid message, so that they get past the parser.
void garble_packets(World& world);

}  // namespace driftwell::sim

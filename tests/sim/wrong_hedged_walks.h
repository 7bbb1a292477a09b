// Lets every helper compute wrong forces for the slices of others, and right ones for its own. The owners must notice.
#pragma once

namespace driftwell::sim {

// It holds for the whole process.
bool& hedged_walks_compute_wrongly();

}  // namespace driftwell::sim

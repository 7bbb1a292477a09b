// Nothing else may be defined here, or the linker could not leave this file out.
#include "gravity/pass_hooks.h"

namespace driftwell::fmm {

std::unique_ptr<PassHooks> make_pass_hooks() { return nullptr; }

}  // namespace driftwell::fmm

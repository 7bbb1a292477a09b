// How this program starts itself again.
#pragma once

#include <sys/auxv.h>

#include <cerrno>

namespace driftwell {

// A package starts the program through its own loader (packaging/launcher.c). The kernel then has loaded no
// interpreter, /proc/self/exe is that loader, and the program's name is the launcher's full path.
inline const char* own_program() { return ::getauxval(AT_BASE) == 0 ? program_invocation_name : "/proc/self/exe"; }

}  // namespace driftwell

// Facts about the machine, and settings of the whole process.
#pragma once

#include <cstdint>
#include <string>

namespace driftwell {

// The same for all servers that run on one kernel, in whatever containers. It comes from the kernel's boot ID, since
// containers have their own host names and cloned disks share their machine ID. So it changes when the machine reboots.
std::string machine_identity();

// The cores that this process may use, or fewer if its control group has less CPU time.
unsigned available_cores();

uint64_t physical_memory_bytes();
// The machine's memory, or less if a control group of this process has a limit.
uint64_t available_memory_bytes();
// Or less again, if a limit on its address space leaves less.
uint64_t memory_bytes_for_this_process();
// How many threads for HTTP requests that figure leaves room for. It is SIZE_MAX without such a limit.
size_t max_threads_for_requests();
constexpr uint64_t kBytesOfProcess = 64'000'000;  // Servers with few particles peaked at 40 to 60 MB.
// What a server that may use this much memory offers to runs. The rest is for the process itself and for its clients.
uint64_t memory_for_particles(uint64_t memory_bytes);

// Gives all later threads stacks of the size with which the figures above reckon. They would otherwise follow
// `ulimit -s`, which clusters raise for Fortran programs.
void fix_size_of_stacks();

void allow_many_open_files();
// How many files and sockets this process may have open at once.
size_t max_open_files();

// For a long-running server with that many compute threads. Call it before any other thread starts.
void tune_process(unsigned threads);

// Relative to the process, which its owner may have made nicer already. On Linux each thread has its own.
void set_thread_niceness(int niceness);
// For a thread that does little, but must not wait. From Linux 6.12 on, it then runs before the others whenever it has
// work, and its share of the core stays the same. Without this, a server with a tenth of a core could answer nothing
// for seconds while it computed (journal/decisions/false-alarms.md). Older kernels ignore it.
void ask_for_short_time_slices();

}  // namespace driftwell

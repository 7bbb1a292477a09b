#include "platform/machine.h"

#include <malloc.h>
#include <sched.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "platform/address.h"
#include "platform/certificates.h"

namespace driftwell {
namespace {

std::string first_line(const char* path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

}  // namespace

// Hashed, because the machine's ID is meant to stay private.
std::string machine_identity() {
  constexpr size_t kHashBytes = 8;
  return to_hex(sha256(first_line("/etc/machine-id") + host_name()).substr(0, kHashBytes));
}

unsigned available_cores() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

void tune_process(unsigned threads) {
  std::signal(SIGPIPE, SIG_IGN);
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);

  // Every step allocates the same large arrays again. Left alone, malloc hands them back to the kernel, which must then
  // fault in and clear each page anew. Few arenas let one thread reuse what another has freed.
  constexpr int kKeepFreeBytes = 1 << 30;
  ::mallopt(M_MMAP_MAX, 0);
  ::mallopt(M_TRIM_THRESHOLD, kKeepFreeBytes);
  ::mallopt(M_ARENA_MAX, static_cast<int>(threads));
}

}  // namespace driftwell

#include "platform/machine.h"

#include <malloc.h>
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <memory>

#include "platform/control_groups.h"
#include "platform/trust/certificates.h"

namespace driftwell {
namespace {

// Each thread's stack counts whole against the address space.
constexpr uint64_t kStackBytes = 8 << 20;

std::string first_line(const char* path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// As `ulimit -v` and `ulimit -d` set it, and many batch systems. It is RLIM_INFINITY if there is none.
uint64_t limit_on_address_space() {
  rlimit all{}, data{};
  ::getrlimit(RLIMIT_AS, &all);
  ::getrlimit(RLIMIT_DATA, &data);
  return std::min(all.rlim_cur, data.rlim_cur);
}

// Grows the heap ahead of its use, which costs no memory, and asks for huge pages there. Most kernels give them only to
// those who ask, and malloc asks only if told to before the program starts.
void put_heap_on_huge_pages(size_t bytes) {
  void* const block = std::malloc(bytes);
  if (block == nullptr) return;
  const size_t page = ::getpagesize();
  void* first_page = block;
  if (std::align(page, page, first_page, bytes) != nullptr) ::madvise(first_page, bytes / page * page, MADV_HUGEPAGE);
  std::free(block);
}

}  // namespace

// Hashed, because these IDs are meant to stay private.
std::string machine_identity() {
  constexpr size_t kHashBytes = 8;
  const std::string boot = first_line("/proc/sys/kernel/random/boot_id");
  return to_hex(sha256(boot.empty() ? first_line("/etc/machine-id") : boot).substr(0, kHashBytes));
}

unsigned available_cores() {
  cpu_set_t cores;
  const int allowed = ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
  return static_cast<unsigned>(std::min<uint64_t>(allowed, read_group_limits().cores));
}

uint64_t physical_memory_bytes() { return static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES)) * ::getpagesize(); }

uint64_t available_memory_bytes() { return std::min(physical_memory_bytes(), read_group_limits().memory_bytes); }

void fix_size_of_stacks() {
  pthread_attr_t defaults;
  ::pthread_attr_init(&defaults);
  ::pthread_attr_setstacksize(&defaults, kStackBytes);
  ::pthread_setattr_default_np(&defaults);
  ::pthread_attr_destroy(&defaults);
}

size_t max_threads_for_requests() {
  constexpr uint64_t kShareOfAddressSpace = 8, kLeastThreads = 24;
  const uint64_t limit = limit_on_address_space();
  return limit == RLIM_INFINITY ? SIZE_MAX : std::max(limit / kShareOfAddressSpace / kStackBytes, kLeastThreads);
}

uint64_t memory_bytes_for_this_process() {
  constexpr uint64_t kOtherThreads = 32;  // An idle server has about 24.
  const uint64_t limit = limit_on_address_space();
  if (limit == RLIM_INFINITY) return available_memory_bytes();
  const uint64_t threads = kOtherThreads + max_threads_for_requests() + 2 * uint64_t{available_cores()};
  const uint64_t stacks = threads * kStackBytes;
  return std::min(available_memory_bytes(), limit - std::min(stacks, limit / 4 * 3));
}

void set_thread_niceness(int niceness) {
  ::setpriority(PRIO_PROCESS, ::gettid(), ::getpriority(PRIO_PROCESS, ::getpid()) + niceness);
}

void ask_for_short_time_slices() {
  // Linux's struct sched_attr, which the C library does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t niceness;
    uint32_t priority;
    uint64_t slice_ns, deadline_ns, period_ns;
  } attributes{};
  constexpr uint64_t kShortestSliceNs = 100'000;
  constexpr uint64_t kNotInherited = 1;  // SCHED_FLAG_RESET_ON_FORK
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.policy != SCHED_OTHER || attributes.niceness < 0) return;  // The operator has made a choice.
  attributes.flags = kNotInherited;
  attributes.slice_ns = kShortestSliceNs;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

uint64_t memory_for_particles(uint64_t memory_bytes) {
  constexpr uint64_t kShareOfClients = 4;
  const uint64_t left = memory_bytes - std::min(memory_bytes, kBytesOfProcess);
  return std::max<uint64_t>(1, left - left / kShareOfClients);  // To the leader, 0 means that it is not known.
}

void allow_many_open_files() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
}

size_t max_open_files() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_cur;
}

void tune_process(unsigned threads) {
  std::signal(SIGPIPE, SIG_IGN);
  allow_many_open_files();

  // Every step allocates the same large arrays again. Left alone, malloc hands them back to the kernel, which must then
  // fault in and clear each page anew. Few arenas let one thread reuse what another has freed.
  constexpr int kKeepFreeBytes = 1 << 30;
  ::mallopt(M_MMAP_MAX, 0);
  ::mallopt(M_TRIM_THRESHOLD, kKeepFreeBytes);
  // Each further arena reserves address space in pieces of 64 MiB, which the others cannot use.
  constexpr uint64_t kAddressSpaceForAnArena = 1 << 30;
  const uint64_t arenas = std::max<uint64_t>(limit_on_address_space() / kAddressSpaceForAnArena, 1);
  ::mallopt(M_ARENA_MAX, static_cast<int>(std::min<uint64_t>(arenas, threads)));
  // Under a limit, that could leave no room for the threads' stacks.
  if (limit_on_address_space() == RLIM_INFINITY) put_heap_on_huge_pages(kKeepFreeBytes - kKeepFreeBytes / 16);
}

}  // namespace driftwell

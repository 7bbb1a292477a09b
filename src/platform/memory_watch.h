// Tells a MemoryAccount what the process really holds, and gives free memory back to the system when that asks for it.
#pragma once

#include <thread>

#include "env/memory_account.h"

namespace driftwell {

// It has a thread of its own.
class MemoryWatch {
 public:
  // The account's limit is `limit_bytes`, or less while the machine's other processes leave less.
  MemoryWatch(MemoryAccount& account, uint64_t limit_bytes);

 private:
  std::jthread thread_;
};

}  // namespace driftwell

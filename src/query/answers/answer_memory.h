// The memory in which a server puts answers together. Queries of every kind claim their peak here before they work.
#pragma once

#include "env/memory_account.h"
#include "query/answers/admission.h"

namespace driftwell {

// Any thread.
class AnswerMemory {
 public:
  // Answers can always have a part of the server's limit. One that needs more gets it only if the account has room.
  AnswerMemory(Threads& threads, MemoryAccount& account, uint64_t limit_bytes)
      : account_(account), limit_bytes_(limit_bytes), admission_(threads) {}

  // Waits for other answers, or throws a 429. Throws a 503 at once if the runs leave too little, and a 413 if even an
  // idle server would have too little.
  Admission::Ticket claim(const std::string& user, uint64_t bytes, const Cancellation& cancellation);
  // For an answer that must not be refused for good. If it would be, this gives less, which admits it alone.
  uint64_t within_reach(uint64_t bytes) const;

 private:
  uint64_t part(double share) const { return static_cast<uint64_t>(share * static_cast<double>(limit_bytes_)); }
  void require_room(uint64_t bytes) const;

  MemoryAccount& account_;
  const uint64_t limit_bytes_;
  Admission admission_;
};

}  // namespace driftwell

// The memory in which a server puts answers together. Queries of every kind claim their peak here before they work.
//
// An errand is work whose result several answers share, such as a catalogue (query/groups/catalogues.h). An answer may
// wait for errands, and both wait for pieces of work (query/scheduler.h), on any server. No circle of waits can last.
// Pieces wait for neither of the others, and an errand that has its memory waits only for pieces.
#pragma once

#include <list>
#include <mutex>
#include <set>

#include "env/memory_account.h"
#include "query/answers/admission.h"

namespace driftwell {

// Any thread.
class AnswerMemory {
 public:
  // Answers can always have a part of the server's limit. One that needs more gets it only if the account has room.
  AnswerMemory(Threads& threads, MemoryAccount& account, uint64_t limit_bytes)
      : account_(account), limit_bytes_(limit_bytes), ended_(threads.make_condition()) {}

  // Waits for other answers, or throws a 429. Throws a 503 at once if the runs leave too little, and a 413 if even an
  // idle server would have too little.
  Admission::Ticket claim(const std::string& user, uint64_t bytes, const Cancellation& cancellation);
  // For an answer that must not be refused for good. If it would be, this gives less, which admits it alone.
  uint64_t within_reach(uint64_t bytes) const;
  // Throws a 503 if that request's answer has more than the sure part, and particles have come that need it.
  void make_way(const Cancellation& request) const;

  // Waits for as long as other errands leave no room. Throws a 429 if answers leave none for too long.
  Admission::Ticket claim_for_errand(uint64_t bytes, const Cancellation& cancellation);
  // While the ticket lasts, that request's answer holds up no errand. It may be waiting for another request's.
  Admission::Ticket await_errands(const Cancellation& request);

 private:
  struct Entry {
    std::string user;  // Empty for an errand.
    const Cancellation* request = nullptr;
    MemoryUse use = MemoryUse::answers;
    uint64_t bytes = 0;
  };

  bool fits_beside_others(const Entry& wanted) const;
  // Waits until the server can afford it, or no other request has a claim.
  Admission::Ticket enter(const Entry& wanted);
  uint64_t part(double share) const { return static_cast<uint64_t>(share * static_cast<double>(limit_bytes_)); }
  void require_room(uint64_t bytes) const;

  MemoryAccount& account_;
  const uint64_t limit_bytes_;

  mutable std::mutex mutex_;
  const std::unique_ptr<Condition> ended_;
  std::list<Entry> waiting_;  // Oldest first.
  std::list<Entry> running_;
  std::multiset<const Cancellation*> awaiting_errands_;
};

}  // namespace driftwell

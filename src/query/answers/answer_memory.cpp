#include "query/answers/answer_memory.h"

#include <algorithm>

#include "query/answers/engine_client.h"

namespace driftwell {

using namespace query_params;

Admission::Ticket AnswerMemory::claim(const std::string& user, uint64_t bytes, const Cancellation& cancellation) {
  const double cost = static_cast<double>(bytes) / (kSureShareForAnswers * static_cast<double>(limit_bytes_));
  if (cost <= kCostOfATrifle) return nullptr;
  require_room(bytes);
  Admission::Ticket memory = enter({user, &cancellation, MemoryUse::answers, bytes});
  require_room(bytes);  // Particles may have come meanwhile.
  return memory;
}

Admission::Ticket AnswerMemory::claim_for_errand(uint64_t bytes, const Cancellation& cancellation) {
  return enter({"", &cancellation, MemoryUse::work, bytes});
}

Admission::Ticket AnswerMemory::await_errands(const Cancellation& request) {
  const std::lock_guard lock(mutex_);
  return {this, [this, entry = awaiting_errands_.insert(&request)](void*) {
            const std::lock_guard held(mutex_);
            awaiting_errands_.erase(entry);
          }};
}

// Beside its largest answer, a user gets no more than its share of the sure part, and must leave the rest to others.
bool AnswerMemory::fits_beside_others(const Entry& wanted) const {
  uint64_t all = wanted.bytes, largest = wanted.bytes;
  for (const Entry& other : running_) {
    if (other.user != wanted.user) continue;
    all += other.bytes;
    largest = std::max(largest, other.bytes);
  }
  const uint64_t share = part(kMaxShareOfUser * kSureShareForAnswers);
  const uint64_t for_others = all == wanted.bytes ? 0 : part(kSureShareForAnswers) - share;
  return (wanted.use == MemoryUse::work || all - largest <= share) && account_.can_afford(wanted.bytes + for_others);
}

Admission::Ticket AnswerMemory::enter(const Entry& wanted) {
  constexpr auto kLookAgainAfter = 100ms;
  std::unique_lock lock(mutex_);
  const auto entry = waiting_.insert(waiting_.end(), wanted);
  const auto waits_for_it = [&](const Entry& other) {
    return other.request == wanted.request || (wanted.use == MemoryUse::work && other.use == MemoryUse::answers &&
                                               awaiting_errands_.contains(other.request));
  };
  const auto may_enter = [&] {
    return fits_beside_others(wanted) ||
           (running_.empty() ? entry == waiting_.begin() : std::ranges::all_of(running_, waits_for_it));
  };
  bool enters = may_enter();
  for (Duration waited{}; !enters && waited < kAdmissionTime && !wanted.request->cancelled();) {
    enters = ended_->wait_for(lock, kLookAgainAfter, may_enter);
    const bool awaits_errand = std::ranges::count(running_, MemoryUse::work, &Entry::use) > 0;
    if (wanted.use == MemoryUse::answers || !awaits_errand) waited += kLookAgainAfter;
  }
  if (!enters) {
    waiting_.erase(entry);
    if (wanted.request->cancelled()) throw ClientGone();
    throw HttpError(429, "other queries have this server's memory; try again shortly, or ask another server");
  }
  running_.splice(running_.end(), waiting_, entry);
  const auto claim = std::make_shared<MemoryAccount::Claim>(account_, wanted.use);
  claim->set(wanted.bytes);
  return {this, [this, claim, entry](void*) {
            const std::lock_guard held(mutex_);
            claim->set(0);
            running_.erase(entry);
            ended_->notify_all();
          }};
}

void AnswerMemory::make_way(const Cancellation& request) const {
  if (!account_.must_make_way(MemoryUse::answers)) return;
  const auto is_own_and_large = [&](const Entry& entry) {
    return entry.request == &request && entry.use == MemoryUse::answers && entry.bytes > part(kSureShareForAnswers);
  };
  if (const std::lock_guard lock(mutex_); std::ranges::none_of(running_, is_own_and_large)) return;
  throw HttpError(
      503,
      "a run now needs the memory of this answer; ask for fewer particles or cells, or ask a server that has more");
}

uint64_t AnswerMemory::within_reach(uint64_t bytes) const {
  return bytes > part(kMaxShareForAnAnswer) ? part(kSureShareForAnswers) : bytes;
}

void AnswerMemory::require_room(uint64_t bytes) const {
  constexpr uint64_t kMegabyte = 1'000'000;
  const uint64_t ever = part(kMaxShareForAnAnswer);
  const uint64_t now = std::clamp(account_.room_for(MemoryUse::answers), part(kSureShareForAnswers), ever);
  if (bytes <= now) return;
  const bool is_final = bytes > ever;
  throw HttpError(is_final ? 413 : 503,
                  "this answer would take about {} MB of memory, and this server can give it {} MB {}; ask for fewer "
                  "particles or cells, or ask a server that has more",
                  bytes / kMegabyte + 1, (is_final ? ever : now) / kMegabyte, is_final ? "at most" : "at present");
}

}  // namespace driftwell

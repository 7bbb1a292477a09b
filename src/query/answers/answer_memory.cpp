#include "query/answers/answer_memory.h"

#include <algorithm>

#include "query/answers/engine_client.h"

namespace driftwell {

using namespace query_params;

Admission::Ticket AnswerMemory::claim(const std::string& user, uint64_t bytes, const Cancellation& cancellation) {
  const double cost = static_cast<double>(bytes) / (kSureShareForAnswers * static_cast<double>(limit_bytes_));
  if (cost <= kCostOfATrifle) return nullptr;
  require_room(bytes);
  const Admission::Ticket place = admission_.admit(user, cost, cancellation);
  require_room(bytes);  // Particles may have come meanwhile.
  const auto claim = std::make_shared<MemoryAccount::Claim>(account_, MemoryUse::answers);
  claim->set(bytes);
  if (cost <= 1) return {this, [place, claim](void*) { claim->set(0); }};
  const std::lock_guard lock(mutex_);
  return {this, [this, place, claim, entry = large_answers_.insert(&cancellation)](void*) {
            claim->set(0);
            const std::lock_guard held(mutex_);
            large_answers_.erase(entry);
          }};
}

void AnswerMemory::make_way(const Cancellation& request) const {
  if (!account_.must_make_way(MemoryUse::answers)) return;
  if (const std::lock_guard lock(mutex_); !large_answers_.contains(&request)) return;
  throw HttpError(
      503,
      "a run now needs the memory of this answer; ask for fewer particles or cells, or ask a server that has more");
}

Admission::Ticket AnswerMemory::claim_for_errand(uint64_t bytes, const Cancellation& cancellation) {
  constexpr auto kLookAgainAfter = 100ms;
  std::unique_lock lock(mutex_);
  const auto turn = waiting_errands_.insert(waiting_errands_.end(), bytes);
  const auto may_begin = [&] {
    return turn == waiting_errands_.begin() && (running_errands_ == 0 || account_.has_room(MemoryUse::work, bytes));
  };
  bool begins = may_begin();
  while (!begins && !cancellation.cancelled()) begins = errand_ended_->wait_for(lock, kLookAgainAfter, may_begin);
  waiting_errands_.erase(turn);
  if (!begins) throw ClientGone();
  ++running_errands_;
  const auto claim = std::make_shared<MemoryAccount::Claim>(account_, MemoryUse::work);
  claim->set(bytes);
  return {this, [this, claim](void*) {
            const std::lock_guard held(mutex_);
            claim->set(0);
            --running_errands_;
            errand_ended_->notify_all();
          }};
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

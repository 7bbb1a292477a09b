#include "query/answers/answer_memory.h"

#include <algorithm>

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
  return {this, [place, claim](void*) { claim->set(0); }};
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

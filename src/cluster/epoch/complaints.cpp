#include "cluster/epoch/complaints.h"

#include <algorithm>

namespace driftwell {
namespace {

constexpr int kUnheardComplaint = 3;  // In units of the patience.

pb::Notice notice_of(const pb::Complaint& complaint) {
  pb::Notice notice;
  *notice.mutable_complaint() = complaint;
  return notice;
}

}  // namespace

void Complaints::make(pb::Complaint complaint) {
  complaint.set_epoch(epoch_.value);
  const auto same = [&](const pb::Complaint& other) {
    return other.kind_case() == complaint.kind_case() && other.silent() == complaint.silent() &&
           other.voter_died() == complaint.voter_died();
  };
  if (std::any_of(made_.begin(), made_.end(), same)) return;
  context_.notify_by_route(leader_, notice_of(complaint));
  if (made_.empty()) first_sent_ = context_.now();
  if (complaint.has_stuck()) stuck_since_ = context_.now();
  made_.push_back(std::move(complaint));
  last_sent_ = context_.now();
}

void Complaints::mention_overdue(Step step) {
  pb::Complaint complaint;
  complaint.set_epoch(epoch_.value);
  complaint.set_step(step.value);
  complaint.set_overdue(true);
  context_.notify_by_route(leader_, notice_of(complaint));
}

void Complaints::repeat(const Witness& witness) {
  if (context_.now() - last_sent_ < context_.repeat_every()) return;
  last_sent_ = context_.now();
  std::erase_if(made_, [&](const pb::Complaint& complaint) {
    const pb::Charter& charter = *witness.charter();
    const uint64_t council = complaint.voter_died();
    return complaint.has_voter_died() && council != charter.council().id() && council != charter.next_council().id();
  });
  for (const pb::Complaint& complaint : made_) {
    const pb::Notice notice = notice_of(complaint);
    // The go-between may be the very server that has failed. But long silences are met by many servers at once.
    const bool directly = !complaint.long_silence() && context_.now() - first_sent_ > context_.patience / 4;
    directly ? context_.notify(leader_, notice) : context_.notify_by_route(leader_, notice);
    // This server may be cut off from all other labs, and yet keep its place in the tree by detours.
    const ServerId mate = complaint.long_silence() ? context_.routes.any_mate(context_.random()) : 0;
    if (mate != 0) context_.notify_through(mate, leader_, notice);
  }
}

bool Complaints::unheard() const {
  return stuck_since_ && context_.now() - *stuck_since_ > kUnheardComplaint * context_.patience;
}

}  // namespace driftwell

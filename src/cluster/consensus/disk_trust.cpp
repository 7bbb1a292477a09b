#include "cluster/consensus/disk_trust.h"

#include <spdlog/spdlog.h>

#include "cluster/consensus/replies.h"

namespace driftwell {

pb::Reply DiskTrust::take(const pb::Command& command) {
  pb::TrustOrder order;
  *order.mutable_order() = command.signed_request();
  if (const auto& authorize = context_.options.authorize) {
    const CommandVerdict verdict = authorize(command, context_.self, *metadata_.config());
    if (verdict.outcome != pb::Reply::DONE) return reply_of(verdict.outcome, verdict.why);
    order.mutable_order()->set_signer_record(verdict.signer_record);
  }
  try {
    order.set_signed_at(context_.signatures.read_order(order.order()).serial);
  } catch (const Error& error) {
    return reply_of(pb::Reply::REFUSED, error.what());
  }
  if (order.signed_at() <= metadata_.config()->disks_trusted().signed_at()) {
    return reply_of(pb::Reply::REFUSED, "the pool has acted on this `trust-disks` or on a later one; give it anew");
  }
  const Epoch skipped{metadata_.promised().value + (election::kEpochsSkippedOnTrust << kEpochRandomBits)};
  trust_ = Trust{std::move(order), skipped};
  return {};
}

void DiskTrust::renew(bool is_awaited) {
  trust_->is_awaited = is_awaited;
  trust_->until = context_.now() + election::kTrustTimeouts * context_.suspicion_timeout;
  if (trust_->is_awaited) spdlog::warn("The operator vouches for the disks of the servers that are here");
}

void DiskTrust::lend_to(Campaign::Options& options) const {
  if (trust_ && trust_->is_awaited) {
    options.trust = trust_->order;
    options.above = trust_->above;
  }
}

void DiskTrust::end(pb::Reply::Outcome outcome, const std::string& message) {
  if (!trust_) return;
  context_.clock.after({}, [reply = reply_of(outcome, message), waiting = std::move(trust_->waiting)] {
    for (const auto& done : waiting) done(reply);
  });
  trust_.reset();
}

}  // namespace driftwell

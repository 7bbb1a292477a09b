// The operator's word on the disks (rule 7 of quorum.h), from when it is given until the pool has a leader or the word
// has lapsed. The command is confirmed only once the pool has gone on.
#pragma once

#include "cluster/consensus/campaign.h"

namespace driftwell {

class DiskTrust {
 public:
  DiskTrust(Context& context, const MetadataLog& metadata) : context_(context), metadata_(metadata) {}

  // Takes the word, or returns why not.
  pb::Reply take(const pb::Command& command);
  // A campaign is about to begin. `is_awaited`: the last one has found that the pool waits for the word.
  void renew(bool is_awaited);
  void lend_to(Campaign::Options& options) const;
  // Answers the commands, if there are any.
  void end(pb::Reply::Outcome outcome, const std::string& message);
  void when_ended(std::function<void(pb::Reply)> done) { trust_->waiting.push_back(std::move(done)); }

  bool is_given() const { return trust_.has_value(); }
  bool is_given_early() const { return trust_ && !trust_->is_awaited; }
  bool has_lapsed() const { return trust_ && context_.now() > trust_->until; }

 private:
  struct Trust {
    pb::TrustOrder order;
    Epoch above;
    Instant until{};
    bool is_awaited = false;  // A campaign has found that the pool waits for it. Until then it counts for nothing.
    std::vector<std::function<void(pb::Reply)>> waiting;
  };

  Context& context_;
  const MetadataLog& metadata_;
  std::optional<Trust> trust_;
};

}  // namespace driftwell

// Keeps the PoolView, which is all that the rest of a server may know about the pool. Steps enter it in one place, and
// only once they are committed, so no query can see any other.
#pragma once

#include <memory>
#include <mutex>

#include "cluster/catalog/view.h"
#include "cluster/consensus/context.h"
#include "cluster/consensus/metadata_log.h"

namespace driftwell {

class ViewPublisher {
 public:
  // What the view says about this server's present state.
  struct Status {
    ServerId leader = 0;
    std::shared_ptr<const Plan> plan;  // Null keeps the last.
    Instant last_heard{};              // When it was last sure to be in a working epoch.
    BlockedReason blocked_reason;
  };

  ViewPublisher(Context& context, const MetadataLog& metadata);

  // Any thread. The rest is used on the loop.
  std::shared_ptr<const PoolView> view() const;
  // The next view, as far as it is known.
  const PoolView& draft() const { return draft_; }

  // An append has been committed. It vouches for the log's configuration, and for the runs' steps before `ends`.
  void take_commit(uint64_t append_number, const std::map<RunId, Step>& ends);
  bool is_due() const { return context_.now() - published_ >= context_.repeat_every(); }
  // Whether the log has changed from what `PoolView::logged_ends` says.
  bool has_new_commits() const { return logged_ends() != draft_.logged_ends; }
  void publish(Status status);

 private:
  std::map<RunId, Step> logged_ends() const;
  void note_sightings();

  Context& context_;
  const MetadataLog& metadata_;
  PoolView draft_;
  Instant published_{};
  mutable std::mutex mutex_;
  std::shared_ptr<const PoolView> view_;
};

}  // namespace driftwell

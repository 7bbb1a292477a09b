// What a server swears to: the latest epoch that it has promised, the newest cluster configuration, and the commits.
// Changes take effect in memory at once, and must be saved before anyone is told of them.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/server/disk_watch.h"
#include "store/journal.h"

namespace driftwell {

class MetadataLog {
 public:
  // Blocks, to read the disk.
  MetadataLog(Context& context, std::function<void(const std::exception_ptr&)> on_disk_error);

  Epoch promised() const { return state_.promised; }
  const std::shared_ptr<const pb::ClusterConfig>& config() const { return state_.config; }
  const History& history() const { return state_.history; }
  std::optional<Step> floor() const { return state_.floor; }
  // Whether the journal was ever filled by a leader, and nothing of it has been lost since.
  bool informed() const { return !state_.incomplete && state_.config->members_size() > 0; }

  void promise(Epoch epoch);
  // Takes what is news, and ignores the rest. Commits belong to the cluster configuration's run, once that has been
  // taken.
  void learn(pb::MetadataRecord news);
  // A leader has told this server all that it knows.
  void mark_complete();

  // Runs `done` once everything so far is durable, or never if the disk fails.
  void save(Task done);
  void tick(bool was_paused);

  struct State {
    Epoch promised;
    std::shared_ptr<const pb::ClusterConfig> config = std::make_shared<pb::ClusterConfig>();
    History history;
    std::optional<Step> floor;
    bool incomplete = false;
  };

 private:
  void write();

  Context& context_;
  std::function<void(const std::exception_ptr&)> on_disk_error_;
  State state_;
  Journal journal_;  // Used on Queue::metadata.
  pb::MetadataRecord unsaved_;
  bool changed_ = false;
  bool must_rewrite_ = true;
  DiskWatch watch_{context_};
  Step thinned_at_;
  std::vector<Task> waiters_;
};

}  // namespace driftwell

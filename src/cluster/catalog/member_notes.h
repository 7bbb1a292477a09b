// Decides what a server notes about the members, apart from its data folder. It notes some seeds to ask if that folder
// is ever lost, and the newest membership that it has seen, in case the folder is ever restored from an old backup.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/catalog/view.h"

namespace driftwell {

class MemberNotes {
 public:
  // What the caller must save.
  struct Changes {
    std::optional<std::vector<pb::Server>> seeds;  // Their names and addresses. They replace the earlier ones.
    bool has_new_members = false;                  // The view's configuration is the one to note as seen.
  };

  // `awaited` are the saved seeds that the operator's invitation names.
  explicit MemberNotes(std::vector<pb::Server> awaited) : awaited_(std::move(awaited)) {}

  // To be given every view. Cheap unless the cluster configuration has changed.
  Changes update(const PoolView& view, Instant now);

 private:
  bool take_members(const pb::ClusterConfig& config);

  // The seeds that it has not seen enrolled. They stay seeds, since they tell a restored machine that others may exist.
  std::vector<pb::Server> awaited_;
  std::shared_ptr<const pb::ClusterConfig> config_;
  std::vector<std::string> members_;  // As of the configuration last noted.
  Instant next_seeds_ = Instant::min();
};

}  // namespace driftwell

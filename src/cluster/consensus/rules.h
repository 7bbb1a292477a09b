// What the consensus asks of the layers above it. They know what a configuration and a commit mean, and so they decide
// which are acceptable. No answer can weaken the rules of quorum.h. The implementations keep no state.
#pragma once

#include "cluster/consensus/context.h"
#include "cluster/consensus/history.h"

namespace driftwell {

// What a server knows for certain.
struct KnownHistory {
  const pb::ClusterConfig& committed;
  const Histories& histories;
  std::optional<Duration> age;  // How long ago it knew every commit. An empty or damaged disk does not tell.
};

// For the metadata log of every server. cluster/log_rules.h implements it.
class LogRules {
 public:
  virtual ~LogRules() = default;

  // Converts a configuration that has just been read from the disk, and may be of an earlier release.
  virtual pb::ClusterConfig upgraded(pb::ClusterConfig config, Step legacy_floor) const = 0;

  // Why `next` may not follow `committed`, or nothing.
  virtual std::string objection_to(const pb::ClusterConfig& committed, const pb::ClusterConfig& next,
                                   Signatures& signatures) const = 0;
  // Why the pool cannot have come from `accepted` to `next`, which may be null, and made these commits, or nothing.
  virtual std::string doubt_about(const KnownHistory& known, const pb::ClusterConfig& accepted,
                                  const pb::ClusterConfig* next, const Commits& commits,
                                  Signatures& signatures) const = 0;
  virtual bool is_oversized(const pb::Retention& retention) const = 0;
  // Whether the run's history may get further commits.
  virtual bool may_grow(const pb::Run& run, const History& history) const = 0;

  // The log stores this server's floor (retention/floor.h), and no leader may replace the commits on which that rests.
  virtual bool raise_floor(pb::Floor& floor, const pb::ClusterConfig& committed, const Histories& histories,
                           const Timing& timing) const = 0;
  virtual void lower_floor(pb::Floor& floor, RunId run, Step history_end) const = 0;
  virtual std::map<RunId, Step> fixed_ends(const pb::Floor& floor, const pb::ClusterConfig& config) const = 0;
  // Those of the steps that may be stored.
  virtual History::StepFilter needed_commits(const pb::ClusterConfig& config, const pb::Floor& floor,
                                             RunId run) const = 0;
  // Drops old commits that nothing needs.
  virtual void thin(Histories& histories, const pb::ClusterConfig& config, const pb::Floor& floor) const = 0;
};

// For a candidate and a leader. catalog/member_rules.h implements it.
class MemberRules {
 public:
  virtual ~MemberRules() = default;

  // Why this server may not take part in the pool, or nothing.
  virtual std::string refusal(const Context& context, const pb::ClusterConfig& config,
                              const pb::NodeStatus& node_status) const = 0;
  // Those of these newcomers that may not become members, even together with the others.
  virtual std::set<ServerId> held_back(const pb::ClusterConfig& draft,
                                       const std::vector<const pb::NodeStatus*>& newcomers,
                                       Signatures& signatures) const = 0;
  // Lists the server as it describes itself. Returns null if it is listed so already, or may not be.
  virtual pb::MemberEntry* enrol(pb::ClusterConfig& draft, const pb::NodeStatus& status,
                                 Signatures& signatures) const = 0;
  // Records the order that removes the member, or returns false if that order is not valid.
  virtual bool record_removal(pb::ClusterConfig& draft, const pb::MemberEntry& member,
                              Signatures& signatures) const = 0;
  virtual void drop_leaving_members(pb::ClusterConfig& draft) const = 0;
};

}  // namespace driftwell

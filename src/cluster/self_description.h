// Gathers from a server's parts what it tells others about itself, in its answers to polls and its requests to join.
#pragma once

#include "cluster/catalog/member_rules.h"
#include "cluster/catalog/own_membership.h"
#include "cluster/consensus/commit_backlog.h"
#include "cluster/consensus/fork_watch.h"
#include "cluster/consensus/polls.h"
#include "cluster/driver/domains.h"
#include "cluster/health/disk_fitness.h"
#include "cluster/health/link_watch.h"
#include "cluster/health/own_delays.h"
#include "cluster/health/own_speed.h"

namespace driftwell {

struct SelfDescription {
  // `with_log` adds what the metadata log has of each run.
  pb::NodeStatus node_status(bool with_log = true) const;
  pb::JoinRequest join_request(bool is_orphaned) const;
  pb::NodeStatus answer(const pb::Poll::Question& question, bool willing, bool knows_origin) const;
  // A reply that first measures this server's share of a core, and adds it to the answer.
  Polls::Reply after_cpu_probe(Polls::Reply reply);

  const Context& context;
  const MetadataLog& metadata;
  const CommitBacklog& backlog;
  const StoreWorker& store_worker;
  const DiskFitness& disk;
  const Domains& domains;
  const ForkWatch& forks;
  const OwnMembership& membership;
  OwnSpeed& own_speed;
  const LinkWatch& link_watch;
  const OwnDelays& own_delays;
  bool log_is_current = context.options.has_just_founded;  // An append has been committed with it since it started.
};

}  // namespace driftwell

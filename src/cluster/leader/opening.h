// Opens an epoch: it calls every server to leave its last one, and asks what each holds. Nothing is promised or synced,
// because an epoch decides nothing. Only the log does.
#pragma once

#include "cluster/server/metadata_log.h"
#include "cluster/server/polls.h"

namespace driftwell {

// Calls the receivers to take part in this epoch.
pb::Poll::Question call_to_epoch(const Context& context, const MetadataLog& metadata, const pb::Head& head,
                                 Epoch epoch);

class Opening {
 public:
  struct Options {
    bool cpu_probes = false;  // Every server first measures its speed.
    std::set<ServerId> newcomers;
    std::set<ServerId> suspected;
  };
  struct Outcome {
    Participants present;
    bool has_failed = false;  // They are too few, or some have been called to a later epoch.
  };
  // `done` runs once, later, and may destroy the opening.
  Opening(Context& context, MetadataLog& metadata, Polls& polls, pb::Head head, Epoch epoch, Options options,
          std::function<void(Outcome)> done);

 private:
  void ask();
  void weigh(const pb::Poll::Question& question, const pb::Answers& answers);
  bool has_newest_step(const Participants& present) const;

  Context& context_;
  MetadataLog& metadata_;
  const pb::Head head_;
  const Epoch epoch_;
  RepeatedPoll poll_;
  std::function<void(Outcome)> done_;
  bool probes_cpus_;
  bool is_deep_ = false;
};

}  // namespace driftwell

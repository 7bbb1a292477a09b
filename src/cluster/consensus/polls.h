// Asks many servers one question and merges their answers. A poll needs no epoch, so elections use it. This file holds
// what is particular to the cluster: the types of the question and of the answers, how they merge, and how long a
// silent server is waited for. The tree itself is net::TreeReduce.
#pragma once

#include <map>

#include "cluster/consensus/context.h"
#include "cluster/consensus/told_dates.h"

namespace driftwell {

class MetadataLog;

struct PollTarget {
  pb::Contact contact;       // Only its address is used, and may be empty.
  uint64_t incarnation = 0;  // As the origin knows it, or 0.
  bool suspected = false;    // It is probably dead, so it passes the question on to nobody.
};
using PollTargets = std::map<ServerId, PollTarget>;

// Used on the loop.
class Polls {
 public:
  using Reply = std::function<void(pb::Answers)>;
  struct Asking {
    net::Path path;        // From the origin, or from the server that has passed the question on.
    bool vouched = false;  // The origin knew of this process before it began to ask.
  };
  // Gives this server's own answer.
  using Responder = std::function<void(const pb::Poll::Question&, const Asking&, Reply)>;

  Polls(Context& context, MetadataLog& metadata, Responder responder);

  // `done` runs once, later, with the answers that came in time. A fast question does not wait for the suspected, and
  // gives up on others sooner.
  void ask(const pb::Poll::Question& question, const PollTargets& targets, Reply done);

  // Remembers what a server has said of itself, in an answer or in a join request.
  void sight(const pb::NodeStatus& status);
  // The server as it was last sighted. `enrolled` is its contact in the configuration, if it has one.
  PollTarget target_for(ServerId server, const pb::Contact& enrolled = {}) const;
  // The median of the dates that the members gave when they were last sighted, each advanced to the present. If some
  // have not been sighted, what the leaders have told decides between the two middle dates.
  std::optional<int64_t> median_date() const;
  // The latest date that this server's clock and more than half of those clocks have reached, or 0.
  int64_t date_reached() const;
  // For a leader: the date by which it judges invitations. It is that of its own clock, unless most clocks disagree.
  int64_t date_for_deadlines() const;
  ToldDates& told_dates() { return told_dates_; }
  const ToldDates& told_dates() const { return told_dates_; }

 private:
  std::vector<int64_t> sorted_dates() const;
  struct Sighting {
    pb::Contact contact;
    Instant at{};
    int64_t date = 0;

    int64_t date_at(Instant now) const { return date + (now - at) / std::chrono::seconds(1); }
  };

  void answer(const net::TreeTask& task, const net::Responder& responder);
  // `question` is empty for the last look at the answers, which the origin takes.
  pb::Answers merge_all(const std::vector<SharedBytes>& parts, const pb::Poll::Question& question = {});
  std::string doubt_about(pb::Answers& answers, const pb::Poll::Question& question);
  void drop_forged_config(pb::Answers& answers, const pb::ClusterConfig& config);

  Context& context_;
  MetadataLog& metadata_;
  Responder responder_;
  std::map<ServerId, Sighting> sightings_;
  ToldDates told_dates_;
};

}  // namespace driftwell

// One server's copy of the log. It follows the leader's rounds, applies their entries to the metadata log in order,
// and answers with what it has synced. It also keeps the fence, and runs this server's member of etcd.
//
// A server promises nothing to a new leader of the same generation. Whatever any leader sends is already in etcd's one
// history, so it is safe to apply. docs/protocol.md has the whole argument, and tests/model checks it.
#pragma once

#include <map>
#include <set>

#include "cluster/common/quorum.h"
#include "cluster/server/metadata_log.h"

namespace driftwell {

// Used on the loop. It serves METHOD_ROUND.
class StateCopy {
 public:
  struct Handlers {
    std::function<bool(ServerId)> is_known;  // Whether that server has any say in the pool.
    std::function<bool()> is_fit;            // Whether this server's disk works.
    std::function<pb::DiskReport()> disk_report;
    Task applied;                                 // The metadata log has taken an entry, which may never be shown.
    std::function<void(const pb::Entry&)> shown;  // All that it holds is shown. The entry lacks its contents.
  };
  StateCopy(Context& context, MetadataLog& metadata, Handlers handlers);

  // ---- Who leads ----

  // Raises the fence to the head's generation if need be, and returns whether this server may take that generation's
  // entries from that leader. The fence is on the disk only after the next save.
  bool hear(const pb::Head& head);
  // Whether this server may promise that much yet. If not, and it has no leader, it climbs towards that generation.
  bool can_reach(Generation generation);
  // Whether this server would follow that one at all.
  bool may_lead(ServerId server) const;
  // The leader that this server believes to be alive, or 0.
  ServerId leader() const;
  void forget_leader(ServerId server);
  // The newest head that it has heard of, and when.
  const pb::Head& head() const { return head_; }
  Instant heard_at() const { return heard_at_; }
  // When it last had all that a leader with a quorum had shown.
  Instant confirmed_at() const { return confirmed_at_; }
  std::set<ServerId> voters() const { return ids_of(voters_); }

  // ---- The log ----

  // Whether this process has synced a shown entry that names it. Until then its disk may be old.
  bool is_caught_up() const { return is_caught_up_; }
  // The index of the last entry of the promised generation that is in the metadata log, or 0 if that is not known.
  uint64_t applied() const { return generation_ == metadata_.promised() ? applied_ : 0; }
  uint64_t shown() const { return shown_; }
  // Takes an entry of the promised generation from this leader. One that comes out of turn waits for those before it.
  void take(pb::Entry entry, ServerId leader) { take({std::move(entry), leader, {leader}}); }
  // One entry that stands for all so far, for servers whose histories end as `ends` says.
  pb::Entry whole_entry(const MetadataLog::HistoryEnds& ends) const;
  // The metadata log has learned something from elsewhere, so only a whole entry can be applied next.
  void forget_position();
  // Calls the handler `shown` again at the next round.
  void show_again() { reported_ = 0; }
  // That leader has sent something forged, and is not followed for a while.
  void distrust(ServerId leader);

  // ---- etcd ----

  void found_etcd();
  void stop_etcd();
  bool runs_etcd() const { return seat_ && generation_ == metadata_.promised() && context_.consensus.is_running(); }

 private:
  struct Arrival {
    pb::Entry entry;
    ServerId leader = 0;
    net::Path path;  // Only for the log. A forger can name any leader.
  };

  void notice_fence();
  void answer(const net::TreeTask& task, const net::Responder& responder);
  void follow(pb::Round round, const net::Path& path);
  void take(Arrival arrival);
  void take_seat(const pb::Round& round);
  bool can_apply(const pb::Entry& entry) const;
  void apply(Arrival arrival);
  void review();
  pb::Standing standing(const pb::Head& head) const;

  Context& context_;
  MetadataLog& metadata_;
  Handlers handlers_;

  pb::Head head_;
  Instant heard_at_{};
  bool has_leader_ = false;
  Instant confirmed_at_{};
  std::map<ServerId, Instant> distrusted_until_;
  std::map<ServerId, std::string> voters_;
  std::optional<uint64_t> seat_;  // The member of etcd that this process runs, with 0 for the founder.
  std::set<uint64_t> past_seats_;

  // The indexes are those of this generation.
  Generation generation_;
  uint64_t applied_ = 0;
  uint64_t synced_ = 0;
  uint64_t shown_ = 0;
  uint64_t reported_ = 0;
  uint64_t named_in_ = 0;  // The first entry that this server applied which names its process, or 0.
  pb::Entry last_;         // Without its contents.
  std::map<uint64_t, Arrival> early_;
  bool is_caught_up_ = false;
  Lifetime lifetime_;
};

}  // namespace driftwell

// The series that clients have asked for, and how each stands. Every server stores them all, each in a small file.
//
// They need no leader, since of any two states of a series one is the later (states.h), and that wins. A change is
// confirmed once a majority has synced it. A server that missed it learns of it when it compares its orders with
// another's. After it starts, a server counts toward a majority only once it has done that. No deletion is ever
// forgotten: the old ones are summed up in one pb::SeriesDeletions, which spreads in the same way.
#pragma once

#include <filesystem>
#include <random>

#include "query/background.h"
#include "query/series/admission.h"
#include "query/series/states.h"

namespace driftwell {

// Any thread but the loop. Methods block.
class OrderBook {
 public:
  // Serves METHOD_SERIES_ORDERS. `room` says how many bytes of rows this server can keep.
  OrderBook(const PoolAccess& pool, net::TreeReduce& tree, std::filesystem::path folder, std::function<uint64_t()> room,
            std::function<int64_t()> date, uint64_t seed);

  // These give what this server knows.
  SeriesOrder find(SeriesId id) const;
  std::vector<SeriesOrder> undeleted() const;
  bool is_empty() const;
  // For a state that is to follow this one.
  uint64_t next_serial(const pb::SeriesState& state) const;

  // These ask the other servers, and throw a 503 unless a majority answers. After the second, this server has every
  // change that was confirmed before it began.
  SeriesOrder look_up(SeriesId id);
  pb::SeriesOrders catch_up();
  // Only a series that is new or was deleted needs its definition.
  void publish(const pb::SeriesState& state, const pb::SeriesDefinition* definition = nullptr);
  void publish_deletion(pb::SeriesState state);

  // Has the leader set aside a place and room for the order that follows `earlier`, and returns the state to publish.
  // Throws its refusal.
  pb::SeriesState admit(const pb::SeriesDefinition& series, const SeriesOrder& earlier);
  // Those of the servers that answer.
  std::set<ServerId> roll_call(const std::set<ServerId>& servers) const;
  // For each of the servers that answers, the series that it keeps and of which it has all rows.
  std::map<ServerId, std::set<SeriesId>> ask_for_kept_rows(const std::set<ServerId>& servers) const;
  // What this server answers to that, until the next call.
  void note_kept_rows(std::vector<SeriesId> series);
  // Each takes the other's later states. Returns whether the other has been seen to store all that this server had.
  bool compare_with(ServerId other);

  // For one thread. The first drops the series of deleted runs, scrubs a few files, and compares with another server,
  // if it is time.
  void keep_up();
  void await_change(Duration longest);

 private:
  void note_serial(uint64_t serial);
  using Deletions = std::shared_ptr<const pb::SeriesDeletions>;

  std::filesystem::path path_of(SeriesId id) const;
  std::map<SeriesId, SeriesOrder> all() const;
  Deletions deletions() const;
  uint64_t summary() const;
  void load();
  bool take(const pb::SeriesOrder& order, bool is_on_disk = false);
  void take_deletions(const pb::SeriesOrders& message);
  void take_all(const pb::SeriesOrders& answers);
  void drop(SeriesId id);
  void scrub();
  void sum_up_deletions();
  pb::SeriesOrders ask(pb::SeriesOrders question, net::TreeTargets targets) const;
  pb::SeriesOrders ask_one(const pb::SeriesOrders& question, ServerId server) const;
  pb::SeriesOrders ask_majority(const pb::SeriesOrders& question) const;
  void fetch(SeriesId id, ServerId server);
  bool is_closed_to(const pb::SeriesState& state) const;
  pb::SeriesOrders decide(const pb::SeriesOrders& question);
  pb::SeriesOrders answer(const pb::SeriesOrders& question);

  const PoolAccess& pool_;
  const std::filesystem::path folder_;
  const std::function<uint64_t()> room_;
  const std::function<int64_t()> date_;
  std::mutex writing_;        // Held while the folder changes. It is taken before the next.
  mutable std::mutex mutex_;  // Guards the next six.
  std::map<SeriesId, SeriesOrder> orders_;
  Deletions deletions_ = std::make_shared<pb::SeriesDeletions>();
  uint64_t closed_until_ = 0;  // See pb::SeriesOrders::closes_until.
  std::atomic<uint64_t> serial_taken_ = 0;
  Instant closed_at_{};
  bool has_changed_ = false;
  std::vector<SeriesId> kept_rows_;
  const std::unique_ptr<Condition> changed_;
  std::atomic<bool> has_compared_ = false;
  Instant compare_at_{};
  SeriesId scrubbed_ = 0;
  std::mt19937_64 random_;
  SeriesAdmission admission_;
  BackgroundCalls calls_;
  BackgroundCalls admissions_;  // These make calls themselves, so they must not take the others' threads.
};

}  // namespace driftwell

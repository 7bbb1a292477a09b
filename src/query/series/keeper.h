// Has the open series computed, and their rows kept on two servers.
//
// Each series ranks the servers (placement.h). The first that answers
// computes the rows. The second copies them as they come, and declares the series whole when both have all. Nobody is
// told to do so: each server asks those before it whether they are there. If two both compute, they get the same rows.
// A whole series is opened again when a keeper has lost rows, stays away or has left, and so gets a second copy back.
#pragma once

#include <deque>

#include "query/series/order_book.h"
#include "query/series/row_file.h"

namespace driftwell {

// The most that all rows in this folder may take.
uint64_t room_for_rows(Room& room, const std::filesystem::path& folder);

// How many of them have been whole, and are open again.
uint64_t count_reopened(std::span<const SeriesOrder> orders);

// Any thread but the loop.
class SeriesKeeper {
 public:
  // Serves METHOD_SERIES_ROWS, and starts a thread that runs until the watch stops. Destroy it only after that.
  SeriesKeeper(const PoolAccess& pool, Room& room, OrderBook& orders, net::Rpc& rpc, std::filesystem::path folder,
               std::function<bool(const std::string&)> is_revoked_token);

  struct Progress {
    std::shared_ptr<RowFile> rows;  // Those on this server.
    uint32_t done = 0;              // How many there are on any one server.
    std::string waiting;
  };
  struct Wanted {
    bool even_if_partial = false;
    std::optional<uint32_t> only_row;
  };
  // Brings rows to this server for a client. Opens the series again if it was whole and its rows cannot be had.
  Progress gather(const SeriesOrder& order, const Wanted& wanted);

  // How many rows the best `copies` of these servers lack together. It asks the keepers and the first few.
  uint64_t count_missing_rows(const SeriesOrder& order, std::vector<ServerId> servers, size_t copies);
  // Nothing if the server does not answer.
  std::optional<uint32_t> count_rows_on(const SeriesOrder& order, ServerId server);
  // Whether two servers have synced all of its rows, now or ever. One is enough in a pool that has no second.
  bool has_been_copied(const SeriesOrder& order);
  void reopen(pb::SeriesState state);

 private:
  struct Copy {
    std::shared_ptr<RowFile> rows;
    Instant used{};
    std::string waiting;
    Instant unfit_until{};
  };
  struct Computation {
    Asker asker;
    uint64_t revocations = 0;
    uint64_t generation = 0;
    std::atomic<bool> is_over = false;
    Threads::Handle thread;
  };

  // What makes it worth looking at an open series again.
  struct Demand {
    uint32_t committed_rows = 0;
    uint64_t serial = 0;
    uint64_t revocations = 0;

    bool operator==(const Demand&) const = default;
  };
  struct Review {
    Instant due{};
    std::optional<Demand> met;  // If the last one has found nothing to do.
  };

  void keep_up();
  void review_all(const PoolView& view);
  void review(const PoolView& view, const SeriesOrder& order);
  void start_waiting_walks();
  bool has_lost_a_copy(const PoolView& view, const SeriesOrder& order);
  bool lacks_own_copy(const SeriesOrder& order);
  void list_own_copies(const std::vector<SeriesOrder>& orders, ServerId self);
  void count_copies(const PoolView& view);
  void scrub(const std::vector<SeriesOrder>& orders, ServerId self);
  void reload_spare_copy(SeriesId id);
  void tidy(ServerId self, Duration spare_copy_lasts);
  void compute(const SeriesOrder& order, const Asker& asker);
  void fail(pb::SeriesState state, const HttpError& why);
  void replace_rows(SeriesOrder order, const Asker& asker);
  bool walk(const SeriesOrder& order, uint32_t count, RowFile& rows, const Asker& asker);

  std::filesystem::path path_of(SeriesId id) const;
  std::filesystem::path path_of_draft(SeriesId id) const;
  std::shared_ptr<RowFile> rows_of(const SeriesOrder& order);
  void store(SeriesId id, RowFile& rows, uint32_t row, ByteView contents);
  void note_waiting(SeriesId id, std::string why);

  std::optional<pb::SeriesRows> call(ServerId server, SeriesId id, const Bytes& held = {});
  void copy_from(ServerId server, SeriesId id, RowFile& rows, Duration longest, std::optional<uint32_t> only_row = {});
  pb::SeriesRows answer(const pb::SeriesRows& request);

  const PoolAccess& pool_;
  Room& room_;
  OrderBook& orders_;
  const std::filesystem::path folder_;
  const std::function<bool(const std::string&)> is_revoked_token_;

  std::mutex opening_;  // Held while a file is opened or removed. It is taken before the next.
  std::mutex mutex_;
  std::map<SeriesId, Copy> copies_;
  std::atomic<uint64_t> stored_bytes_ = 0;
  std::atomic<bool> are_walks_waiting_ = false;

  // These are used by `thread_` alone.
  std::map<SeriesId, Review> reviews_;
  std::deque<SeriesId> waiting_walks_;  // For a place among the computations.
  std::map<SeriesId, Computation> computations_;
  Instant tidy_at_{};
  Instant count_at_{};
  std::map<std::pair<SeriesId, uint64_t>, Instant> listed_by_;  // When the keepers will know of each whole state.
  uint64_t counted_among_ = 0;                                  // The `roll_of_servers` at the last count of copies.
  std::map<ServerId, Instant> silent_since_;                    // The keepers that do not answer the leader.
  SeriesId scrubbed_ = 0;

  BackgroundCalls calls_;
  Threads::Handle thread_;
};

}  // namespace driftwell

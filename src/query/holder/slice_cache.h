// The slices that this server has open for queries, within a limit on their memory.
//
// Every list of IDs needs the ID index of every slice of its step, while blocks can be read again a few at a time. So
// blocks are freed first, for as long as the indexes take no more than three quarters of the memory. A slice that
// exists only in memory costs far more to make again than blocks do, so such slices may keep up to half. For the same
// reason, the logs through which IDs are followed may keep up to a third.
//
// A track asks the slices of all kept steps in turn, so if their tables of IDs pushed each other out, each would be
// made for a single lookup. So a slice gets a table only at its second lookup, and only while the indexes that are
// planned take at most half of the memory. Beyond that, it takes the place of the table that has been idle longest, if
// it has been looked up four times since that one was (journal/decisions/tables-of-ids.md).
//
// To write a sorted slice costs less than to rebuild it once. So a new one is *reserved*: it is freed last, and
// `make_room` has it written first if visitors may still need it.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "env/lifetime.h"
#include "env/memory_account.h"
#include "env/runtime.h"
#include "query/holder/served_slice.h"
#include "store/indexed_log.h"

namespace driftwell {

// Used on the loop.
class SliceCache {
 public:
  // A reserved slice stays without being used for as long as `is_pinned` says so of its step. The account may allow
  // less than `max_bytes`.
  SliceCache(Clock& clock, uint64_t max_bytes, std::function<bool(const Version&)> is_pinned,
             MemoryAccount& account = MemoryAccount::of_process())
      : clock_(clock), claim_(account, MemoryUse::queries), most_bytes_(max_bytes), is_pinned_(std::move(is_pinned)) {}

  // Null unless the slice is open.
  std::shared_ptr<ServedSlice> find(const SliceKey& key) const;
  // The latest earlier step of that slice that is open and exists only in memory, or null.
  std::shared_ptr<ServedSlice> find_unstored_before(const SliceKey& key) const;
  // Notes that the slice has been used, and frees others if it has grown. `scanned` says that its blocks were needed
  // in bulk, and not just for a few IDs.
  void put(const SliceKey& key, std::shared_ptr<ServedSlice> slice, bool scanned);
  void erase(const SliceKey& key) { entries_.erase(key); }

  // As `put`, for a slice that exists only in memory.
  void reserve(const SliceKey& key, std::shared_ptr<ServedSlice> slice);
  void end_reservation(const SliceKey& key);
  // What must happen before a slice of that size can be reserved.
  struct Shortage {
    // The oldest reserved slices that have visitors. The caller writes them, and then ends their reservations.
    std::vector<std::pair<SliceKey, std::shared_ptr<ServedSlice>>> leaving;
    bool remains = false;  // Even then there is no room.
  };
  Shortage make_room(uint64_t bytes);

  // The same for logs. A log's key is that of its base.
  std::shared_ptr<IndexedLog> find_log(const SliceKey& base) const;
  void put_log(const SliceKey& base, std::shared_ptr<IndexedLog> log);
  void erase_log(const SliceKey& base) { logs_.erase(base); }

  // A reader that goes through the steps in turn, as a series does, rolls one unsorted copy of each slice forward. That
  // costs a tenth of sorting it. The copy is used only by wide work, of which one piece runs at a time.
  using Cursor = std::shared_ptr<std::optional<SliceState>>;
  // Null if all of the slice's cursors are in use at later steps, and there is no room for another.
  Cursor cursor_for(const SliceKey& key, uint64_t particles);

 private:
  struct CursorEntry {
    Cursor cursor;
    Step step;
    Instant used{};
    uint64_t bytes = 0;
  };
  struct Entry {
    std::shared_ptr<ServedSlice> slice;
    Instant used{};
    Instant scanned{};
    std::array<Instant, 4> looked_up{};  // The last times, the newest first.
    bool is_reserved = false;
    bool is_leaving = false;
    uint64_t bytes = 0;  // When it was last put.
  };
  struct LogEntry {
    std::shared_ptr<IndexedLog> log;
    Instant used{};
  };

  bool is_empty() const { return entries_.empty() && logs_.empty() && cursors_.empty(); }
  void note_lookup(Entry& entry);
  // Returns false if every table has been looked up since then.
  bool take_away_table_idle_since(Instant moment);
  // Returns false if the slices fit already.
  bool free_one();
  uint64_t log_bytes() const;
  uint64_t cursor_bytes() const;
  void free_one_log();
  void sweep_later();
  void follow_account_later();

  Clock& clock_;
  MemoryAccount::Claim claim_;
  const uint64_t most_bytes_;
  uint64_t max_bytes_ = most_bytes_;  // What the account allows of that.
  uint64_t counted_bytes_ = 0;        // What `free_one` last found, and the growth that `put` has seen since.
  uint64_t planned_index_bytes_ = 0;  // What `free_one` last found, and what `put` has allowed since.
  Instant tables_looked_up_since_{};  // No table has been idle for longer.
  bool follows_account_ = false;
  const std::function<bool(const Version&)> is_pinned_;
  std::map<SliceKey, Entry> entries_;
  std::map<SliceKey, LogEntry> logs_;
  std::multimap<std::pair<RunId, SliceId>, CursorEntry> cursors_;
  bool sweep_due_ = false;
  Lifetime lifetime_;
};

}  // namespace driftwell

// Computes the rows that a series lacks. A step whose row is wanted is a *frame*.
//
// Frames that are stored are read at once, and those of a live run as they are committed. That takes no pin. For the
// others the pool replays a *stretch* of steps, whose frames are read as it passes them (pb::Replay::first_frame).
// The step `since`, which every row reads, is pinned or replayed for as long as the walk lasts.
// Nothing here is worth saving: a walk can be ended at any time, and another goes on from the rows that exist.
#pragma once

#include <set>

#include "query/series/definition.h"
#include "query/series/row_file.h"

namespace driftwell {

// One thread.
class FrameWalk {
 public:
  struct Hooks {
    std::function<void(uint32_t row, const Bytes& contents)> store;
    std::function<void(std::string)> on_waiting;  // Gets the reason in words, or nothing when the walk goes on.
    std::function<bool()> are_others_waiting;     // For its thread.
  };

  // Keeps the references.
  FrameWalk(const PoolAccess& pool, Room& room, const pb::SeriesDefinition& series, const RowFile& rows, Asker asker,
            Hooks hooks);

  // Returns true when no row is missing, and false if the asker has been cancelled or the walk makes way for others.
  // It waits through the pool's faults. Throws an HttpError if the series cannot be made, and what `store` throws.
  bool run();
  // Ends the replay for which it waits, unless somebody else wants that too.
  void call_off_replay();

 private:
  struct Replay {
    Step first;
    Step last;
    std::vector<uint32_t> rows;  // In the order in which it reaches them.
    uint64_t pin = 0;
    Instant renew_at{};
  };

  bool may_make_way() const;
  void advance();
  bool hold_reference(const PoolView& view);
  void note_setback(const std::string& why);
  std::vector<uint32_t> committed_rows(const PoolView& view);
  const pb::Run* stretch_with(const PoolView& view, Step step) const;
  bool is_readable(const PoolView& view, Step step) const;
  bool read_some(const std::vector<uint32_t>& rows);
  void read(uint32_t row);
  std::shared_ptr<void> renew_pins_meanwhile();
  void note_failure(Step step, const HttpError& error);

  Replay plan_replay(const PoolView& view, const std::vector<uint32_t>& rows) const;
  HttpRequest request_about(Step step, StringMap parameters) const;
  void ask_for(Replay& replay);
  void review_replay();
  void await_news(const PoolView& view);

  const PoolAccess pool_;
  Room& room_;
  const pb::SeriesDefinition& series_;
  const RowFile& rows_;
  const Asker asker_;
  const Hooks hooks_;

  std::set<uint32_t> missing_;
  const Instant began_ = pool_.watch.now();
  Instant survey_at_{};  // When to look at all missing rows again, while a replay is under way.
  std::optional<Replay> replay_;
  uint64_t longest_stretch_;  // It is halved when a stretch is refused or fails, and doubled when one succeeds.
  std::set<RunId> spoiled_stretches_;
  std::optional<Replay> reference_;
  int setbacks_ = 0;      // Failed replays and unexpected errors since the last row.
  int failures_ = 0;      // Since the last row.
  bool is_slow_ = false;  // The last row took so long that a recent step might go meanwhile.
};

}  // namespace driftwell

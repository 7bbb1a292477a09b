// One server's way through a force pass:
//   1. It sorts its particles into key runs, and tells its neighbours on the curve what lies near them (borders.h).
//   2. It builds its buckets, the shared ones when the neighbours' messages have come (buckets.h).
//   3. It publishes a few summaries, and builds the top of the tree from those of the others (top_tree.h).
//   4. It walks (work_queue.h), while it fetches deeper cells from its peers and serves them its own (remote_cells.h).
//   5. It has all servers sum the pulls on those of its particles that the walk has left in doubt (direct_sums.h).
#pragma once

#include <optional>

#include "gravity/brief.h"
#include "gravity/direct_sums.h"
#include "gravity/exchange/buckets.h"
#include "gravity/work_queue.h"

namespace driftwell::fmm {

class Pass : public ForcePass {
 public:
  Pass(const Rules& rules, Domain domain, std::vector<RangeForecast> forecasts, Workspace& workspace);
  // An outside walk.
  Pass(const Rules& rules, Domain domain, Brief brief, Workspace& workspace);

  // Before the first `advance`: only the buckets with these keys, which rise, are to get their forces.
  void walk_only_for(std::vector<Key> keys) { wanted_ = std::move(keys); }

  bool build_early() override;
  void admit(std::span<const Latecomers> latecomers) override;
  void receive_cell_message(ServerId from, Bytes bytes) override;
  void receive_top(std::vector<Bytes> summaries, uint64_t count) override;
  Output advance() override;

  Stage stage() const override { return stage_; }
  double cost_so_far() const override;
  Bytes summaries() const override;
  std::vector<GridBox> boxes(size_t i) const override;
  std::span<const Force> forces(size_t i) const override;
  std::vector<uint32_t> doubtful_forces(size_t i) const override;
  std::vector<Piece> profile(size_t i, size_t pieces) const override;
  Bytes targets() const override;
  bool is_spoiled() const override { return remote_ && !remote_->misfits().empty(); }
  Bytes audit_sample(double share, uint64_t seed) const override;

  Bytes brief(size_t i) const override;
  Bytes answer_outside_walk(uint64_t outside_walk, ByteView request) override;

 private:
  Output sort();
  Output build();
  Output await_top();
  bool receive_some(Message kind, Output& output);
  Output plant_top_tree();
  Output walk();
  Output serve();
  void finish();
  DirectSums& direct_sums();
  void sum_directly(Output& output);
  std::vector<uint32_t> buckets_without(std::span<const Key> keys) const;
  std::vector<Summary> own_summaries() const;
  size_t turn(size_t particles) const;

  const Rules& rules_;
  Domain domain_;
  const std::vector<RangeForecast> forecasts_;
  Workspace& workspace_;
  const Workspace::Lease lease_;

  Stage stage_ = Stage::sorting;
  std::optional<Brief> brief_;  // Of an outside walk.
  std::optional<std::vector<Key>> wanted_;
  std::vector<Bytes> foreign_summaries_;
  uint64_t count_ = 0;  // Of all servers' particles.
  std::vector<RemoteCells::Received> borders_;
  std::vector<RemoteCells::Received> cell_messages_;
  std::vector<RemoteCells::Received> sum_messages_;
  bool has_asked_early_ = false;

  std::optional<Buckets> buckets_;

  std::span<Force> forces_;
  // A server with no particles has none of these.
  std::optional<Publication> publication_;
  std::shared_ptr<const TopTree> top_;
  std::optional<RemoteCells> remote_;
  std::optional<WorkQueue> work_queue_;

  std::optional<DirectSums> direct_sums_;  // Once they are needed.
  std::vector<Witness> walked_forces_;     // By slot: those that direct sums replace, in the order of their rounds.
  std::vector<uint32_t> doubtful_sums_;
};

}  // namespace driftwell::fmm

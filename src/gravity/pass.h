// One server's way through a force pass:
//   1. It sorts its particles into key runs, and sends their counts up (count_round.h).
//   2. It builds its buckets, the last of them when it has heard which are shared and has their parts (buckets.h).
//   3. It sends up a few summaries, and gets back as much of the top of the tree as it needs (top_tree.h).
//   4. It walks (work_queue.h), while it fetches deeper cells from its peers and serves them its own (remote_cells.h).
#pragma once

#include <optional>

#include "gravity/exchange/buckets.h"
#include "gravity/work_queue.h"

namespace driftwell::fmm {

struct TestAids {
  ExpensiveRegion expensive_region;

  bool flip_bits = false;  // Act like broken hardware.
};

class Pass : public ForcePass {
 public:
  Pass(const Rules& rules, Domain domain, Workspace& workspace, const TestAids& aids);

  void receive_down(Bytes bytes) override { down_ = std::move(bytes); }
  void receive_cell_message(ServerId from, Bytes bytes) override;
  Output advance() override;

  bool finished() const override { return stage_ == Stage::finished; }
  double cost_so_far() const override { return work_queue_ ? work_queue_->cost_so_far() : 0; }
  std::span<const Force> forces(size_t i) const override;
  std::vector<Piece> profile(size_t i, size_t pieces) const override;
  Bytes audit_sample(double share, uint64_t seed) const override;

 private:
  enum class Stage { unsorted, awaiting_count_round, building, awaiting_top, walking, finished };

  void build(Output& output);
  std::vector<Summary> own_summaries() const;
  void plant_top_tree(ByteView summaries);
  void walk(Output& output);
  void finish();
  Output take_turn();
  size_t turn(size_t particles) const;

  const Rules& rules_;
  const Domain domain_;
  Workspace& workspace_;
  const TestAids aids_;

  Stage stage_ = Stage::unsorted;
  std::optional<Bytes> down_;
  std::vector<RemoteCells::Received> parts_;
  std::vector<RemoteCells::Received> cell_messages_;

  std::optional<Buckets> buckets_;

  std::span<Force> forces_;
  // A server with no particles has none of these.
  std::optional<TopTree> top_;
  std::optional<RemoteCells> remote_;
  std::optional<WorkQueue> work_queue_;
};

}  // namespace driftwell::fmm

#include "gravity/audit.h"

#include <absl/container/flat_hash_set.h>

#include "gravity/exchange/cell_codec.h"
#include "gravity/exchange/cell_selector.h"
#include "gravity/simd.h"
#include "gravity/threads.h"

namespace driftwell::fmm {
namespace {

using CellSet = absl::flat_hash_set<const Cell*>;

uint64_t checksum_of(std::span<const Force> forces) {
  static_assert(sizeof(Force) == 4 * sizeof(float));
  return checksum({reinterpret_cast<const char*>(forces.data()), forces.size_bytes()});
}

// Does these jobs and all that come of them, but puts those of buckets in `put_off` unless that is null. Returns false
// if the walk needs a cell that is hollow.
bool walk_all(const Walk& walk, std::vector<Job> jobs, std::vector<Job>* put_off = nullptr) {
  for (WalkMemory memory; !jobs.empty();) {
    JobResult result = run_job(walk, jobs.back(), memory);
    if (!result.stalled.empty()) return false;
    jobs.pop_back();
    for (Job& job : result.spawned)
      (put_off != nullptr && !job.target->is_upper ? *put_off : jobs).push_back(std::move(job));
  }
  return true;
}

// The cells that a walk opens. If it fails, so will the audit. Each thread takes a stretch of neighbouring buckets.
CellSet cells_opened_by(const Walk& walk) {
  struct Collector : WalkObserver {
    CellSet cells;

    void opened(const Cell& source) override { cells.insert(&source); }
    void met(const Cell&, const Cell&) override {}
  };
  std::vector<Collector> collectors(thread_count());
  const auto seen_by = [&](Collector& collector) {
    Walk observed = walk;
    observed.observer = &collector;
    return observed;
  };
  std::vector<Job> buckets;
  walk_all(seen_by(collectors[0]), {root_job(walk.root)}, &buckets);
  deal(collectors.size(), [&](size_t i) {
    const auto start = [&](size_t of) { return buckets.begin() + std::ssize(buckets) * of / collectors.size(); };
    walk_all(seen_by(collectors[i]), {std::make_move_iterator(start(i)), std::make_move_iterator(start(i + 1))});
  });
  CellSet opened = std::move(collectors[0].cells);
  for (const Collector& other : std::span(collectors).subspan(1)) opened.insert(other.cells.begin(), other.cells.end());
  return opened;
}

void copy_moments(const Cell& from, Cell& to) {
  to.centre = from.centre;
  to.remainder = from.remainder;
  to.finest = from.finest;
  to.widest = from.widest;
  to.mass = from.mass;
  to.variance = from.variance;
  to.quadrupole = from.quadrupole;
  set_radius(to, from.radius);
}

class SampleWriter {
 public:
  SampleWriter(const TopTree& top, std::span<const uint32_t> branch_nodes, std::span<const Force> forces,
               std::span<const Witness> replaced, const Misfits& misfits)
      : top_(top), branch_nodes_(branch_nodes), forces_(forces), misfits_(misfits) {
    for (const Witness& one : replaced) replaced_[one.place] = one.force;
  }

  Bytes write(const Rules& rules) {
    const Cell& root = top_.cell(TopTree::kRoot);
    // With no room for forces, the walk only decides which cells to open.
    opened_ = cells_opened_by(
        {rules.for_tree(root, top_.count()), root, {}, [this](const Cell& cell) { return is_target(cell); }});
    writer_.put_number(top_.count());
    put_sources(root, false);
    put_targets(root);
    writer_.put(checksum_of(found_), 64);
    for (const auto& [number, cell] : opened_misfits_) {
      writer_.put_number(number);
      cells_.put_moments(*cell);
    }
    return writer_.take();
  }

 private:
  bool is_target(const Cell& cell) const {
    const TopTree::Node* node = top_.node_of(cell);
    return node != nullptr && branch_nodes_within(*node, branch_nodes_) > 0;
  }

  void put_sources(const Cell& cell, bool in_target_bucket) {
    const bool whole = in_target_bucket || is_target(cell);
    if (cell.is_stub() || (!whole && !opened_.contains(&cell))) return cells_.put_stub(cell);
    const auto misfit = misfits_.find(&cell);
    if (misfit != misfits_.end()) opened_misfits_[opened_cells_] = &cell;
    ++opened_cells_;
    cells_.put_opened(misfit == misfits_.end() ? cell : misfit->second);
    if (cell.is_leaf) return;
    for (int i = 0; i < 2; ++i) put_sources(cell.children[i], whole && !cell.is_upper);
  }

  void put_targets(const Cell& cell) {
    writer_.put_flag(cell.is_upper);
    if (!cell.is_upper) return put_owned(cell);
    writer_.put_float(cell.heaviest);
    for (int i = 0; i < 2; ++i) {
      writer_.put_flag(is_target(cell.children[i]));
      if (is_target(cell.children[i])) put_targets(cell.children[i]);
    }
  }

  void put_owned(const Cell& cell) {
    if (!cell.is_leaf) return put_owned(cell.children[0]), put_owned(cell.children[1]);
    for (int i = 0; i < cell.count; ++i) {
      const uint32_t slot = cell.leaf->slot[i];
      writer_.put_flag(slot != kNoSlot);
      if (slot == kNoSlot) continue;
      const auto replaced = replaced_.find(slot);
      found_.push_back(replaced == replaced_.end() ? forces_[slot] : replaced->second);
    }
  }

  const TopTree& top_;
  std::span<const uint32_t> branch_nodes_;
  std::span<const Force> forces_;
  std::map<uint32_t, Force> replaced_;
  const Misfits& misfits_;
  CellSet opened_;
  uint64_t opened_cells_ = 0;                       // That have been written.
  std::map<uint64_t, const Cell*> opened_misfits_;  // By their numbers among those.
  std::vector<Force> found_;                        // Of the targets, in the order of the tree.
  BitWriter writer_ = start_message(Message::audit);
  CellWriter cells_{writer_};
};

class Auditor {
 public:
  Auditor(const Rules& rules, ByteView sample)
      : rules_(rules), reader_(open_message(sample, Message::audit)), count_(reader_.get_number()) {
    TreeMemory memory(arena_);

    tbb::concurrent_vector<Prefix> names;
    CellReader cells(reader_, rules);
    CellReader::Destination destination{memory, 0, 0, names};
    cells.get_subtree(destination, &root_);
    get_targets(root_);
    claimed_checksum_ = reader_.get(64);
    while (!reader_.rest().empty()) {
      const uint64_t number = reader_.get_number();
      misfits_[number] = cells.get_moments();
    }
    if (!misfits_.empty()) restore_misfits(root_);
  }

  bool agrees() const {
    std::vector<Force> forces(slots_);
    const auto is_target = [this](const Cell& cell) { return targets_.contains(&cell); };
    return walk_all({rules_.for_tree(root_, count_), root_, forces, is_target}, {root_job(root_)}) &&
           checksum_of(forces) == claimed_checksum_;
  }

 private:
  // Returns whether the cell's moments have changed, so that those of its parent must follow.
  bool restore_misfits(const Cell& cell) {
    if (cell.is_stub()) return false;
    const auto misfit = misfits_.find(opened_cells_++);
    bool is_stale = false;
    for (int i = 0; i < 2 && !cell.is_leaf; ++i) is_stale |= restore_misfits(cell.children[i]);
    if (misfit != misfits_.end()) {
      if (!have_same_form(misfit->second, cell)) throw DataError("a misfit in an audit is another kind of cell");
      copy_moments(misfit->second, const_cast<Cell&>(cell));
    } else if (is_stale) {
      Cell parent;
      set_radius(make_parent(cell.children, &parent), cell.radius);
      copy_moments(parent, const_cast<Cell&>(cell));
    }
    return is_stale || misfit != misfits_.end();
  }

  // These give the cells, which the auditor made itself, what only targets need.
  void get_targets(const Cell& cell) {
    targets_.insert(&cell);
    if (!reader_.get_flag()) return get_owned(cell);
    if (cell.is_leaf || cell.is_stub()) throw DataError("a target of an audit has no children");
    const_cast<Cell&>(cell).is_upper = true;
    const_cast<Cell&>(cell).heaviest = reader_.get_float();
    const size_t before = targets_.size();
    for (int i = 0; i < 2; ++i) {
      if (reader_.get_flag()) get_targets(cell.children[i]);
    }
    if (targets_.size() == before) throw DataError("a target of an audit holds no bucket");
  }

  void get_owned(const Cell& cell) {
    if (cell.is_stub()) throw DataError("a target of an audit is hollow");
    if (!cell.is_leaf) return get_owned(cell.children[0]), get_owned(cell.children[1]);
    for (int i = 0; i < cell.count; ++i) {
      if (reader_.get_flag()) const_cast<Leaf*>(cell.leaf)->slot[i] = slots_++;
    }
  }

  Rules rules_;
  BitReader reader_;
  uint64_t count_;
  Arena arena_;
  Cell root_;
  CellSet targets_;
  std::map<uint64_t, Cell> misfits_;
  uint64_t opened_cells_ = 0;
  uint32_t slots_ = 0;
  uint64_t claimed_checksum_ = 0;
};

}  // namespace

Bytes make_audit_sample(const Rules& rules, const TopTree& top, std::span<const uint32_t> branch_nodes,
                        std::span<const Force> forces, std::span<const Witness> replaced, const Misfits& misfits) {
  return SampleWriter(top, branch_nodes, forces, replaced, misfits).write(rules);
}

}  // namespace driftwell::fmm

namespace driftwell {

bool audit(const Physics& physics, ByteView sample) {
  limit_simd_from_environment();
  return sample.empty() || fmm::Auditor(fmm::Rules(physics), sample).agrees();
}

}  // namespace driftwell

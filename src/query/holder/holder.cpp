#include "query/holder/holder.h"

#include "dynamics/migration.h"
#include "query/holder/binner.h"
#include "query/holder/fields.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr uint64_t kReductionsShare = 16;  // One part in so many of the memory.
constexpr std::chrono::seconds kReductionsLast(10);

// The same for two requests that must have the same findings.
std::string key_of(pb::QueryTask task, const pb::Share& share) {
  task.clear_user();
  task.clear_lasting();
  task.clear_urgency();
  return task.SerializeAsString() + share.SerializeAsString();
}

}  // namespace

Holder::Holder(const ViewWatch& watch, Store& store, Budget& budget, uint64_t memory_bytes)
    : watch_(watch),
      store_(store),
      budget_(budget),
      slices_(watch, store, memory_bytes - memory_bytes / kReductionsShare),
      reductions_(watch, memory_bytes / kReductionsShare, [](const auto& kept) { return kept.SpaceUsedLong(); }) {}

pb::PartialResult Holder::work(const pb::QueryTask& task, const pb::Share& share, Instant deadline) {
  const ViewPtr view = watch_.view();
  if (view->run().id() != task.version().run()) throw DataError("this server knows another run");
  if (task.has_inventory()) return answer_inventory(*view, task);

  const Job job{task, share, deadline, from_wire(view->run().physics())};
  if (task.has_prepare()) return prepare(job);
  if (task.has_pick()) return pick(job);
  if (task.has_binning()) return *reductions_.get(key_of(task, share), kReductionsLast, [&] { return bin(job); });
  if (task.has_field_at()) return find_field(job);
  throw DataError("the task is of a kind that this version does not know");
}

bool Holder::sweep() {
  const bool slices_left = slices_.sweep();
  return reductions_.sweep(kReductionsLast) || slices_left;
}

// Even an old disk's slices are of use, since they are checked against the commit. Its vote is not.
pb::PartialResult Holder::answer_inventory(const PoolView& view, const pb::QueryTask& task) {
  pb::PartialResult partial_result;
  if (task.inventory().has_proposal() && view.caught_up) {
    *partial_result.add_votes() = voter_.vote(task.version(), task.inventory().proposal(), watch_.now());
  }
  if (!task.inventory().holdings()) return partial_result;
  pb::PartialResult::Holdings& holdings = *partial_result.add_holdings();
  holdings.set_server(view.self);
  for (const Version& version : store_.versions(task.version().run())) {
    if (version.step.value != task.version().step()) continue;
    for (const SliceInfo& info : store_.slices(version)) *holdings.add_slices() = to_wire(info);
  }
  return partial_result;
}

uint64_t Holder::for_slices(const Job& job, const std::function<void(SliceId, const CachedSlice&)>& visit) {
  uint64_t particles = 0;
  for (const SliceId id : job.share.slices()) {
    budget_.take_turn(job.task.user(), job.task.urgency(), job.deadline, [&] {
      const auto slice = slices_.get(job.physics, id, from_wire(job.task.version()),
                                     job.task.lasting() ? SliceCache::Use::lasting : SliceCache::Use::passing);
      visit(id, *slice);
      particles += slice->particles().size();
    });
  }
  return particles;
}

// A slice that has just come to this server shows no demand, so all are taken if most are in demand.
pb::PartialResult Holder::prepare(const Job& job) {
  std::vector<SliceId> wanted(job.share.slices().begin(), job.share.slices().end());
  const auto is_idle = [&](SliceId id) { return !slices_.is_in_demand(id); };
  if (2 * std::count_if(wanted.begin(), wanted.end(), is_idle) >= std::ssize(wanted)) std::erase_if(wanted, is_idle);
  for (const SliceId id : wanted) {
    budget_.take_turn(job.task.user(), job.task.urgency(), job.deadline,
                      [&] { slices_.prepare(job.physics, id, from_wire(job.task.version())); });
  }
  return {};
}

pb::PartialResult Holder::pick(const Job& job) {
  const Selector selector(job.task.selection(), job.physics.grid);
  const pb::Pick& pick = job.task.pick();
  pb::PartialResult partial_result;
  partial_result.add_scanned(for_slices(job, [&](SliceId id, const CachedSlice& slice) {
    std::vector<uint32_t> indices;
    selector.scan(slice, [&](IndexSpan block) { indices.insert(indices.end(), block.begin(), block.end()); });
    if (indices.empty()) return;
    pb::PartialResult::Picked& picked = *partial_result.add_picked();
    picked.set_slice(id);
    picked.set_count(indices.size());
    if (indices.size() > pick.most_per_slice()) return;
    Particles particles = gather(slice.particles(), indices);
    if (pick.without_positions()) blank(particles.position);
    if (pick.without_velocities()) blank(particles.velocity);
    picked.set_particles(pack(particles));
  }));
  return partial_result;
}

pb::PartialResult Holder::bin(const Job& job) {
  const Selector selector(job.task.selection(), job.physics.grid);
  std::optional<Binner> binner;  // Large, so not made while waiting for the first turn.
  pb::PartialResult partial_result;
  partial_result.add_scanned(for_slices(job, [&](SliceId, const CachedSlice& slice) {
    if (!binner) binner.emplace(job.task.binning(), job.physics.grid);
    selector.scan(slice, [&](IndexSpan block) { binner->add(slice.particles(), block); });
  }));
  if (binner) partial_result.add_sums(binner->sums().encode());
  return partial_result;
}

pb::PartialResult Holder::find_field(const Job& job) {
  const Particles targets = unpack(job.task.field_at().targets());
  const auto carry_on = [&] {
    if (watch_.stopped() || watch_.now() > job.deadline) throw Error("the direct sum ran out of time");
  };
  Sums sums;
  pb::PartialResult partial_result;
  partial_result.add_scanned(for_slices(job, [&](SliceId, const CachedSlice& slice) {
    if (job.task.field_at().method() == pb::FieldAt::TREE_POTENTIAL)
      return add_tree_potential(job.physics, slice, targets, sums);
    add_direct_field(job.physics, slice, targets, sums, carry_on);
  }));
  partial_result.add_sums(sums.encode());
  return partial_result;
}

}  // namespace driftwell

#include "query/pool/step_reader.h"

#include <algorithm>
#include <boost/sort/spreadsort/integer_sort.hpp>
#include <charconv>
#include <numeric>

#include "dynamics/migration.h"
#include "query/holder/binner.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using Failure = pb::PartialResult::Failure;

constexpr int kRounds = 3;  // One holder, the other, and then whoever a new inventory finds.
constexpr int kMaxRelieved = 2, kServersPerRelieved = 8;
constexpr int kAttemptsAtLeader = 3;
constexpr Duration kShowingTakes = 300ms;         // Far longer than a commit takes to come down the relay tree.
constexpr uint64_t kParticlesAtOnce = 1'000'000;  // About 30 MB, packed.
constexpr uint64_t kFewestPerSlice = 200;

Duration time_allowed(pb::QueryTask::Urgency urgency) {
  if (urgency == pb::QueryTask::UNMETERED) return 30min;
  return urgency == pb::QueryTask::BULK ? 45s : 10s;
}

// The other holders can relieve a hot spot, but must first rebuild its slices. That pays only if the busy servers are
// a small part of the pool, or the slices are small. Otherwise all would spend their shares on it, and answer nobody.
int most_to_relieve(const PoolView& view) {
  return is_small(view) ? kMaxRelieved : std::min(kMaxRelieved, view.config->members_size() / kServersPerRelieved);
}

Step parse_step(const std::string& name) {
  Step step;
  const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), step.value);
  if (error != std::errc() || end != name.data() + name.size()) {
    throw HttpError(400, "'{}' is not a step; give its number, or 'latest'", name);
  }
  return step;
}

// Another server may have shown the step a moment ago, so only the leader's own word justifies a 404.
ViewPtr await_step(const PoolAccess& pool, Step step) {
  for (int attempt = 0; attempt < kAttemptsAtLeader; ++attempt) {
    ViewPtr view = pool.watch.wait(kShowingTakes, [&](const PoolView& now) { return has_shown(now, step); });
    if (has_shown(*view, step)) return view;
    const auto status = pool.commands.status(Duration(0));
    if (status->outcome() != pb::Reply::DONE) continue;
    if (status->has_step() && status->step() >= step.value) return view_with(pool.watch, step);
    throw HttpError(404, "step {} has not been committed yet", step.value);
  }
  throw HttpError(503, "this server is out of touch with the pool, and knows of no step {}", step.value);
}

Step newest_step(const PoolAccess& pool) {
  const ViewPtr view = await_step(pool, Step{0});
  return Step{std::max(view->history().newest().step(), pool.commands.status(Duration(0))->step())};
}

Step latest_step(const PoolAccess& pool) {
  const ViewPtr view = await_step(pool, Step{0});
  const Locator::Latest latest = pool.locator.latest();
  const Step step{latest.map->version().step()};
  if (!is_at_rest(*view) || step.value >= view->history().newest().step()) return step;
  // The run has just stopped, and whoever stopped it expects its last step.
  pool.watch.sleep(latest.until - pool.watch.now() + 1ms);
  return Step{pool.locator.latest().map->version().step()};
}

}  // namespace

StepReader::StepReader(const PoolAccess& pool, const std::string& name, std::string user)
    : pool_(pool), user_(std::move(user)), by_number_(name != "latest") {
  if (pool_.watch.trusted_view()->run().id() == 0) throw HttpError(404, "the pool has no run yet");
  const Step step = name == "latest" ? latest_step(pool_) : name == "newest" ? newest_step(pool_) : parse_step(name);
  view_ = by_number_ ? await_step(pool_, step) : view_with(pool_.watch, step);
  const pb::Commit* commit = view_->history().find(step);
  if (commit == nullptr || !is_stored(*view_, step)) {
    throw HttpError(410, "step {} is no longer kept; /v1/steps lists those that are", step.value);
  }
  commit_ = *commit;
  physics_ = from_wire(run().physics());
  pool_.commands.keep_askable(step);
  map_ = pool_.locator.locate(step);
  if (map_->version().run() != run().id()) throw VersionChanged();
}

void StepReader::restrict_to(const pb::Version& version, std::vector<SliceId> slices) {
  if (from_wire(version) != from_wire(map_->version())) map_ = pool_.locator.locate(step(), true);
  if (from_wire(version) != from_wire(map_->version())) throw VersionChanged();
  only_ = std::move(slices);
}

StepReader::Slices StepReader::touched_by(const pb::Selection& selection) const {
  if (only_) return *only_;
  Slices touched;
  for (const pb::StepMap::Slice& slice : map_->slices()) {
    if (may_touch(selection, slice)) touched.push_back(slice.id());
  }
  return touched;
}

const pb::StepMap::Slice& StepReader::slice(SliceId id) const {
  const auto found = std::partition_point(map_->slices().begin(), map_->slices().end(),
                                          [&](const pb::StepMap::Slice& slice) { return slice.id() < id; });
  if (found == map_->slices().end() || found->id() != id || found->holders().empty()) {
    throw HttpError(503, "slice {} is not in the map of step {}", id, step().value);
  }
  return *found;
}

void StepReader::refresh_map() {
  const StepMapPtr fresh = pool_.locator.locate(step(), true);
  if (from_wire(fresh->version()) != from_wire(map_->version())) throw VersionChanged();
  map_ = fresh;
}

pb::SubQuery StepReader::make_sub_query(const pb::QueryTask& task, const Slices& slices, const Failures& failures,
                                        int round) const {
  pb::SubQuery sub_query;
  pb::QueryTask& full = *sub_query.mutable_task() = task;
  *full.mutable_version() = map_->version();
  full.set_user(user_);
  full.set_urgency(urgency_);
  full.set_lasting(by_number_);
  // Probes queue behind large replies.
  const unsigned slack = urgency_ == pb::QueryTask::BULK || urgency_ == pb::QueryTask::UNMETERED ? 6 : 1;
  sub_query.set_timeout((Peers::Calls::kUsualTimeout << round) * slack);
  sub_query.set_timeout_us(time_allowed(urgency_).count());

  const ViewPtr now = pool_.watch.view();
  const auto doubt = [&](ServerId server) {
    const auto failed = failures.find(server);
    return std::tuple(failed == failures.end() ? 0 : failed->second, pool_.peers.is_suspect(server),
                      !now->plan->parents.contains(server));
  };
  std::map<ServerId, pb::Share*> shares;
  for (const SliceId id : slices) {
    const auto& holders = slice(id).holders();
    const ServerId holder =
        *std::min_element(holders.begin(), holders.end(), [&](ServerId a, ServerId b) { return doubt(a) < doubt(b); });
    pb::Share*& share = shares[holder];
    if (share == nullptr) share = sub_query.add_shares();
    share->set_server(holder);
    share->add_slices(id);
  }
  return sub_query;
}

void StepReader::run_on(const pb::QueryTask& task, Slices slices, const std::function<void(pb::PartialResult&)>& take) {
  uint64_t unscanned = 0;
  for (const SliceId id : slices) unscanned += slice(id).count();
  Failures failures;
  for (int round = 0; round < kRounds && !slices.empty(); ++round) {
    pool_.commands.keep_askable(step());
    if (round == kRounds - 1) refresh_map();
    const pb::SubQuery sub_query = make_sub_query(task, slices, failures, round);
    pb::PartialResult partial_result = pool_.scatter_gather.gather(sub_query);
    slices.clear();
    int busy = 0;
    for (const Failure& failure : partial_result.failures()) {
      ++failures[failure.share().server()];
      busy += failure.cause() == Failure::BUSY ? 1 : 0;
      slices.insert(slices.end(), failure.share().slices().begin(), failure.share().slices().end());
    }
    if (busy > (round == 0 ? most_to_relieve(*view_) : 0))
      throw HttpError(429, "the servers that hold these particles are busy; try again shortly");
    unscanned -= std::accumulate(partial_result.scanned().begin(), partial_result.scanned().end(), uint64_t{0});
    take(partial_result);
  }
  if (!slices.empty() || unscanned != 0) {
    throw HttpError(503, "no holder of {} of the slices of step {} answers", slices.size(), step().value);
  }
}

Sums StepReader::reduce(const pb::QueryTask& task, Sums sums) {
  run_on(task, touched_by(task.selection()), [&](const pb::PartialResult& partial_result) {
    for (const Bytes& encoded : partial_result.sums()) sums.add(encoded);
  });
  return sums;
}

Sums StepReader::bin(const pb::Selection& selection, const pb::Binning& binning) {
  pb::QueryTask task;
  *task.mutable_selection() = selection;
  *task.mutable_binning() = binning;
  return reduce(task, BinLayout(binning, physics_.grid).empty_sums());
}

std::array<uint64_t, kTypes> StepReader::count_types() {
  pb::Binning binning;
  binning.set_count(true);
  *binning.add_axes() = type_axis();
  std::array<uint64_t, kTypes> counts{};
  std::copy_n(bin({}, binning).words.begin(), kTypes, counts.begin());
  return counts;
}

Sums StepReader::field_at(Particles targets, pb::FieldAt::Method method) {
  if (targets.empty()) return {};
  if (method == pb::FieldAt::TREE_POTENTIAL) blank(targets.velocity);
  pb::QueryTask task;
  task.mutable_field_at()->set_targets(pack(targets));
  task.mutable_field_at()->set_method(method);
  return reduce(task, {});
}

// The first pass counts everything and brings whatever is small. What it leaves is then fetched a few slices at a time.
void StepReader::pick(const pb::Selection& selection, pb::Pick pick, const std::function<void(uint64_t)>& on_total,
                      const std::function<void(const Bytes&)>& on_packed) {
  const Slices touched = touched_by(selection);
  pb::QueryTask task;
  *task.mutable_selection() = selection;
  pick.set_most_per_slice(selection.ids().empty() ? std::max(kFewestPerSlice, kParticlesAtOnce / (touched.size() + 1))
                                                  : UINT64_MAX);
  *task.mutable_pick() = pick;
  std::map<SliceId, pb::PartialResult::Picked> parts;
  const auto take = [&](pb::PartialResult& partial_result) {
    for (auto& picked : *partial_result.mutable_picked()) parts[picked.slice()] = std::move(picked);
  };
  run_on(task, touched, take);
  uint64_t total = 0;
  for (const auto& [id, part] : parts) total += part.count();
  on_total(total);

  task.mutable_pick()->set_most_per_slice(UINT64_MAX);
  for (auto part = parts.begin(); part != parts.end(); part = parts.erase(part)) {
    if (part->second.particles().empty()) {
      Slices batch;
      uint64_t particles = 0;
      for (auto next = part; next != parts.end() && particles < kParticlesAtOnce; ++next) {
        if (!next->second.particles().empty()) continue;
        batch.push_back(next->first);
        particles += next->second.count();
      }
      run_on(task, batch, take);
    }
    on_packed(part->second.particles());
  }
}

Particles StepReader::pick_all(const pb::Selection& selection) {
  Particles all;
  pick(
      selection, {}, [&](uint64_t total) { all.reserve(total); },
      [&](const Bytes& packed) { all.append(unpack(packed)); });
  return sorted_by_id(all);
}

Particles sorted_by_id(const Particles& particles) {
  std::vector<std::pair<uint64_t, uint32_t>> keyed(particles.size());
  for (uint32_t i = 0; i < keyed.size(); ++i) keyed[i] = {particles.id[i], i};
  boost::sort::spreadsort::integer_sort(
      keyed.begin(), keyed.end(), [](const auto& one, unsigned shift) { return one.first >> shift; },
      [](const auto& a, const auto& b) { return a.first < b.first; });
  std::vector<uint32_t> order(keyed.size());
  std::transform(keyed.begin(), keyed.end(), order.begin(), [](const auto& one) { return one.second; });
  return gather(particles, order);
}

}  // namespace driftwell

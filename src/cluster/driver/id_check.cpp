#include "cluster/driver/id_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

// The leader sorts one round's IDs on its loop, which takes some milliseconds.
constexpr uint64_t kIdsInARound = 1 << 16;
constexpr uint64_t kMinIdsInAPage = 256;
constexpr Duration kLongestWaitForAPage = 10min;  // The first needs all of the holder's slices.
constexpr Duration kListStays = kLongestWaitForAPage;

Bytes name_of_list(pb::IdRequest request) {
  request.clear_offset();
  request.clear_count();
  return request.SerializeAsString();
}

}  // namespace

// ---- A holder ----

void IdSource::serve(const pb::ClusterConfig& config, const pb::IdRequest& request, const net::Responder& responder) {
  const Version version = from_wire(request.version());
  const pb::Run* run = find_run(config, version.run);
  if (!run) throw DataError("it does not know that run");
  const auto list = std::make_shared<List>(List{.name = name_of_list(request)});
  if (lists_.contains(version.run) && lists_.at(version.run).name == list->name) return respond(request, responder);

  const auto job = [&store = context_.store, list, version, physics = from_wire(run->physics()),
                    slices = std::set<SliceId>(request.slices().begin(), request.slices().end())] {
    for (const SliceId slice : slices) {
      const SliceState state = store.load(physics, slice, version);
      list->ids.insert(list->ids.end(), state.particles.id.begin(), state.particles.id.end());
    }
    std::ranges::sort(list->ids);
  };
  context_.attempt(Queue::preparing, job, [this, list, request, responder](const std::exception_ptr& failure) {
    if (failure) return responder.refuse("it cannot read its slices");
    lists_.insert_or_assign(request.version().run(), std::move(*list));
    respond(request, responder);
  });
}

void IdSource::respond(const pb::IdRequest& request, const net::Responder& responder) {
  List& list = lists_.at(request.version().run());
  list.used = context_.now();
  const size_t first = std::min<uint64_t>(request.offset(), list.ids.size());
  const size_t end = std::min<uint64_t>(first + std::min(request.count(), kIdsInARound), list.ids.size());
  pb::IdPage page;
  for (size_t i = first; i < end; ++i) page.add_rises(list.ids[i] - (i > first ? list.ids[i - 1] : 0));
  responder.respond(share(page.SerializeAsString()));
  if (end == list.ids.size()) lists_.erase(request.version().run());
}

void IdSource::tick() {
  std::erase_if(lists_, [&](const auto& entry) { return context_.now() - entry.second.used > kListStays; });
}

// ---- The leader ----

IdCheck::IdCheck(Context& context, const WholeVersion& step, Done done) : context_(context), done_(std::move(done)) {
  for (const FoundSlice& slice : step.slices) {
    const auto burden = [&](ServerId server) { return holders_.contains(server) ? holders_.at(server).unsent : 0; };
    Holder& holder = holders_[*std::ranges::min_element(slice.holders, {}, burden)];
    *holder.request.mutable_version() = to_wire(step.version);
    holder.request.add_slices(slice.id);
    holder.unsent += slice.count;
  }
  ask_for_pages();
}

void IdCheck::ask_for_pages() {
  const uint64_t page = std::max(kMinIdsInAPage, kIdsInARound / std::max<size_t>(holders_.size(), 1));
  const net::CallOptions options{
      .lane = Lane::background, .timeout = kLongestWaitForAPage, .max_silence = 2 * context_.suspicion_timeout};
  for (auto& entry : holders_) {
    Holder& holder = entry.second;
    if (holder.unsent == 0 || holder.ids.size() >= page) continue;
    holder.request.set_count(std::min(page, holder.unsent));
    ++awaited_;
    holder.call = context_.net.rpc.call(entry.first, pb::METHOD_IDS, share(holder.request.SerializeAsString()), options,
                                        [this, &holder](const net::CallResult& result) { take(holder, result); });
  }
  if (awaited_ == 0) finish(std::nullopt);
}

void IdCheck::take(Holder& holder, const net::CallResult& result) {
  pb::IdPage page;
  if (result.error == net::kUnknownMethod) {
    holder.unsent = 0;  // It runs release 0.6, and a pool must take files while it is being upgraded.
  } else if (result.status != net::CallResult::Status::ok || !page.ParseFromString(*result.body) ||
             std::cmp_not_equal(page.rises_size(), holder.request.count())) {
    return finish(
        Setback{Setback::Kind::passing, "a server has not listed the IDs of the first step: " + result.error});
  }
  uint64_t id = 0;
  for (const uint64_t rise : page.rises()) holder.ids.push_back(id += rise);
  holder.unsent -= page.rises_size();
  holder.request.set_offset(holder.request.offset() + page.rises_size());
  if (--awaited_ == 0) compare();
}

// No ID below `horizon` is still to come. One that equals it may be, so it stays for the next round.
void IdCheck::compare() {
  uint64_t horizon = UINT64_MAX;
  for (const auto& [server, holder] : holders_) {
    if (holder.unsent > 0) horizon = std::min(horizon, holder.ids.back());
  }
  std::vector<uint64_t> ids;
  for (auto& [server, holder] : holders_) {
    std::ranges::copy_if(holder.ids, std::back_inserter(ids), [&](uint64_t id) { return id <= horizon; });
    std::erase_if(holder.ids, [&](uint64_t id) { return id < horizon; });
  }
  std::ranges::sort(ids);
  const auto twice = std::ranges::adjacent_find(ids);
  if (twice == ids.end()) return ask_for_pages();
  finish(Setback{Setback::Kind::final, fmt::format("duplicate particle ID {}: IDs must be unique", *twice)});
}

void IdCheck::finish(std::optional<Setback> setback) {
  if (!done_) return;
  context_.clock.after(
      {}, lifetime_.guard([done = std::exchange(done_, {}), setback = std::move(setback)] { done(setback); }));
}

}  // namespace driftwell

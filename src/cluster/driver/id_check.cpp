#include "cluster/driver/id_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kIdsInARound = 1 << 20;
constexpr uint64_t kMinIdsInAPage = 256;
constexpr Duration kLongestWaitForAPage = 10min;  // The first needs all of the holder's slices.
constexpr Duration kListStays = kLongestWaitForAPage;

Bytes name_of_list(pb::IdRequest request) {
  request.clear_offset();
  request.clear_count();
  request.clear_skip();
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
  const uint64_t size = list.ids.size(), stride = std::min(request.skip(), size) + 1;
  pb::IdPage page;
  uint64_t at = request.offset();
  for (uint64_t last = 0, left = std::min(request.count(), kIdsInARound); left > 0 && at < size; --left, at += stride)
    page.add_rises(list.ids[at] - std::exchange(last, list.ids[at]));
  responder.respond(share(page.SerializeAsString()));
  if (at >= size && request.skip() == 0) lists_.erase(request.version().run());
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
  std::erase_if(holders_, [](const auto& entry) { return entry.second.unsent == 0; });
  if (holders_.empty()) finish(std::nullopt);
  page_ = std::max(kMinIdsInAPage, kIdsInARound / (2 * holders_.size() + 1));
  for (auto& [server, holder] : holders_) {
    pb::IdRequest request = holder.request;
    request.set_skip(page_ - 1);
    request.set_count((holder.unsent + page_ - 1) / page_);
    ask(server, request, [&starts = holder.page_starts](const Ids& ids) { starts.assign(ids.begin(), ids.end()); });
  }
}

void IdCheck::ask(ServerId server, const pb::IdRequest& request, std::function<void(const Ids&)> take) {
  const net::CallOptions options{
      .lane = Lane::background, .timeout = kLongestWaitForAPage, .max_silence = 2 * context_.suspicion_timeout};
  const auto read = [this, server, count = request.count(), take = std::move(take)](const net::CallResult& result) {
    pb::IdPage page;
    if (result.status != net::CallResult::Status::ok || !page.ParseFromString(*result.body) ||
        std::cmp_not_equal(page.rises_size(), count)) {
      return finish(
          Setback{Setback::Kind::passing, "a server has not listed the IDs of the first step: " + result.error});
    }
    Ids ids(page.rises_size());
    std::partial_sum(page.rises().begin(), page.rises().end(), ids.begin());
    take(ids);
    if (--awaited_ == 0) compare();
  };
  ++awaited_;
  holders_.at(server).call =
      context_.net.rpc.call(server, pb::METHOD_IDS, share(request.SerializeAsString()), options, read);
}

// Asks for those that begin with the lowest IDs.
void IdCheck::ask_for_pages() {
  std::set<std::pair<uint64_t, ServerId>> next;
  for (const auto& [server, holder] : holders_) {
    if (!holder.page_starts.empty()) next.emplace(holder.page_starts.front(), server);
  }
  if (next.empty()) return finish(std::nullopt);
  fetched_->erase(fetched_->begin(), std::ranges::lower_bound(*fetched_, next.begin()->first));

  std::map<ServerId, uint64_t> pages;
  for (uint64_t taken = 0; taken < kIdsInARound / page_ && !next.empty(); ++taken) {
    const ServerId server = next.extract(next.begin()).value().second;
    std::deque<uint64_t>& starts = holders_.at(server).page_starts;
    ++pages[server];
    starts.pop_front();
    if (!starts.empty()) next.emplace(starts.front(), server);
  }
  for (const auto& [server, count] : pages) {
    Holder& holder = holders_.at(server);
    holder.request.set_count(std::min(count * page_, holder.unsent));
    ask(server, holder.request, [this](const Ids& ids) { fetched_->insert(fetched_->end(), ids.begin(), ids.end()); });
    holder.unsent -= holder.request.count();
    holder.request.set_offset(holder.request.offset() + holder.request.count());
  }
}

void IdCheck::compare() {
  const auto sorted = lifetime_.guard([this](const std::exception_ptr&) {
    const auto twice = std::ranges::adjacent_find(*fetched_);
    if (twice == fetched_->end()) return ask_for_pages();
    finish(Setback{Setback::Kind::final, fmt::format("duplicate particle ID {}: IDs must be unique", *twice)});
  });
  context_.attempt(
      Queue::preparing, [ids = fetched_] { std::ranges::sort(*ids); }, sorted);
}

void IdCheck::finish(std::optional<Setback> setback) {
  if (!done_) return;
  context_.clock.after(
      {}, lifetime_.guard([done = std::exchange(done_, {}), setback = std::move(setback)] { done(setback); }));
}

}  // namespace driftwell

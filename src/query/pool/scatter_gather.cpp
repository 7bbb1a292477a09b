#include "query/pool/scatter_gather.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "query/holder/sums.h"
#include "query/http.h"
#include "query/pool/paths.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using Failure = pb::PartialResult::Failure;
using Shares = std::vector<pb::Share>;

constexpr size_t kMaxAskedDirectly = 32;  // The relay tree's own fan-out.
constexpr Duration kLongestSubQuery = std::chrono::hours(1);
constexpr uint32_t kMaxHops =
    16;  // Servers may go by different plans for a moment, and so pass a sub-query in a circle.
constexpr std::chrono::milliseconds kTimeToReturn(150);  // Each hop's deadline comes this much before its caller's.

// Appends without copying the large parts.
void absorb(pb::PartialResult& all, pb::PartialResult part) {
  for (auto& picked : *part.mutable_picked()) all.mutable_picked()->Add(std::move(picked));
  for (auto& sums : *part.mutable_sums()) all.mutable_sums()->Add(std::move(sums));
  for (auto& holdings : *part.mutable_holdings()) all.mutable_holdings()->Add(std::move(holdings));
  part.clear_picked();
  part.clear_sums();
  part.clear_holdings();
  all.MergeFrom(part);
}

void fold_sums(pb::PartialResult& partial_result) {
  if (partial_result.sums_size() < 2) return;
  Sums total;
  for (const Bytes& encoded : partial_result.sums()) total.add(encoded);
  partial_result.clear_sums();
  partial_result.add_sums(total.encode());
}

}  // namespace

class ScatterGather::Round {
 public:
  Round(ScatterGather& owner, const pb::SubQuery& sub_query)
      : owner_(owner),
        sub_query_(sub_query),
        task_(sub_query.task()),
        view_(owner.watch_.view()),
        deadline_(owner.watch_.now() + Duration(std::min<uint64_t>(sub_query.timeout_us(), kLongestSubQuery.count()))),
        calls_(owner.peers_, sub_query.timeout(), deadline_),
        paths_(owner.peers_, view_) {}

  pb::PartialResult run() {
    dispatch({sub_query_.shares().begin(), sub_query_.shares().end()});
    while (const auto outcome = calls_.next()) settle(*outcome);

    if (sub_query_.hops() > 0) fold_sums(partial_result_);
    owner_.budget_.charge(task_.user());
    return std::move(partial_result_);
  }

 private:
  struct Leg {
    ServerId via = 0;
    Shares shares;
  };

  // A wide query costs every server, so it first climbs to the top of the tree, which lets it in or refuses it for all.
  void dispatch(Shares shares) {
    if (sub_query_.hops() > kMaxHops) return fail(shares, Failure::UNABLE);
    const bool refusable = task_.urgency() == pb::QueryTask::SMALL || task_.urgency() == pb::QueryTask::LARGE;
    const bool wide = shares.size() > kMaxAskedDirectly;
    if (wide && refusable && (task_.has_pick() || task_.has_binning())) {
      if (const ServerId above = paths_.upward(); above != 0) return send({{above, std::move(shares)}});
      if (!admit(shares)) return;
    }
    std::map<ServerId, Shares> legs;
    for (pb::Share& share : shares) legs[next_hop(share.server(), wide)].push_back(std::move(share));
    if (const auto lost = legs.extract(0)) fail(lost.mapped(), Failure::UNABLE);
    const auto own = legs.extract(view_->self);
    send(std::move(legs));
    if (own) std::for_each(own.mapped().begin(), own.mapped().end(), [&](const pb::Share& share) { work_on(share); });
  }

  ServerId next_hop(ServerId to, bool wide) {
    if (wide) return paths_.toward(to);
    if (is_close_knit(*view_)) return to;
    return task_.urgency() == pb::QueryTask::BULK && sub_query_.hops() == 0 ? paths_.for_bulk(to) : paths_.toward(to);
  }

  bool admit(const Shares& shares) {
    try {
      owner_.budget_.take_turn(task_.user(), task_.urgency(), deadline_, [] {});
      task_.set_urgency(pb::QueryTask::ADMITTED);
      return true;
    } catch (const HttpError&) {
      fail(shares, Failure::BUSY);
      return false;
    }
  }

  void send(std::map<ServerId, Shares> legs) {
    pb::PeerRequest request;
    pb::SubQuery& sub_query = *request.mutable_sub_query();
    *sub_query.mutable_task() = task_;
    sub_query.set_timeout(sub_query_.timeout());
    sub_query.set_hops(sub_query_.hops() + 1);
    sub_query.set_timeout_us(std::max(Duration(0), deadline_ - owner_.watch_.now() - kTimeToReturn).count());
    for (auto& [via, carried] : legs) {
      sub_query.mutable_shares()->Assign(carried.begin(), carried.end());
      legs_[calls_.start(via, request.SerializeAsString())] = {via, std::move(carried)};
    }
  }

  void work_on(const pb::Share& share) {
    try {
      absorb(partial_result_, owner_.worker_(task_, share, deadline_));
    } catch (const HttpError& error) {
      fail(share, error.status == 429 ? Failure::BUSY : Failure::UNABLE);
    } catch (const std::exception& error) {
      spdlog::info("cannot serve a query of step {}: {}", task_.version().step(), error.what());
      fail(share, Failure::UNABLE);
    }
  }

  void settle(const Peers::Calls::Outcome& outcome) {
    Leg leg = std::move(legs_.extract(outcome.id).mapped());
    if (outcome.reply) return absorb(partial_result_, parse<pb::PartialResult>(*outcome.reply));
    paths_.avoid(leg.via);
    Shares stranded;
    for (pb::Share& share : leg.shares) {
      if (outcome.silent && share.server() != leg.via) {
        stranded.push_back(std::move(share));
      } else {
        fail(share, outcome.silent ? Failure::SILENT : Failure::BUSY);
      }
    }
    dispatch(std::move(stranded));
  }

  void fail(const pb::Share& share, Failure::Cause cause) {
    Failure& failure = *partial_result_.add_failures();
    *failure.mutable_share() = share;
    failure.set_cause(cause);
  }

  void fail(const Shares& shares, Failure::Cause cause) {
    for (const pb::Share& share : shares) fail(share, cause);
  }

  ScatterGather& owner_;
  const pb::SubQuery& sub_query_;
  pb::QueryTask task_;
  const ViewPtr view_;
  const Instant deadline_;
  Peers::Calls calls_;
  std::map<uint64_t, Leg> legs_;
  Paths paths_;
  pb::PartialResult partial_result_;
};

ScatterGather::ScatterGather(const ViewWatch& watch, Peers& peers, Budget& budget, Worker worker)
    : watch_(watch), peers_(peers), budget_(budget), worker_(std::move(worker)) {}

pb::PartialResult ScatterGather::gather(const pb::SubQuery& sub_query) {
  pb::PartialResult partial_result = Round(*this, sub_query).run();
  for (const Failure& failure : partial_result.failures()) {
    if (failure.cause() == Failure::SILENT) peers_.suspect(failure.share().server());
  }
  return partial_result;
}

}  // namespace driftwell

#include "query/engine/view_check.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "cluster/consensus/quorum.h"
#include "query/params.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace query_params;

// It leaves out what every epoch or pin changes. An old view of the holds does no harm: a step that has been deleted
// cannot be read, and PoolView::available_for allows for all that the leader may have decided since it was heard.
uint64_t catalog_checksum(const pb::ClusterConfig& config) {
  pb::ClusterConfig catalog;
  *catalog.mutable_runs() = config.runs();
  *catalog.mutable_notes() = config.notes();
  *catalog.mutable_members() = config.members();
  for (pb::MemberEntry& member : *catalog.mutable_members()) member.clear_taken_in_epoch();
  Bytes bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);
    catalog.SerializeToCodedStream(&coded);
  }
  return checksum(bytes);
}

// Of where each run's history ends: in `ends` if that lists the run, and otherwise in the view.
uint64_t steps_checksum(const pb::ClusterConfig& config, const PoolView& view, const std::map<RunId, Step>& ends) {
  ByteWriter all;
  for (const pb::Run& run : config.runs()) {
    const auto listed = ends.find(run.id());
    all.put((listed != ends.end() ? listed->second : history_of(view.histories, run.id()).end()).value);
  }
  return checksum(all.take());
}

Currency currency_of(const pb::ClusterConfig& config, const pb::ViewVotes& votes) {
  if (is_majority(config, {votes.same_steps().begin(), votes.same_steps().end()})) return Currency::steps;
  if (is_majority(config, {votes.same_catalog().begin(), votes.same_catalog().end()})) return Currency::catalog;
  return Currency::unknown;
}

}  // namespace

ViewCheck::ViewCheck(net::Endpoint& net, const ViewPtr& view) : net_(net), view_(view) {
  net_.tree.serve(pb::METHOD_CHECK_VIEW,
                  appending_service([this](const net::TreeTask& task, const net::Responder& responder) {
                    responder.respond(share(vote(parse<pb::ViewSummary>(*task.question)).SerializeAsString()));
                  }));
}

void ViewCheck::check(QueryCallback<Currency> done) {
  if (!view_->caught_up) return done(Currency::unknown);
  if (!last_poll_ || net_.overlay.clock().now() - last_poll_->began > kViewCheckIsSharedFor) begin_poll();
  if (last_poll_->result) return done(*last_poll_->result);
  last_poll_->waiting.push_back(std::move(done));
}

void ViewCheck::begin_poll() {
  const auto poll = last_poll_ = std::make_shared<Poll>(Poll{.began = net_.overlay.clock().now()});
  const auto take_votes = [this, poll, config = view_->config](const Bytes& answer, std::span<const ServerId>) {
    if (poll->result || !poll->votes.MergeFromString(answer)) return;
    // A majority for the steps may yet come, but that would often take until a dead server is given up.
    if (const Currency currency = currency_of(*config, poll->votes); currency != Currency::unknown)
      close(*poll, currency);
  };
  pb::ViewSummary summary;
  summary.set_catalog(checksum_of(view_->config));
  summary.set_steps(steps_checksum(*view_->config, *view_, {}));
  const net::TreeOptions options{.call = {.lane = Lane::query, .timeout = kLeaderIsHeardWithin},
                                 .wait_for_suspects = false,
                                 .on_answer = take_votes,
                                 .partial_after = kRelayPatience};
  net_.tree
      .run(pb::METHOD_CHECK_VIEW, summary.SerializeAsString(), targets_of(*view_, Audience::working), options,
           [this, poll](const net::TreeResult&) { close(*poll, Currency::unknown); })
      .detach();
}

void ViewCheck::close(Poll& poll, Currency result) {
  if (poll.result) return;
  // This process may have hung while the votes waited for it.
  poll.result = net_.overlay.clock().now() - poll.began <= kLeaderIsHeardWithin ? result : Currency::unknown;
  for (const QueryCallback<Currency>& done : std::exchange(poll.waiting, {})) done(*poll.result);
}

pb::ViewVotes ViewCheck::vote(const pb::ViewSummary& asked) {
  pb::ViewVotes votes;
  if (!view_->caught_up || !view_->logged_config || checksum_of(view_->logged_config) != asked.catalog()) return votes;
  votes.add_same_catalog(view_->self);
  if (steps_checksum(*view_->logged_config, *view_, view_->logged_ends) == asked.steps())
    votes.add_same_steps(view_->self);
  return votes;
}

uint64_t ViewCheck::checksum_of(const std::shared_ptr<const pb::ClusterConfig>& config) {
  if (summed_config_.lock() != config) config_checksum_ = catalog_checksum(*config);
  summed_config_ = config;
  return config_checksum_;
}

}  // namespace driftwell

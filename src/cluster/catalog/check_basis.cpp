#include "cluster/catalog/check_basis.h"

#include <algorithm>

#include "cluster/catalog/submitters.h"

namespace driftwell {
namespace {

using Request = pb::Command::SignedRequest;

bool has_order(const pb::ClusterConfig& config, const Request& request) {
  const auto is_it = [&](const Request& known) { return known.authorization() == request.authorization(); };
  const auto is_in_entry = [&](const auto& entry) { return is_it(entry.second); };
  const auto is_in_run = [&](const pb::Run& run) {
    return is_it(run.submission()) || is_it(run.state_order()) || is_it(run.last_step_order());
  };
  return std::ranges::any_of(config.runs(), is_in_run) ||
         std::any_of(config.deletions().begin(), config.deletions().end(), is_in_entry) ||
         std::any_of(config.removals().begin(), config.removals().end(), is_in_entry);
}

}  // namespace

CheckBasis::CheckBasis(const pb::ClusterConfig& committed_config, Signatures& verifier)
    : committed(committed_config),
      signatures(verifier),
      records(records_in(committed, signatures)),
      allows_unsigned(committed.members().empty() ? signatures.has_unsigned_past() : !committed.is_checked()) {}

Order CheckBasis::read_order(const Request& request) const {
  Order order = signatures.read_order(request);
  if (!order.signer) return order;
  const pb::AccessRecord* record = find_in(records, std::pair(pb::AccessRecord::TOKEN, order.signer->name()));
  const bool is_revoked = record && record->serial() > order.signer->serial();
  require(!is_revoked || has_order(committed, request), "the key of the operator {} has been revoked",
          order.signer->name());
  return order;
}

pb::Command CheckBasis::read_order_about(const pb::Run* run, const Request& request) const {
  Order order = read_order(request);
  require(!run || may_change(order.submitter(), *run), "a submitter has changed another's run");
  return std::move(order.command);
}

int64_t CheckBasis::serial_of(const Request& request) const {
  return request.authorization().empty() ? INT64_MIN : signatures.read_order(request).serial;
}

}  // namespace driftwell

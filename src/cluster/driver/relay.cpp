#include "cluster/driver/relay.h"

#include <algorithm>

#include "run/reports.h"

namespace driftwell {
namespace {

constexpr size_t kMaxOpenTopics = 1024;

}  // namespace

void Relay::receive(ServerId from, pb::Report report) {
  if (gathering_.size() >= kMaxOpenTopics || report.kind_case() == pb::Report::KIND_NOT_SET) {
    throw DataError("a stray report");
  }
  if (report.take() != epoch_context_.take) return;  // A tally sums one take only.
  const Topic topic{Step{report.step()}, report.kind_case(), report.acked().number()};
  gathering_[topic][from] = std::move(report);
  try_to_merge(topic);
}

void Relay::plan_arrived(Step step) {
  std::vector<Topic> topics;
  for (const auto& entry : gathering_) {
    if (std::get<Step>(entry.first) == step) topics.push_back(entry.first);
  }
  for (const Topic& topic : topics) try_to_merge(topic);
}

void Relay::try_to_merge(const Topic& topic) {
  const SharedLayout layout = epoch_context_.layout(std::get<Step>(topic));
  const auto gathered = gathering_.find(topic);
  if (!layout || gathered == gathering_.end()) return;
  const std::vector<ServerId>& senders = layout->senders(std::get<pb::Report::KindCase>(topic));
  if (gathered->second.size() < senders.size()) return;

  std::map<ServerId, pb::Report> reports = std::move(gathering_.extract(gathered).mapped());
  const auto same = [](ServerId sender, const auto& report) { return sender == report.first; };
  if (!std::equal(senders.begin(), senders.end(), reports.begin(), reports.end(), same)) {
    throw DataError("a report came from the wrong server");
  }
  pb::Report merged = std::move(reports.extract(reports.begin()).mapped());
  for (auto& report : reports) merge_report(merged, std::move(report.second));
  if (layout->parent == 0) return top_(std::move(merged));

  pb::Message message = epoch_context_.message();
  *message.mutable_report() = std::move(merged);
  epoch_context_.links.send(layout->parent, Lane::step, message);
}

}  // namespace driftwell

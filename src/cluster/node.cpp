#include "cluster/node.h"

#include "cluster/log_rules.h"
#include "cluster/member.h"

namespace driftwell {

Node::Node(Environment environment, NodeOptions options)
    : member_(std::make_unique<Member>(environment, std::move(options))) {}

Node::~Node() = default;

std::shared_ptr<const PoolView> Node::view() const { return member_->view(); }

void Node::command(pb::Command command, std::function<void(pb::Reply)> done) {
  member_->command(std::move(command), std::move(done));
}

void Node::fetch_histories_anew() { member_->fetch_histories_anew(); }

std::optional<int64_t> Node::median_date() const { return member_->median_date(); }

std::optional<int64_t> Node::date_reached() const { return member_->date_reached(); }

int64_t Node::date_for_deadlines() const { return member_->date_for_deadlines(); }

void Node::copy_slice(SliceId slice, const Version& version, std::function<void(SliceCopy)> done) {
  member_->copy_slice(slice, version, std::move(done));
}

std::optional<MetadataRecord> read_metadata_record(Disk& disk) {
  const MetadataLog::State state = MetadataLog::read_state(disk, log_rules());
  if (state.config->members().empty()) return std::nullopt;
  return MetadataRecord{state.promised, *state.config, state.histories, state.incomplete};
}

void write_metadata_record(Disk& disk, const MetadataRecord& metadata_record) {
  const Epoch promised = std::max(metadata_record.promised, Epoch{metadata_record.config.epoch()});
  MetadataLog::write_state(
      disk, {promised, std::make_shared<const pb::ClusterConfig>(metadata_record.config), metadata_record.histories});
}

}  // namespace driftwell

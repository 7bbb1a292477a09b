#include "cluster/consensus/run_blocks.h"

#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/field_mask_util.h>

#include "base/bytes.h"

namespace driftwell {
namespace {

constexpr int kRunsOfABlock = 16;  // It is part of the journal's format.

struct Block {
  uint64_t checksum;
  RunEntries runs;
};

// The deleter of a SharedConfig, which only borrows the runs of its blocks.
struct Lender {
  std::map<int, std::shared_ptr<Block>> blocks;  // By the place of the first run.
  std::shared_ptr<RunEntries> others = std::make_shared<RunEntries>();

  void operator()(pb::ClusterConfig* config) const {
    config->mutable_runs()->UnsafeArenaExtractSubrange(0, config->runs_size(), nullptr);
    delete config;
  }
};

// Returns `first` if that run is in no block, as replays and the newest runs are not.
int end_of_block(const RunEntries& runs, int first, uint64_t runs_submitted) {
  const uint64_t block = runs[first].number() / kRunsOfABlock;
  if (block >= runs_submitted / kRunsOfABlock) return first;
  const auto is_in_it = [&](const pb::Run& run) { return run.number() != 0 && run.number() / kRunsOfABlock == block; };
  int end = first;
  while (end < std::min(runs.size(), first + kRunsOfABlock) && is_in_it(runs[end])) ++end;
  return end;
}

uint64_t checksum_of(const RunEntries& runs, int first, int end) {
  Bytes bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);
    for (int i = first; i < end; ++i) runs[i].SerializeToCodedStream(&coded);
  }
  return checksum(bytes);
}

// `block_at` gives the end and the checksum of the block that begins at a place.
template <class BlockAt>
pb::ClusterConfig abridge(const pb::ClusterConfig& config, const std::set<uint64_t>& known_blocks, BlockAt block_at) {
  using google::protobuf::util::FieldMaskUtil;
  if (known_blocks.empty()) return config;
  google::protobuf::FieldMask fields = FieldMaskUtil::GetFieldMaskForAllFields<pb::ClusterConfig>();
  fields.mutable_paths()->erase(std::ranges::find(fields.paths(), "runs"));
  pb::ClusterConfig result;
  FieldMaskUtil::MergeMessageTo(config, fields, {}, &result);
  result.GetReflection()->MutableUnknownFields(&result)->MergeFrom(config.GetReflection()->GetUnknownFields(config));
  for (int place = 0; place < config.runs_size();) {
    const auto [end, sum] = block_at(place);
    if (end == place || !known_blocks.contains(sum)) {
      for (const int until = std::max(end, place + 1); place < until; ++place) *result.add_runs() = config.runs(place);
      continue;
    }
    pb::Run& entry = *result.add_runs();
    entry.set_id(config.runs(std::exchange(place, end)).id());
    entry.set_block(sum);
  }
  return result;
}

const std::map<int, std::shared_ptr<Block>>& blocks_by_place(const SharedConfig& config) {
  static const Lender kNone;
  const Lender* lender = std::get_deleter<Lender>(config);
  return (lender ? *lender : kNone).blocks;
}

}  // namespace

std::set<uint64_t> blocks_of(const SharedConfig& config) {
  std::set<uint64_t> checksums;
  for (const auto& entry : blocks_by_place(config)) checksums.insert(entry.second->checksum);
  return checksums;
}

std::map<uint64_t, const RunEntries*> runs_by_block(const SharedConfig& config) {
  std::map<uint64_t, const RunEntries*> runs;
  for (const auto& entry : blocks_by_place(config)) runs[entry.second->checksum] = &entry.second->runs;
  return runs;
}

pb::ClusterConfig abridged(const SharedConfig& config, const std::set<uint64_t>& known_blocks) {
  return abridge(*config, known_blocks, [&blocks = blocks_by_place(config)](int place) -> std::pair<int, uint64_t> {
    if (!blocks.contains(place)) return {place, 0};
    return {place + blocks.at(place)->runs.size(), blocks.at(place)->checksum};
  });
}

pb::ClusterConfig abridged(const pb::ClusterConfig& config, const std::set<uint64_t>& known_blocks) {
  return abridge(config, known_blocks, [&](int place) {
    const int end = end_of_block(config.runs(), place, config.runs_submitted());
    return std::pair(end, checksum_of(config.runs(), place, end));
  });
}

SharedConfig unabridged(pb::ClusterConfig config, const SharedConfig& known, MatchBlocks match) {
  const bool by_checksum = match == MatchBlocks::by_checksum;
  std::map<uint64_t, std::shared_ptr<Block>> unused;
  for (const auto& [place, block] : blocks_by_place(known))
    unused[by_checksum ? block->checksum : block->runs[0].id()] = block;

  Lender lender;
  RunEntries& given = *lender.others = std::move(*config.mutable_runs());
  config.clear_runs();
  std::vector<pb::Run*> runs;
  for (int place = 0; place < given.size();) {
    const int end = end_of_block(given, place, config.runs_submitted());
    std::shared_ptr<Block> block;
    if (given[place].has_block()) {
      block = std::move(unused[by_checksum ? given[place].block() : given[place].id()]);
      if (!block) throw DataError("a cluster configuration refers to runs that are not known here");
      ++place;
    } else if (end > place) {
      block = std::make_shared<Block>(Block{checksum_of(given, place, end)});
      while (place < end) block->runs.Add()->Swap(&given[place++]);
    } else {
      runs.push_back(&given[place++]);
      continue;
    }
    lender.blocks[static_cast<int>(runs.size())] = block;
    for (pb::Run& run : block->runs) runs.push_back(&run);
  }
  const std::shared_ptr<pb::ClusterConfig> whole(new pb::ClusterConfig(std::move(config)), std::move(lender));
  for (pb::Run* run : runs) whole->mutable_runs()->UnsafeArenaAddAllocated(run);
  return whole;
}

}  // namespace driftwell

#include "query/digests/run_record.h"

#include <google/protobuf/util/json_util.h>

#include <set>

#include "query/alerts.h"
#include "query/digests/digest_log.h"
#include "query/records.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr uint64_t kUsualDigests = 10'000;  // About 450 kB.
constexpr uint64_t kMaxDigests = 200'000;
constexpr uint64_t kBytesPerDigest = 48;

Json physics_json(const pb::Physics& physics) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string text;
  DW_CHECK(google::protobuf::util::MessageToJsonString(physics, &text, options).ok());
  return Json::parse(text);
}

// The runs that computed this run's steps, the oldest first. An ancestor is left out if none of its steps is shared.
std::vector<const pb::Run*> stretches_of(const pb::ClusterConfig& config, const pb::Run& run) {
  std::vector<const pb::Run*> stretches;
  for (const pb::Run* next : lineage_of(config, run)) {
    while (!stretches.empty() && stretches.back()->first_step() > next->first_step()) stretches.pop_back();
    stretches.push_back(next);
  }
  return stretches;
}

Json stretch_json(const pb::Run& run) {
  Json json{{"run", run.name()},
            {"first_step", run.first_step()},
            {"time", time_of(run, {run.first_step()})},
            {"model", run.model().empty() ? Json() : Json(run.model())},
            {"physics", physics_json(run.physics())}};
  if (run.has_parent_tally()) json["digest_on_old_grid"] = from_wire(run.parent_tally()).state.hex();
  return json;
}

void add_digests(const pb::Run& run, Step first, Step end, const RecordSteps& steps, const DigestSource& source,
                 std::string& list) {
  const uint64_t every = steps.every.value_or(1);
  const uint64_t chunk_size = every < kMaxDigestsAtOnce ? kMaxDigestsAtOnce : 1;
  // No chunk is read that has no listed step, so the work does not grow with the run's length.
  const auto next_listed = [&](uint64_t step) {
    const uint64_t gap = (every - step % every) % every;
    return step > steps.to || gap <= steps.to - step ? Step{step + std::min(gap, end.value)} : Step{steps.to};
  };
  for (Step chunk = first; chunk < end; chunk = next_listed(chunk.value + chunk_size)) {
    const Digests digests = source(run.id(), chunk, std::min<uint64_t>(end.value - chunk.value, chunk_size));
    for (size_t i = 0; i < digests.size(); ++i) {
      const uint64_t step = chunk.value + i;
      const bool is_an_end = step == steps.from || step == steps.to || step == run.first_step();
      if (!is_an_end && step % every != 0) continue;
      const std::optional<Digest>& digest = digests[i];
      if (list.back() != '[') list += ',';
      list += digest ? fmt::format(R"([{},"{}"])", step, digest->hex()) : fmt::format("[{},null]", step);
    }
  }
}

}  // namespace

std::string encode_record(const pb::ClusterConfig& config, const Histories& histories, const pb::Run& run,
                          RecordSteps steps, const DigestSource& source,
                          const std::function<void(uint64_t bytes)>& reserve) {
  const History& history = history_of(histories, run.id());
  std::vector<const pb::Run*> stretches = stretches_of(config, run);
  // A branch that has yet to commit its first step has only the earlier ones.
  while (history.empty() && !stretches.empty() && stretches.back()->first_step() >= run.first_step())
    stretches.pop_back();
  if (stretches.empty()) throw InputError("the run has committed no step yet");
  const uint64_t newest = history.empty() ? run.first_step() - 1 : history.newest().step();
  steps.from = std::max(steps.from, stretches.front()->first_step());
  steps.to = std::min(steps.to, newest);
  if (steps.from > steps.to) throw InputError("no step of that range is committed; the newest is {}", newest);
  uint64_t every = steps.every.value_or(1);
  while (!steps.every && (steps.to - steps.from) / every > kUsualDigests) every *= 10;
  if ((steps.to - steps.from) / every > kMaxDigests) {
    throw InputError("a record lists at most {} digests: choose a shorter range, or a larger `every`", kMaxDigests);
  }
  steps.every = every;
  const uint64_t bytes_of_digests = (steps.to - steps.from) / every * kBytesPerDigest;
  if (reserve) reserve(bytes_of_digests);

  std::set<std::string> software;
  for (const pb::MemberEntry& member : config.members()) software.insert(member.server().software());
  const Units units = units_of(*stretches.back());
  const Json described = run_json(config, histories, run);
  Json record{{"format", kRecordFormat},
              {"name", run.name()},
              {"id", run_id_text(run.id())},
              {"software", software},
              {"n", (history.empty() ? run.initial() : history.newest().tally()).count()},
              {"units", units_json(units)},
              {"stretches", Json::array()},
              {"digests", Json::array()}};
  for (const char* field : kDoubtFields) {
    if (!described[field].is_null()) record[field] = described[field];
  }
  if (const auto warnings = accuracy_warnings(config, run, history, {}); !warnings.empty()) {
    record["accuracy_warnings"] = warnings;
  }
  for (size_t i = 0; i < stretches.size(); ++i) {
    record["stretches"].push_back(stretch_json(*stretches[i]));
    if (units_of(*stretches[i]) != units) record["stretches"].back()["units"] = units_json(units_of(*stretches[i]));
  }

  // The digests go straight into the text, since a tree of them would take several times as much memory.
  constexpr std::string_view kOpening = R"("digests":[)";
  const std::string rest = json_text(record) + '\n';
  const size_t place = rest.find(kOpening) + kOpening.size();
  std::string text = rest.substr(0, place);
  text.reserve(rest.size() + bytes_of_digests);
  for (size_t i = 0; i < stretches.size(); ++i) {
    const uint64_t end = i + 1 < stretches.size() ? stretches[i + 1]->first_step() : newest + 1;
    add_digests(*stretches[i], {std::max(steps.from, stretches[i]->first_step())}, {std::min(end, steps.to + 1)}, steps,
                source, text);
  }
  text.append(rest, place);
  return text;
}

}  // namespace driftwell

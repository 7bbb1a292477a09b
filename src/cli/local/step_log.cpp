#include "cli/local/step_log.h"

#include <spdlog/spdlog.h>

#include "cluster/catalog/runs.h"
#include "query/records.h"

namespace driftwell {
namespace {

constexpr int64_t kTailBytes = 1 << 16;  // Over a hundred lines.

struct LastLine {
  std::optional<Step> step;
  uint64_t end = 0;  // Of the last line that is whole.
};

LastLine find_last_line(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::ate);
  if (!in) return {};
  LastLine last{.end = static_cast<uint64_t>(std::max<int64_t>(0, static_cast<int64_t>(in.tellg()) - kTailBytes))};
  in.seekg(static_cast<std::streamoff>(last.end));
  for (std::string line; std::getline(in, line) && !in.eof();) {
    last.end += line.size() + 1;
    const auto json = Json::parse(line, nullptr, false);
    if (json.contains("step") && json["step"].is_number_unsigned()) last.step = Step{json["step"].get<uint64_t>()};
  }
  return last;
}

}  // namespace

std::filesystem::path step_log_file(const RunFolder& folder, const pb::ClusterConfig& config, RunId run) {
  const pb::Run* found = find_run(config, run);
  const bool is_first = found && found->number() <= 1;
  return is_first ? folder.steps_file() : folder.root() / fmt::format("steps-{}.jsonl", run_id_text(run));
}

std::optional<Step> last_logged_step(const std::filesystem::path& file) { return find_last_line(file).step; }

StepLog::StepLog(const std::filesystem::path& file) {
  const LastLine last = find_last_line(file);
  last_ = last.step;
  if (std::filesystem::exists(file)) std::filesystem::resize_file(file, last.end);
  out_.open(file, std::ios::app);
  if (!out_) throw DiskError("cannot write {}", file.string());
}

void StepLog::append(const pb::Run& run, const pb::Commit& commit) {
  const Step step{commit.step()};
  if (!out_ || (last_ && step <= *last_)) return;
  last_ = step;
  Json line = commit_json(run, commit);
  line.erase("costs");  // They would be most of a file that grows for weeks.
  out_ << line.dump() << '\n' << std::flush;
  if (!out_) spdlog::warn("steps.jsonl cannot be written, and ends before step {}", commit.step());
}

}  // namespace driftwell

#include "cli/local/step_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/catalog/runs.h"
#include "cluster/catalog/standing.h"
#include "formats/destination.h"
#include "query/records.h"

namespace driftwell {
namespace {

constexpr int64_t kTailBytes = 1 << 16;  // Over a hundred lines.

struct LastLine {
  std::optional<Step> step;
  uint64_t end = 0;  // Of the last line that is whole.
};

std::optional<Step> step_in(const std::string& line) {
  const auto json = Json::parse(line, nullptr, false);
  if (!json.contains("step") || !json["step"].is_number_unsigned()) return std::nullopt;
  return Step{json["step"].get<uint64_t>()};
}

LastLine find_last_line(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::ate);
  if (!in) return {};
  LastLine last{.end = static_cast<uint64_t>(std::max<int64_t>(0, static_cast<int64_t>(in.tellg()) - kTailBytes))};
  in.seekg(static_cast<std::streamoff>(last.end));
  for (std::string line; std::getline(in, line) && !in.eof();) {
    last.end += line.size() + 1;
    if (const std::optional<Step> step = step_in(line)) last.step = step;
  }
  return last;
}

pb::Standing standing_at(const pb::RunStandings& standings, Step step) {
  pb::Standing standing;
  for (const pb::RunStandings::Change& change : standings.changes()) {
    if (change.step() <= step.value) standing.set_kind(change.kind());
  }
  return standing;
}

bool have_same_changes(const pb::RunStandings& a, const pb::RunStandings& b) {
  return std::equal(a.changes().begin(), a.changes().end(), b.changes().begin(), b.changes().end(),
                    [](const auto& x, const auto& y) { return x.step() == y.step() && x.kind() == y.kind(); });
}

std::string with_standing(const std::string& line, const pb::RunStandings& standings) {
  if (standings.changes().empty() && line.find("\"standing\"") == std::string::npos) return line;
  const std::optional<Step> step = step_in(line);
  if (!step) return line;
  Json json = Json::parse(line);
  json.erase("standing");
  return marked(std::move(json), standing_at(standings, *step)).dump();
}

bool has_standings(const std::filesystem::path& file, const pb::RunStandings& standings) {
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) {
    if (with_standing(line, standings) != line) return false;
  }
  return true;
}

void rewrite(const std::filesystem::path& file, const pb::RunStandings& standings) {
  write_output(file, [&](std::ostream& out) {
    std::ifstream in(file);
    for (std::string line; std::getline(in, line) && !in.eof();) out << with_standing(line, standings) << '\n';
    if (!in.eof()) throw DiskError("it cannot be read");
  });
}

}  // namespace

std::filesystem::path step_log_file(const RunFolder& folder, const pb::Run& run) {
  return run.number() <= 1 ? folder.steps_file() : folder.root() / fmt::format("steps-{}.jsonl", run_id_text(run.id()));
}

uint64_t last_noted_run(const RunFolder& folder) {
  uint64_t number = 0;
  std::ifstream(folder.last_run_file()) >> number;
  return number;
}

std::optional<Step> last_logged_step(const std::filesystem::path& file) { return find_last_line(file).step; }

void forget_logged_steps(const std::filesystem::path& file, Step end) {
  if (last_logged_step(file) < end) return;
  std::ifstream in(file);
  uint64_t kept_bytes = 0;
  for (std::string line; std::getline(in, line) && step_in(line) < end;) kept_bytes += line.size() + 1;
  std::filesystem::resize_file(file, kept_bytes);
}

StepLog::StepLog(const std::filesystem::path& file, std::optional<pb::RunStandings> standings)
    : file_(file), standings_(std::move(standings)) {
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
  if (standings_) line = marked(std::move(line), standing_at(*standings_, step));
  out_ << line.dump() << '\n' << std::flush;
  if (!out_) spdlog::warn("steps.jsonl cannot be written, and ends before step {}", commit.step());
}

void StepLog::mark(const pb::RunStandings& standings) try {
  if (standings_ && !is_newer(standings, *standings_)) return;
  const bool is_known = standings_ && have_same_changes(standings, *standings_);
  standings_ = standings;
  if (is_known || has_standings(file_, standings)) return;
  rewrite(file_, standings);
  if (out_) out_ = std::ofstream(file_, std::ios::app);
} catch (const Error& error) {
  spdlog::warn("the lines of {} do not show the present standing of their steps: {}", file_.string(), error.what());
}

}  // namespace driftwell

// steps.jsonl: a line for every commit of a run, with its conserved quantities. The pool thins its own history, so
// this is the full record. It also shows when the servers' folders have gone back in time.
#pragma once

#include <filesystem>
#include <fstream>
#include <optional>

#include "base/ids.h"
#include "cli/local/run_folder.h"
#include "proto/pool.pb.h"

namespace driftwell {

// steps.jsonl is the log of the run that the folder was made for. A later run has its ID in the name of its log.
std::filesystem::path step_log_file(const RunFolder& folder, const pb::Run& run);

// The number in RunFolder::last_run_file, or 0.
uint64_t last_noted_run(const RunFolder& folder);

std::optional<Step> last_logged_step(const std::filesystem::path& file);
// For when the loss of the steps from `end` on has been accepted.
void forget_logged_steps(const std::filesystem::path& file, Step end);

class StepLog {
 public:
  // Goes on after the file's last whole line. `standings` are those that its lines have, if that is known.
  explicit StepLog(const std::filesystem::path& file, std::optional<pb::RunStandings> standings = {});

  const std::optional<pb::RunStandings>& standings() const { return standings_; }

  // Ignores a step that is there already. A failure to write is reported once, and does not stop the run.
  void append(const pb::Run& run, const pb::Commit& commit);
  // Gives all lines, old and new, these standings, unless it has had newer ones. If that changes a line, the file is
  // replaced. The first call reads the whole file.
  void mark(const pb::RunStandings& standings);

 private:
  std::filesystem::path file_;
  std::optional<pb::RunStandings> standings_;
  std::optional<Step> last_;
  std::ofstream out_;
};

}  // namespace driftwell

// Which of a pool's runs a command is about. Commands look the run up once, and from then on use its ID, so that a
// request that is repeated cannot reach a later run of the same name.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "query/json.h"

namespace driftwell {

// Adds --run. An empty value means that the user named no run.
CLI::Option* add_run_option(CLI::App& command, std::string& run, const std::string& help);

// An entry of /v1/runs.
struct ListedRun {
  RunId id = 0;
  std::string name;
  std::string stage;
  bool is_default = false;
  std::optional<uint64_t> step;  // The newest committed one.
  std::optional<uint64_t> last_step;
  uint64_t kept_steps = 0;
  bool has_share = false;
  std::string submitter;
  std::string doubts;  // All that speaks against its steps, as a text to compare.

  bool is_under_way() const { return stage == "advancing" || stage == "queued" || stage == "blocked"; }
};

// The methods that return a run throw InputError if none fits, or if the user has to choose.
class RunList {
 public:
  // Takes the answer of /v1/runs. A command that names no run means one of the `submitter`'s, or else of the
  // operator's.
  explicit RunList(const Json& list, std::string submitter = "");

  const std::vector<ListedRun>& all() const { return runs_; }

  // The run with this name or ID. Without one, it is the default run, which is also what the routes mean.
  const ListedRun& to_read(const std::string& name) const;
  // Without a name, it is the run that the pool is working on, which need not be the default run.
  const ListedRun& to_halt(const std::string& name) const;
  // Without a name, it is the run that is paused.
  const ListedRun& to_resume(const std::string& name) const;
  // To delete or replace. The name must fit only one run, and without a name the pool must have only one.
  const ListedRun& to_discard(const std::string& name) const;

  // The run that advances, or else the first that waits for its turn. Null if there is none.
  // One that has only a share of the pool comes last.
  const ListedRun* at_work() const;
  // The run that must end before this one can advance, or null.
  const ListedRun* ahead_of(RunId id) const;
  // Of the user's own. An empty stage stands for any.
  std::vector<const ListedRun*> at_stage(std::string_view stage) const;

 private:
  std::string names() const;

  std::vector<ListedRun> runs_;
  std::string submitter_;
};

// Says what a deletion would take away.
std::string describe_contents(const ListedRun& run);

}  // namespace driftwell

// `driftwell record` writes the record of a run that can be cited, and `driftwell verify` checks a stretch of such a
// record by computing it again in one process.
#include <spdlog/spdlog.h>
#include <tbb/global_control.h>
#include <tbb/info.h>
#include <tbb/task_arena.h>

#include "api/client.h"
#include "cli/commands.h"
#include "cli/flags.h"
#include "cli/local/stopped_pool.h"
#include "cli/pool_source.h"
#include "cli/run_choice.h"
#include "cli/verifier.h"
#include "formats/destination.h"
#include "platform/files.h"
#include "query/digests/digest_log.h"
#include "query/digests/run_record.h"
#include "query/records.h"

namespace driftwell {
namespace {

struct RecordOptions {
  std::string from;
  std::string run;
  std::string out;
  RecordSteps steps;
};

Json fetch_record(PoolClient& pool, RunRoutes& run, const RecordOptions& options) {
  StringMap parameters{{"from", std::to_string(options.steps.from)}, {"to", std::to_string(options.steps.to)}};
  if (options.steps.every) parameters["every"] = std::to_string(*options.steps.every);
  run.settle(pool);
  return Json::parse(run.request_patiently(pool, "GET", http_target("/record", parameters)).body);
}

Json read_record(const RunFolder& folder, const std::string& name_or_id, const RecordOptions& options) {
  const StoppedPool pool(folder, {.read_only = true});
  const MetadataRecord metadata = pool.metadata_record();
  const pb::Run& run = run_to_read(metadata, name_or_id);
  pool.check_not_rolled_back(metadata, run);
  std::vector<std::filesystem::path> folders;
  for (const std::filesystem::path& dir : folder.server_dirs()) folders.push_back(digests_folder(dir));
  return Json::parse(
      encode_record(metadata.config, metadata.histories, run, options.steps, [&](RunId id, Step first, size_t count) {
        return stored_digests(folders, history_of(metadata.histories, id), id, first, count);
      }));
}

// Indented, but with one line for each digest.
std::string record_text(Json record) {
  std::vector<std::string> lines;
  for (const Json& entry : record.at("digests")) lines.push_back(entry.dump());
  record.erase("digests");
  std::string text = record.dump(2);
  text.erase(text.rfind("\n}"));
  return fmt::format("{},\n  \"digests\": [\n    {}\n  ]\n}}\n", text, fmt::join(lines, ",\n    "));
}

void write_record(const RecordOptions& options) {
  Json record;
  RunRoutes run(options.run);
  read_pool(
      options.from, [&](PoolClient& pool) { record = fetch_record(pool, run, options); },
      [&](const RunFolder& folder) { record = read_record(folder, run.run(), options); });
  const Json& digests = record.at("digests");
  const auto unknown = std::ranges::count_if(digests, [](const Json& entry) { return entry.at(1).is_null(); });
  if (unknown > 0)
    spdlog::warn("no server that answers has the digests of {} of these steps, which are listed as null", unknown);
  for (const char* field : kDoubtFields) {
    if (record.contains(field)) spdlog::warn("{}", record.at(field).at("why").get<std::string>());
  }
  for (const Json& warning : record.value("accuracy_warnings", Json::array())) {
    spdlog::warn("{}", warning.get<std::string>());
  }
  if (options.out.empty()) return fmt::print("{}", record_text(record));
  write_output(options.out, [&](std::ostream& out) { out << record_text(record); });
  spdlog::info("wrote the record of run {}, with {} digests, to {}", record.at("name").get<std::string>(),
               digests.size(), options.out);
}

void add_record_command(CLI::App& app) {
  const auto options = std::make_shared<RecordOptions>();
  CLI::App& command = *app.add_subcommand("record", "Write a small file of a run's start, physics and digests");
  command
      .add_option("--from,--pool", options->from,
                  "A run's or an operator's folder, or a URL with a token in DRIFTWELL_TOKEN")
      ->envname("DRIFTWELL_POOL")
      ->required();
  add_run_option(command, options->run, "The run (default: the operator's last one that has committed a step)");
  command.add_option("--out", options->out, "The JSON file to write (default: stdout)");
  command.add_option("--every", options->steps.every, "List every K-th digest (default: up to 10,000 in all)")
      ->type_name("K")
      ->check(whole_number(1, INT64_MAX));
  command.add_option("--first", options->steps.from, "The first step to list")->check(whole_number(0, INT64_MAX));
  command.add_option("--last", options->steps.to, "The last step to list")->check(whole_number(0, INT64_MAX));
  command.callback([options] { write_record(*options); });
}

void add_verify_command(CLI::App& app) {
  const auto options = std::make_shared<VerifyOptions>();
  const auto threads = std::make_shared<int>(tbb::info::default_concurrency());
  CLI::App& command = *app.add_subcommand("verify", "Compute steps again, and compare them with a run's record");
  command.add_option("record", options->record, "A file from `driftwell record`")->required();
  command.add_option("--ic", options->ic,
                     "Where to start: the run's input file, or an export of a listed step (default: the run's model)");
  command
      .add_option("--to", options->to, "The step to stop at, which may be an earlier one (default: the last listed)")
      ->check(whole_number(0, INT64_MAX));
  command.add_option("--threads", *threads, "Compute threads (default: one for each core)")
      ->check(whole_number(1, kMaxThreads));
  command.add_option("--scratch", options->scratch,
                     "A folder with room for a snapshot, if the grid changes (default: .)");
  command.callback([options, threads] {
    const tbb::global_control limit(tbb::global_control::max_allowed_parallelism, *threads);
    tbb::task_arena(*threads).execute([&] { fmt::print("{}\n", verify_record(*options)); });
  });
}

}  // namespace

void add_record_commands(CLI::App& app) {
  add_record_command(app);
  add_verify_command(app);
}

}  // namespace driftwell

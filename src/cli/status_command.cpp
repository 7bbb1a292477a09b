// `driftwell status`: how far a run has come, and what each server is doing.
#include <fmt/ranges.h>

#include "api/client.h"
#include "cli/commands.h"
#include "cli/local/stopped_pool.h"
#include "cli/pool_source.h"
#include "cli/run_choice.h"
#include "query/alerts.h"
#include "query/records.h"

namespace driftwell {
namespace {

struct Options {
  std::string from;
  std::string run;
  bool json = false;
};

// The same shape as /v1/status, as far as the folders can tell.
Json status_of_folders(const RunFolder& folder, const std::string& name) {
  const StoppedPool pool(folder, {.read_only = true});
  const MetadataRecord metadata_record = pool.metadata_record();
  const pb::ClusterConfig& config = metadata_record.config;
  const pb::Run& run = run_to_read(metadata_record, name);
  const History& history = history_of(metadata_record.histories, run.id());
  pool.check_not_rolled_back(metadata_record, run);

  Json status{{"step", nullptr}, {"time", nullptr}, {"n", nullptr}, {"digest", nullptr}, {"leader", nullptr}};
  if (!history.empty())
    status.update(marked(commit_json(run, history.newest()), standing_of(config, run, history.end() - 1)));
  status["run"] = run_json(config, metadata_record.histories, run);
  status["run"]["state"] = status["run"]["stage"] = run.state() == pb::Run::FAILED ? "failed" : "stopped";
  status["kept"] = kept_step_numbers(config, run, metadata_record.histories);
  status["alerts"] = pool_alerts(config, metadata_record.histories, run.id());
  status.update(usage_json(config, metadata_record.histories, {}));
  for (const pb::MemberEntry& member : config.members()) {
    const pb::Server& server = member.server();
    const bool present = std::any_of(pool.folders().begin(), pool.folders().end(),
                                     [&](const auto& held) { return held->dir.filename() == server.name(); });
    status["servers"].push_back({{"name", server.name()},
                                 {"lab", server.lab()},
                                 {"state", "down"},
                                 {"why", present ? "" : "its folder is missing or empty"}});
  }
  return status;
}

// A field that is absent or null reads as zero or empty.
template <class T>
T field(const Json& object, const char* name) {
  return object.contains(name) && !object[name].is_null() ? object[name].get<T>() : T();
}

std::string text(const Json& object, const char* name) { return field<std::string>(object, name); }

void print_line(std::string_view label, const std::string& value) {
  if (!value.empty()) fmt::print("{:<9}{}\n", label, value);
}

// The largest first, scaled.
std::string breakdown(const Json& parts, double scale, const char* unit) {
  std::multimap<double, std::string, std::greater<>> by_size;
  for (const auto& part : parts.items()) by_size.emplace(part.value().get<double>() * scale, part.key());
  std::vector<std::string> items;
  for (const auto& [size, name] : by_size) items.push_back(fmt::format("{} {:.1f} {}", name, size, unit));
  return fmt::format("{}", fmt::join(items, ", "));
}

void print_run(const Json& status) {
  const Json run = field<Json>(status, "run");
  const std::string name = text(run, "name");
  std::string state = text(run, "state");
  if (text(run, "stage") == "finished") state = "at its last step";
  if (text(run, "stage") == "queued" || text(run, "stage") == "blocked") state = text(run, "stage");
  print_line("run", name.empty() ? state : fmt::format("{}, {}", name, state));
  if (const Json parent = field<Json>(run, "parent"); !parent.is_null()) {
    print_line("parent", fmt::format("{}, at step {}", text(parent, "name"), field<uint64_t>(parent, "step")));
  }
  print_line("failure", text(run, "failure"));
  for (const char* doubt : kDoubtFields) print_line("doubt", text(field<Json>(run, doubt), "why"));
  if (text(status, "digest").empty()) {
    print_line("step", "none is committed yet");
  } else {
    print_line("step", fmt::format("{} at time {:g}, with {} particles", field<uint64_t>(status, "step"),
                                   field<double>(status, "time"), field<uint64_t>(status, "n")));
  }
  print_line("digest", text(status, "digest"));
  const auto pace = field<double>(status, "steps_per_hour");
  if (pace > 0) print_line("pace", fmt::format("{:.0f} steps an hour", pace));
  if (const Json day = field<Json>(status, "per_day"); !day.is_null()) {
    print_line("a day", fmt::format("{:.3g} of simulated time, and {:.3g} GB written by all servers together",
                                    field<double>(day, "time"), 1e-9 * field<double>(day, "bytes_written")));
  }
  const Json costs = field<Json>(status, "costs");
  print_line("phases", breakdown(field<Json>(costs, "seconds"), 1e3, "ms"));
  print_line("bytes", breakdown(field<Json>(costs, "bytes"), 1e-6, "MB"));
  print_line("leader", text(status, "leader"));
  print_line("waiting", text(status, "waiting"));
  const auto kept = field<std::vector<uint64_t>>(status, "kept");
  if (!kept.empty()) print_line("kept", fmt::format("{} steps, from {} to {}", kept.size(), kept.front(), kept.back()));
  for (const Json& replay : field<Json>(status, "replays")) {
    const auto tokens = field<std::vector<std::string>>(replay, "tokens");
    const size_t lost = field<std::vector<uint64_t>>(replay, "restores").size();
    const std::string purpose =
        lost > 0 ? fmt::format("to restore {} lost steps", lost) : fmt::format("for {}", fmt::join(tokens, ", "));
    print_line("replay", fmt::format("step {} of {}, with {} steps left, {}", field<uint64_t>(replay, "step"),
                                     text(replay, "run"), field<uint64_t>(replay, "steps_left"), purpose));
  }
  const auto alerts = field<std::vector<std::string>>(status, "alerts");
  for (const std::string& alert : alerts) print_line("alert", alert);
  for (const std::string& warning : field<std::vector<std::string>>(run, "accuracy_warnings")) {
    const auto has_told = [&](const std::string& alert) { return alert.ends_with(warning); };
    if (std::ranges::none_of(alerts, has_told)) print_line("accuracy", warning);
  }
}

void print_servers(const Json& status) {
  constexpr const char* kRow = "{:<16} {:<12} {:<12} {:>5} {:>7} {:>11} {:>7}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, "server", "lab", "state", "owns", "follows", "particles", "busy/s", "notes");
  for (const Json& server : field<Json>(status, "servers")) {
    std::vector<std::string> notes;
    if (text(server, "name") == text(status, "leader")) notes.emplace_back("leader");
    for (const char* duty : {"voter", "relay", "guest"}) {
      if (field<bool>(server, duty)) notes.emplace_back(duty);
    }
    if (!text(server, "why").empty()) notes.push_back(text(server, "why"));
    fmt::print(kRow, text(server, "name"), text(server, "lab"), text(server, "state"), field<uint64_t>(server, "owned"),
               field<uint64_t>(server, "followed"), field<uint64_t>(server, "particles"),
               fmt::format("{:.3f}", field<double>(server, "busy_s")), fmt::join(notes, ", "));
  }
}

void print_usage(const Json& status) {
  constexpr const char* kRow = "{:<16} {:>8} {:>12} {:>10}  {}\n";
  for (const auto& [list, title, counted] :
       {std::tuple("labs", "lab", "servers"), {"submitters", "submitter", "runs"}}) {
    if (field<Json>(status, list).empty()) continue;
    fmt::print("\n");
    fmt::print(kRow, title, counted, "core-hours", "disk/GB", "");
    for (const Json& row : status[list]) {
      std::string limits;
      if (const auto bytes = field<double>(row, "disk_limit_bytes"); bytes > 0)
        limits = fmt::format("at most {:g} GB", bytes / 1e9);
      if (const auto cores = field<double>(row, "cores_limit"); cores > 0)
        limits += fmt::format(" and {:g} cores", cores);
      fmt::print(kRow, text(row, "name"), field<uint64_t>(row, counted),
                 fmt::format("{:.3f}", field<double>(row, "core_s") / 3600),
                 fmt::format("{:.3f}", field<double>(row, "disk_bytes") / 1e9), limits);
    }
  }
}

void show_status(const Options& options) {
  Json status;
  read_pool(
      options.from,
      [&](PoolClient& pool) {
        status = Json::parse(expect_success(pool.server().get(run_path(options.run) + "/status")).body);
      },
      [&](const RunFolder& folder) { status = status_of_folders(folder, options.run); }, Knowledge::last_known);
  if (options.json) return fmt::print("{}\n", status.dump());
  print_run(status);
  print_usage(status);
  print_servers(status);
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("status", "Show how far a run has come, and what each server is doing");
  command
      .add_option("--from,--pool", options->from,
                  "A run's or an operator's folder, or a URL with a token in DRIFTWELL_TOKEN")
      ->envname("DRIFTWELL_POOL")
      ->required();
  add_run_option(command, options->run, "The run (default: the operator's last one that has committed a step)");
  // Off by default, since people read the output. Turn it on for a script, which then need not parse prose. The gain
  // was not measured. No journal entry covers it.
  command.add_flag("--json", options->json, "Print it as one line of JSON");
  command.callback([options] { show_status(*options); });
}

}  // namespace driftwell

// `driftwell query`: one request to a pool's HTTP API, with its answer written to a file or to stdout.
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "api/client.h"
#include "cli/admin/remote_pool.h"
#include "cli/commands.h"
#include "cli/pool_source.h"
#include "cli/run_choice.h"
#include "formats/destination.h"
#include "query/answers/lists.h"

namespace driftwell {
namespace {

namespace fs = std::filesystem;

const std::set<std::string> kAboutTheRun{"status",    "history", "steps",        "tracks",
                                         "snapshots", "series",  "delete-series"};
const std::set<std::string> kAboutAStep{
    "particles",   "sums",  "profile", "histogram",      "projection", "centres",   "pin",    "unpin", "replay",
    "force-check", "bound", "nearest", "rotation-curve", "field",      "expansion", "groups", "shape", "pattern-speed"};

struct Format {
  std::string name;
  std::string signature;  // What an answer in this format begins with.
};
constexpr size_t kLongestSignature = 6;
const Format kHdf5{"hdf5", "\x89HDF"}, kJson{"json", "{"};
// By the ending of --out.
const std::map<std::string, Format> kFormats{{".hdf5", kHdf5},
                                             {".h5", kHdf5},
                                             {".hdf", kHdf5},
                                             {".he5", kHdf5},
                                             {".npz", {"npz", "PK"}},
                                             {".npy", {"npy", "\x93NUMPY"}},
                                             {".png", {"png", "\x89PNG"}},
                                             {".json", kJson},
                                             {".txt", kJson}};

// A name with any other ending than all these promises no format, and gets the query's usual one.
const std::set<std::string> kForeignFormats{".csv",     ".tsv", ".ecsv", ".xls",  ".xlsx", ".xml",   ".yaml",
                                            ".parquet", ".pkl", ".mat",  ".fits", ".vtk",  ".tipsy", ".jpg",
                                            ".jpeg",    ".gif", ".tif",  ".tiff", ".svg",  ".pdf",   ".gz"};

// It is longer than the 10 s for which a crowded server may let a new connection wait.
constexpr std::chrono::seconds kSignOfLife(12);

struct QueryOptions {
  std::string kind;
  std::vector<std::string> parameters;
  std::string from;
  std::string run;
  std::string step = "latest";
  fs::path list_file;
  fs::path out;
  // For a series:
  std::string steps;
  std::string follow;
  bool no_wait = false;
};

// What the answers so far have settled. It outlasts the change to another server, which must go on with the same.
struct Settled {
  RunRoutes run;
  std::string pin;     // The number of the pin to release.
  std::string series;  // The ID of the series that was ordered.
  std::string order;   // The number of the order to delete.
};

std::string extension_of(const QueryOptions& options) {
  return CLI::detail::to_lower(options.out.extension().string());
}

// Empty if the name of the output promises none.
Format promised_format(const QueryOptions& options) {
  const auto format = kFormats.find(extension_of(options));
  return format == kFormats.end() ? Format() : format->second;
}

StringMap parameters_of(const QueryOptions& options) {
  StringMap parameters;
  for (const std::string& parameter : options.parameters) {
    const size_t equals = parameter.find('=');
    if (equals == std::string::npos) throw InputError("write '{}' as NAME=VALUE", parameter);
    const std::string name = parameter.substr(0, equals);
    if (!parameters.emplace(name, parameter.substr(equals + 1)).second) {
      throw InputError("{} is given twice; a list has commas between its values", name);
    }
  }
  return parameters;
}

std::string route_of(const QueryOptions& options) {
  StringMap parameters = parameters_of(options);
  const std::string format = options.out.empty() ? kJson.name : promised_format(options).name;
  const bool binary_by_default = options.kind == "particles" || options.kind == "projection";
  if (format == kJson.name ? binary_by_default : !format.empty()) parameters.emplace("format", format);
  const std::string folder = kAboutAStep.contains(options.kind) ? "/steps/" + options.step + "/" : "/";
  return http_target(folder + (options.kind == "unpin" ? "pin" : options.kind), parameters);
}

// Asks for the replay, and returns its last report. `first` gets the answer to the request itself.
std::string await_replay(PoolClient& pool, const QueryOptions& options, Settled& settled, HttpResponse& first) {
  constexpr std::chrono::milliseconds kPoll(250);
  constexpr int kPollsPerReport = 20;
  first = settled.run.request_patiently(pool, "POST", route_of(options));
  const std::string progress = "/steps/" + options.step + "/replay";
  Json report = Json::parse(first.body);
  for (int poll = 0; report.at("stage") == "computing"; ++poll) {
    if (poll % kPollsPerReport == 0) {
      spdlog::info("recomputing from step {}: {} of {} steps are done, and about {:.0f} s are left",
                   report.at("from_step").dump(), report.at("steps_done").dump(), report.at("steps").dump(),
                   report.at("estimated_s").get<double>());
    }
    std::this_thread::sleep_for(kPoll);
    report = Json::parse(settled.run.request_patiently(pool, "GET", progress).body);
  }
  if (report.at("stage") == "failed") throw Error("the replay failed: {}", report.at("failure").get<std::string>());
  return report.dump() + "\n";
}

// A release that names its pin ends no later one, however late it arrives. Unless the user has named one, the first
// request names a pin that does not exist, and its answer has the right number.
std::string release_pin(PoolClient& pool, QueryOptions options, Settled& settled, HttpResponse& response) {
  if (options.parameters.empty() && settled.pin.empty()) {
    options.parameters = {"pin=0"};
    response = settled.run.request_patiently(pool, "DELETE", route_of(options));
    if (response.status != 202) return response.body;
    settled.pin = Json::parse(response.body).at("pin").dump();
  }
  if (!settled.pin.empty()) options.parameters = {"pin=" + settled.pin};
  response = settled.run.request_patiently(pool, "DELETE", route_of(options));
  if (response.status == 202) throw Error("the step stays pinned, since this token has another pin on it by now");
  return response.body;
}

// `query series sums --steps 0:100:10` is short for `query series query=sums from=0 to=100 every=10`.
StringMap series_parameters(QueryOptions options) {
  std::vector<std::string>& words = options.parameters;
  if (!words.empty() && words.front().find('=') == std::string::npos) {
    words.front().insert(0, options.kind == "series" ? "query=" : "id=");
  }
  if (!options.follow.empty()) words.push_back("follow=" + options.follow);
  std::istringstream steps(options.steps);
  for (const std::string name : {"from=", "to=", "every="}) {
    std::string number;
    if (std::getline(steps, number, name == "every=" ? '\n' : ':') && !number.empty()) words.push_back(name + number);
  }
  return parameters_of(options);
}

// The deletion names the order, so that no attempt which arrives late can end a later one. The number 0 ends only an
// order of release 0.6, and otherwise finds out the right number.
HttpResponse delete_series(PoolClient& pool, Settled& settled, const std::string& path, const BodySink& write) {
  const auto ask = [&](const std::string& order) {
    return settled.run.request_patiently(pool, "DELETE", path + "?order=" + order);
  };
  HttpResponse response = ask(settled.order.empty() ? "0" : settled.order);
  if (response.status == 202 && settled.order.empty()) {
    settled.order = Json::parse(response.body).at("order").dump();
    response = ask(settled.order);
  }
  write(response.body);
  return response;
}

// Orders a series or takes up an earlier one, and waits until it is whole.
HttpResponse ask_series(PoolClient& pool, const QueryOptions& options, Settled& settled, ByteView body,
                        const BodySink& write) {
  constexpr std::chrono::milliseconds kPoll(250);
  constexpr int kPollsPerReport = 20, kRefusalsInARow = 120;
  StringMap parameters = settled.series.empty() ? series_parameters(options) : StringMap{{"id", settled.series}};
  const std::string all = "/series";
  if (parameters.empty() && options.kind == "series") return settled.run.request_patiently(pool, "GET", all, {}, write);
  if (!parameters.contains("id")) {
    if (options.kind != "series") throw InputError("give the ID of the series; `driftwell query series` lists them");
    HttpResponse order = settled.run.request_patiently(pool, "POST", http_target(all, parameters), body);
    if (options.no_wait) {
      write(order.body);
      return order;
    }
    settled.series = Json::parse(order.body).at("id");
    parameters = {{"id", settled.series}};
  }
  const std::string id = parameters.extract("id").mapped(), path = all + "/" + url_escape(id);
  if (options.kind != "series") return delete_series(pool, settled, path, write);
  if (extension_of(options) == ".npz") parameters.emplace("format", "npz");
  for (int poll = 1, refusals = 0;; ++poll) {
    HttpResponse response = settled.run.request(pool, "GET", http_target(path, parameters), {}, write);
    const bool is_computing =
        response.headers["driftwell-series"] == "computing" || response.headers.contains("driftwell-paused");
    if (is_computing ? options.no_wait : response.headers["driftwell-series"] == "blocked") {
      throw Error("{}. Its ID is {}", Json::parse(response.body).value("error", ""), id);
    }
    if (response.status == 200 && extension_of(options) == ".png" && response.content_type != "image/png") {
      throw InputError("the series {} has no pictures, so --out must end in .json or .npz", id);
    }
    refusals = is_computing ? 0 : refusals + 1;
    if (!response.headers.contains("retry-after") || refusals == kRefusalsInARow)
      return expect_success(std::move(response));
    if (is_computing && poll % kPollsPerReport == 0)
      spdlog::info("{}: {}", id, Json::parse(response.body).value("error", ""));
    std::this_thread::sleep_for(kPoll);
  }
}

// The numbers in the file, on one line. So a mistake is reported with the file's name, and before any server is asked.
std::string read_list(const QueryOptions& options) {
  std::ostringstream contents;
  contents << std::ifstream(options.list_file).rdbuf();
  const bool has_points =
      options.kind == "field" || (options.kind == "series" && series_parameters(options)["query"] == "field");
  std::string list;
  try {
    list = has_points ? plain_list_of_points(contents.view()) : plain_list_of_ids(contents.view());
  } catch (const HttpError& error) {
    throw InputError("{}: {}", options.list_file.string(), error.what());
  }
  // A server takes an empty list for none, and would select every particle.
  if (list.empty()) throw InputError("{} lists nothing", options.list_file.string());
  return list;
}

// A URL names one server, whose every answer settles the run. With a folder, a request may begin again elsewhere.
// But a series' ID tells its run, and the pool itself moves a pin that names no run along with the default.
bool must_settle_run(const QueryOptions& options) {
  if (is_url(options.from)) return false;
  if (options.kind.ends_with("series")) return !series_parameters(options).contains("id");
  return !options.run.empty() || !std::set<std::string>{"status", "pin", "unpin", "replay"}.contains(options.kind);
}

HttpResponse ask(const QueryOptions& options, std::ostream& out) {
  const std::string list = options.list_file.empty() ? "" : read_list(options);
  Settled settled{.run = RunRoutes(options.run)};
  const bool post = options.kind == "pin" || options.kind == "replay" || !options.list_file.empty();
  const char* const method = post ? "POST" : "GET";
  HttpResponse response;
  Bytes beginning;
  const auto live = [&](PoolClient& pool) {
    const auto write = [&](ByteView bytes) {
      beginning += bytes.substr(0, kLongestSignature - beginning.size());
      out << bytes;
    };
    try {
      if (must_settle_run(options)) {
        PoolClient watchful = pool.with_timeout(std::chrono::minutes(1), kSignOfLife);
        settled.run.settle(watchful);
      }
      if (options.kind == "replay") return write(await_replay(pool, options, settled, response));
      if (options.kind == "unpin") return write(release_pin(pool, options, settled, response));
      if (options.kind.ends_with("series")) {
        response = ask_series(pool, options, settled, list, write);
        return;
      }
      // A force check is silent until it is done.
      PoolClient patient = pool.with_timeout(std::chrono::hours(1), kSignOfLife);
      response = settled.run.request_patiently(patient, method, route_of(options), list, write);
    } catch (const ConnectionError& error) {
      if (beginning.empty()) throw;
      // Or the next server's answer would be written after this piece.
      throw Error("the answer broke off, so ask again: {}", error.what());
    }
  };
  read_pool(options.from, live, [&](const RunFolder& folder) {
    if (folder.in_use()) throw ConnectionError("the pool in {} does not answer", options.from);
    throw InputError("the run in {} is not live; start it with `driftwell run --stay`, or use `driftwell export`",
                     options.from);
  });
  if (const Format promised = promised_format(options); !beginning.starts_with(promised.signature)) {
    throw InputError("this answer is not in the format {}, which the name {} promises", promised.name,
                     options.out.string());
  }
  if (response.headers.contains("driftwell-warning")) spdlog::warn("{}", response.headers.at("driftwell-warning"));
  return response;
}

void query(const QueryOptions& options) {
  if (options.step != "latest" && !kAboutAStep.contains(options.kind)) {
    throw InputError("--step does not apply to {}, which is about the whole run", options.kind);
  }
  if (options.kind != "series" && (!options.steps.empty() || !options.follow.empty() || options.no_wait)) {
    throw InputError("--steps, --follow and --no-wait are for a series, as in `query series {}`", options.kind);
  }
  const std::string extension = extension_of(options);
  if (kForeignFormats.contains(extension))
    throw InputError("no answer is written as {}: --out takes .hdf5, .npz, .npy, .png or .json", extension);
  const std::string format = promised_format(options).name;
  const bool only_orders = options.no_wait && !series_parameters(options).contains("id");
  if ((only_orders || options.kind == "delete-series") && !format.empty() && format != kJson.name)
    throw InputError("the answer to that is a note in JSON and has no rows, so --out must end in .json");
  if (options.kind == "series" && (format == kHdf5.name || extension == ".npy" ||
                                   (extension == ".png" && !series_parameters(options).contains("step")))) {
    throw InputError("a series is written as .npz or .json; one of its pictures is fetched with id=ID step=S");
  }
  if (options.out.empty()) {
    ask(options, std::cout);
    if (!std::cout.flush()) throw Error("cannot write the answer to stdout");
    return;
  }
  HttpResponse response;
  write_output(options.out, [&](std::ostream& file) { response = ask(options, file); });
  const std::string& step = response.headers["driftwell-step"];
  std::cerr << "wrote " << options.out.string() << (step.empty() ? "" : ", of step " + step) << " of run "
            << response.headers["driftwell-run"] << '\n';
}

}  // namespace

void add_query_command(CLI::App& app) {
  const auto options = std::make_shared<QueryOptions>();
  std::set<std::string> kinds = kAboutTheRun;
  kinds.insert(kAboutAStep.begin(), kAboutAStep.end());
  CLI::App& command = *app.add_subcommand("query", "Ask a live pool about its particles");
  command.add_option("kind", options->kind, "What to ask for")->required()->check(CLI::IsMember(kinds));
  command.add_option("parameters", options->parameters, "The query's parameters, each as NAME=VALUE");
  command.add_option("--from,--pool", options->from, "Any server's URL (token in DRIFTWELL_TOKEN), or a pool's folder")
      ->envname("DRIFTWELL_POOL")
      ->required();
  add_run_option(command, options->run, "The run (default: the operator's last one that has committed a step)");
  command.add_option("--step", options->step, "A step's number")->capture_default_str();
  command
      .add_option("--ids,--points", options->list_file,
                  "A file of particle IDs to select, or of the points for `field`")
      ->check(CLI::ExistingFile);
  command.add_option("--out", options->out,
                     "Where to write; .hdf5, .npz, .npy, .png or .json. By default JSON on stdout");
  command.add_option("--steps", options->steps, "For a series: its steps, as FIRST:LAST:EVERY");
  command.add_option("--follow", options->follow, "For a series: move with galaxy=NUMBER or group=ID");
  // Off by default, since a query should print its answer. Turn it on for a series that takes hours or follows a live
  // run, so that no command must stay open. There is no gain to measure. See journal/decisions/series-through-time.md.
  command.add_flag("--no-wait", options->no_wait, "For a series: only order it, and print its ID");
  command.footer(
      "Examples (docs/reference/api.md lists every parameter):\n"
      "  driftwell query --from URL projection types=2,3 --out merger.png\n"
      "  driftwell query --from URL particles sphere=0,0,0,5 --out core.hdf5\n"
      "  driftwell query --from URL profile centre=0,0,0 rmax=50 --step 1200\n"
      "  driftwell query --from URL series profile rmax=50 --steps 300:400 --follow galaxy=2 --out profiles.npz");
  command.callback([options] { query(*options); });
}

}  // namespace driftwell

#include "cli/local/stopped_pool.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "cli/local/step_log.h"
#include "cli/run_choice.h"
#include "platform/files.h"
#include "query/records.h"
#include "store/whole_version.h"
#include "store/wire.h"

namespace driftwell {
namespace {

std::optional<uint64_t> newest_step(const History& history) {
  return history.empty() ? std::nullopt : std::optional(history.newest().step());
}

// Each start of `run` enrols the servers by an order of its own, which no copy of the folder gives again.
uint64_t mark_of(const pb::ClusterConfig& config) { return checksum(config.reenrolment().SerializeAsString()); }

// A record that has lost a part does not vouch for what came after it.
std::optional<pb::ClusterConfig> config_in(Disk& disk) try {
  std::optional<MetadataRecord> record = read_metadata_record(disk);
  if (!record || record->is_incomplete || record->config.members().empty()) return std::nullopt;
  return std::move(record->config);
} catch (const Error&) {
  return std::nullopt;
}

// A majority has stored whatever was confirmed, so any half of the members knows it. Fewer may all have been down.
bool knows_all(size_t present, size_t members) { return 2 * present >= members; }

}  // namespace

ServerFolder::ServerFolder(const std::filesystem::path& dir, Store::Options options)
    : dir(dir), disk(store_folder(dir)), store(disk, options) {}

StoppedPool::StoppedPool(const RunFolder& run, Store::Options options) : run_(run), options_(options) {
  for (const std::filesystem::path& dir : run.server_dirs()) {
    try {
      if (std::filesystem::is_directory(store_folder(dir))) open(dir);
    } catch (const std::runtime_error& error) {
      spdlog::warn("leaving out {}: {}", dir.string(), error.what());
    }
  }
}

ServerFolder& StoppedPool::open(const std::filesystem::path& dir) {
  for (const auto& folder : folders_) {
    if (folder->dir == dir) return *folder;
  }
  return *folders_.emplace_back(std::make_unique<ServerFolder>(dir, options_));
}

bool StoppedPool::can_read(const std::filesystem::path& dir) const try {
  const auto found = std::ranges::find(folders_, dir, &ServerFolder::dir);
  if (found != folders_.end()) read_metadata_record((*found)->disk);
  return found != folders_.end();
} catch (const Error&) {
  return false;
}

MetadataRecord StoppedPool::metadata_record() const {
  std::vector<MetadataRecord> all;
  std::map<uint64_t, std::vector<std::string>> names_by_pool;
  for (const auto& folder : folders_) {
    try {
      std::optional<MetadataRecord> metadata_record = read_metadata_record(folder->disk);
      if (!metadata_record) continue;
      if (!metadata_record->config.members().empty()) {
        names_by_pool[metadata_record->config.pool()].push_back(folder->dir.filename());
      }
      all.push_back(std::move(*metadata_record));
    } catch (const Error& error) {
      spdlog::warn("the record of commits in {} is unreadable: {}", folder->dir.string(), error.what());
    }
  }
  if (names_by_pool.size() > 1) {
    throw DataError("in {}, {} holds the data of another pool than {}: move away what does not belong there",
                    run_.server_dir("").string(), fmt::join(names_by_pool.begin()->second, ", "),
                    fmt::join(names_by_pool.rbegin()->second, ", "));
  }
  MetadataRecord best;
  for (const MetadataRecord& one : all) {
    best.promised = std::max(best.promised, one.promised);
    if (config_version(one.config) > config_version(best.config)) best.config = one.config;
  }
  if (best.config.runs().empty() && best.config.runs_submitted() == 0)
    throw DataError("no server's folder in {} knows of a run", run_.root().string());
  if (const auto doubt = options_.read_only ? doubt_about(best.config) : std::nullopt) spdlog::warn("{}", *doubt);
  for (const MetadataRecord& one : all) {
    for (const pb::Run& run : best.config.runs()) {
      History history = history_of(one.histories, run.id());
      if (run.has_suspended_at()) history = history.before({run.suspended_at()});
      if (history.end() > best.histories[run.id()].end()) best.histories[run.id()] = std::move(history);
    }
  }
  return best;
}

std::optional<std::string> StoppedPool::doubt_about(const pb::ClusterConfig& config) const {
  if (std::filesystem::exists(run_.accept_loss_file())) return {};
  // Removing the log of steps accepts a loss too, but not that of a folder which knows better.
  const auto differs = [&](const auto& folder) {
    const auto own = config_in(folder->disk);
    return own && mark_of(*own) != mark_of(config);
  };
  const bool has_accepted = !options_.read_only && !std::filesystem::exists(run_.steps_file());
  if (has_accepted && std::ranges::none_of(folders_, differs)) return {};
  std::ifstream file(run_.last_config_file());
  uint64_t last = 0, earlier = 0;
  if (file >> last >> earlier && mark_of(config) != last && mark_of(config) != earlier) {
    std::vector<std::string> names;
    for (const auto& folder : folders_) {
      if (const auto own = config_in(folder->disk); own && mark_of(*own) == mark_of(config))
        names.push_back(folder->dir.filename());
    }
    return fmt::format("the folders of {} are from an older backup, or from a copy of this run that went on apart",
                       fmt::join(names, ", "));
  }
  // That enrolment was cut short, so no server has run since it was made from folders that were beyond doubt.
  if (last != earlier && mark_of(config) == last) return {};
  if (ConfigVersion stopped; file >> stopped.first >> stopped.second) {
    if (stopped <= config_version(config)) return {};
    return "the servers' folders are older than they were at the last stop, and may lack runs or pins";
  }
  if (last_noted_run(run_) > config.runs_submitted()) return "the servers' folders are older than a run's submission";
  std::vector<std::string> absent;
  for (const pb::MemberEntry& member : config.members()) {
    const auto folder = std::ranges::find(folders_, run_.server_dir(member.server().name()), &ServerFolder::dir);
    const auto own = folder == folders_.end() ? std::nullopt : config_in((*folder)->disk);
    if (!own) absent.push_back(member.server().name());
  }
  if (knows_all(config.members_size() - absent.size(), config.members_size())) return {};
  return fmt::format(
      "the folders of {} are missing or empty, or their record is damaged, and the others may lack steps, runs or pins",
      fmt::join(absent, ", "));
}

void StoppedPool::check_not_outdated(const MetadataRecord& metadata_record) const {
  if (const std::optional<std::string> doubt = doubt_about(metadata_record.config)) {
    throw DataError("{}. Put the right folders in place, or make an empty file {} to go on with these", *doubt,
                    run_.accept_loss_file().string());
  }
}

void StoppedPool::check_not_rolled_back(const MetadataRecord& metadata_record, const pb::Run& run) const {
  const History& history = history_of(metadata_record.histories, run.id());
  const std::filesystem::path log = step_log_file(run_, run);
  const std::optional<Step> logged = last_logged_step(log);
  if (!logged || newest_step(history) >= logged->value || std::filesystem::exists(run_.accept_loss_file())) return;
  throw DataError("step {} was committed, but the servers' folders know of {}: too many are missing or old. {}",
                  logged->value, history.empty() ? "no step" : fmt::format("none after {}", history.newest().step()),
                  fmt::format("Restore them, or remove {} to accept the loss", log.string()));
}

std::vector<HeldVersion> StoppedPool::versions(RunId run, Step step, const pb::Commit* commit) const {
  std::map<Version, std::vector<Listing>, std::greater<>> found;
  for (const auto& folder : folders_) {
    for (const Version& version : folder->store.versions(run, step, step)) {
      for (const SliceInfo& info : folder->store.slices(version)) found[version].push_back({.info = info});
    }
  }
  std::vector<HeldVersion> versions;
  for (const auto& [version, listings] : found) {
    const std::optional<HeldSlices> whole = commit ? whole_slices(listings, from_wire(commit->tally())) : std::nullopt;
    HeldVersion& held = versions.emplace_back(HeldVersion{.version = version, .is_whole = whole.has_value()});
    for (const auto& entry : whole ? *whole : listed_slices(listings)) {
      held.slices.push_back(entry.second.info);
      held.tally += entry.second.info.tally;
    }
    std::stable_sort(held.slices.begin(), held.slices.end(),
                     [](const auto& a, const auto& b) { return a.from < b.from; });
  }
  std::stable_sort(versions.begin(), versions.end(), [](const HeldVersion& a, const HeldVersion& b) {
    return std::pair(a.is_whole, a.tally.count) > std::pair(b.is_whole, b.tally.count);
  });
  return versions;
}

SliceState StoppedPool::load(const Physics& physics, const SliceInfo& info) const {
  for (const auto& folder : folders_) {
    const auto is_it = [&](const SliceInfo& held) { return held.slice == info.slice && held.tally == info.tally; };
    if (!folder->store.holds(info.slice, info.version) ||
        std::ranges::none_of(folder->store.slices(info.version), is_it))
      continue;
    try {
      return folder->store.load(physics, info.slice, info.version);
    } catch (const Error& error) {
      spdlog::warn("in {}, {}", folder->dir.string(), error.what());
    }
  }
  throw DataError("no sound copy of slice {} of step {} is left", info.slice, info.version.step.value);
}

std::string StoppedPool::describe_loss(const pb::ClusterConfig& config, RunId run, Step step, uint64_t count) const {
  const std::vector<HeldVersion> held = versions(run, step, nullptr);
  std::vector<std::string> absent;
  for (const pb::MemberEntry& member : config.members()) {
    const auto is_theirs = [&](const auto& folder) {
      return folder->dir.filename() == member.server().name() && !folder->store.versions(run).empty();
    };
    if (std::none_of(folders_.begin(), folders_.end(), is_theirs)) absent.push_back(member.server().name());
  }
  std::string text = fmt::format("only {} of the {} particles of step {} are stored",
                                 held.empty() ? 0 : held[0].tally.count, count, step.value);
  if (!absent.empty()) text += fmt::format(" (missing or empty folders: {})", fmt::join(absent, ", "));
  return text;
}

void note_enrolment(const RunFolder& run, const pb::ClusterConfig& config, const pb::ClusterConfig& earlier) {
  write_secret(run.last_config_file(), fmt::format("{} {}\n", mark_of(config), mark_of(earlier)));
}

void note_stop(const RunFolder& run) try {
  const std::vector<LocalServer> servers = run.read_servers();
  std::vector<pb::ClusterConfig> configs;
  for (const LocalServer& server : servers) {
    if (folder_is_locked(server.dir)) return;
    if (!std::filesystem::is_directory(store_folder(server.dir))) continue;
    PosixDisk disk(store_folder(server.dir));
    if (std::optional<pb::ClusterConfig> config = config_in(disk)) configs.push_back(std::move(*config));
  }
  if (configs.empty() || !knows_all(configs.size(), servers.size())) return;
  const pb::ClusterConfig& last =
      *std::ranges::max_element(configs, {}, [](const auto& one) { return config_version(one); });
  write_secret(run.last_config_file(), fmt::format("{0} {0} {1} {2}\n", mark_of(last), config_version(last).first,
                                                   config_version(last).second));
} catch (const std::runtime_error& error) {
  spdlog::debug("the last configuration stays unknown: {}", error.what());
}

const pb::Run& run_to_read(const MetadataRecord& metadata_record, const std::string& name) {
  const RunList runs(run_list_json(metadata_record.config, metadata_record.histories));
  return *find_run(metadata_record.config, runs.to_read(name).id);
}

}  // namespace driftwell

#include "cli/admin/aftermath.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <mutex>

#include "api/admin_routes.h"
#include "api/client.h"
#include "cli/admin/access_editor.h"
#include "cli/admin/ended_pins.h"
#include "cli/admin/false_commits.h"
#include "cli/admin/in_parallel.h"
#include "cluster/catalog/holds.h"
#include "cluster/catalog/runs.h"
#include "store/wire.h"

namespace driftwell {
namespace {

using namespace std::chrono_literals;
using Member = AccessEditor::Member;

constexpr auto kTimeForAServer = 10s;
constexpr auto kAskAgainAfter = 250ms;
// A run's record is compared step by step up to these sizes, and by an even sample beyond them.
constexpr uint64_t kMaxDigestsFromAServer = 100'000;
constexpr uint64_t kMaxDigestsFromAll = 2'000'000;
constexpr size_t kStepsNamed = 10;

struct Findings {
  std::vector<std::string> sentences;
  std::set<uint32_t> dissenters;  // The members whose history a majority contradicts.
  bool is_complete = true;        // Every server has answered.
};

// A server asks for patience while it catches up, as those that the revoked lab has driven out now do.
Bytes fetch(const HttpClient& client, const std::string& target) {
  const auto deadline = std::chrono::steady_clock::now() + kTimeForAServer;
  for (;; std::this_thread::sleep_for(kAskAgainAfter)) {
    HttpResponse response = client.with_timeout(kTimeForAServer).get(target);
    if (!response.headers.contains("retry-after") || std::chrono::steady_clock::now() > deadline) {
      return expect_success(std::move(response)).body;
    }
  }
}

// A server has two accounts of a step: its commit, which is thinned out in time, and its digest in the record.
enum class Source { commit, record };
// Checksums of what one server says of each step.
using Claims = std::map<std::pair<uint64_t, Source>, uint64_t>;
constexpr uint64_t kNoCommit = 0;

// Where the run or an ancestor has branched, a server shows the parent's energies only until it has thinned them out.
std::set<uint64_t> partings_of(const pb::ClusterConfig& config, const pb::Run& run) {
  std::set<uint64_t> steps;
  for (const pb::Run* each : lineage_of(config, run)) {
    steps.erase(steps.upper_bound(each->first_step()), steps.end());
    steps.insert(each->first_step());
  }
  return steps;
}

// Of what follows from the world alone.
uint64_t checksum_of(const pb::Commit& commit, const std::set<uint64_t>& partings) {
  pb::Commit measured;
  *measured.mutable_tally() = commit.tally();
  if (!partings.contains(commit.step())) {
    measured.set_kinetic(commit.kinetic());
    measured.set_potential(commit.potential());
    *measured.mutable_momentum() = commit.momentum();
    *measured.mutable_angular_momentum() = commit.angular_momentum();
  }
  return checksum(measured.SerializeAsString());
}

Claims fetch_claims(const HttpClient& client, const pb::ClusterConfig& config, const pb::Run& run) {
  const std::string path = run_path(run_id_text(run.id()));
  const std::set<uint64_t> partings = partings_of(config, run);
  Claims claims;
  uint64_t end = 0;
  for (bool has_more = true; has_more;) {
    constexpr int kFewCommits = 1000;  // Fewer than a full page, and more than a run commits between two requests.
    const auto page =
        parse<pb::HistoryPage>(fetch(client, fmt::format("{}/history?format=protobuf&from={}", path, end)));
    for (const pb::Commit& commit : page.commits()) {
      claims[{commit.step(), Source::commit}] = checksum_of(commit, partings);
      end = std::max(end, commit.step() + 1);
    }
    has_more = page.commits_size() > kFewCommits && claims.size() < kMaxDigestsFromAll;
  }
  if (end <= run.first_step()) return claims;  // It has no record yet, and a branch has only its parent's commits.

  // A kept step cannot be read on a server that lacks its commit, so that is a difference too.
  for (const Step step : steps_held_for(config, run.id(), {pb::Hold::KEPT}, {end})) {
    claims.try_emplace({step.value, Source::commit}, kNoCommit);
  }
  const uint64_t most = std::min(kMaxDigestsFromAServer, kMaxDigestsFromAll / config.members_size());
  const Json record =
      Json::parse(fetch(client, fmt::format("{}/record?every={}", path, std::bit_ceil(end / most + 1))));
  for (const Json& entry : record.at("digests")) {
    if (!entry.at(1).is_null()) claims[{entry.at(0), Source::record}] = checksum(entry.at(1).get<std::string>());
  }
  return claims;
}

// For each step and source, the servers that make each claim.
using Votes = std::map<Claims::key_type, std::map<uint64_t, std::vector<uint32_t>>>;

void count_votes(const Votes& votes, const std::vector<Member>& members, const pb::Run& run, Findings& findings) {
  std::map<uint32_t, uint64_t> first_false_step;
  std::optional<uint64_t> first_undecided_step;
  for (const auto& [subject, voters_by_claim] : votes) {
    // Those that have answered may be a small part of the pool, so a majority is one of all members.
    const auto majority = std::ranges::find_if(voters_by_claim, [&](const auto& entry) {
      return entry.first != kNoCommit && 2 * entry.second.size() > members.size();
    });
    if (majority == voters_by_claim.end()) {
      const bool is_disputed = voters_by_claim.size() - voters_by_claim.count(kNoCommit) > 1;
      if (is_disputed && !first_undecided_step) first_undecided_step = subject.first;
      continue;
    }
    for (const auto& [claim, voters] : voters_by_claim) {
      if (claim == majority->first) continue;
      for (const uint32_t voter : voters) first_false_step.try_emplace(voter, subject.first);
    }
  }
  for (const auto& [voter, step] : first_false_step) {
    findings.dissenters.insert(voter);
    findings.sentences.push_back(fmt::format(
        "The server {} of the lab {} differs from the majority about the history of run {}, first at step {}. "
        "Stop it, empty its --dir, and start it again, one server at a time.",
        members[voter].name(), members[voter].lab(), run.name(), step));
  }
  // A step that most servers have thinned out has no majority, even if only those named above differ about it.
  if (!first_undecided_step || !first_false_step.empty()) return;
  findings.sentences.push_back(
      fmt::format("The servers disagree about the history of run {}, first at step {}, and no side is a majority. "
                  "Check each side's /v1/record with `driftwell verify` before you empty any server.",
                  run.name(), *first_undecided_step));
}

void compare_history(const RemotePool& pool, const std::vector<Member>& members, const pb::ClusterConfig& config,
                     const pb::Run& run, std::set<size_t>& silent, Findings& findings) {
  std::mutex mutex;
  Votes votes;
  const std::set<size_t> passed_over = silent;
  in_parallel(members.size(), [&](size_t i) {
    if (passed_over.contains(i)) return;
    try {
      const Claims claims = fetch_claims(pool.client(members[i].url()), config, run);
      const std::lock_guard lock(mutex);
      for (const auto& [subject, claim] : claims) votes[subject][claim].push_back(i);
    } catch (const std::exception& error) {
      spdlog::warn("the history of {} could not be compared, so give this command again when it is back: {}",
                   members[i].name(), error.what());
      const std::lock_guard lock(mutex);
      silent.insert(i);
    }
  });
  findings.is_complete &= silent.empty();
  count_votes(votes, members, run, findings);
}

Findings compare_histories(const RemotePool& pool, const std::vector<Member>& members,
                           const pb::ClusterConfig& config) {
  Findings findings;
  std::set<size_t> silent;
  for (const pb::Run& run : config.runs()) {
    if (!run.hidden()) compare_history(pool, members, config, run, silent, findings);
  }
  return findings;
}

// The servers take turns, since none counts for a majority until it has its history back. One may get it from a leader
// whose own turn is still to come, so there is a second round.
Findings mend_histories(const RemotePool& pool, const std::vector<Member>& members, const pb::ClusterConfig& config) {
  constexpr int kRounds = 2;
  Findings findings = compare_histories(pool, members, config);
  for (int round = 0; round < kRounds && !findings.dissenters.empty(); ++round) {
    for (const uint32_t dissenter : findings.dissenters) {
      const Member& member = members[dissenter];
      try {
        expect_success(pool.client(member.url()).request("POST", kHistoryResetPath, member.name()));
        fmt::print("The server {} of the lab {} had a false history, and has fetched it anew.\n", member.name(),
                   member.lab());
      } catch (const Error& error) {
        spdlog::warn("{} could not fetch its history anew: {}", member.name(), error.what());
        return findings;
      }
    }
    findings = compare_histories(pool, members, config);
  }
  return findings;
}

void check_snapshots(RemotePool& pool, const pb::Run& run, Findings& findings) {
  const Json listing = Json::parse(pool.request("GET", run_path(run_id_text(run.id())) + "/snapshots").body);
  auto steps = listing.value("lost_steps", listing.at("missing_steps")).get<std::vector<uint64_t>>();
  if (steps.empty()) return;
  const char* const more = steps.size() > kStepsNamed ? " and more" : "";
  steps.resize(std::min(steps.size(), kStepsNamed));
  const bool some_are_silent = listing.at("silent_servers") != 0;
  findings.sentences.push_back(
      fmt::format("The run {} has no whole snapshot of these steps{}: {}{}. To get one, replay its step and export it.",
                  run.name(), some_are_silent ? " on the servers that answer" : "", fmt::join(steps, ", "), more));
}

void report(AccessEditor& editor, const std::string& alert, const Findings& findings) {
  constexpr size_t kSentencesInAnAlert = 8;
  for (const std::string& sentence : findings.sentences) fmt::print("{}\n", sentence);
  const auto shown = std::span(findings.sentences).first(std::min(findings.sentences.size(), kSentencesInAnAlert));
  std::string text = fmt::format("{}", fmt::join(shown, " "));
  if (!text.empty())
    text +=
        " `driftwell revoke` found this, and checks again if you repeat it. `driftwell watch-forces --clear` withdraws "
        "this alert.";
  const auto earlier = editor.access().find(pb::AccessRecord::ALERT, alert);
  const bool is_news = text != (earlier ? earlier->text() : "");
  if (is_news && (findings.is_complete || !text.empty())) editor.publish_alert(alert, text);
}

}  // namespace

void check_aftermath(RemotePool& pool, std::chrono::seconds check_for) try {
  const pb::ClusterConfig config = pool.config();
  AccessEditor editor(pool);
  // A member that has been revoked and is still listed has no vote.
  auto members = editor.members();
  std::erase_if(members, [&](const auto& member) {
    return editor.access().is_revoked(pb::AccessRecord::LAB, member.lab()) ||
           editor.access().is_revoked(pb::AccessRecord::SERVER, member.name());
  });
  report(editor, "histories", mend_histories(pool, members, config));
  end_false_commits(pool, check_for);
  restore_ended_pins(pool, editor.access(), members);
  Findings snapshots;
  const pb::ClusterConfig mended = pool.config();
  for (const pb::Run& run : mended.runs()) {
    if (!run.hidden()) check_snapshots(pool, run, snapshots);
  }
  report(editor, "snapshots", snapshots);
} catch (const std::exception& error) {
  spdlog::warn("the histories, pins and snapshots could not all be checked, so give this command again: {}",
               error.what());
}

}  // namespace driftwell

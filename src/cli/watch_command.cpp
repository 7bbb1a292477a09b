// `driftwell watch-forces`: checks random steps of a live pool for as long as it runs, and raises an alert that names
// any lab whose forces are wrong.
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <thread>

#include "api/client.h"
#include "cli/admin/access_editor.h"
#include "cli/commands.h"
#include "cli/flags.h"
#include "cli/watch/step_check.h"
#include "cluster/catalog/holds.h"
#include "platform/trust/pool_signatures.h"
#include "query/answers/commands.h"
#include "query/records.h"

namespace driftwell {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr int kAttempts = 3;  // Of one check. A fault in the pool can spoil any of them.
constexpr Seconds kMaxPauseBetweenAttempts(15);
constexpr int kMissedChecksForAlert = 2;
constexpr size_t kMaxAnswerBytes = 1 << 30;
constexpr Seconds kPinAfter(10);
constexpr uint64_t kCheckPinSeconds = 600;
constexpr const char* kUncheckedAlert = "forces-unchecked";

struct Options {
  std::string pool;
  double interval_s = 540;  // No wait is over twice as long, so a lab that lies is named within 20 minutes.
  std::optional<uint64_t> checks;
  bool json = false;
  bool clear = false;
};

// The configuration comes from a single server, which could otherwise give its own URL for the other labs' members.
bool is_signed_by_its_lab(PoolSignatures& signatures, const pb::ClusterConfig& config,
                          const pb::MemberEntry& member) try {
  const uint32_t index = member.enrolment().certificate_index();
  if (!member.has_enrolment() || std::cmp_greater_equal(index, config.lab_certificates_size())) return false;
  signatures.read_enrolment(member.server(), member.enrolment(), config.lab_certificates(static_cast<int>(index)));
  return true;
} catch (const Error&) {
  return false;
}

PoolServers servers_of(const RemotePool& pool, const pb::ClusterConfig& config) {
  pb::Invitation invitation;
  invitation.set_pool_certificate(pool.key().pool_certificate());
  const AccessList access(invitation.pool_certificate());
  PoolSignatures signatures(invitation, access);
  std::map<ServerId, PoolServers::Server> servers;
  std::map<ServerId, std::string> urls;
  for (const pb::MemberEntry& member : config.members()) {
    if (!is_signed_by_its_lab(signatures, config, member)) continue;
    servers[server_id(member.server().name())] = {member.server().name(), member.server().lab()};
    urls[server_id(member.server().name())] = member.server().url();
  }
  const auto post = [&pool, urls](ServerId server, const char* path, const Bytes& body, std::chrono::seconds timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    Bytes answer;
    const auto take = [&](ByteView piece) {
      answer += piece;
      if (answer.size() > kMaxAnswerBytes || std::chrono::steady_clock::now() > deadline)
        throw ConnectionError("its answer does not end");
    };
    expect_success(pool.client(urls.at(server)).with_timeout(timeout).request("POST", path, body, take));
    return answer;
  };
  return {std::move(servers), post};
}

void try_to_pin(const HttpClient& client, RunStep step, uint64_t seconds) try {
  const std::string target =
      fmt::format("{}/steps/{}/pin?seconds={}", run_path(run_id_text(step.run)), step.step.value, seconds);
  expect_success(client.with_timeout(std::chrono::seconds(10)).request("POST", target));
} catch (const Error& error) {
  spdlog::warn("step {} could not be pinned: {}", step.step.value, error.what());
}

// A pin makes the servers write a step once more, and most checks are over long before a recent step expires. But a
// server must not be able to escape by answering slowly.
void pin_after(const std::stop_token& check_is_over, Seconds delay, const HttpClient& client, RunStep checked) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, check_is_over, delay, [] { return false; });
  if (check_is_over.stop_requested()) return;
  for (const Step step : {checked.step - 1, checked.step}) try_to_pin(client, {checked.run, step}, kCheckPinSeconds);
}

class Watcher {
 public:
  explicit Watcher(const Options& options) : options_(options), pool_(options.pool) {
    const AccessEditor editor(pool_);  // Fails now, and not at the first alert, if this key cannot sign one.
  }

  // Returns whether every check passed.
  bool run() {
    for (uint64_t done = 0; !options_.checks || done < *options_.checks; ++done) {
      // The wait is random, so a server cannot tell in which steps it has to be honest.
      if (done > 0)
        std::this_thread::sleep_for(Seconds(std::uniform_real_distribution(0.0, 2 * options_.interval_s)(random_)));
      try {
        check_with_retries();
      } catch (const Error& error) {
        spdlog::error("{}", error.what());
        is_clean_ = false;
      }
    }
    return is_clean_;
  }

 private:
  void check_with_retries() {
    for (int attempt = 1;; ++attempt) {
      // Each check has a secret of its own, so the seeds that servers have seen say nothing about the next time.
      std::random_device device;
      std::seed_seq secret{device(), device(), device(), device()};
      std::mt19937_64 random(secret);
      try {
        return check_newest_step(random, attempt > 1);
      } catch (const Error& error) {
        spdlog::warn("the forces could not be checked: {}", error.what());
        if (attempt == kAttempts) return note_failed_check(error.what());
      }
      std::this_thread::sleep_for(std::min(kMaxPauseBetweenAttempts, Seconds(options_.interval_s)));
    }
  }

  void check_newest_step(std::mt19937_64& random, bool is_retry) {
    const pb::ClusterConfig config = pool_.last_known_config();
    PoolServers servers = servers_of(pool_, config);
    const RunStep newest = newest_step(servers);
    if (newest.run == 0 || newest == last_checked_) return spdlog::info("the pool has computed no new step");
    // On small disks the recent steps expire within seconds, which may be why the last attempt failed.
    const std::jthread pinner(pin_after, is_retry ? Seconds(0) : kPinAfter, pool_.client(), newest);
    RemoteStep step(servers, newest);
    StepCheck check;
    try {
      check = check_step(servers, step, random);
    } catch (const Inconclusive&) {
      report_liars(servers, step, newest);
      throw;
    }
    print(servers, newest, check);
    report_liars(servers, step, newest);
    for (const StepCheck::WrongForces& wrong : check.wrong) report_wrong_forces(servers, newest, wrong);
    for (const ServerId server : check.passed) last_passed_[{newest.run, server}] = newest.step;
    last_checked_ = newest;
    note_undecided(servers, check.undecided);
  }

  void print(const PoolServers& servers, RunStep step, const StepCheck& check) const {
    const KickErrors& errors = check.first_sample;
    spdlog::info(
        "step {}: {} servers passed, {} failed and {} could not be judged; the median error of {} kicks is {:.1e}",
        step.step.value, check.passed.size(), check.wrong.size(), check.undecided.size(), errors.count, errors.median);
    if (!options_.json) return;
    std::vector<std::string> failed;
    for (const StepCheck::WrongForces& wrong : check.wrong) failed.push_back(servers.get(wrong.server).name);
    const Json line{{"run", run_id_text(step.run)},
                    {"step", step.step.value},
                    {"kicks", errors.count},
                    {"wrong_kicks", errors.wrong},
                    {"median_error", errors.median},
                    {"suspects", check.suspects},
                    {"passed", check.passed.size()},
                    {"undecided", check.undecided.size()},
                    {"failed", failed}};
    fmt::print("{}\n", line.dump());
    std::fflush(stdout);
  }

  void report_liars(const PoolServers& servers, const RemoteStep& stored, RunStep step) {
    for (const ServerId liar : stored.liars()) {
      accuse(servers, step, liar, "answers",
             fmt::format("Server {} gave the force check a false answer about step {}.", servers.describe(liar),
                         step.step.value));
    }
  }

  void report_wrong_forces(const PoolServers& servers, RunStep step, const StepCheck::WrongForces& wrong) {
    std::string text = fmt::format(
        "Server {} applied wrong forces in step {}: {} of {} random particles, with a median error of {:.2g}%.",
        servers.describe(wrong.server), step.step.value, wrong.errors.wrong, wrong.errors.count,
        100 * wrong.errors.median);
    if (!wrong.is_confirmed_by_server)
      text += " The step's plan gave it that work, but it has not confirmed the results as its own.";
    if (wrong.other_lab) {
      text +=
          fmt::format(" False masses from the lab {} would explain these errors too, so either lab may be at fault.",
                      *wrong.other_lab);
    }
    accuse(servers, step, wrong.server, "forces", text);
  }

  // An alert is never replaced, because the first one names the earliest step.
  void accuse(const PoolServers& servers, RunStep step, ServerId server, const char* kind, const std::string& finding) {
    is_clean_ = false;
    spdlog::error("{}", finding);
    const std::string lab = servers.get(server).lab, name = fmt::format("{}-{}-{}", kind, run_id_text(step.run), lab);
    AccessEditor editor(pool_);
    const auto earlier = editor.access().find(pb::AccessRecord::ALERT, name);
    if (earlier && !earlier->revoked()) return;

    const pb::ClusterConfig config = pool_.last_known_config();
    const pb::Run* run = find_run(config, step.run);
    if (run == nullptr) return;
    const Step trusted = trusted_step(servers, config, *run, server);
    editor.publish_alert(name, fmt::format("{} Revoke the lab {}, and branch run {} from step {}.", finding, lab,
                                           run->name(), trusted.value));
    try_to_pin(pool_.client(), {step.run, trusted}, kLongestPinSeconds);
  }

  // The last lasting step up to which the server, and every other of its lab that has been checked, had passed.
  Step trusted_step(const PoolServers& servers, const pb::ClusterConfig& config, const pb::Run& run,
                    ServerId culprit) const {
    const auto joined = run.joined_after().find(culprit);
    Step passed{joined != run.joined_after().end() ? joined->second : run.first_step()};
    if (const auto own = last_passed_.find({run.id(), culprit}); own != last_passed_.end()) passed = own->second;
    for (const auto& [key, step] : last_passed_) {
      if (key.first == run.id() && servers.get(key.second).lab == servers.get(culprit).lab)
        passed = std::min(passed, step);
    }
    Step trusted{run.first_step()};
    for (const Step held : steps_held_for(config, run.id(), {pb::Hold::KEPT, pb::Hold::CHECKPOINT}, passed + 1)) {
      if (held <= passed) trusted = std::max(trusted, held);
    }
    return trusted;
  }

  // A hostile lab must not escape by making the check fail, so a lasting failure is an alert too.
  void note_failed_check(const std::string& why) {
    is_clean_ = false;
    if (++failed_checks_ >= kMissedChecksForAlert)
      set_unchecked_alert(fmt::format("The forces cannot be checked: {}.", why));
  }

  void note_undecided(const PoolServers& servers, const std::set<ServerId>& undecided) {
    failed_checks_ = 0;
    std::erase_if(missed_checks_, [&](const auto& entry) { return !undecided.contains(entry.first); });
    std::string text;
    for (const ServerId server : undecided) {
      if (++missed_checks_[server] < kMissedChecksForAlert) continue;
      text = fmt::format("The last checks could not tell whether the forces of server {} are right.",
                         servers.describe(server));
    }
    set_unchecked_alert(text);
  }

  void set_unchecked_alert(const std::string& text) {
    AccessEditor editor(pool_);
    const auto earlier = editor.access().find(pb::AccessRecord::ALERT, kUncheckedAlert);
    if (text != (earlier ? earlier->text() : "")) editor.publish_alert(kUncheckedAlert, text);
  }

  const Options& options_;
  RemotePool pool_;
  std::random_device random_;
  RunStep last_checked_;
  std::map<std::pair<RunId, ServerId>, Step> last_passed_;
  std::map<ServerId, int> missed_checks_;  // In a row.
  int failed_checks_ = 0;                  // In a row.
  bool is_clean_ = true;
};

void clear_alerts(const Options& options) {
  RemotePool pool(options.pool);
  AccessEditor editor(pool);
  const std::vector<std::string> names = editor.access().names(pb::AccessRecord::ALERT, false);
  for (const std::string& name : names) editor.publish_alert(name, "");
  fmt::print("Withdrew {} alerts.\n", names.size());
}

}  // namespace

void add_watch_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("watch-forces", "Keep checking every server's forces, and name a lab that lies");
  add_pool_option(command, options->pool)->required();
  command.add_option("--interval", options->interval_s, "The mean wait between two checks, in seconds (default 540)")
      ->check(CLI::Range(0.01, 86400.0));
  command.add_option("--checks", options->checks, "End after this many, with status 1 unless all of them passed")
      ->check(whole_number(1, INT64_MAX));
  // Off by default, since people read the output. Turn it on for a script, which then need not parse prose. The gain
  // was not measured. No journal entry covers it.
  command.add_flag("--json", options->json, "Print a line of JSON for each check");
  // Off by default, since an alert must stay until someone has dealt with it. Turn it on after that, so that the status
  // shows only new trouble. The gain was not measured. See journal/decisions/watching-the-forces.md.
  command.add_flag("--clear", options->clear,
                   "Withdraw the alerts that this command and `revoke` have raised, and check nothing");
  command.callback([options] {
    if (options->clear) return clear_alerts(*options);
    if (!Watcher(*options).run()) throw CLI::RuntimeError(1);
  });
}

}  // namespace driftwell

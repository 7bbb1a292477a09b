#include "cli/run_options.h"

#include <map>

#include "balance/balancer.h"
#include "base/errors.h"
#include "cli/flags.h"
#include "cli/run_end.h"
#include "cluster/catalog/runs.h"
#include "query/records.h"
#include "store/wire.h"

namespace driftwell {
namespace {

constexpr uint64_t kMaxSteps = uint64_t{1} << 53;  // A step's time is computed in double precision.
constexpr uint32_t kMaxCopies = 16;
constexpr double kDefaultAuditShare = 0.01;

const std::map<std::string, BalanceMode> kBalanceModes{
    {"adaptive", BalanceMode::adaptive}, {"fixed", BalanceMode::fixed}, {"scrambled", BalanceMode::scrambled}};

double within(double value, double least, double most, const char* flag) {
  if (!(value >= least && value <= most))
    throw InputError("{} must be from {} to {}, not {}", flag, least, most, value);
  return value;
}

}  // namespace

void RunOptions::add_to(CLI::App& command) {
  command.add_option("--steps", steps, "Stop when this step is committed (default: never)")
      ->check(whole_number(0, kMaxSteps));
  command.add_option("--until", until, "End at this simulated time, in place of --steps")
      ->type_name("TIME")
      ->excludes("--steps");
  command.add_option("--name", name, "A name for the run, by which commands and queries choose it")
      ->check([](const std::string& given) { return flaw_of_name(given); });
  command.add_option("--copies", copies, "Machines that store each step (default 2)")
      ->check(whole_number(2, kMaxCopies));
  // Off by default, since kept steps take room on the disks. Turn it on to query earlier steps at once, without a
  // replay. The gain was not measured. See journal/decisions/copies-of-kept-steps.md.
  command.add_option("--keep-every", keep_every, "Keep every k-th step for queries and export")
      ->check(whole_number(0, kMaxSteps));
  // Off by default, since the pool plans a budget from its disks. Turn it on to leave more of them to other runs. The
  // gain was not measured. See journal/decisions/planning-disk-space.md.
  command.add_option("--keep-bytes", keep_bytes, "The pool's disk budget for kept steps, such as 200GB")
      ->transform(size_in_bytes())
      ->type_name("SIZE");
  // Off by default, since the files take room on the disks. Turn it on for tools that read GADGET files. The gain was
  // not measured. See journal/decisions/everything-counts-against-disk.md.
  command.add_option("--snapshot-every", snapshot_every, "Write a GADGET HDF5 snapshot of every k-th step")
      ->check(whole_number(0, kMaxSteps));
  command.add_option(
      "--audit-share", audit_share,
      fmt::format("The share of the forces that another lab recomputes (default {})", kDefaultAuditShare));
  // The modes fixed and scrambled are off by default, since they ignore how fast each server is. Turn on fixed to see
  // what balancing gains, and scrambled to test that any split gives the same bits. Neither has a measured gain. See
  // journal/decisions/four-stage-balancer.md.
  command.add_option("--balance", balance, "How work is shared: adaptive (default), fixed, or scrambled for tests")
      ->check(CLI::IsMember(kBalanceModes));
}

void RunOptions::apply(pb::Run& run) const {
  set_end(run, steps, until);
  if (name) run.set_name(*name);
  if (copies) run.set_copies(*copies);
  if (keep_every) run.set_keep_every(*keep_every);
  if (keep_bytes) run.set_keep_bytes(*keep_bytes);
  if (snapshot_every) (*run.mutable_labels())[kSnapshotEveryLabel] = std::to_string(*snapshot_every);
  if (audit_share) run.set_audit_share(within(*audit_share, 0, 1, "--audit-share"));
  if (balance) run.set_balance_mode(static_cast<uint32_t>(kBalanceModes.at(*balance)));
}

pb::Run RunOptions::new_run() const {
  pb::Run run;
  run.set_copies(2);
  run.set_audit_share(kDefaultAuditShare);
  apply(run);
  return run;
}

}  // namespace driftwell

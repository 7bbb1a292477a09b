#include "cluster/catalog/deletion_check.h"

#include <algorithm>

#include "cluster/catalog/deletions.h"
#include "cluster/catalog/runs.h"
#include "cluster/catalog/submitters.h"

namespace driftwell {
namespace {

using Config = pb::ClusterConfig;
using Request = pb::Command::SignedRequest;

class DeletionRules {
 public:
  explicit DeletionRules(const CheckBasis& past) : past_(past) {}

  void check(const Config& next) const {
    const Deletions deletions(next, signatures_);
    for (const pb::Run& run : next.runs()) check_not_back(run, next, deletions);
    require(deletions.follow(old_deletions_), "it forgets that some runs are deleted");
    check_deletions(next, deletions);
    check_recoverable_runs(next, deletions);
  }

  void check_added(const pb::Run& run) const { check_not_back(run, old_, old_deletions_); }

 private:
  void check_not_back(const pb::Run& run, const Config& next, const Deletions& deletions) const {
    const bool was_deleted = next.deletions().contains(run.id()) || deletions.include(run);
    require(run.hidden() || !was_deleted, "the deleted run {:?} is back", run.name());
    require(!run.has_submission() || !may_be_forgotten(run, run.submission()), "run {:?} {}", run.name(),
            kSubmittedBeforeADeletion);
  }

  bool may_be_forgotten(const pb::Run& run, const Request& submission) const {
    return !find_run(old_, run.id()) && past_.serial_of(submission) <= old_deletions_.submitted_until(run.submitter());
  }

  // A replacement deletes its run once it has computed a step. Nobody signs that step, but the operator's orders show
  // whether there may have been one, and whether the operator has thought better of it since.
  bool may_have_replaced(const Request& submission, const Config& next) const {
    const Order order = past_.read_order(submission);
    pb::Run submitted = order.command.submit().run();
    assign_to(order.submitter(), submitted);
    const pb::Run* replaced = find_run(old_, order.command.run());
    if (replaced && past_.serial_of(replaced->state_order()) > order.serial) return false;
    if (old_.deletions().contains(submitted.id()) || may_be_forgotten(submitted, submission)) return false;
    if (const Request* deletion = find_in(next.deletions(), submitted.id())) {
      return may_change(signatures_.read_order(*deletion).submitter(), submitted);
    }
    const pb::Run* run = find_run(next, submitted.id());
    if (!run || run->hidden()) return false;
    if (!run->has_last_step() || run->last_step() > run->first_step()) return true;
    // An earlier order may have allowed a step, unless this server has seen the pool commit this one first.
    const pb::Run* known = find_run(old_, run->id());
    return run->has_last_step_order() && !(known && are_equal(known->last_step_order(), run->last_step_order()));
  }

  // The run that an entry of the deletions submits, if it leaves the old one recoverable. Otherwise 0.
  RunId reversible_replacement(const Request* deletion) const {
    if (!deletion || deletion->authorization().empty()) return 0;
    const pb::Command command = signatures_.read_order(*deletion).command;
    return command.submit().is_reversible() ? command.submit().run().id() : 0;
  }

  static bool is_recoverable_in(const Config& config, RunId id) {
    const pb::Run* run = find_run(config, id);
    return run && is_recoverable(*run);
  }

  // Nothing that cannot be undone happens to a run on a leader's word, and only the operator undoes a replacement.
  void check_recoverable_runs(const Config& next, const Deletions& deletions) const {
    for (const auto& [id, deletion] : old_.deletions()) {
      const Request* now = find_in(next.deletions(), id);
      const pb::Run* run = find_run(next, id);
      const pb::Run* old = find_run(old_, id);
      if (!run && !now && (deletions.sum_up(old_deletions_, id) || (old && deletions.include(*old)))) continue;
      const bool is_withdrawn =
          run && !run->hidden() && past_.serial_of(run->state_order()) > past_.serial_of(deletion);
      require(is_recoverable_in(old_, id) ? now || is_withdrawn : now && !is_recoverable_in(next, id),
              "it forgets that run {} is deleted", run_id_text(id));
    }
    for (const auto& [id, deletion] : next.deletions()) {
      // A server without a past cannot tell whether a release that made every replacement final has stored this one.
      const bool may_be_final = reversible_replacement(&deletion) == 0 ||
                                (old_.deletions().contains(id) ? !is_recoverable_in(old_, id) : !old_.is_checked());
      require(may_be_final || is_recoverable_in(next, id), "no operator has deleted run {} for good", run_id_text(id));
    }
    for (const pb::Run& run : next.runs()) {
      require(
          run.replaced_by() == 0 || run.replaced_by() == reversible_replacement(find_in(next.deletions(), run.id())),
          "run {:?} does not name the run that has replaced it", run.name());
    }
  }

  void check_deletions(const Config& next, const Deletions& deletions) const {
    for (const auto& [id, request] : next.deletions()) {
      if (const Request* old = find_in(old_.deletions(), id); old && are_equal(*old, request)) continue;
      const pb::Command command = past_.read_order_about(find_run(find_run(old_, id) ? old_ : next, id), request);
      const bool is_replaced = is_replacement_of(command, id) && may_have_replaced(request, next);
      require(is_replaced || (command.has_delete_run() && command.run() == id), "no operator has deleted run {}",
              run_id_text(id));
    }
    for (const pb::Run& old : old_.runs()) {
      const pb::Run* run = find_run(next, old.id());
      if (old.hidden() || (run && !run->hidden()) || next.deletions().contains(old.id()) || past_.allows_unsigned)
        continue;
      if (!run && deletions.include(old)) continue;
      const auto is_unsigned_replacement = [&](const pb::Run& other) {
        return !other.hidden() && !other.has_submission() && other.replaces() == old.id();
      };
      require(std::ranges::any_of(old_.runs(), is_unsigned_replacement), "no operator has deleted run {:?}",
              old.name());
    }
  }

  const CheckBasis& past_;
  const Config& old_ = past_.committed;
  Signatures& signatures_ = past_.signatures;
  const Deletions old_deletions_{old_, signatures_};
};

}  // namespace

void require_ordered_deletions(const CheckBasis& past, const Config& next) { DeletionRules(past).check(next); }

void require_not_deleted(const CheckBasis& past, const pb::Run& run) { DeletionRules(past).check_added(run); }

}  // namespace driftwell

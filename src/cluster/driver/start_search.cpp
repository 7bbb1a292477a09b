#include "cluster/driver/start_search.h"

#include "cluster/catalog/member_rules.h"
#include "cluster/repair/holdings.h"

namespace driftwell {
namespace {

class StartSearch final : public PrepareSurvey {
 public:
  StartSearch(const MetadataLog& metadata, std::optional<pb::Run> side_run)
      : metadata_(metadata), side_run_(std::move(side_run)) {}

  void add_to(pb::Poll::Question& question) const override {
    const pb::Run& run = sought();
    if (run.id() == 0) return;
    question.add_steps(newest_or_first(run, metadata_.history(sought().id())).value);
    question.set_run(run.id());
    if (!side_run_) {
      for (const pb::Commit& finished : metadata_.finished_steps()) question.add_steps(finished.step());
    }
    question.set_deep(deep_);
    for (const Step step : deep_ ? fallback_page().steps : std::set<Step>()) question.add_steps(step.value);
  }

  Next weigh(const pb::Poll::Question& question, const Participants& present) override {
    if (!has_newest_step(present) && (!std::exchange(deep_, true) || question.fast())) return Next::ask_patiently;
    return question.deep() && turn_page(present) ? Next::ask_more : Next::done;
  }

  bool can_go_on(const Participants& present) const override {
    return has_newest_step(present) || newest_whole_version(sought(), metadata_.history(sought().id()), present);
  }

 private:
  // A campaign may learn that another run is active.
  const pb::Run& sought() const { return side_run_ ? *side_run_ : active_run(*metadata_.config()); }

  bool has_newest_step(const Participants& present) const {
    const pb::Run& run = sought();
    const History& history = metadata_.history(sought().id());
    if (run.id() == 0 || (history.empty() && !run.model().empty())) return true;
    const auto whole = newest_whole_version(run, history, present);
    return whole && whole->version.step + 1 >= history.end();
  }

  FallbackPage fallback_page() const {
    return fallback_steps(*metadata_.config(), sought(), metadata_.history(sought().id()), page_start_);
  }

  // Returns false if no later page can have a newer whole step than these answers.
  bool turn_page(const Participants& present) {
    const std::optional<Step> next = fallback_page().next_newest;
    const auto whole = newest_whole_version(sought(), metadata_.history(sought().id()), present);
    if (!next || (whole && whole->version.step >= *next)) return false;
    page_start_ = *next;
    return true;
  }

  const MetadataLog& metadata_;
  const std::optional<pb::Run> side_run_;
  bool deep_ = false;
  Step page_start_{UINT64_MAX};  // The newest of the older steps that a deep poll asks about.
};

}  // namespace

std::unique_ptr<PrepareSurvey> search_for_start(const MetadataLog& metadata, const pb::Run& side_run) {
  return std::make_unique<StartSearch>(metadata, side_run);
}

std::unique_ptr<Campaign> begin_campaign(Context& context, MetadataLog& metadata, Polls& polls,
                                         Campaign::Options options, std::function<void(Campaign::Outcome)> done) {
  // The first plan of a run has nothing else to go by.
  options.cpu_probes |= active_run(*metadata.config()).id() != 0 && metadata.history().empty();
  return std::make_unique<Campaign>(context, metadata, polls, member_rules(),
                                    std::make_unique<StartSearch>(metadata, std::nullopt), std::move(options),
                                    std::move(done));
}

}  // namespace driftwell

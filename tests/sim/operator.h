// The people who use the pool. In any order, they submit, replace, branch, pause, stop, resume and delete runs, pin and
// unpin steps, and add, drain and remove servers. Like real ones they talk to any server, and repeat what must get
// done.
#pragma once

#include "tests/sim/referee.h"
#include "tests/sim/retries.h"

namespace driftwell::sim {

class Operator {
 public:
  Operator(World& world, Referee& referee);

  // Writes the first disks, starts the servers, and sees to it that the run is submitted.
  void found_pool();
  // One command, or one new server.
  void meddle();
  // Gives `trust-disks` to the servers that ask for it, if no disk is damaged. Every promise must hold after that.
  void vouch_for_sound_disks();
  // From now on the pool must do without `trust-disks`.
  void stop_vouching() { may_vouch_ = false; }
  // What the pool has yet to do of all that was asked of it, in words, or nothing. Asks again where it has not.
  std::string outstanding();
  // Asks for whatever it takes to have this run advance and the others paused. With no run, all are paused.
  void focus_on(const RunRecord* run);
  // Leaves a note in the cluster configuration. Each one that the pool confirms must stay there.
  void leave_note();
  void revoke_stranger(Task on_done);
  size_t confirmed_notes() const { return confirmed_notes_.size(); }
  void check_notes(const pb::ClusterConfig& config) const;
  bool has_notes(const pb::ClusterConfig& config) const;

  // What `meddle` chooses at random, a staged situation asks for by name.
  void pin(const RunRecord& run, uint64_t step, std::chrono::seconds length);
  // Only records the branch, so that the caller can set what it replaces before it is submitted.
  RunRecord& add_branch(const RunRecord& parent, uint64_t step, double share = 0, const std::string& submitter = "",
                        int least_copies = 0);
  void submit(RunRecord& run);
  // Uploads the job's particles, and stops before the submission.
  RunRecord& upload_only(Job job);
  bool has_uploaded() const { return held_back_ == 0; }
  void delete_unless_last(RunRecord& run);
  void set_state(RunId run, pb::Run::State state);
  void remove(Host& host);
  // Asks once. `on_done` runs if the pool confirms the command.
  void ask(
      const pb::Command& command, Task on_done = [] {});
  void trust_disks(Host& host, std::function<void(const pb::Reply&)> on_reply);

 private:
  using OnReply = std::function<void(const pb::Reply&)>;

  std::vector<SliceRecord> slices_of(const Job& job);
  void ask_and_listen(const pb::Command& command, OnReply on_reply);

  // The runs that the pool has accepted, and that nobody has asked to delete or replace.
  std::vector<RunRecord*> live_runs();
  RunRecord* any_started_run();
  double choose_share() { return chance_.among({0.0, 0.0, 0.1, 0.5}); }
  void submit_later_job();
  void branch();
  void insist_on(RunRecord& run);
  void upload(RunRecord& run);
  void begin_upload_again(const RunRecord& run);
  void delete_run();
  void ask_deletion(const RunRecord& run);
  void interrupt_run();
  void pin();
  void unpin();
  void add_server();
  void vouch_for_a_young_pool();
  void retire_removed();
  void ask_removal(const Host& host);
  bool is_removing() const;

  World& world_;
  Chance& chance_;
  Referee& referee_;
  RunId held_back_ = 0;
  Runs& runs_;
  std::optional<Retries> retries_;
  std::vector<Host*> removed_;
  std::set<RunId> unanswered_;  // Submissions that are neither confirmed nor refused yet.
  std::map<RunId, std::vector<SliceRecord>> to_upload_;
  std::map<RunId, std::vector<SliceRecord>> begun_uploads_;  // With all of their slices.
  size_t later_jobs_ = 0;
  size_t branches_ = 0;
  bool is_meddling_ = true;  // Until the pool is first asked to have done everything.
  bool may_vouch_ = true;
  uint64_t pins_ = 0;
  std::vector<std::string> pin_owners_;
  uint64_t notes_left_ = 0;
  std::set<std::string> confirmed_notes_;
};

}  // namespace driftwell::sim

// For tests: stand-ins for those parts of a node's environment that a test has no use for.
#pragma once

#include "cluster/consensus/signatures.h"

namespace driftwell {

// Every job takes two seconds.
struct SlowExecutor final : Executor {
  explicit SlowExecutor(Clock& clock) : clock(clock) {}
  void submit(Queue, Task job, Task done) override {
    clock.after(std::chrono::seconds(2), [job = std::move(job), done = std::move(done)] {
      job();
      done();
    });
  }
  bool is_busy(Queue) const override { return false; }
  void cpu_probe(Duration, std::function<void(double)>) override {}
  Duration process_cpu_time() const override { return {}; }

  Clock& clock;
};

struct NoSignatures final : Signatures {
  Order read_order(const pb::Command::SignedRequest&) override { return {}; }
  uint32_t read_enrolment(const pb::Server&, const pb::Enrolment&, const std::string&) override { return 0; }
  std::optional<pb::AccessRecord> read_note(const std::string&, const std::string&) override { return {}; }
  bool has_unsigned_past() const override { return false; }
  pb::Enrolment sign_enrolment(const pb::Server&, int64_t) override { return {}; }
  std::vector<pb::Command::Note> notes_missing_from(const pb::ClusterConfig&) const override { return {}; }
};

}  // namespace driftwell

// A piece of a step's computing.
#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "env/runtime.h"

namespace driftwell {

struct Job {
  const char* phase;  // What its time is charged to.
  // Runs on Queue::compute, and may throw Error. It may outlive whoever made it, so it must own all that it uses but
  // the LocalDomain.
  Task work;
  Task done;  // Runs on the loop after `work` has succeeded, unless the epoch has ended. It may throw Error.
};

// Passes what `work` returns to `done`.
template <class Work, class Done>
Job make_job(const char* phase, Work work, Done done) {
  const auto result = std::make_shared<std::optional<std::invoke_result_t<Work&>>>();
  return {phase, [result, work = std::move(work)]() mutable { result->emplace(work()); },
          [result, done = std::move(done)]() mutable { done(std::move(**result)); }};
}

}  // namespace driftwell

#include "cluster/driver/setbacks.h"

#include <fmt/format.h>

namespace driftwell {
namespace {

constexpr size_t kMaxErrorsRemembered = 256;  // Other servers choose their texts.

}  // namespace

void Setbacks::note(const Setback& setback, Progress progress, Instant now, Duration timeout) {
  if (setback.kind == Setback::Kind::final) verdict_ = setback.text();
  if (setback.kind != Setback::Kind::error) return;
  has_error_ = true;
  if (progress > furthest_ || tries_.size() >= kMaxErrorsRemembered) tries_.clear();
  furthest_ = std::max(furthest_, progress);

  const int tries = ++tries_[setback.why];
  const std::string why = fmt::format("{} tries have ended with the same error: {}", tries, setback.text());
  if (tries == kMaxTries) {
    verdict_ = why;
    tries_.clear();
  } else if (tries > kTriesWithoutRest) {
    rests_until_ = now + timeout * (1 << (tries - kTriesWithoutRest)) / 8;
    why_resting_ = why + ". It is tried again soon";
  }
}

}  // namespace driftwell

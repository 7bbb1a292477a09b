#include "base/give_way.h"

#include <utility>

namespace driftwell {
namespace {

thread_local const std::function<void()>* pause_of_thread = nullptr;

}  // namespace

void give_way() {
  if (pause_of_thread != nullptr && *pause_of_thread) (*pause_of_thread)();
}

ThreadPause::ThreadPause(std::function<void()> pause)
    : pause_(std::move(pause)), outer_(std::exchange(pause_of_thread, &pause_)) {}

ThreadPause::~ThreadPause() { pause_of_thread = outer_; }

}  // namespace driftwell

// Lets an object hand out callbacks that may outlive it.
#pragma once

#include <memory>
#include <utility>

namespace driftwell {

// Wraps callbacks so that they do nothing once their owner is gone. The callbacks must run on the owner's thread.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }
  std::weak_ptr<bool> token() const { return token_; }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace driftwell

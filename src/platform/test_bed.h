// For tests: a scratch folder, a pool's authority in it, and a loop that can be run until something has happened.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

#include "platform/event_loop.h"
#include "platform/trust/credentials.h"

namespace driftwell {

class TestBed {
 public:
  TestBed() : folder(make_folder()), authority(folder / "keys") {}
  ~TestBed() { std::filesystem::remove_all(folder); }

  std::unique_ptr<Credentials> enrol(const std::string& name, const std::string& lab = "lab",
                                     std::chrono::seconds lifetime = std::chrono::hours(1)) const {
    return std::make_unique<Credentials>(folder / lab / name, authority.invite(lab, lifetime, {}), name,
                                         std::vector<std::string>{"127.0.0.1"});
  }

  Bytes revocation(pb::AccessRecord::Kind kind, const std::string& name) const {
    pb::AccessRecord record;
    record.set_kind(kind);
    record.set_name(name);
    record.set_revoked(true);
    return sign_record(authority.signer(), record);
  }

  const std::filesystem::path folder;
  const Authority authority;

 private:
  static std::filesystem::path make_folder() {
    std::string pattern = testing::TempDir() + "driftwell-XXXXXX";
    return ::mkdtemp(pattern.data());
  }
};

// Returns false if the condition still does not hold after a minute. It is asked every few milliseconds.
inline bool run_until(EventLoop& loop, const std::function<bool()>& condition) {
  const Instant deadline = loop.now() + std::chrono::minutes(1);
  while (!condition()) {
    if (loop.now() > deadline) return false;
    loop.after(std::chrono::milliseconds(5), [&loop] { loop.stop(); });
    loop.run();
  }
  return true;
}

}  // namespace driftwell

// What it costs this machine to send a byte, in CPU seconds.
//
// The work of TLS and of the kernel cannot be timed for one request, so requests are charged for their bytes. Machines
// differ tenfold in that cost, so the HTTP server measures it whenever it sends much.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace driftwell {

// Any thread may read it, and one may measure.
class BytePrice {
 public:
  // That of one-core virtual machines without offloading. It holds until something is measured, and is the most that is
  // ever charged, since a measurement includes whatever else its thread did.
  static constexpr double kHighest = 10e-9;
  // Beside fewer bytes, the thread's other work would be most of the time.
  static constexpr uint64_t kLeastBytes = 1 << 20;

  static BytePrice& of_process() {
    static BytePrice price;
    return price;
  }

  double of(uint64_t bytes) const { return static_cast<double>(bytes) * seconds_per_byte_; }

  // A thread has sent that many bytes in that much CPU time.
  void measured(uint64_t bytes, double cpu_seconds) {
    constexpr double kRememberedBytes = 16 << 20;
    if (bytes < kLeastBytes) return;
    const double remembered_seconds = kRememberedBytes * seconds_per_byte_;
    seconds_per_byte_ =
        std::min((remembered_seconds + cpu_seconds) / (kRememberedBytes + static_cast<double>(bytes)), kHighest);
  }

 private:
  std::atomic<double> seconds_per_byte_ = kHighest;
};

inline double price_of_sending(uint64_t bytes) { return BytePrice::of_process().of(bytes); }

}  // namespace driftwell

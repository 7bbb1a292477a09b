// The deadlines and limits of a server's etcd. journal/talking-to-etcd.md has the measurements behind them.
#pragma once

#include <chrono>
#include <cstdint>

namespace driftwell::etcd_params {

// An election takes one to two timeouts. The timeout is ten round trips between distant labs.
constexpr auto kHeartbeat = std::chrono::milliseconds(50);
constexpr auto kElectionTimeout = std::chrono::milliseconds(400);

// A call outlasts an election. A large one also gets the time to cross a slow link four times.
constexpr auto kCallTimeout = std::chrono::milliseconds(1000);
constexpr size_t kCallBytesPerMs = 2000;
static_assert(kCallTimeout > 2 * kElectionTimeout);

// A learner asks every member this often whether it has been added, and gives up after the timeout.
constexpr auto kJoinRetry = std::chrono::milliseconds(50);
constexpr auto kJoinTimeout = std::chrono::seconds(5);

// A tunnel must prove its other end within this time, which is two round trips for the caller and three for the callee.
constexpr auto kHandshakeTimeout = std::chrono::seconds(1);
// etcd sends something on each of its streams every 1.7 s, and by itself would give a stream up after this long.
constexpr auto kIdleTimeout = std::chrono::seconds(5);
// How often tunnels are checked for those two deadlines and for revocations.
constexpr auto kCheckEvery = std::chrono::milliseconds(100);
// Tunnels that have not yet proved their other end. Five members that all dial at once open about 20.
constexpr int kMaxStrangers = 128;

// Twice the largest entry of the log.
constexpr uint64_t kMaxRequestBytes = 16 << 20;
// etcd drops replaced values after this long, and refuses writes if its database passes the quota all the same.
constexpr auto kHistory = std::chrono::seconds(5);
constexpr uint64_t kDatabaseQuotaBytes = 512 << 20;
// It can delete old log files only after a snapshot, which is a small file.
constexpr int kWritesPerSnapshot = 200;
// etcd keeps its last 5,000 writes in memory, whatever their size. It dies at this limit and is replaced, so that a
// flood of large entries cannot exhaust the machine.
constexpr uint64_t kMaxMemoryBytes = 1 << 30;
// etcd sets aside two log files of 64 MB when it starts, and a third when the first is full.
constexpr uint64_t kFolderBytes = 200'000'000;

}  // namespace driftwell::etcd_params

// The HTTP server's deadlines and limits. docs/reference/api.md tells clients about those that they can meet.
#pragma once

#include <chrono>
#include <cstdint>

namespace driftwell::http_params {

// From the connection's start to the end of its first header, with the TLS handshake. Far more than a slow link needs.
constexpr auto kFirstHeaderTime = std::chrono::seconds(10);
// How long a connection is kept open for another request.
constexpr auto kNextHeaderTime = std::chrono::seconds(30);
// A body moves in pieces, each with a deadline. A client that is slower than about 9 kB/s is cut off.
constexpr size_t kPieceBytes = 256 << 10;
constexpr auto kPieceTime = std::chrono::seconds(30);
// How long a closing connection discards what the client still sends, so that a reset does not destroy the answer.
constexpr auto kLingerTime = std::chrono::seconds(1);
// The pause after a failed accept, which usually means that the process is out of file descriptors.
constexpr auto kAcceptPause = std::chrono::milliseconds(50);
// How often requests in progress are checked for a client that has gone or a token that has been revoked.
constexpr auto kCheckEvery = std::chrono::milliseconds(250);
// A client that asks for signs of life gets one after each silence this long, while its answer is being made.
constexpr auto kSignOfLifeEvery = std::chrono::seconds(2);
// How long a thread for blocking handlers waits for another request. Starting one costs about 0.2 ms of CPU, which is
// several times what a small request does.
constexpr auto kThreadIdleTime = std::chrono::seconds(5);

// Leaves room for a few thousand particle IDs in a URL.
constexpr uint32_t kMaxHeaderBytes = 60 << 10;
// A line costs about a hundred bytes of memory, however short it is. A browser sends about twenty.
constexpr size_t kMaxHeaderLines = 100;
// The kernel would otherwise queue up to 4 MiB for each slow client, which no limit of ours would count.
constexpr int kMaxKernelUnsentBytes = 128 << 10;
// Some virtual networks allow packets of 60 kB. A Linux client's receive window then often stays at two packets, and
// 3 MB took 1.4 s over a round trip of 32 ms. With segments of this size it took 0.3 s. Other networks' are smaller
// anyway.
constexpr int kMaxSegmentBytes = 16000;
// A blocking stream may run this far ahead of its client.
constexpr size_t kPipeBytes = 128 << 10;

// Connections that have no authenticated request in progress. A small server allows fewer (platform/strangers.h).
constexpr size_t kMaxIdleConnections = 512;
// Requests in progress. One token is enough for all the 200 researchers of a local run, and no two tokens together can
// fill the server.
constexpr size_t kMaxRequestsOfCaller = 256;
constexpr size_t kMaxRequestsOfResearchers = 3 * kMaxRequestsOfCaller;
// Researchers' requests may take one part in so many of the files that the process may have open.
constexpr size_t kRequestShareOfFiles = 4;
// If the threads for requests are limited, one part in so many of them is kept for operators.
constexpr size_t kOperatorShareOfThreads = 4;
// Answers may take this part of the server's memory, and one caller's may take this part of that. So may the bodies of
// requests. With 4 GiB that is 64 MiB for each token, which holds two of the largest pictures.
constexpr uint64_t kBufferShareOfMemory = 16;
constexpr uint64_t kCallerShareOfBuffers = 4;
// A body up to this size is never refused, so a caller at its limit still gets its status and its error messages.
constexpr uint64_t kSmallBodyBytes = 64 << 10;
// An answer waits this long for its caller to read the earlier ones. A client nearby needs far less.
constexpr auto kMaxWaitForReader = std::chrono::milliseconds(500);

// ---- The meter. journal/decisions/metering-requests.md has the figures. ----

// An account can save up this much CPU time, which pays for three of the largest pictures.
constexpr double kBurstSeconds = 1;
// How many of one account's requests are worked on at once. A browser sends six.
constexpr size_t kMaxTurns = 16;
// A request waits this long for its turn, or for room for its answer, before it is refused. Clients give up after 30 s.
constexpr auto kMaxWait = std::chrono::seconds(10);
// Further connections from an address in debt are closed at once. This leaves room for other addresses' connections.
constexpr size_t kMaxWaitingConnections = 384;
// The gaps between the steps of a run that advances are shorter than this.
constexpr auto kRunIsIdleAfter = std::chrono::seconds(2);
constexpr auto kMeterTickEvery = std::chrono::milliseconds(20);
// Past this size, which holds a cutout of 100,000 particles, an answer gives way to a late step. Sending 100 MB at full
// speed takes half of a core for two seconds (journal/decisions/downloads-and-late-steps.md).
constexpr uint64_t kBytesOfAShortAnswer = 8 << 20;
// Even a server that gives queries no share of its CPU must answer about its status.
constexpr double kMinCores = 0.02;
// The work of the kernel, of TLS and of Asio cannot be timed for one connection, so it is charged at these prices.
// The price of bytes is measured (env/byte_price.h).
constexpr double kSecondsPerRequest = 30e-6;
constexpr double kSecondsPerConnection = 100e-6;
constexpr double kSecondsPerHandshake = 1e-3;
// Added to the niceness of the threads that work for strangers and for heavily used tokens. Linux has none higher.
constexpr int kRequestNiceness = 19;

static_assert(kMaxWaitingConnections < kMaxIdleConnections);
static_assert(kMaxRequestsOfResearchers > 2 * kMaxRequestsOfCaller);
static_assert(kPipeBytes <= kPieceBytes);

}  // namespace driftwell::http_params

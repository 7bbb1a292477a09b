#include "platform/http/body_pipe.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "platform/http/params.h"

namespace driftwell {
namespace {

using http_params::kPipeBytes;

// A bounded buffer between one writer that blocks and one reader that does not.
class Pipe {
 public:
  void write(ByteView bytes) {
    while (!bytes.empty()) {
      std::unique_lock lock(mutex_);
      drained_.wait(lock, [&] { return reader_gone_ || buffered_.bytes.size() < kPipeBytes; });
      if (reader_gone_) throw Error("the client has gone");
      const ByteView part = bytes.substr(0, kPipeBytes - buffered_.bytes.size());
      buffered_.bytes += part;
      bytes.remove_prefix(part.size());
      hand_over(lock);
    }
  }

  void close_writer(BodyPiece::Then how) {
    std::unique_lock lock(mutex_);
    buffered_.then = how;
    hand_over(lock);
  }

  void read(PieceCallback callback) {
    std::unique_lock lock(mutex_);
    reader_ = std::move(callback);
    hand_over(lock);
  }

  void close_reader() {
    const std::lock_guard lock(mutex_);
    reader_gone_ = true;
    drained_.notify_one();
  }

 private:
  // Gives the reader what there is, if it is waiting.
  void hand_over(std::unique_lock<std::mutex>& lock) {
    if (!reader_ || (buffered_.bytes.empty() && buffered_.then == BodyPiece::Then::more)) return;
    const PieceCallback reader = std::exchange(reader_, nullptr);
    BodyPiece piece = std::exchange(buffered_, {});
    lock.unlock();
    drained_.notify_one();
    reader(std::move(piece));
  }

  std::mutex mutex_;
  std::condition_variable drained_;
  BodyPiece buffered_;
  PieceCallback reader_;
  bool reader_gone_ = false;
};

}  // namespace

std::function<void()> pipe_stream(HttpResponse& response) {
  const auto pipe = std::make_shared<Pipe>();
  const std::shared_ptr<Pipe> reading_end(pipe.get(), [pipe](Pipe*) { pipe->close_reader(); });
  response.source = [reading_end](PieceCallback callback) { reading_end->read(std::move(callback)); };
  // One piece waits in the pipe while another is being sent.
  response.held_bytes += std::min<uint64_t>(2 * kPipeBytes, response.stream_bytes.value_or(UINT64_MAX));
  return [pipe, stream = std::exchange(response.stream, nullptr)] {
    try {
      stream([&](ByteView bytes) { pipe->write(bytes); });
      pipe->close_writer(BodyPiece::Then::end);
    } catch (const std::exception& error) {
      spdlog::debug("an answer was cut short: {}", error.what());
      pipe->close_writer(BodyPiece::Then::failure);
    }
  };
}

}  // namespace driftwell

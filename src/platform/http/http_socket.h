// A blocking TCP or TLS connection whose reads and writes have deadlines, in the shape that Boost.Beast expects.
#pragma once

#include <openssl/types.h>

#include <boost/asio/buffer.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/system/system_error.hpp>
#include <chrono>
#include <memory>
#include <string>

namespace driftwell {

class HttpSocket {
 public:
  using Deadline = std::chrono::steady_clock::time_point;
  using ErrorCode = boost::system::error_code;

  // Takes over a connected, non-blocking descriptor.
  explicit HttpSocket(int descriptor);
  HttpSocket(const HttpSocket&) = delete;
  ~HttpSocket();

  // These throw boost::system::system_error.
  static std::unique_ptr<HttpSocket> connect(const std::string& host, const std::string& port,
                                             std::chrono::milliseconds timeout);
  void accept_tls(SSL_CTX& context);
  void connect_tls(SSL_CTX& context, const std::string& host, bool check_name);

  // All that follows must be done within `time` from now.
  void allow(std::chrono::milliseconds time) { deadline_ = std::chrono::steady_clock::now() + time; }
  // Stops sending, and discards what the peer still sends, so that closing does not destroy an answer on its way.
  void linger();
  // Fails whatever is under way. Any thread.
  void cut();

  // Beast's SyncReadStream and SyncWriteStream.
  template <class Buffers>
  size_t read_some(const Buffers& buffers, ErrorCode& error) {
    error = {};
    for (const boost::asio::mutable_buffer buffer : boost::beast::buffers_range_ref(buffers)) {
      if (buffer.size() > 0) return receive(buffer, error);
    }
    return 0;
  }
  template <class Buffers>
  size_t write_some(const Buffers& buffers, ErrorCode& error) {
    // A header comes in many small buffers, which should not each be a packet.
    char joined[kJoinedBytes];
    const boost::asio::const_buffer first = *boost::asio::buffer_sequence_begin(buffers);
    if (first.size() >= kJoinedBytes) return send(first, error);
    return send({joined, boost::asio::buffer_copy(boost::asio::buffer(joined), buffers)}, error);
  }
  template <class Buffers>
  size_t read_some(const Buffers& buffers) {
    ErrorCode error;
    return checked(read_some(buffers, error), error);
  }
  template <class Buffers>
  size_t write_some(const Buffers& buffers) {
    ErrorCode error;
    return checked(write_some(buffers, error), error);
  }

 private:
  static constexpr size_t kJoinedBytes = 16384;  // One TLS record.

  static size_t checked(size_t size, const ErrorCode& error);
  size_t receive(boost::asio::mutable_buffer buffer, ErrorCode& error);
  size_t send(boost::asio::const_buffer buffer, ErrorCode& error);
  ErrorCode wait_for(short events) const;
  void begin_tls(SSL_CTX& context);
  // Each repeats a call until it gives a positive result, which it returns, or sets `error`.
  template <class Call>
  size_t drive_plain(short events, const Call& call, ErrorCode& error);
  template <class Call>
  size_t drive_tls(const Call& call, ErrorCode& error);

  int descriptor_;
  SSL* tls_ = nullptr;
  Deadline deadline_{};
};

}  // namespace driftwell
